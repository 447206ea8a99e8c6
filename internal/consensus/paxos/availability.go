package paxos

import (
	"maps"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/ledger"
)

// Following a block is not holding it. A pending block is written to the disk only once all its packs are
// available, and its parent is written. Only a written block gets a vote, or is named in a promise.
// So a leader that lists packs which nobody has cannot leave a tip that no later leader can build on.

const (
	// A node fetches the packs of a pending block only when the log has stood still for wantAfter.
	// Until then word of their holders is probably on its way, or other nodes' votes will do.
	wantAfter = 100 * time.Millisecond
	wantEvery = 5 * wantAfter
)

// A Want asks the core's caller to get a pack from its own disk or from some nodes,
// to check it whole, to sync it, and then to call Synced.
type Want struct {
	Pack *ledger.Pack // without its body
	From []ledger.Key
}

// holdAvailable writes, and votes for, each pending block whose packs have become available.
func (a *acceptor) holdAvailable() {
	a.chain.Hold(a.available, func(l *chain.Pending) { a.vote(&l.Proposal) })
}

// An availability is what the node knows of the packs of one pending block.
type availability struct {
	known  int           // how many of its first packs are available
	wantAt time.Duration // when to fetch the rest
}

func (a *acceptor) availabilityOf(l *chain.Pending) *availability {
	if a.packWaits[l.ID] == nil {
		a.packWaits[l.ID] = new(availability)
	}
	return a.packWaits[l.ID]
}

func (a *acceptor) available(l *chain.Pending) bool {
	wait := a.availabilityOf(l)
	acceptors := a.Lineage.Charter(l.Charter).Acceptors
	for wait.known < len(l.Packs) && a.mempool.Available(&l.Packs[wait.known].Pack, acceptors) {
		wait.known++
	}
	return wait.known == len(l.Packs)
}

// wantPacks asks for the packs that keep this node from writing a block, if the log seems to be waiting for that.
// A node with no seat in the block's round asks too: it may have to stand, and a candidate must store its base.
func (a *acceptor) wantPacks() {
	if a.congested {
		return
	}
	for _, l := range a.chain.Unwritten() {
		wait := a.availabilityOf(l)
		if wait.wantAt == 0 {
			wait.wantAt = a.now + wantAfter
		}
		if a.now < max(wait.wantAt, a.committedAt+wantAfter) || !a.chain.Holds(l.ID) {
			continue
		}
		wait.wantAt = a.now + wantEvery
		acceptors := a.Lineage.Charter(l.Charter).Acceptors
		for i := wait.known; i < len(l.Packs); i++ {
			if p := &l.Packs[i].Pack; !a.mempool.Available(p, acceptors) {
				a.out.Want = append(a.out.Want, Want{p, a.others(acceptors.Nodes(), a.chain.NewestCharter().Acceptors.Nodes())})
			}
		}
	}
}

// forgetCommitted forgets the blocks that are no longer pending.
func (a *acceptor) forgetCommitted() {
	maps.DeleteFunc(a.packWaits, func(hash ledger.Hash, _ *availability) bool { return a.chain.Find(hash) == nil })
}
