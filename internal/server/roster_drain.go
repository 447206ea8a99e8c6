package server

import (
	"bytes"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// Drained reports whether acceptors of two hospitals last listed this node as drained. A nil roster knows of no drain.
func (r *Roster) Drained() bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.enough(func(witness ledger.Key) bool { return r.saysDrained[witness] })
}

// hearOfDrain takes one node's word on whether this node is drained.
func (r *Roster) hearOfDrain(from, self ledger.Key, members []*api.Member) {
	drained := slices.ContainsFunc(members, func(m *api.Member) bool { return bytes.Equal(m.GetKey(), self[:]) && m.GetDrainedUntilMs() > 0 })
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.seated, from) {
		r.saysDrained[from] = drained
	}
}

// drainInDoubt reports whether the acceptors that answer differ on this node's drain. The caller must hold r.mu.
func (r *Roster) drainInDoubt() bool {
	words := map[bool]bool{}
	for witness := range r.accusing {
		words[r.saysDrained[witness]] = true
	}
	return len(words) > 1
}
