package setup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/ledger"
)

// archived returns the address of an archive that has a log up to its head.
func (w *world) archived(l *ledgertest.Log) string {
	address, marker := "file://"+w.t.TempDir(), ledger.Hash{1}
	a, err := archive.Open(address, l.ID)
	w.must(err)
	w.must(a.Mark(w.t.Context(), marker))
	_, err = a.Put(w.t.Context(), marker, l.Lineage, archive.Spans{*l.Span(1, l.Head().Height)})
	w.must(err)
	return address
}

// recovered makes the log the consortium's, and returns the record of an era that goes on from its head.
func (w *world) recovered(l *ledgertest.Log, era uint64, revoke ...ledger.Key) *signedEra {
	w.must(writeFiles(w.dir, jsonFile(GenesisFile, l.Genesis)))
	w.must(os.MkdirAll(w.Issued(""), 0o700))
	survivors, err := recovery.Open(w.t.Context(), l.Genesis, nil, []string{w.archived(l)})
	w.must(err)
	draft, err := survivors.Draft(w.t.Context(), false)
	w.must(err)
	choice := recovery.Choice{Root: ledger.KeyOf(w.authority.PrivateKey), LeastEra: era, Revoke: revoke, Drawn: map[ledger.Key]ledger.Incarnation{}}
	for _, m := range draft.Membership.Members {
		choice.Drawn[m.Key()] = enrol.NewIncarnation()
		choice.Nodes = append(choice.Nodes, m.NodeInfo)
	}
	plan, err := draft.Sign(l.RecoveryKey, choice)
	w.must(err)
	return &signedEra{plan.Recovery, *plan.Base(), survivors.Ancestors(draft), plan.Certificate()}
}

func (w *world) dryRun(l *ledgertest.Log, unused ...uint) (*Restored, error) {
	return w.Recover(w.t.Context(), Restoration{Stores: []string{w.archived(l)}, Profile: new(client.Profile), Unused: unused, DryRun: true})
}

// forkedLog returns a log of four entries, a stale copy with two, and a branch with another second entry.
func forkedLog() (kept, stale, abandoned *ledgertest.Log) {
	kept = ledgertest.New(1, 3, 0)
	kept.Append("first")
	abandoned = kept.Fork()
	abandoned.Append("take 50 mg")
	kept.Append("take 5 mg")
	stale = kept.Fork()
	kept.Append("later")
	kept.Append("last")
	return kept, stale, abandoned
}

func TestASecondRecoveryTellsTheShorterBranchOfAForkFromAStaleDisk(t *testing.T) {
	w := newWorld(t)
	kept, stale, abandoned := forkedLog()
	w.must(w.recordEra(w.recovered(kept, 1)))
	_, err := w.dryRun(abandoned)
	w.refuses(err, "that era 1 gave up as another branch")
	restored, err := w.dryRun(stale)
	w.must(err)
	if restored.Unlinked != 0 {
		t.Error("the stale disk is not known to be of the kept branch")
	}

	// The operator says that era 1 was unused. That is not asked again.
	_, err = w.dryRun(abandoned, 1)
	w.must(err)
	w.must(w.recordEra(w.recovered(abandoned, 2)))
	_, err = w.dryRun(abandoned)
	w.must(err)
}

func TestASecondRecoveryCountsWhatTheFirstKeptAsLost(t *testing.T) {
	w := newWorld(t)
	kept, stale, _ := forkedLog()
	w.must(w.recordEra(w.recovered(kept, 1)))
	restored, err := w.dryRun(stale)
	w.must(err)
	if restored.Base.End() != 2 || restored.Top.End() != 4 {
		t.Errorf("it goes on from position %d, and knows of %d entries", restored.Base.End(), restored.Top.End())
	}
}

func TestSurvivorsBelowAnErasRecordAreNotTakenToBeOfItsBranch(t *testing.T) {
	w := newWorld(t)
	kept, _, abandoned := forkedLog()
	first := w.recovered(kept, 1)
	first.ancestors = first.ancestors[:1]
	w.must(w.recordEra(first))
	restored, err := w.dryRun(abandoned)
	w.must(err)
	if restored.Unlinked != 1 {
		t.Error("it would say that only later entries are at risk")
	}
}

