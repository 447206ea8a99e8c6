package sim

import (
	"fmt"
	"testing"
	"time"
	"unsafe"

	"example.com/kestrel/internal/consensus/paxos"
)

// withMonotonic returns what a real machine's clock gives: a time whose monotonic reading does not move when the clock is set.
// Package time has no way to make one.
func withMonotonic(wall time.Time, uptime time.Duration) time.Time {
	now := time.Now()
	now = now.Add(wall.Sub(now))
	(*[2]int64)(unsafe.Pointer(&now))[1] = int64(uptime)
	return now
}

func TestALeadersWrongClockMisdatesNoBlock(t *testing.T) {
	for _, skew := range []time.Duration{-2 * time.Hour, -time.Minute, time.Minute, 8 * time.Hour} {
		for _, oneDown := range []bool{false, true} {
			t.Run(fmt.Sprint(skew, ", one down: ", oneDown), func(t *testing.T) {
				s := tell(t, Options{Acceptors: 3})
				right := s.followers()[0]
				s.Leader().withUptime = withMonotonic
				s.Run(time.Second)
				if oneDown {
					s.followers()[1].PowerOff()
				}
				s.Leader().skew = skew
				s.Run(20 * time.Second)
				s.append()
				dated := time.UnixMilli(int64(s.log[len(s.log)-1].Time))
				if off := right.clock().Sub(dated).Abs(); off > time.Second {
					t.Errorf("the block's time is %v out", off)
				}
			})
		}
	}
}

func TestAPauseBackdatesNoBlock(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	s.steady = true
	leader := s.Leader()
	for _, m := range s.Members() {
		m.Pause(9 * time.Second)
	}
	s.Run(8 * time.Second)
	s.Intercept = func(_, to *Machine, m paxos.Message) bool { return to != leader || !is[*paxos.Heartbeat](m) }
	sent, blocks := leader.clock(), len(s.log)
	s.append()
	for _, block := range s.log[blocks:] {
		if early := sent.Sub(time.UnixMilli(int64(block.Time))); early > 0 {
			t.Errorf("block %d is dated %v before the entry was sent", block.Height, early)
		}
	}
}
