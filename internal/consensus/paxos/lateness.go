package paxos

import (
	"time"

	"example.com/kestrel/ledger"
)

// A leader times each acceptor's votes, so that it can choose a successor that is prompt as well as near.

const (
	timedBlocks = 256 // the latest proposals, whose times are kept
	meanVotes   = 32  // a voter's mean wait is over about so many votes
)

// A voteTimer has the times of one term's proposals, and how long each acceptor takes to vote for them.
type voteTimer struct {
	first, last ledger.Height              // of the proposals whose times are kept; 0 if there are none
	proposedAt  [timedBlocks]time.Duration // by height
	voters      map[ledger.Key]voterWait
}

// A voterWait is how long one acceptor takes to vote. The least wait is its distance and its sync, and the rest is its queues.
type voterWait struct {
	least, mean time.Duration
	height      ledger.Height // of its last vote
}

func (t *voteTimer) noteProposal(height ledger.Height, now time.Duration) {
	if t.last == 0 || height != t.last+1 {
		*t = voteTimer{first: height, voters: map[ledger.Key]voterWait{}}
	}
	if height-t.first == timedBlocks {
		t.first++
	}
	t.last = height
	t.proposedAt[height%timedBlocks] = now
}

// noteVote takes a voter's word for its height. A false one can win its sender the lead, as a false distance can.
func (t *voteTimer) noteVote(voter ledger.Key, height ledger.Height, now time.Duration) {
	w, known := t.voters[voter]
	if height <= w.height || height > t.last {
		return
	}
	wait := t.age(height, now)
	if !known {
		w = voterWait{least: wait, mean: wait}
	}
	t.voters[voter] = voterWait{least: min(w.least, wait), mean: w.mean + (wait-w.mean)/meanVotes, height: height}
}

// age returns how long ago a block was proposed. For one that is forgotten, that is at least the age of the oldest kept.
func (t *voteTimer) age(height ledger.Height, now time.Duration) time.Duration {
	return now - t.proposedAt[max(height, t.first)%timedBlocks]
}

// lateness returns how long an acceptor's votes wait in its queues: of late, or now if that is longer.
func (t *voteTimer) lateness(voter ledger.Key, now time.Duration) time.Duration {
	w, known := t.voters[voter]
	if !known {
		return 0
	}
	wait := w.mean
	if w.height < t.last {
		wait = max(wait, t.age(w.height+1, now))
	}
	return wait - w.least
}

// successorCost returns what a node would add to an append if it led, in steps of reachStep. An append passes the leader twice.
func (l *leader) successorCost(node ledger.Key) time.Duration {
	return l.view.reachOf(node) + 2*l.timer.lateness(node, l.ran)/reachStep
}
