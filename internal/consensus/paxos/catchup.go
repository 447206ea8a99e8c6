package paxos

import (
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// stuckAfter is how long a node waits for a block that a heartbeat has named before it
	// fetches it. The block may simply be on its way, behind the heartbeat.
	stuckAfter = 3 * heartbeatEvery

	fetchTimeout    = time.Second // before another node is asked; it doubles if the link proves slow
	maxFetchTimeout = 16 * fetchTimeout

	maxSilentSources = 2 // before the leader is asked; one may simply be down
)

// catchUp is the follower's state for fetching what it lacks, from one node at a time.
type catchUp struct {
	source   ledger.Key // of the fetch in flight, or zero
	askedAt  time.Duration
	unneeded bool                        // by the leader's word; a watcher that lies must not hold up a fetch that is needed
	leader   ledger.Key                  // who led when that fetch was sent
	failed   ledger.Key                  // the source of the last fetch, if that failed
	timeout  pace.Backoff[time.Duration] // grows, so that a thin link is not filled with copies of one reply
	askAt    time.Duration               // no fetch is sent before this
	failures int                         // each moves it on to the next source
	silent   int                         // how many sources in a row, other than the leader, have not answered in time
	known    ledger.Round                // the last round of a lineage that takes several replies, or zero
}

// A need is the block that a campaign must build on, and a node that has it. It is zero if nothing is needed.
type need struct {
	block  ledger.Hash
	holder ledger.Key
}

// giveUp ends the fetch in flight if that is late, or if there is now a better source.
// It returns the node that it has given up on, or zero.
func (f *follower) giveUp(base need) ledger.Key {
	late := f.now >= f.askedAt+f.timeout.Wait()
	if f.source == (ledger.Key{}) || !late && !f.hasBetterSource(base) {
		return ledger.Key{}
	}
	if late {
		f.timeout.Grow()
		f.silent++
	}
	return f.fetchFailed()
}

// hasBetterSource reports whether the fetch in flight keeps the node waiting on a source that it would no longer choose.
// A source that never answers doubles the timeout, so the timeout alone would let a liar hold a node back for long.
func (f *follower) hasBetterSource(base need) bool {
	switch {
	case base != need{}:
		return base.holder != f.source
	case f.now >= f.askedAt+fetchTimeout && (f.unneeded || len(f.inPlaceOfLeader(f.source, base)) > 0):
		return true
	case f.view.suspects(f.source):
		return f.view.trustedLeaderAlive() || slices.ContainsFunc(f.view.ahead(), f.view.trusts)
	default:
		return f.leader != f.view.leader.Leader.Node && f.now >= f.askedAt+fetchTimeout
	}
}

func (f *follower) fetchFailed() ledger.Key {
	if f.source == f.leader {
		f.silent = 0
	}
	if p := f.view.peers[f.source]; p != nil {
		p.headStart.failedAt = p.Committed
	}
	f.failed = f.source
	f.source = ledger.Key{}
	f.failures++
	return f.failed
}

// fetch asks one node for what this one lacks, unless it is waiting for a reply.
func (f *follower) fetch(base need) {
	waiting := f.source != (ledger.Key{}) || f.now < f.askAt
	if waiting || f.congested || !f.view.following() || f.view.relayed() {
		return
	}
	m := &Fetch{From: f.chain.Height() + 1, After: f.chain.Hash(), Known: ledger.MaxRound(f.known, f.chain.Committed().Round)}
	if tip := new(f.signed.Tip()).Hash(); f.chain.Holds(tip) {
		m.Have = tip
	}
	source := f.chooseSource(m, base)
	f.unneeded = source == ledger.Key{}
	if watcher := f.inTurn(f.inPlaceOfLeader(source, base)); watcher != (ledger.Key{}) {
		source, m.Want, m.Poll = watcher, ledger.Hash{}, false
	}
	if source != (ledger.Key{}) {
		f.source = source
		f.askedAt = f.now
		m.Chunks = f.chain.Collecting().Have
		f.leader = f.view.leader.Leader.Node
		f.failed = ledger.Key{}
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
	case f.view.suspects(leading) && slices.ContainsFunc(f.view.ahead(), f.view.trusts):
		return f.inTurn(f.view.ahead())
	case f.now >= f.view.fedUntil: // the leader sends this node no proposals
		m.Poll = true
	case len(f.early) == 0 && (f.now < f.grewAt+stuckAfter || f.reached(leader)): // nothing is missing, or not for long
		if f.reached(leader) {
			f.silent = 0
		}
		return ledger.Key{}
	case leader.Committed <= committed+maxUncertifiedBlocks:
		m.Want = leader.Leading.Tip.Hash
		if f.failed != leading {
			return leading // only it is sure to have the pending blocks
		}
	}
	// Ask another acceptor, to save the leader the work. But if the round has changed,
	// the acceptors that this node knows of may be long gone. And if they are silent, it may reach only the leader.
	acceptors := slices.DeleteFunc(f.others(f.chain.Charter().Acceptors.Nodes()), func(node ledger.Key) bool {
		return node == leading || f.view.suspects(node)
	})
	if f.silent >= min(len(acceptors), maxSilentSources) || leader.Leading.Tip.Round != f.chain.Committed().Round && f.failed != leading {
		return leading
	}
	return f.inTurn(acceptors)
}

// inTurn keeps to one of the nodes until it fails. Different askers start at different ones.
// It takes a suspect only if there is no other.
func (f *follower) inTurn(nodes []ledger.Key) ledger.Key {
	if slices.ContainsFunc(nodes, f.view.trusts) {
		nodes = slices.DeleteFunc(nodes, f.view.suspects)
	}
	if len(nodes) == 0 {
		return ledger.Key{}
	}
	return nodes[(f.failures+int(f.seat.Node[0]))%len(nodes)]
}

// reached reports whether this node has all that the leader had at its last heartbeat.
func (f *follower) reached(leader *Heartbeat) bool {
	tip := leader.Leading.Tip
	committed := f.chain.Height()
	return committed >= leader.Committed && (committed >= tip.Height || f.chain.Holds(tip.Hash))
}

// onBlocks takes the reply to a fetch. It asks the same source for more if the reply
// helped, and otherwise returns that source as failed.
func (f *follower) onBlocks(from ledger.Key, m *Blocks) (failed ledger.Key, _ error) {
	heightBefore := f.chain.Height()
	pendingBefore := f.chain.Len()
	gainsBefore := f.chain.Collecting().Gains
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
	if f.chain.Collecting().Gains > gainsBefore {
		helped = true
		f.known = m.Committed[0].Round // the next part needs none of these charters
	}
	if known, ok := m.Paged(f.Lineage); ok && f.known.Less(known) {
		f.known = known
		helped = true
	}
	if from == f.source && helped {
		if f.now < f.askedAt+fetchTimeout/2 {
			f.timeout.Ease(2)
		}
		if from != f.leader {
			f.silent = 0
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
	believesAnother := f.view.leader != (ledger.Round{}) && node != f.view.leader.Leader.Node
	if p != nil && believesAnother && p.Committed > f.chain.Height() && f.now >= p.askAt {
		p.askAt = f.now + fetchTimeout
		known := ledger.MaxRound(f.known, f.chain.Committed().Round)
		f.send(&Fetch{From: f.chain.Height() + 1, After: f.chain.Hash(), Known: known, Chunks: f.chain.Collecting().Have}, node)
	}
}
