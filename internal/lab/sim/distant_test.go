package sim

import (
	"fmt"
	"testing"
	"time"
)

// keepBusy commits a block every few milliseconds, for the rest of the story.
func (s story) keepBusy() {
	s.steady = true
	wr := s.newWriter()
	s.every(20*time.Millisecond, func() {
		if wr.sent-wr.acked < maxInFlight {
			wr.append(1)
		}
	})
}

func TestADistantNewcomerIsSeatedWhileTheLogIsBusy(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		for _, leads := range []bool{false, true} {
			t.Run(fmt.Sprint(roundTrip, ", for the leader: ", leads), func(t *testing.T) {
				s := tell(t, Options{Acceptors: 3})
				spare := s.readySpare()
				s.Distance(spare, roundTrip/2)
				s.keepBusy()
				old := s.followers()[0]
				if leads {
					old = s.Leader()
				}
				s.await("released", s.handTo(old, spare))
				s.awaitHealth()
				s.restart(spare)
				s.Run(2 * time.Second)
				s.awaitHealth()
			})
		}
	}
}

func TestAFollowerThatReachesOnlyTheLeaderCatchesUp(t *testing.T) {
	for _, acceptors := range []int{3, 7} {
		t.Run(fmt.Sprint(acceptors), func(t *testing.T) {
			s := tell(t, Options{Acceptors: acceptors})
			leader, behind := s.Leader(), s.followers()[0]
			s.Isolate(behind)
			s.keepBusy()
			target := len(s.log) + 200
			s.await("the log goes on", func() bool { return len(s.log) > target })
			delete(s.cut, [2]*Machine{leader, behind})
			delete(s.cut, [2]*Machine{behind, leader})
			s.await("it catches up", func() bool { return int(behind.Status().Committed.Height) >= target })
			if s.Leader() != leader {
				t.Error("the lead moved, so the story shows nothing")
			}
		})
	}
}

func TestALeaderDoesNotOutbidASuccessorThatWaitsForDistantNewcomers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 3})
			old := []*Machine{s.Leader(), s.followers()[0]}
			rounds := s.Counts["round"]
			for _, newcomer := range s.Replace(old...) {
				s.Distance(newcomer, 300*time.Millisecond)
			}
			s.keepBusy()
			s.await("released", func() bool { return s.Released(old[0]) && s.Released(old[1]) })
			if n := s.Counts["round"] - rounds; n != 1 {
				t.Errorf("the replacement took %d rounds, want one", n)
			}
		})
	}
}
