package state

import (
	"crypto/sha256"
	"slices"

	"example.com/kestrel/ledger"
)

const (
	// KeptReleased is how many released members stay whole, to be shown in the status or given roles again.
	KeptReleased = 64

	retiredHashBytes = 16
)

// retired is the members that were released long ago, each shrunk to a hash of its key. Memberships and snapshots
// share it. It is searched only for a key that is no member's, and is copied and hashed only when a member is admitted.
type retired struct{ sorted }

func newRetired(hashes []byte) retired { return retired{newSorted(hashes, retiredHashBytes)} }

func retiredHash(key ledger.Key) []byte {
	sum := sha256.Sum256(key[:])
	return sum[:retiredHashBytes]
}

func (s retired) has(key ledger.Key) bool {
	return s.items > 0 && s.find(retiredHash(key), retiredHashBytes) != nil
}

func (s retired) with(key ledger.Key) retired {
	hashes, hash := join(s.chunks), retiredHash(key)
	offset, _ := search(hashes, hash, retiredHashBytes)
	return newRetired(slices.Insert(hashes, offset, hash...))
}

// Retired counts the released members that have shrunk to a hash.
func (r *Membership) Retired() int { return int(r.retired.items) }

// enter adds a member. If enough are released, the one that left first is retired and the newcomer takes
// its place. So no other member's place changes, and the list stays as short as the cluster is large.
func (r *Membership) enter(nodeInfo NodeInfo) {
	var oldest *Member
	released := 0
	for i := range r.Members {
		if m := &r.Members[i]; m.Standing == Released {
			released++
			if oldest == nil || m.Changed < oldest.Changed {
				oldest = m
			}
		}
	}
	if released <= KeptReleased {
		r.Members = append(r.Members, Member{NodeInfo: nodeInfo})
		return
	}
	r.retired = r.retired.with(oldest.Key())
	*oldest = Member{NodeInfo: nodeInfo}
}
