package state

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sort"

	"example.com/kestrel/ledger"
)

const (
	// KeptReleased is how many released members stay whole, to be shown in the status or given roles again.
	KeptReleased = 64

	retiredHashBytes = 16
)

// retired is the members that were released long ago, each shrunk to a hash of its key. It is one sorted run of bytes,
// which memberships and snapshots share. It is searched only for a key that is no member's, and is copied
// and hashed only when a member is admitted.
type retired Chunk

func newRetired(hashes []byte) retired { return retired{hashes, sha256.Sum256(hashes)} }

func retiredHash(key ledger.Key) []byte {
	sum := sha256.Sum256(key[:])
	return sum[:retiredHashBytes]
}

func (s retired) find(hash []byte) (offset int, found bool) {
	i, found := sort.Find(len(s.Data)/retiredHashBytes, func(i int) int {
		return bytes.Compare(hash, s.Data[i*retiredHashBytes:][:retiredHashBytes])
	})
	return i * retiredHashBytes, found
}

func (s retired) has(key ledger.Key) bool {
	if len(s.Data) == 0 {
		return false
	}
	_, found := s.find(retiredHash(key))
	return found
}

func (s retired) with(key ledger.Key) retired {
	hash := retiredHash(key)
	offset, _ := s.find(hash)
	return newRetired(slices.Concat(s.Data[:offset], hash, s.Data[offset:]))
}

// Retired counts the released members that have shrunk to a hash.
func (r *Membership) Retired() int { return len(r.retired.Data) / retiredHashBytes }

// enter adds a member. If enough are released, the one that left first is retired and the newcomer takes
// its place. So no other member's place changes, and the list stays as short as the cluster is large.
func (r *Membership) enter(nodeInfo NodeInfo) {
	var oldest *Member
	released := 0
	for i := range r.Members {
		if m := &r.Members[i]; m.Standing == Released {
			if released++; oldest == nil || m.Changed < oldest.Changed {
				oldest = m
			}
		}
	}
	if released <= KeptReleased {
		r.Members = append(r.Members, Member{NodeInfo: nodeInfo})
		return
	}
	r.retired, *oldest = r.retired.with(oldest.Key()), Member{NodeInfo: nodeInfo}
}
