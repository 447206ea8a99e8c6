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

// retired is the members that were released long ago, each shrunk to a hash of its key. It is one sorted
// run of bytes, which memberships share. It is searched only for a key that is no member's, and
// copied only when a member is admitted.
type retired []byte

func retiredHash(key ledger.Key) []byte {
	sum := sha256.Sum256(key[:])
	return sum[:retiredHashBytes]
}

func (s retired) find(key ledger.Key) (hash []byte, offset int, found bool) {
	hash = retiredHash(key)
	i, found := sort.Find(len(s)/retiredHashBytes, func(i int) int {
		return bytes.Compare(hash, s[i*retiredHashBytes:][:retiredHashBytes])
	})
	return hash, i * retiredHashBytes, found
}

func (s retired) has(key ledger.Key) bool {
	if len(s) == 0 {
		return false
	}
	_, _, found := s.find(key)
	return found
}

func (s retired) with(key ledger.Key) retired {
	hash, offset, _ := s.find(key)
	return slices.Concat(s[:offset], hash, s[offset:])
}

// Retired counts the released members that have shrunk to a hash.
func (r *Membership) Retired() int { return len(r.retired) / retiredHashBytes }

// WithRetired returns the membership as it would be if the keys had been members long ago. It is for the lab, to age a log.
func (r *Membership) WithRetired(keys []ledger.Key) *Membership {
	next, hashes := *r, slices.Collect(slices.Chunk([]byte(r.retired), retiredHashBytes))
	for _, key := range keys {
		hashes = append(hashes, retiredHash(key))
	}
	slices.SortFunc(hashes, bytes.Compare)
	next.retired = slices.Concat(hashes...)
	return &next
}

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
