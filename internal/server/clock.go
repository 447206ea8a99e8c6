package server

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
)

// A replica hears no heartbeats, so it has only blocks' times to set its clock against. If its last block seems
// over a day old, its clock may be fast, or the log idle, or the replica behind. A fresh block tells which.

// doubtClockEvery is how often a replica asks for that block. An idle log needs one a day, and a wrong clock one each time.
const doubtClockEvery = time.Minute

// A Clock is a node's clock, and what its server has found out about it.
type Clock struct {
	Now  func() time.Time
	fast atomic.Bool
}

// Problem says what is wrong with the clock, if anything.
func (c *Clock) Problem() string {
	if c.fast.Load() {
		return "its clock is over a day ahead of the time of a block that was just made: set it"
	}
	return ""
}

// watchClock judges a replica's clock, until ctx ends.
func (s *freshness) watchClock(ctx context.Context, clock *Clock) {
	if clock == nil || s.gatewayOnly {
		return
	}
	ctx = s.ownCall(ctx)
	ticker := time.NewTicker(api.Heartbeat)
	defer ticker.Stop()
	var askAt time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := s.node.Status()
		now := clock.Now()
		switch {
		case !status.Relayed || status.Committed.Height == 0 || !paxos.FarAhead(now, &status.Committed):
			clock.fast.Store(false)
			askAt = time.Time{}
		case time.Now().After(askAt):
			asking, cancel := context.WithTimeout(ctx, quorumTimeout)
			fresh, err := s.askFresh(asking)
			cancel()
			if err == nil {
				clock.fast.Store(paxos.FarAhead(now, fresh))
			}
			askAt = time.Now().Add(doubtClockEvery)
		}
	}
}
