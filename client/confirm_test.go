package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/ledger"
)

func (f *fakeCluster) keep() *fakeCluster {
	f.profile.KeptDir = f.t.TempDir()
	return f
}

// kept returns the records in the profile's folder, and its size.
func (f *fakeCluster) kept() (records []audit.Record, files int, bytes int64) {
	paths, _ := filepath.Glob(filepath.Join(f.profile.KeptDir, "*"))
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil { // a running client may have replaced it
			_, err = audit.ReadBundle(strings.NewReader(string(data)), func(r audit.Record) { records = append(records, r) })
			check(f.t, err)
			bytes += int64(len(data))
		}
	}
	return records, len(paths), bytes
}

// named audits the true log with what clients have kept.
func (f *fakeCluster) named() (names []string) {
	auditor := audit.New(f.log.Lineage)
	records, _, _ := f.kept()
	for _, r := range records {
		auditor.AddRecord(r)
	}
	f.do(func() { auditor.AddCommit(f.log.Commit(1, f.log.Head().Height)) })
	for _, found := range audit.Findings(auditor.Report().Verdict) {
		names = append(names, fmt.Sprint(found.Node, ": ", found.Offence))
	}
	return names
}

// newGhost returns a cluster in which n1 shows a block that the log lacks.
func newGhost(t *testing.T) *fakeCluster {
	f := newLetters(t, 3).keep()
	f.do(func() {
		f.nodes[0].view = f.log.Fork()
		f.nodes[0].view.Append("i")
		f.log.Append()
		f.log.Append("X")
	})
	return f
}

func TestAConfirmedReadLeavesOnlyItsHighestCommit(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2).keep()
	var clients sync.WaitGroup
	run := func() {
		c := f.dial(client.Options{Node: "n1"})
		_, err := read(t, c, client.Query{Fresh: true})
		if err = errors.Join(err, c.Close()); err != nil {
			t.Error(err)
		} else if commits, _ := c.Unconfirmed(); commits > 0 {
			t.Errorf("%d commits are unconfirmed", commits)
		}
	}
	for range 8 {
		clients.Go(run)
	}
	clients.Wait()
	run()
	records, files, _ := f.kept()
	charters := len(f.log.Charters)
	if files != 1 || len(records) != charters+1 || records[charters].Commit.Certificate.Tip.Height != f.log.Head().Height {
		t.Errorf("%d records are left, in %d files", len(records), files)
	}
	auditor := audit.New(ledger.NewLineage(f.log.Genesis))
	for _, r := range records {
		auditor.AddRecord(r)
	}
	if head := auditor.Report().Head; head != f.log.Head().Header {
		t.Errorf("with genesis alone, what is left proves only block %d", head.Height)
	}
}

// The newest charters are in the bundle, and the older ones in the charter store.
func TestWhatIsKeptOfAnOldLogProvesItsHeadWithGenesisAlone(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 2).keep()
	f.profile.LineageDir = t.TempDir()
	for _, rounds := range []int{60, 7, 7} {
		f.do(func() {
			for range rounds {
				f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
			}
		})
		c := f.dial(client.Options{})
		_, err := c.End(deadline(t), false)
		check(t, errors.Join(err, c.Close()))

		auditor := audit.New(ledger.NewLineage(f.log.Genesis))
		records, _, _ := f.kept()
		for _, r := range records {
			auditor.AddRecord(r)
		}
		stored, err := os.ReadFile(filepath.Join(f.profile.LineageDir, charterstore.BundleFile))
		check(t, err)
		_, err = audit.ReadBundle(bytes.NewReader(stored), auditor.AddRecord)
		check(t, err)
		if r := auditor.Report(); !r.Decided() || r.Head != f.log.Head().Header || len(records) > 40 {
			t.Errorf("%d records prove block %d of %d", len(records), r.Head.Height, f.log.Head().Height)
		}
	}
}

func TestOneHospitalsWordConfirmsNothing(t *testing.T) {
	f := newGhost(t)
	c := f.dial(client.Options{Node: "n1", Timeout: time.Second})
	got, err := letters(t, c.ReadWithNoTimeout(deadline(t), client.Query{})) // it waits for real syncs
	check(t, errors.Join(err, c.Close()))
	if commits, file := c.Unconfirmed(); got != "abcdefghi" || commits == 0 || file == "" {
		t.Fatalf("read %q, and left %d commits in %q", got, commits, file)
	}
	if names := f.named(); !slices.Contains(names, "n2: double proposal") {
		t.Errorf("what was kept names %q", names)
	}
	_, err = read(t, f.dial(client.Options{Node: "n2"}), client.Query{From: 9})
	wantError(t, err, client.ErrForked, false, false)
}

func TestAClientThatCannotSaveHandsOverOnlyWhatIsConfirmed(t *testing.T) {
	t.Parallel()
	sound := newLetters(t, 3).keep()
	c := sound.dial(client.Options{})
	check(t, os.RemoveAll(sound.profile.KeptDir))
	if got, err := read(t, c, client.Query{Fresh: true}); got != "abcdefgh" || err != nil {
		t.Errorf("from honest nodes it read %q: %v", got, err)
	}

	lying := newGhost(t)
	c = lying.dial(client.Options{Node: "n1", Timeout: time.Second})
	check(t, os.RemoveAll(lying.profile.KeptDir))
	if got, err := read(t, c, client.Query{From: 8}); got != "" || err == nil {
		t.Errorf("it read %q from a block that is not in the log, and a crash would leave no evidence: %v", got, err)
	}
}

func TestAGhostIsFoundAsTheClientCloses(t *testing.T) {
	f := newGhost(t)
	f.do(func() { f.nodes[0].onSpan = func(*ledger.Span) error { return nil } }) // so that it is the one used
	c := f.dial(client.Options{})
	_, err := read(t, c, client.Query{From: 8, Limit: 1})
	if err = errors.Join(err, c.Close()); !errors.Is(err, client.ErrForked) {
		t.Errorf("the client ended in %v", err)
	}
}

func TestAClientMovesOnlyToADescendantOfItsHighest(t *testing.T) {
	t.Parallel()
	f := newGhost(t)
	f.do(func() {
		f.nodes[0].secretive = true
		for range 20 {
			f.nodes[0].view.Append("j")
		}
	})
	first := f.dial(client.Options{Node: "n2"})
	_, err := first.End(deadline(t), false)
	check(t, errors.Join(err, first.Close()))
	if got, err := read(t, f.dial(client.Options{Node: "n1", Timeout: time.Second}), client.Query{From: 12}); got != "" || err == nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestALongReadKeepsLittle(t *testing.T) {
	t.Parallel()
	const blocks, limit = 15_000, 10_000_000 // the commits come to more
	f := newFakeCluster(t, 2).keep()
	f.do(func() {
		for range blocks {
			f.log.Append("order")
		}
	})
	for entry, err := range f.dial(client.Options{}).Read(deadline(t), client.Query{}) {
		if check(t, err); entry.Position%1000 == 999 {
			if _, _, bytes := f.kept(); bytes > limit/2 {
				t.Fatalf("%d bytes are kept at position %d", bytes, entry.Position)
			}
		}
	}
}