func TestRotInAnErasRecordLosesNoRevocation(t *testing.T) {
	w := newWorld(t)
	kept, stale, _ := forkedLog()
	first := w.recovered(kept, 1, ledger.Key{1})
	first.Changes[len(first.Changes)-1].Node[0]++
	w.must(w.recordEra(first))
	_, err := w.dryRun(stale)
	w.refuses(err, "is damaged")
}

func TestTheOldRootKeyStaysIfItCannotBeRenamed(t *testing.T) {
	w := newWorld(t)
	kept, _, _ := forkedLog()
	old := filepath.Join(w.dir, rootKeyFile)
	before, err := os.ReadFile(old)
	w.must(err)
	w.must(os.Mkdir(old+".before-era-1", 0o700)) // no file can be renamed over a folder
	err = w.replaceRoot(rootInFile(kept.Root), &w.recovered(kept, 1).Signed, func(holder) bool { return true })
	if after, _ := os.ReadFile(old); err == nil || string(after) != string(before) {
		t.Errorf("it gave %v, and the old key is kept: %v", err, string(after) == string(before))
	}
}

func TestASurvivorThatMissedAnEraIsEnoughAlone(t *testing.T) {
	w := newWorld(t)
	missed, stale, abandoned := forkedLog()
	w.must(w.recordEra(w.recovered(stale, 1))) // that era was used, and all its disks and its plan are gone
	_, err := w.dryRun(missed)
	w.refuses(err, "--back-to 1")
	backTo := func(l *ledgertest.Log, era uint64) (*Restored, error) {
		return w.Recover(t.Context(), Restoration{Stores: []string{w.archived(l)}, Profile: new(client.Profile), BackTo: era, DryRun: true})
	}
	restored, err := backTo(missed, 1)
	if w.must(err); restored.Base != stale.Head().Header || restored.Top != missed.Head().Header {
		t.Errorf("it goes on from %v, and knows of %v", restored.Base.Tip(), restored.Top.Tip())
	}
	_, err = backTo(abandoned, 1)
	w.refuses(err, "that era 1 gave up")
	_, err = backTo(missed, 2)
	w.refuses(err, "no era 2")
}

// The recovery key signs none of those hashes.
func TestRotInAnErasRecordMakesNoStaleDiskPassForAnotherBranch(t *testing.T) {
	w := newWorld(t)
	kept, stale, _ := forkedLog()
	w.must(w.recordEra(w.recovered(kept, 1)))
	path := filepath.Join(w.dir, erasDir, "era-1")
	record, err := os.ReadFile(path)
	w.must(err)
	hash := stale.Block(stale.Head().Height).Hash()
	record[bytes.LastIndex(record, hash[:])] ^= 1
	w.must(os.WriteFile(path, record, 0o600))
	_, err = w.dryRun(stale)
	w.refuses(err, "is damaged")
}

func TestARecoveryTellsItsCallerOfAFork(t *testing.T) {
	w := newWorld(t)
	kept, _, abandoned := forkedLog()
	w.recovered(kept, 1)
	both := w.archived(kept)
	a, err := archive.Open(both, kept.ID)
	w.must(err)
	_, err = a.Put(t.Context(), ledger.Hash{1}, kept.Lineage, archive.Spans{*abandoned.Span(1, abandoned.Head().Height)})
	w.must(err)
	for name, c := range map[string]struct {
		Restoration
		forked bool
	}{
		"one branch":    {Restoration{Stores: []string{w.archived(kept)}}, false},
		"a proof":       {Restoration{Stores: []string{w.archived(kept)}, Verdict: ledger.Verdict{lieOf(kept, abandoned)}}, true},
		"both branches": {Restoration{Stores: []string{both}}, true},
	} {
		c.Profile, c.DryRun = new(client.Profile), true
		restored, err := w.Recover(t.Context(), c.Restoration)
		if w.must(err); restored.Forked != c.forked {
			t.Errorf("%s: it says that the log forked: %v", name, restored.Forked)
		}
	}
}
