package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// loseThreeDisks restarts four of seven, the leader with its disk and the others without, and returns that leader.
func (s story) loseThreeDisks() *Machine {
	sound, lost := s.Leader(), s.followers()[:3]
	s.Run(time.Second)
	sound.PowerOff()
	for _, m := range lost {
		m.Restore(0)
	}
	s.restart(append(lost, sound)...)
	return sound
}

// vouchUntil plays the client, which looks at the cluster five times a second.
func (s story) vouchUntil(sound *Machine, what string, done func() bool) {
	s.t.Helper()
	for end := s.Now() + 6*timeout; !done(); s.Run(200 * time.Millisecond) {
		if s.Now() > end {
			s.t.Fatalf("never came true: %s\n%s", what, s.describe())
		}
		s.Vouch(sound)
	}
}

// reseated reports whether any node sees the machine in new seats, which is what ends the client's vouch.
func (s story) reseated(m *Machine) bool {
	for _, witness := range s.Members() {
		if status := witness.Status(); status != nil && status.Peers[m.Key()].Seat == m.Status().Seat && status.Current(m.Key()) {
			return true
		}
	}
	return false
}

// The client once stopped vouching when the log went on. The old matchmakers' stops need a vouch
// too, in a later round, and without it the four never got their seats.
func TestAVouchThatEndsWhenTheLogGoesOnMustBeRepeated(t *testing.T) {
	s := tell(t, Options{Acceptors: 7})
	round, sound := s.charter.Round, s.loseThreeDisks()
	s.vouchUntil(sound, "the log goes on", func() bool { return s.charter.Round != round })
	if s.append(); s.Await(timeout, s.Healthy) || s.reseated(sound) {
		t.Fatal("the matchmakers were renewed on three firm stops")
	}
	if problems := strings.Join(s.Leader().Status().Problems, "\n"); !strings.Contains(problems, "vouch") {
		t.Errorf("the leader does not say what it waits for:\n%s", problems)
	}
	s.vouchUntil(sound, "new seats", func() bool { return s.reseated(sound) })
	s.awaitHealth()
}

func TestNoVouchIsNeededOnceItsNodeIsSeenInNewSeats(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/5; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := tell(t, Options{Seed: seed, Acceptors: 7})
			sound := s.loseThreeDisks()
			s.weather = weather{delay: s.upTo(60 * time.Millisecond), syncTime: s.upTo(200 * time.Millisecond), straggling: 0.01}
			s.vouchUntil(sound, "new seats", func() bool {
				if s.chance(0.3) { // as on a machine that is short of processors
					s.Members()[s.rng.IntN(7)].Pause(s.upTo(time.Second))
				}
				return s.reseated(sound)
			})
			s.weather = fair
			s.awaitHealth()
			s.append()
		})
	}
}

// A vouch used to be for a seat, whichever process came to speak for it.
func TestAVouchDoesNotCoverADiskThatIsRestoredAfterIt(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	leader, restored, absent := s.Leader(), s.followers()[0], s.followers()[1]
	backup, present := restored.Backup(), restored.Status().Seat
	s.Isolate(absent)
	s.append()
	leader.PowerOff()
	restored.Restore(backup)
	s.Heal()
	s.restart(restored)
	s.every(100*time.Millisecond, func() { // whoever kept the vouches has one for every round
		for _, m := range []*Machine{restored, absent} {
			m.act(func() {
				v := ledger.Vouch{Operator: s.operatorEnrolment(), Seat: present, Recaller: present.Incarnation, Round: m.Status().Campaign}
				_ = m.core.Vouch(v.Sign(s.lineage.ID(), s.operator))
			})
		}
	})
	if s.Append(timeout) {
		t.Error("the log went on from the restored disk")
	}
	leader.Start()
	s.append()
}

func TestANodeThatRestartsAfterItsAnswerCanBeVouchedFor(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	candidate, restarted := s.followers()[0], s.followers()[1]
	s.Leader().Destroy()
	s.Intercept = func(from, _ *Machine, m paxos.Message) bool {
		_, stands := m.(*paxos.PreVote)
		return !stands || from == candidate
	}
	s.restart(restarted)
	s.await("the candidate waits for a vouch", func() bool { return len(candidate.Status().Recalled) > 0 })
	s.restart(restarted)
	s.vouchUntil(restarted, "the log goes on", func() bool { return s.Leader() != nil })
	s.append()
}

// It is the story of TestAVouchDoesNotCoverADiskThatIsRestoredAfterIt, as the two nodes see it, but the disk is sound.
func TestKnownBugALiveMajorityWithARestartWaitsForAPerson(t *testing.T) {
	s := tell(t, Options{Acceptors: 3})
	restarted := s.followers()[0]
	s.Leader().PowerOff()
	s.restart(restarted)
	var broken error
	if !s.Append(timeout) {
		broken = errors.New("two of three are up, and take no append")
	}
	knownbug.Expect(t, broken, "take no append")
}
