package paxos

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestKnownBugARevokedLeaverNeverReadsBackWhatOnlyItHolds(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	l.Add(replacing(l, 3))
	l.Reconcile()
	l.Append("a")
	v := newVictim(t, l)
	v.view.membership().Archive = ledger.Hash{1}
	v.view.membership().Revoked = []state.Revocation{{Key: l.Seat(2).Node}}
	v.Observe(Holding{Oldest: 500}, 0)
	for i, h := range map[int]Holding{0: {Oldest: 500}, 2: {Oldest: 100}, 3: {Oldest: 700}} {
		v.view.peers[l.Seat(i).Node] = &peer{Heartbeat: &Heartbeat{Holding: h}, aliveUntil: time.Hour}
	}
	v.view.led = v.chain.Charter()
	v.reconciler.beganAt = -drainFor
	v.reconciler.release()
	var broken error
	if len(v.reconciler.petitions) > 0 {
		broken = errors.New("its release is sought, though no one has read positions 100 to 499 back")
	}
	knownbug.Expect(t, broken, "its release is sought")
}
