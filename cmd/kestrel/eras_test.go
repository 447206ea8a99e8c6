package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestAnArchiveNeverGivesTheBranchThatARecoveryAbandoned(t *testing.T) {
	for _, named := range []bool{true, false} {
		l, abandoned := ledgertest.RecoveredFork(named)
		dir, marker := t.TempDir(), ledger.Hash{9}
		address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
		a, err := archive.Open(address, l.ID)
		check(t, err)
		check(t, a.Mark(t.Context(), marker))
		check(t, a.PutRecovery(t.Context(), marker, l.Lineage.Recovery(1)))
		put := func(l *ledgertest.Log, low, high ledger.Height) {
			_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(low, high)})
			check(t, err)
		}
		read := func(flags ...string) outcome {
			return kestrel(t, "", append([]string{"archive", "read", "--genesis", genesis, address, "--raw"}, flags...)...)
		}
		put(l, 1, 2)
		put(abandoned, 3, 3)
		if named { // the kept branch has yet to be archived
			read("--from", "1", "--limit", "1").exits(cli.ExitFailed).prints("")
		}
		put(l, 3, 7)
		put(l, 8, 9)
		read("--from", "1", "--limit", "1").exits(cli.ExitDone).prints("warfarin 05 mg\n")
		read().exits(cli.ExitDone).prints("admit\nwarfarin 05 mg\nlater\nlater\nlater\nlater\nnew era\n")
	}
}

// The branch that was given up is far longer than the new era, so a search for the archive's end does not come upon the era.
func TestAnArchiveThatHasLostAnErasRecordsDoesNotGiveWhatItAbandoned(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("kept")
	abandoned := l.Fork()
	for range ledger.MaxSpanBlocks + 10 {
		abandoned.Append("abandoned")
	}
	for i := range l.Nodes {
		l.Nodes[i].Seat.Incarnation++
	}
	l.Open(l.ByRecovery(nil, l.Seat(0), l.Group(0, 1, 2), l.Group(0, 1, 2)))
	l.Append("new era")

	dir, marker := t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	a, err := archive.Open(address, l.ID)
	check(t, errors.Join(err, a.Mark(t.Context(), marker)))
	put := func(l *ledgertest.Log, low, high ledger.Height) {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(low, high)})
		check(t, err)
	}
	put(l, 1, 2)
	put(abandoned, 3, 100)
	put(abandoned, 101, abandoned.Head().Height)
	put(l, 3, 3)
	put(l, 4, 4)
	lose := func(pattern string) {
		paths, err := filepath.Glob(dir + "/mount/*/" + pattern)
		if len(paths) != 1 {
			t.Fatalf("%s is %v: %v", pattern, paths, err)
		}
		check(t, os.Remove(paths[0]))
	}
	read := func(flags ...string) outcome {
		return kestrel(t, "", append([]string{"archive", "read", "--genesis", genesis, address, "--raw", "--limit", "2"}, flags...)...)
	}
	lose("charters/*/*/*/*-*-1-*-*") // and the recovery has no object of its own
	read().exits(cli.ExitDone).prints("kept\nnew era\n")
	read("--from", "50").exits(cli.ExitDone).prints("")

	lose("evidence/*/*/*/003-3-1-*") // the last copy of the recovery
	read().exits(cli.ExitFailed, "era 1").prints("")
	read("--unlinked").exits(cli.ExitDone, "era 1").prints("kept\nabandoned\n")
}

func TestVerifySaysThatAReceiptStandsOnlyWithADescentFromTheRecovery(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(true)
	dir := t.TempDir()
	genesis := saveJSON(t, dir+"/genesis.json", l.Genesis)
	kept, lost := saveJSON(t, dir+"/kept.json", l.Receipt(1)), saveJSON(t, dir+"/lost.json", abandoned.Receipt(1))
	older := l.Receipt(1)
	older.Commit, older.Lineage = *l.Commit(3, 3), abandoned.Receipt(1).Lineage
	alone := saveJSON(t, dir+"/alone.json", older)

	later, evidence, file := saveJSON(t, dir+"/later.json", l.Receipt(6)), dir+"/all.evidence", dir+"/recovery-1"
	check(t, os.WriteFile(evidence, audit.Exhibit(l.Lineage, l.Commit(1, 9)), 0o600))
	stale := dir + "/spare.evidence" // of a node that has seen no block of the new era
	check(t, os.WriteFile(stale, audit.Exhibit(l.Lineage, l.Commit(1, 2)), 0o600))
	plan := recovery.Plan{Recovery: chain.Recovery{Signed: *l.Lineage.Recovery(1)}, Charters: older.Lineage, Spans: []ledger.Span{*l.Span(1, 7)}}
	check(t, os.WriteFile(file, ledger.Marshal(&plan), 0o600))

	for _, c := range []struct {
		receipt, era, overridden string
		code                     int
	}{
		{lost, evidence, "true", cli.ExitFailed}, {lost, file, "true", cli.ExitFailed}, {lost, later, "null", cli.ExitFailed},
		{alone, evidence, "false", cli.ExitDone}, {alone, file, "false", cli.ExitDone}, {kept, later, "false", cli.ExitDone},
		{lost, stale, "null", cli.ExitFailed}, {later, evidence, "null", cli.ExitFailed}, {later, file, "false", cli.ExitDone},
	} {
		o := kestrel(t, "", "verify", "--json", "--genesis", genesis, "--era", c.era, c.receipt)
		if o.code != c.code || !strings.Contains(o.stdout, `"overridden":`+c.overridden) {
			t.Errorf("%s with %s: exit code %d, and %s", filepath.Base(c.receipt), filepath.Base(c.era), o.code, o.stdout)
		}
	}
}

