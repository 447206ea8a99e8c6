package setup

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// lieOf proves the double proposal at the last block of the shorter branch.
func lieOf(long, short *ledgertest.Log) *ledger.Proof {
	height := short.Head().Height
	return ledger.ProveLie(long.Nodes[0].Enrolment, new(long.Block(height).Statement()), new(short.Block(height).Statement()))
}

// lastReceipt returns what the receipt of a log's last entry proves.
func lastReceipt(l *ledgertest.Log) (e recovery.Evidence) {
	head := l.Head()
	receipt := l.Receipt(head.End() - 1)
	for _, c := range l.Lineage.Anchored(head.Charter) {
		e.Add(audit.Record{Charter: c})
	}
	e.Add(audit.Record{Commit: &receipt.Commit})
	return e
}

// sign has a registrar that remembers no era recover a log from its archive, onto one new node.
func sign(t *testing.T, l *ledgertest.Log, r Restoration) (*Restored, error) {
	return newWorld(t).sign(t.Context(), l, r)
}

func (w *world) sign(ctx context.Context, l *ledgertest.Log, r Restoration) (*Restored, error) {
	var err error
	w.authority, err = enrol.NewAuthority("test", ledgertest.NewConsortium(1, 3, 0).Root)
	w.must(err)
	w.must(writeFiles(w.dir, jsonFile(GenesisFile, l.Genesis), file{RecoveryKeyFile, enrol.EncodeKey(l.RecoveryKey), secret}))
	w.node("new", "mercy")
	r.Stores, r.Profile, r.Nodes, r.Despite = []string{w.archived(l)}, new(client.Profile), []string{"new=0123456789abcdef"}, []string{"new", "n1", "n2", "n3"}
	return w.Recover(ctx, r)
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want a refusal with %q", err, words)
	}
}

func TestNoProofTurnsOffTheCheckForLoss(t *testing.T) {
	kept, stale, abandoned := forkedLog()
	_, err := sign(t, stale, Restoration{Evidence: lastReceipt(kept), Verdict: ledger.Verdict{lieOf(kept, abandoned)}})
	wantRefusal(t, err, "--give-up")

	both := lastReceipt(kept)
	both.Add(audit.Record{Commit: abandoned.Commit(3, 3)})
	_, err = sign(t, stale, Restoration{Evidence: both})
	wantRefusal(t, err, "--give-up")
}

func TestTheProofOfAMendedForkTellsOfNoNewOne(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(true)
	for base, forked := range map[ledger.Height]bool{7: true, 9: false} {
		restored := &Restored{Restoration: Restoration{Verdict: ledger.Verdict{lieOf(l, abandoned)}}}
		restored.weigh(&recovery.Draft{Plan: recovery.Plan{Spans: []ledger.Span{*l.Span(base, base)}}})
		if restored.Forked != forked {
			t.Errorf("from block %d, it says that the log has forked: %v", base, restored.Forked)
		}
	}
}

func TestAnEraThatOnlyTheEvidenceShowsIsNotSignedAgain(t *testing.T) {
	for _, anchored := range []bool{false, true} {
		beyond, l, _ := forkedLog()
		backup := l.Fork()
		l.Open(l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2)))
		if anchored {
			l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
			l.Anchor()
		}
		l.Append("of era 1")
		restored, err := sign(t, backup, Restoration{Evidence: lastReceipt(l), GiveUp: 1000 * time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		if restored.Plan.Era() != 2 {
			t.Errorf("it signs era %d", restored.Plan.Era())
		}
		_, err = sign(t, backup, Restoration{Evidence: lastReceipt(l), GiveUp: 1000 * time.Hour, Unused: []uint{1}})
		wantRefusal(t, err, "era 1 is not unused")
		_, err = sign(t, beyond, Restoration{Evidence: lastReceipt(l)})
		wantRefusal(t, err, "that era 1 gave up")
		if _, err = sign(t, beyond, Restoration{Evidence: lastReceipt(l), BackTo: 1}); (err != nil) != anchored {
			t.Errorf("going back to era 1, whose receipt is anchored (%v): %v", anchored, err)
		}
	}
}

func TestARootKeyThatOnlyTheEvidenceShowsReplacedDoesNotReturn(t *testing.T) {
	_, l, _ := forkedLog()
	backup := l.Fork()
	l.ChangeRoot()
	l.Open(l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2)))
	l.Append("of era 1")
	_, err := sign(t, backup, Restoration{Evidence: lastReceipt(l), GiveUp: 1000 * time.Hour})
	wantRefusal(t, err, "is not that of era 1")
}

func TestOnlyOneRecoveryIsSignedAtATime(t *testing.T) {
	w := newWorld(t)
	l, _, _ := forkedLog()
	w.recovered(l, 1)
	other, err := vfs.OS{}.Lock(w.dir)
	w.must(err)
	defer other.Close()
	_, err = w.Recover(t.Context(), Restoration{Stores: []string{w.archived(l)}, Profile: new(client.Profile), Nodes: []string{"n1"}})
	wantRefusal(t, err, "another command")
}

func TestFoundingAgainOverwritesNoKey(t *testing.T) {
	for _, elsewhere := range [][]string{{rootKeyFile}, {rootKeyFile, RecoveryKeyFile}} {
		w := newWorld(t)
		for _, name := range elsewhere {
			w.must(os.Remove(filepath.Join(w.dir, name)))
		}
		before, err := readFolder(w.dir)
		w.must(err)
		_, err = Found(w.dir, "again")
		wantRefusal(t, err, "never overwritten")
		after, err := readFolder(w.dir)
		if w.must(err); !maps.EqualFunc(before, after, slices.Equal) {
			t.Errorf("without %v, the folder's files have changed", elsewhere)
		}
	}
}

func TestARecoveryCountsWhatTheRegistrarHasAnchored(t *testing.T) {
	w := newWorld(t)
	kept, stale, _ := forkedLog()
	w.recovered(kept, 1)
	kept.Open(kept.ByYield(kept.Seat(1), kept.Group(0, 1, 2)))
	w.must(WriteFile(filepath.Join(w.dir, lineageDir, "lineage.evidence"), audit.AppendRecord(nil, audit.Record{Charter: kept.Anchor()})))
	restored, err := w.dryRun(stale)
	if w.must(err); restored.Top.End() != 4 {
		t.Errorf("it knows of %d entries", restored.Top.End())
	}
}

func TestGoingBackToAnEraTakesItsReceiptsForLossesAndNotForAFork(t *testing.T) {
	missed, l, _ := forkedLog()
	l.Open(l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2)))
	l.Append(slices.Repeat([]string{"of era 1"}, 20)...)
	head := l.Head()
	for missed.Head().Height < head.Height {
		missed.Append("given up")
	}
	restored, err := sign(t, missed, Restoration{Evidence: lastReceipt(l), BackTo: 1})
	if err != nil {
		t.Fatal(err)
	}
	if restored.Forked || restored.Top.End() != head.End() {
		t.Errorf("forked is %v, and the log is known to position %d of %d", restored.Forked, restored.Top.End(), head.End())
	}
}
