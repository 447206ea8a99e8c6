package node

import (
	"slices"
	"sync"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// maxHints is how many leaders that are no members here one node may name. The network remembers each for good.
const maxHints = 64

// hints bounds the keys that heartbeats can have the network look for. It is safe for concurrent use.
type hints struct {
	mu    sync.Mutex
	named map[ledger.Key][]ledger.Key // by each sender
}

// take reports whether the network should learn where the leader that a heartbeat names is.
// If the sender has named too many, it takes the name out of the heartbeat, so that the core does not look for it either.
func (h *hints) take(from ledger.Key, m *paxos.Heartbeat, membership *state.Membership) bool {
	if m.Leader == (ledger.Key{}) || membership.Member(m.Leader) != nil {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.named == nil {
		h.named = map[ledger.Key][]ledger.Key{}
	}
	if !slices.Contains(h.named[from], m.Leader) {
		h.named[from] = slices.DeleteFunc(h.named[from], func(key ledger.Key) bool { return membership.Member(key) != nil })
		if len(h.named[from]) >= maxHints {
			m.Leader = ledger.Key{}
			m.LeaderAddress = ""
			return false
		}
		h.named[from] = append(h.named[from], m.Leader)
	}
	return m.LeaderAddress != ""
}