func TestNoReceiptIsOverwrittenByAnother(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(false)
	dir := t.TempDir()
	for _, r := range []*ledger.Receipt{abandoned.Receipt(1), l.Receipt(1), l.Receipt(1)} {
		check(t, saveReceipts(dir, []*ledger.Receipt{r}, asItIs)[0])
	}
	paths, err := filepath.Glob(dir + "/*.json")
	check(t, err)
	payloads := map[bool]string{}
	for _, path := range paths {
		var r ledger.Receipt
		data, err := os.ReadFile(path)
		check(t, errors.Join(err, json.Unmarshal(data, &r)))
		payloads[filepath.Base(path) == "1.json"] = string(r.Entry.Payload)
	}
	if len(paths) != 2 || payloads[true] != "warfarin 05 mg" || payloads[false] != "warfarin 50 mg" {
		t.Errorf("the folder has %v, with %v", paths, payloads)
	}
}

func TestOrphansPassesOverASavedRefusal(t *testing.T) {
	l, _ := ledgertest.RecoveredFork(false)
	dir := t.TempDir()
	saveJSON(t, dir+"/refused-writer-2.json", &ledger.Refusal{Reason: ledger.Conflict, Listing: *l.Receipt(1)})
	kestrel(t, "", "orphans", "--genesis", saveJSON(t, t.TempDir()+"/genesis.json", l.Genesis), "--out", t.TempDir()+"/lists", dir).lacksOnlyBlocks().prints("")
}

func TestAppendSaysHowToGoOnIfAReceiptCannotBeSaved(t *testing.T) {
	t.Parallel()
	c, dir := startCluster(t, 3, 0), t.TempDir()
	check(t, os.Mkdir(dir+"/2.json", 0o700))
	o := c.run(numbered("order %d", 0, 20), "append --receipts "+dir).exits(cli.ExitFailed, "send line 3 and those after it with: --writer")
	o.prints("0\n1\n")
	_, flags, _ := strings.Cut(o.stderr, "after it with: ")
	flags, _, _ = strings.Cut(flags, "\n")
	c.run(numbered("order %d", 2, 20), "append "+flags).exits(cli.ExitDone).prints(numbered("%d", 2, 20))
	c.run("", "read --fresh --raw").exits(cli.ExitDone).prints(numbered("order %d", 0, 20))
}

func TestAGapLetsNoAbandonedBranchPassThoughTheRecoveryKnewOfNoFork(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(false)
	dir, marker := t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, errors.Join(a.Mark(t.Context(), marker), a.PutRecovery(t.Context(), marker, l.Lineage.Recovery(1))))
	_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*abandoned.Span(1, 3)})
	check(t, err)
	read := []string{"archive", "read", "--genesis", genesis, address, "--raw", "--from", "1", "--limit", "1"}
	kestrel(t, "", read...).exits(cli.ExitFailed, "--unlinked").prints("")
	kestrel(t, "", append(read, "--unlinked")...).exits(cli.ExitDone).prints("warfarin 50 mg\n")
}

// The second recovery's base is not in the archive, so nothing links the blocks of era 1 to it.
func TestAReadDoesNotEndQuietlyBeforeUnlinkedBlocks(t *testing.T) {
	l, _ := ledgertest.RecoveredFork(false)
	for range 4 {
		l.Append("never archived")
	}
	l.Open(l.ByRecovery(nil, l.Seat(1), l.Group(0, 1, 2), l.Group(0, 1, 2)))
	dir, marker := t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	for era, span := range []*ledger.Span{l.Span(1, 7), l.Span(8, 9)} {
		_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, errors.Join(err, a.PutRecovery(t.Context(), marker, l.Lineage.Recovery(uint64(era+1)))))
	}
	read := []string{"archive", "read", "--genesis", genesis, address, "--raw", "--from", "5"}
	kestrel(t, "", read...).exits(cli.ExitFailed, "--unlinked").prints("later\n")
	kestrel(t, "", append(read, "--unlinked")...).exits(cli.ExitDone).prints("later\nnew era\n")
}

func TestCommandsThatSaveAtOnceLoseNoDocument(t *testing.T) {
	for range 10 {
		dir := t.TempDir()
		var saves sync.WaitGroup
		check(t, saveDocument(dir+"/1.json", "old"))
		failures := make([]error, 4)
		for i := range failures {
			saves.Go(func() { failures[i] = saveDocument(dir+"/1.json", i) })
		}
		saves.Wait()
		paths, err := filepath.Glob(dir + "/*.json")
		if check(t, errors.Join(append(failures, err)...)); len(paths) != 1+len(failures) {
			t.Fatalf("five documents were saved, and the folder has %v", paths)
		}
	}
}
