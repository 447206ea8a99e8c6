package paxos

import "time"

// Most of the stall at a leader's death is the wait to be sure of it. A leader under load is heard every
// few milliseconds, so it can be missed sooner than an idle one. A leader on a busy machine is heard unevenly,
// so it must be given longer. Each follower therefore goes by the silences that it has lately seen a leader end.

const (
	minBusySilence = 3 * heartbeatEvery
	// maxSilence leaves time for an election within half a second. A leader that is often this late should be replaced.
	maxSilence = 7 * heartbeatEvery
	// A silence over faultSilence was a cut or a pause, and says nothing of the next.
	faultSilence = time.Second
	// silenceMemory is the least time for which a silence counts. It counts for twice that at most.
	silenceMemory = 10 * time.Second
)

// silences are the gaps between a leader's messages to this node.
type silences struct {
	heardAt   time.Duration
	busyUntil time.Duration // the leader counts as under load until then

	longest, longestBefore time.Duration // in this period of silenceMemory, and in the last
	periodEnd              time.Duration
}

// hear notes a message from a leader. Only one that was leading already has ended a silence.
func (s *silences) hear(now time.Duration, sameLeader bool) {
	if now >= s.periodEnd {
		s.longest, s.longestBefore, s.periodEnd = 0, s.longest, now+silenceMemory
	}
	if gap := now - s.heardAt; sameLeader && gap <= faultSilence {
		s.longest = max(s.longest, gap)
	}
	s.heardAt = now
}

// limits returns how long after its last message the leader is missed, and how long after it the first candidate stands.
func (s *silences) limits() (missed, stand time.Duration) {
	missed = min(2*max(s.longest, s.longestBefore)+heartbeatEvery, maxSilence)
	if s.heardAt < s.busyUntil {
		missed = max(missed, minBusySilence)
		return missed, missed + choreEvery
	}
	return max(missed, aliveFor), max(missed+choreEvery, electionTimeout)
}

// noteLoad runs at each heartbeat. A stretched leader sends too few heartbeats to be missed early.
func (v *view) noteLoad() {
	leader := v.peers[v.leader.Leader.Node]
	if !v.mempool.Quiet() && leader != nil && leader.Leading != nil && !leader.Leading.Stretched {
		v.silences.busyUntil = v.now + 2*heartbeatEvery
	}
}
