package server_test

import (
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/ledger"
)

// The node was cut off while n2 was leaving. Since then n2 has been released, and been given its roles again.
// An operator asks anew for n2 to be replaced, and the node, catching up, comes to the old release.
func TestANodeThatCatchesUpTakesNoOldReleaseForANewOne(t *testing.T) {
	c := start(t).grpc()
	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n2=n4")) })
	leaving := c.Status()
	c.lead((*holdertest.Leader).Reconcile)
	c.lead(func(l *holdertest.Leader) { l.Release(l.State.Membership.Named("n2").Key()) })
	released := c.Status()
	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n4=n2")) })
	c.lead((*holdertest.Leader).Reconcile)
	standAt := func(old *paxos.Status) { c.onStatus.Store(new(func(s *paxos.Status) { *s = *old })) }

	standAt(leaving)
	stream := c.replace("n2", "n4") // at the second highest height that the operator has heard
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	standAt(released)
	for range 2 { // the second is a heartbeat after the release
		if stream.Msg().GetStage() > api.Stage_STAGE_SUBMITTED {
			t.Fatalf("it says %v, of a request that it has not seen in the log", stream.Msg())
		}
		if !stream.Receive() {
			t.Fatal(stream.Err())
		}
	}
	c.onStatus.Store(nil)
	c.wantRefusal(stream)
}

// The node last saw n2 released. Since then n2 has been given its roles again, and is leaving once more.
func TestANodeThatIsBehindTakesNoOldReleaseForAWaiver(t *testing.T) {
	c := start(t).grpc()
	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n2=n4")) })
	c.lead((*holdertest.Leader).Reconcile)
	c.lead(func(l *holdertest.Leader) { l.Release(l.State.Membership.Named("n2").Key()) })
	released := c.Status()
	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n4=n2")) })
	c.lead((*holdertest.Leader).Reconcile)
	c.lead(func(l *holdertest.Leader) { l.Release(l.State.Membership.Named("n4").Key()) })
	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n2=n4")) })

	c.onStatus.Store(new(func(s *paxos.Status) { *s = *released }))
	stream := c.command(ledger.Waiving("n2"))
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	if stream.Msg().GetStage() > api.Stage_STAGE_SUBMITTED {
		t.Fatalf("it says %v, of a waiver that it has not seen in the log", stream.Msg())
	}
	c.onStatus.Store(nil)
	c.wantRefusal(stream)
}
