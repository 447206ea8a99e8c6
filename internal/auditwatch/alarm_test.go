package auditwatch

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/ledger"
)

// restore has the log go on from a survivor's head, and returns the alarms of the turn that follows.
func (w *world) restore(survivor *ledgertest.Log, proof *ledger.Proof) []Alarm {
	w.Helper()
	survivor.Open(survivor.ByRecovery(proof, survivor.Seat(3), survivor.Group(3, 4, 5), survivor.Group(3, 4, 5)))
	w.serve(survivor, 1)
	return w.wantWhole(survivor)
}

func (w *world) wantLoss(alarms []Alarm, from ledger.Position) {
	w.Helper()
	if len(alarms) != 1 || !alarms[0].Recovered || alarms[0].Position != from {
		w.Fatalf("the alarms are %+v, want one of a loss from position %d", alarms, from)
	}
}

func TestARecoveryThatGoesBackBelowAForkRaisesAnAlarm(t *testing.T) {
	survivor := grow(ledgertest.New(1, 3, 3), 1, "kept")
	left := grow(survivor.Fork(), 5, "of both")
	right := grow(left.Fork(), 1, "50 mg")
	w := newWorld(t, grow(left, 1, "5 mg"))
	w.wantWhole(left)
	w.nodes[2].log = right
	if s := w.turn(); !s.Forked {
		t.Fatalf("the status is %+v", s)
	}
	w.wantLoss(w.restore(survivor, nil), 1)
}

func TestASecondRecoverysAlarmIsOfItsOwnLossAlone(t *testing.T) {
	log := grow(ledgertest.New(1, 3, 3), 1, "kept")
	other := grow(log.Fork(), 1, "50 mg")
	lie := ledger.ProveLie(log.Nodes[0].Enrolment, new(log.Append("5 mg").Statement()), new(other.Block(3).Statement()))
	w := newWorld(t, other)
	w.wantWhole(other)
	w.restore(log, lie)
	lost := grow(grow(log, 5, "kept").Fork(), 1, "lost")
	w.serve(lost, 1)
	w.wantWhole(lost)
	alarms := w.restore(log, nil)
	if w.wantLoss(alarms, 7); len(alarms[0].Named) > 0 {
		t.Errorf("it names %+v", alarms[0].Named)
	}
}

func TestAnAlarmIsToldAgainUntilItHasBeenPassedOn(t *testing.T) {
	survivor := grow(ledgertest.New(1, 3, 3), 1, "kept")
	lost := grow(survivor.Fork(), 2, "lost")
	w := newWorld(t, lost)
	w.wantWhole(lost)
	survivor.Open(survivor.ByRecovery(nil, survivor.Seat(3), survivor.Group(3, 4, 5), survivor.Group(3, 4, 5)))
	w.serve(survivor, 1)
	_, err := w.watcher.Turn(t.Context()) // and the process is killed
	w.must(err)
	w.restart()
	w.wantLoss(w.wantWhole(survivor), 1)
}

// A halted node shows a fork, and gives no head.
type halted struct {
	*fake
	exhibit []byte
}

func (h halted) Head(context.Context, *api.HeadRequest) (*api.HeadResponse, error) {
	return &api.HeadResponse{Exhibit: h.exhibit}, nil
}

func TestAForkIsFoundInAnExhibitThatLeavesOutTheSharedCharters(t *testing.T) {
	left := ledgertest.New(1, 3, 0)
	for i := range 3 {
		left.Open(left.ByYield(left.Seat(i), left.Group(0, 1, 2)))
	}
	right := grow(left.Fork(), 1, "50 mg")
	top := grow(left, 1, "5 mg").Head().Height
	exhibit := (&audit.Conflict{left.Commit(top, top), right.Commit(top, top)}).Brief(left.Lineage)
	w := newWorld(t, left)
	w.config.Dial = func(string) Link { return halted{w.nodes[0], exhibit} }
	w.restart()
	if s := w.turn(); !s.Forked || len(s.Alarms) == 0 || len(s.Alarms[0].Named) == 0 {
		t.Errorf("the status is %+v", s)
	}
}

func TestRotInTheChartersIsMendedOnceTheRunsAreDeleted(t *testing.T) {
	log := grow(ledgertest.New(1, 3, 0), 2, "order")
	for i := range 3 {
		log.Open(log.ByYield(log.Seat(i), log.Group(0, 1, 2)))
		grow(log, i, "order")
	}
	for rotten := range log.Charters {
		w := newWorld(t, log)
		w.wantWhole(log)
		path := filepath.Join(w.config.Dir, charterstore.BundleFile)
		data, err := os.ReadFile(path)
		w.must(err)
		data[len(data)*(2*rotten+1)/(2*len(log.Charters))] ^= 1
		w.must(os.WriteFile(path, data, 0o600))
		w.must(os.Remove(filepath.Join(w.config.Dir, runsFile)))
		w.restart()
		w.wantWhole(log)
		if r := w.audit(); !r.Decided() || r.Committed != len(log.Blocks) {
			t.Errorf("after rot in charter %d, an audit of the copy gives %+v", rotten, r)
		}
	}
}

func TestTheCopyIsWholeWhileATurnFetchesHeaders(t *testing.T) {
	log := grow(ledgertest.New(1, 3, 0), 3, "order")
	w := newWorld(t, log)
	w.wantWhole(log)
	w.nodes[0].log = grow(log, 9, "order").Fork()
	w.config.Archives = []Source{func(ctx context.Context, heights ranges.Range, each func(audit.Record) error) error {
		if r := w.audit(); !r.Decided() {
			t.Errorf("an audit of the copy finds the breaks %+v", r.Breaks)
		}
		return (&fake{log: log}).Evidence(ctx, heights, each)
	}}
	for _, n := range w.nodes {
		n.from = 100
	}
	w.restart()
	w.wantWhole(grow(log, 9, "order"))
}
