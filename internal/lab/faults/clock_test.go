package faults_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/tools/scratch"
	"example.com/kestrel/ledger"
)

// firstToStand returns the leader, and the n followers that would stand first in an election.
func (r *trial) firstToStand(n int) (leader string, followers []string) {
	leader = r.acceptors()[0]
	enrolments := r.operator.Enrolments()
	slices.SortFunc(enrolments, func(a, b ledger.Enrolment) int { return a.Key.Compare(b.Key) })
	for _, e := range enrolments {
		if e.Name != leader {
			followers = append(followers, e.Name)
		}
	}
	return leader, followers[:n]
}

func (r *trial) clockWrong(name string) float64 {
	r.Helper()
	node, err := r.Node(name)
	r.must(err)
	metrics, err := scratch.Metrics(r.ctx, node)
	r.must(err)
	return metrics["kestrel_clock_wrong"]
}

func TestSlowClocksAreReportedAndNotCountedOn(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 5})
	leader, slow := r.firstToStand(2)
	for _, name := range slow {
		r.must(r.JumpClock(name, -48*time.Hour))
	}
	for _, name := range slow {
		r.awaitStatus("the status names "+name, func(s *client.Status) bool {
			named := strings.Contains(strings.Join(s.Problems, "\n"), "the clock of "+name+" is over a day behind")
			return named && s.Fresh && !s.Healthy && s.Tolerates == 0
		})
		r.await(name+" logs it", func() bool { return strings.Contains(r.logOf(name), "its clock is over a day behind") })
		r.await(name+" has it in its metrics", func() bool { return r.clockWrong(name) == 1 })
	}
	if r.clockWrong(leader) != 0 {
		t.Errorf("%s doubts its clock, which is right", leader)
	}
	for _, name := range slow {
		r.must(r.JumpClock(name, 48*time.Hour))
	}
	r.end()
}

// A replica hears no heartbeats, and to a fast clock the log only looks idle.
func TestAReplicaSaysThatItsClockIsWrong(t *testing.T) {
	const replica = "n4"
	r := begin(t, faults.Options{Acceptors: 3, Replicas: 1})
	for says, by := range map[string]time.Duration{"ahead of": 48 * time.Hour, "behind": -48 * time.Hour} {
		r.must(r.JumpClock(replica, by))
		r.await("it logs that it is "+says+" the log", func() bool { return strings.Contains(r.logOf(replica), "its clock is over a day "+says) })
		r.await("it has that in its metrics", func() bool { return r.clockWrong(replica) == 1 })
		r.must(r.JumpClock(replica, -by))
		r.await("it sees that its clock is set", func() bool { return r.clockWrong(replica) == 0 })
	}
	r.end()
}

// Two such nodes once took turns to win elections, and each refused the block that it had to build on.
func TestSlowClocksWinNoElection(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 7})
	leader, slow := r.firstToStand(2)
	for _, name := range slow {
		r.must(r.JumpClock(name, -48*time.Hour))
	}
	// The others' disks are slow, so the leader dies with a block that they hold and that has no certificate.
	r.must(r.SetDisk(faults.Disk{SyncDelay: 20 * time.Millisecond}, r.Names()...))
	const sent = 200
	for i := range sent {
		payload := []byte{byte(i)}
		r.must(r.writer.Send(r.ctx, "", payload, func(*ledger.Receipt, error) {}))
		r.acked = append(r.acked, payload) // as it must be by the time that a later append is
		time.Sleep(5 * time.Millisecond)
	}
	r.must(r.Kill(leader))
	r.must(r.Restart(r.ctx, leader))
	r.append(3, 100)
	if next := r.acceptors()[0]; slices.Contains(slow, next) {
		t.Errorf("%s leads, though its clock is two days slow", next)
	}
	for _, name := range slow {
		r.must(r.JumpClock(name, 48*time.Hour))
	}
	r.end()
}
