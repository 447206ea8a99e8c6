package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A leader could keep a member behind, by hiding blocks from it or answering slowly, until self-healing replaced the member.
// But that takes witnesses, whose heartbeats show the member how far they have got. So it fetches from them.

// starvedAfter is how long a peer must have been ahead. It is over aliveFor, so one heartbeat is never enough.
const starvedAfter = 2 * stuckAfter

// A headStart is an unbroken run of a peer's heartbeats, none of which this node had caught up with when the next came.
type headStart struct {
	since    time.Duration
	failedAt ledger.Height // what the peer claimed when it last failed a fetch
}

// noteHeadStart runs before a heartbeat takes the place of the peer's last one.
func (v *view) noteHeadStart(p *peer) {
	if v.now >= p.aliveUntil || v.chain.Height() >= p.Committed {
		p.headStart = headStart{since: v.now}
	}
}

// watchersAhead returns the followers that have long been ahead, if they and the leader could witness a self-healing.
// It leaves out one that has failed to send blocks which this node still lacks.
func (v *view) watchersAhead() []ledger.Key {
	var watchers []ledger.Key
	acceptors := v.chain.Charter().Acceptors
	for _, seat := range acceptors {
		p := v.peers[seat.Node]
		ahead := p != nil && v.now < p.aliveUntil && p.Committed > v.chain.Height() && v.now > p.headStart.since+starvedAfter
		if ahead && seat.Node != v.leader.Leader.Node {
			watchers = append(watchers, seat.Node)
		}
	}
	if len(watchers)+1 < acceptors.Majority() {
		return nil
	}
	return slices.DeleteFunc(watchers, func(node ledger.Key) bool {
		return v.chain.Height() < v.peers[node].headStart.failedAt || v.suspects(node)
	})
}

// inPlaceOfLeader returns the watchers to fetch from, if this node would otherwise wait for a live leader or fetch from it.
func (f *follower) inPlaceOfLeader(source ledger.Key, base need) []ledger.Key {
	countsOnLeader := source == ledger.Key{} || source == f.view.leader.Leader.Node
	if !countsOnLeader || base != (need{}) || f.view.leads() || !f.view.leaderAlive() {
		return nil
	}
	return f.view.watchersAhead()
}
