package custody

import (
	"fmt"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// This file is the writing side of rule 6: every store is given each round, under groups/. recall.go is the reading side.
//
// Invariant: only a process with a seat in the round puts it. A node that has merely started may have an old disk,
// and would make an empty store seem to bear that disk out.

const (
	// standInAfter is how long the other acceptors leave the put to the leader. Meanwhile they look for it at every tick.
	standInAfter = 2 * time.Second
	// recheckRoundEvery is how often the leader looks again at a round that a store is known to have.
	recheckRoundEvery = 5 * time.Minute
)

// A roundKeeper sees to it that one store has the present round.
type roundKeeper struct {
	*store
	slot

	goal    roundGoal
	since   time.Duration // when the goal was set
	held    bool          // this node has read that round back there
	heldAt  time.Duration
	failure error // of its last put
}

// A roundGoal is an object that a store should have: one of the round, at or above a height, at the place with the marker.
type roundGoal struct {
	marker ledger.Hash
	round  ledger.Round
	from   ledger.Height
}

// wanted returns the store's goal, which is zero unless this node is to keep the round there.
// A store that the log has dropped is still given each round while it answers, since old disks still believe it.
func (k *roundKeeper) wanted() roundGoal {
	log, listed := k.log, k.archivers != nil
	switch {
	case log.Membership.ReadsBack() || !log.Following || !log.Seated:
		return roundGoal{}
	case listed && k.present():
		return roundGoal{k.record.Marker, log.Round, log.Membership.GroupsDue(&k.record, log.RoundBegan)}
	case !listed && k.leads() && k.answers() && k.sight.marker != ledger.Hash{}:
		return roundGoal{k.sight.marker, log.Round, log.RoundBegan}
	}
	return roundGoal{}
}

func (k *roundKeeper) tick() {
	if goal := k.wanted(); goal != k.goal {
		k.cancel(k.task)
		*k = roundKeeper{store: k.store, goal: goal, since: k.now}
	}
	switch {
	case k.goal == roundGoal{}, k.running[k.task] != nil, k.now < k.restUntil:
		return
	case k.done(), k.held && k.now < k.heldAt+recheckRoundEvery:
		return
	}
	task := Task{Kind: CheckRound, Store: k.name, Marker: k.goal.marker, Round: k.goal.round, Blocks: onwards(k.goal.from), Check: true}
	if k.leads() || k.now >= k.since+standInAfter {
		task.Kind = KeepRound
	}
	k.task = k.start(task, func(d Done) {
		k.held, k.heldAt = d.Err == nil && d.Groups.Found, k.now
		if task.Kind == KeepRound {
			k.failure = d.Err
		}
		if !k.held && (task.Kind == KeepRound || d.Err != nil) {
			k.restUntil = k.now + retryAfter
		}
	})
}

// done reports whether this node has no more to do for the goal. The leader never has, since a store may lose the round again.
func (k *roundKeeper) done() bool { return !k.leads() && (k.held || k.record.GroupsAt >= k.goal.from) }

// doubt has the round read back again, since the store has lost other objects.
func (k *roundKeeper) doubt() { k.held = false }

// findings returns this node's word that the store has the present round.
func (k *roundKeeper) findings() state.Findings {
	if !k.held || k.archivers == nil || k.goal != k.wanted() {
		return nil
	}
	f := k.finding(state.Chartered, ranges.Range{})
	f.At = k.goal.from
	return state.Findings{f}
}

// problems says why a listed store has gone without the present round, unless that has only just begun.
func (k *roundKeeper) problems() []string {
	if k.failure == nil || k.held || k.done() || k.archivers == nil || k.now < k.since+standInAfter {
		return nil
	}
	return []string{fmt.Sprintf("the archive's store %s is failing to keep the groups, so no leaver can be released: %v", k.name, k.failure)}
}

// onwards returns the blocks from a height up.
func onwards(from ledger.Height) ranges.Range { return ranges.Range{Low: from, High: 1<<63 - 1} }
