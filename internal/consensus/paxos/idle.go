package paxos

import (
	"slices"
	"time"
)

// Waking a thread costs more than the chores do. So while nothing but heartbeats passes, the core asks for one tick a heartbeat.

// idleAfter is how long the core stays on short ticks after any other work. It outlasts the retries of that work.
const idleAfter = time.Second

// nextChores returns when the chores next need a tick of their own.
func (c *Core) nextChores() time.Duration {
	v := c.view
	switch {
	case !c.idle():
		return c.choresAt
	case v.leads():
		return max(c.choresAt, v.heartbeatAt)
	default:
		// The leader's heartbeat brings a tick too. A follower waits a little for that one, and so falls into step with the leader.
		leaderMissedAt := c.ran + v.leaderUntil - c.now
		return max(c.choresAt, min(v.heartbeatAt+choreEvery, leaderMissedAt))
	}
}

// idle reports whether the core may do with few ticks. A stretched one may not: a long rest would count part of each pause as time that it ran.
func (c *Core) idle() bool {
	return c.ran >= c.workedAt+idleAfter && c.stretch == 1 &&
		c.view.trustedLeaderAlive() && c.candidate.campaign == nil && !c.view.unfit()
}

func isWork(m Message) bool {
	_, heartbeat := m.(*Heartbeat)
	return !heartbeat
}

// hasWork reports whether the effects are more than heartbeats.
func (e *Effects) hasWork() bool {
	return len(e.Write)+len(e.AfterSync)+len(e.Commits) > 0 ||
		slices.ContainsFunc(e.Send, func(e Envelope) bool { return isWork(e.Message) })
}
