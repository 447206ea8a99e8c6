package e2e

import (
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
)

// A dead newcomer holds the replacement up, so there is sure to be something to cancel.
func TestACancelledReplacementLeavesAllAsItWas(t *testing.T) {
	slowtest.Mark(t)
	s := begin(t, 1)
	before := s.acceptors()
	leaver := before[0]
	s.kill("n8")
	ended := make(chan []error, 1)
	go func() { ended <- s.together(swaps(before, "n8")) }()
	s.awaitStatus(standing(leaver, "leaving"))
	s.must(s.cluster.Operator.Cancel(s.ctx, leaver))
	if err := (<-ended)[0]; err == nil || client.Retryable(err) {
		t.Fatalf("a replacement that was cancelled ended with %v", err)
	}
	s.start("n8")
	status := s.awaitStatus(func(status *client.Status) bool { return status.Healthy && slices.Contains(status.Spares, "n8") })
	if slices.Sort(before); !slices.Equal(slices.Sorted(slices.Values(status.Acceptors)), before) {
		t.Fatalf("the acceptors were %v, and are now %v", before, status.Acceptors)
	}

	s.replace(swaps([]string{leaver}, "n8"))
	if err := s.cluster.Operator.Cancel(s.ctx, leaver); err == nil || client.Retryable(err) {
		t.Fatalf("cancelling after the release gave %v", err)
	}
	s.erase(leaver)
	s.end("n8")
}

// Five of the seven founders are lost in all, which only their replacement lets the log survive.
func TestSparesTakeOverFromTheDeadWithNoOperator(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Spares: 2, ReplaceAfter: 5 * time.Second}, 300)
	founders := s.acceptors()
	s.erase(founders[:2]...)
	s.awaitStatus(standing(founders[0], "released"))
	s.awaitStatus(standing(founders[1], "released"))
	s.wantHealthy()

	s.start(founders[0]) // which gives it no role back
	s.erase(founders[2:5]...)
	s.wantAppends()
	if slices.Contains(s.acceptors(), founders[0]) {
		t.Errorf("%s was released, and is an acceptor again", founders[0])
	}
	s.end("")
}

// Vouch used to return after the election, though the round that renews the matchmakers is short of the same quorum.
func TestOneVouchBringsBackHealthAfterThreeDisksAreLost(t *testing.T) {
	s := begin(t, 0)
	all := s.acceptors()
	s.kill(all[:4]...)
	s.erase(all[1:4]...)
	s.start(all[:4]...)
	if vouched, err := s.cluster.Operator.Vouch(s.ctx, all[0]); err != nil || !vouched {
		t.Fatalf("vouched is %v: %v", vouched, err)
	}
	s.wantHealthy()
	s.end("")
}
