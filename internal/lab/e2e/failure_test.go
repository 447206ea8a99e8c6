package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

func TestThreeOfSevenDeadWithTheLeader(t *testing.T) {
	s := begin(t, 3)
	dead := s.acceptors()[:3]
	s.erase(dead...)
	s.wantAppends()
	s.replace(swaps(dead, "n8", "n9", "n10"))
	s.wantHealthy()
	s.end("")
}

// needs kills three acceptors other than the named one, so that no append commits without its vote.
func (s *story) needs(name string) {
	s.Helper()
	for _, other := range s.acceptors() {
		if other != name && len(s.down) < 3 {
			s.kill(other)
		}
	}
}

// Each replacement leaves a checkpoint, so the node must install a snapshot and then backfill.
func TestALeaderComesBackWithAnEmptyDisk(t *testing.T) {
	s := begin(t, 2)
	others := s.acceptors()[1:]
	for i, heir := range []string{"n8", "n9"} {
		s.replace(swaps(others[i:], heir))
		s.wantAppends()
	}
	node := s.acceptors()[0]
	s.erase(node)
	s.start(node)
	s.wantAppends()
	s.wantHealthy()
	s.needs(node)
	s.end(node)
}

func TestAnAcceptorComesBackWithAnOldDisk(t *testing.T) {
	s := begin(t, 0)
	node, backup := s.acceptors()[1], t.TempDir()
	s.kill(node)
	s.must(os.CopyFS(backup, os.DirFS(s.dataDir(node))))
	s.start(node)
	s.wantHealthy()
	s.wantAppends()

	s.erase(node)
	s.must(os.CopyFS(s.dataDir(node), os.DirFS(backup)))
	s.start(node)
	s.wantHealthy()
	s.needs(node)
	s.end(node)
}

func TestEveryNodeIsKilledAndRestarted(t *testing.T) {
	s := begin(t, 0)
	for range 2 {
		all := s.acceptors()
		s.kill(all...)
		s.start(all...)
		s.wantAppends()
	}
	s.wantHealthy()
	s.end("")
}

func TestWithoutAQuorumNothingIsRefusedUntilAVouch(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 0)
	impatient := s.dial(client.Options{Timeout: 1500 * time.Millisecond})
	var writer *client.Writer
	s.await(func() (err error) { writer, err = impatient.NewWriter(s.ctx); return err })
	dead := s.acceptors()[:4]
	s.kill(dead...)

	const order = "sent without a quorum"
	_, outcome := writer.Append(s.ctx, "", []byte(order))
	if !client.Retryable(outcome) {
		t.Fatalf("an append to three of seven ended with: %v", outcome)
	}

	// Three firm answers and one from a disk are still no quorum.
	s.start(dead[1])
	var err error
	for _, err = range impatient.Read(s.ctx, client.Query{Fresh: true}) {
		break
	}
	if !client.Retryable(err) {
		t.Fatalf("a fresh read without a quorum ended with: %v", err)
	}
	if vouched, err := s.cluster.Operator.Vouch(s.ctx, dead[1]); err != nil || !vouched {
		t.Fatalf("vouched is %v: %v", vouched, err)
	}
	s.wantAppends()

	for e, err := range s.cluster.Operator.Read(s.ctx, client.Query{Fresh: true}) {
		if s.must(err); e.Writer == writer.ID() && !errors.Is(outcome, client.ErrOutcomeUnknown) {
			t.Fatalf("position %d holds an append that ended with: %v", e.Position, outcome)
		}
	}
	resumed, err := s.dial(client.Options{}).ResumeWriter(writer.ID(), 1)
	s.must(err)
	receipt, err := resumed.Append(s.ctx, "", []byte(order))
	s.must(err)
	var positions []ledger.Position
	for _, e := range s.end("") {
		if e.Writer == writer.ID() {
			positions = append(positions, e.Position)
		}
	}
	if len(positions) != 1 || positions[0] != receipt.Position {
		t.Errorf("the resent order is at %v, and its receipt says %d", positions, receipt.Position)
	}
}
