package setup

import (
	"strings"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

// seal adds a block in which two hospitals give the log an archive key.
func (w *world) seal(l *ledgertest.Log, public ledger.Hash) {
	signed, err := ledger.SignArchiveKey(l.ID, public, l.Root)
	w.must(err)
	l.Change(l.Request(l.Operator, ledger.SealingTo(signed)), l.Request(l.Enrol(ledger.RoleOperator, "seconder"), ledger.SealingTo(signed)))
	if l.State.Membership.Sealing.ArchiveKey() != public {
		w.t.Fatal("the log has not taken the archive key")
	}
}

// backTo returns a request that gives up all of a log's blocks after its present head.
func backTo(l *ledgertest.Log) Restoration {
	lost := l.Fork()
	lost.Open(lost.ByRecovery(nil, lost.Seat(0), lost.Group(0, 1, 2), lost.Group(0, 1, 2)))
	r := Restoration{BackTo: 1, GiveUp: time.Hour}
	for _, c := range lost.Charters {
		r.Evidence.Add(audit.Record{Charter: c})
	}
	return r
}

// sealingOf returns what an era begins with. Its changes are made twice, as by a recovered node.
func (w *world) sealingOf(restored *Restored, l *ledgertest.Log, base *state.Membership) *state.Sealing {
	lineage, err := restored.Plan.Check(l.Genesis)
	w.must(err)
	for range 2 {
		base, err = restored.Plan.Recovery.Membership(base, lineage)
		w.must(err)
	}
	return &base.Sealing
}

func TestARestoreCarriesTheLaterArchiveKeyOver(t *testing.T) {
	for _, formers := range [][]ledger.Hash{nil, {{1}}} {
		for _, newRoot := range []bool{false, true} {
			w, l, later := newWorld(t), ledgertest.New(1, 3, 0), ledger.Hash{2}
			l.Append("kept")
			for _, former := range formers {
				w.seal(l, former)
			}
			base, r := l.State.Membership, backTo(l)
			w.seal(l, later)
			r.NewRoot = newRoot
			restored, err := w.sign(t.Context(), l, r)
			w.must(err)
			want := later
			if newRoot { // the key may be a thief's
				want = ledger.Hash{}
			}
			s := w.sealingOf(restored, l, base)
			if s.ArchiveKey() != want || !s.ForbidsClear() || len(s.ArchiveKeys) != len(formers)+1 || (restored.SealInDoubt != "") != newRoot {
				t.Errorf("with the former keys %v, and a new root: %v, the era has %+v, and the restore says %q", formers, newRoot, s, restored.SealInDoubt)
			}
		}
	}
}

func TestARestoreWaitsOnAnySignOfALaterArchiveKey(t *testing.T) {
	former, later := ledger.Hash{1}, logkey.NewArchiveKey().Public()
	for _, sign := range []string{"", "no block that survives", "a store has wraps"} {
		w, l := newWorld(t), ledgertest.New(1, 3, 0)
		l.Append("kept")
		w.seal(l, former)
		w.must(w.noteArchiveKey(former))
		restored, err := w.sign(t.Context(), l, Restoration{})
		w.must(err)
		r := restored.Restoration
		r.Unused, r.Nodes = []uint{1}, []string{"new=0123456789abcdee"}
		switch sign {
		case "no block that survives":
			w.must(w.NewArchiveKey(Custody{}, t.TempDir()))
		case "a store has wraps":
			store, err := archive.Open(r.Stores[0], l.ID)
			w.must(err)
			_, err = store.PutWrap(t.Context(), later, []logkey.Key{logkey.New()}, &ledger.Header{Height: l.Head().Height + 1})
			w.must(err)
		}
		restored, err = w.Recover(t.Context(), r)
		w.must(err)
		s := w.sealingOf(restored, l, l.State.Membership)
		if !strings.Contains(restored.SealInDoubt, sign) || s.IsSealed() != (sign == "") || !s.ForbidsClear() {
			t.Errorf("given %q, the era has %+v, and the restore says %q", sign, s, restored.SealInDoubt)
		}
	}
}
