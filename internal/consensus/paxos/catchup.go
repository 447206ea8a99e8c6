package paxos

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/ledger"
)

const (
	// stuckAfter is how long a node waits for a block that a heartbeat has named before it
	// fetches it. The block may simply be on its way, behind the heartbeat.
	stuckAfter = 3 * heartbeatEvery

	fetchTimeout = time.Second
	maxSlowness  = 4 // how often that timeout may double
)

// catchUp is the follower's state for fetching what it lacks, from one node at a time.
type catchUp struct {
	source   ledger.Key // of the fetch in flight, or zero
	askedAt  time.Duration
	slowness int           // doubles the timeout, so that a thin link is not filled with copies of one reply
	askAt    time.Duration // no fetch is sent before this
	failures int           // each moves it on to the next source
	known    ledger.Round  // the last round of a lineage that takes several replies, or zero
}

// A need is the block that a campaign must build on, and a node that has it. It is zero if nothing is needed.
type need struct {
	block  ledger.Hash
	holder ledger.Key
}

// giveUp ends the fetch in flight if that is late, or if it keeps a campaign waiting, perhaps on a dead leader.
// It returns the node that it has given up on, or zero.
func (f *follower) giveUp(base need) ledger.Key {
	late := f.now >= f.askedAt+fetchTimeout<<f.slowness
	if f.source == (ledger.Key{}) || !late && (base == need{} || base.holder == f.source) {
		return ledger.Key{}
	}
	if late {
		f.slowness = min(f.slowness+1, maxSlowness)
	}
	return f.fetchFailed()
}

func (f *follower) fetchFailed() (source ledger.Key) {
	source, f.source, f.failures = f.source, ledger.Key{}, f.failures+1
	return source
}

// fetch asks one node for what this one lacks, unless it is waiting for a reply.
func (f *follower) fetch(base need) {
	if f.source != (ledger.Key{}) || f.now < f.askAt || f.congested || !f.view.following() || f.view.relayed() {
		return
	}
	m := &Fetch{From: f.chain.Height() + 1, After: f.chain.Hash(), Known: ledger.MaxRound(f.known, f.chain.Committed().Round)}
	if tip := new(f.signed.Tip()).Hash(); f.chain.Holds(tip) {
		m.Have = tip
	}
	if source := f.chooseSource(m, base); source != (ledger.Key{}) {
		f.source, f.askedAt = source, f.now
		f.send(m, source)
	}
}

// chooseSource completes the fetch and says whom to send it to, if anyone.
func (f *follower) chooseSource(m *Fetch, base need) ledger.Key {
	if base != (need{}) {
		m.Want = base.block
		return base.holder
	}
	committed := f.chain.Height()
	leading := f.view.leader.Leader.Node
	leader := f.view.peer(leading)
	switch {
	case f.view.leads():
		return ledger.Key{}
	case leader == nil || leader.Leading == nil || !f.view.leaderAlive(): // no leader is heard
		return f.inTurn(f.view.ahead())
	case f.now >= f.view.fedUntil: // the leader sends this node no proposals
		m.Poll = true
	case len(f.early) == 0 && (f.now < f.grewAt+stuckAfter || f.reached(leader)): // nothing is missing, or not for long
		return ledger.Key{}
	case leader.Committed <= committed+maxUncertifiedBlocks:
		m.Want = leader.Leading.Tip.Hash // only the leader is sure to have the pending blocks
		return leading
	}
	// Ask another acceptor, to save the leader the work. But if the round has changed,
	// the acceptors that this node knows of may be long gone.
	acceptors := slices.DeleteFunc(f.others(f.chain.Charter().Acceptors.Nodes()), func(node ledger.Key) bool { return node == leading })
	if len(acceptors) == 0 || leader.Leading.Tip.Round != f.chain.Committed().Round {
		return leading
	}
	return f.inTurn(acceptors)
}

// inTurn keeps to one of the nodes until it fails. Different askers start at different ones.
func (f *follower) inTurn(nodes []ledger.Key) ledger.Key {
	if len(nodes) == 0 {
		return ledger.Key{}
	}
	return nodes[(f.failures+int(f.seat.Node[0]))%len(nodes)]
}

// reached reports whether this node has all that the leader had at its last heartbeat.
func (f *follower) reached(leader *Heartbeat) bool {
	tip, committed := leader.Leading.Tip, f.chain.Height()
	return committed >= leader.Committed && (committed >= tip.Height || f.chain.Holds(tip.Hash))
}

// onBlocks takes the reply to a fetch. It asks the same source for more if the reply
// helped, and otherwise returns that source as failed.
func (f *follower) onBlocks(from ledger.Key, m *Blocks) (failed ledger.Key, _ error) {
	heightBefore, pendingBefore := f.chain.Height(), f.chain.Len()
	err := f.takeBlocks(m)
	if err != nil {
		f.known = ledger.Round{} // the charters so far may have been of another line
	}
	if errors.Is(err, chain.ErrEarly) || errors.Is(err, ledger.ErrUnknownCharter) {
		err = nil // it answers an earlier fetch
	}
	if f.chain.Height() > heightBefore {
		f.afterCommit()
	}
	helped := f.chain.Height() > heightBefore || f.chain.Len() > pendingBefore
	if known, ok := m.Paged(f.Lineage); ok && f.known.Less(known) {
		f.known, helped = known, true
	}
	if from == f.source && helped {
		if f.now < f.askedAt+fetchTimeout/2 {
			f.slowness = max(f.slowness-1, 0)
		}
		f.source = ledger.Key{}
	} else if from == f.source {
		f.askAt = f.askedAt + retryEvery
		failed = f.fetchFailed()
	}
	return failed, errors.Join(err, f.retryEarly())
}

// askRival fetches, now and then, from a leader that is ahead of this node and is not the
// one that it believes. That one may be a released key, which an old membership still seats.
func (f *follower) askRival(node ledger.Key) {
	p := f.view.peers[node]
	if p != nil && f.view.leader != (ledger.Round{}) && node != f.view.leader.Leader.Node && p.Committed > f.chain.Height() && f.now >= p.askAt {
		p.askAt = f.now + fetchTimeout
		f.send(&Fetch{From: f.chain.Height() + 1, After: f.chain.Hash(), Known: ledger.MaxRound(f.known, f.chain.Committed().Round)}, node)
	}
}
