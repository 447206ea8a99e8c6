package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func TestAnArchiveIsReadWithNoClusterAndNeverPastDamage(t *testing.T) {
	l, dir, marker := ledgertest.New(1, 3, 0), t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	run := func(verb string, flags ...string) outcome {
		return kestrel(t, "", append([]string{"archive", verb, "--genesis", genesis, address}, flags...)...)
	}
	run("read").exits(cli.ExitFailed, "holds nothing")
	run("mark", "--id", fmt.Sprintf("%x", marker[:])).exits(cli.ExitDone)
	run("mark", "--id", strings.Repeat("1", 64)).exits(cli.ExitFailed, "another archive")

	a, err := archive.Open(address, l.ID)
	check(t, err)
	put := func(l *ledgertest.Log, low, high ledger.Height) {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(low, high)})
		check(t, err)
	}
	l.Append("a", "b")
	other := l.Fork()
	l.Append("c")
	l.Append("d", "e")
	l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
	l.Append("f")
	put(l, 1, 2)
	put(l, 2, 3)
	put(l, 4, 4)
	put(l, 5, 6)
	run("read", "--raw").exits(cli.ExitDone).prints("a\nb\nc\nd\ne\nf\n")
	run("read", "--raw", "--from", "1", "--limit", "3").exits(cli.ExitDone).prints("b\nc\nd\n")
	run("read", "--raw", "--from", "6").exits(cli.ExitDone).prints("")
	var entry client.Entry
	if check(t, json.Unmarshal([]byte(run("read", "--json", "--from", "5").exits(cli.ExitDone).stdout), &entry)); entry.Position != 5 || string(entry.Payload) != "f" {
		t.Errorf("it printed %+v", entry)
	}

	objects := func(kind, high string) []string {
		paths, err := filepath.Glob(dir + "/mount/*/" + kind + "/*/*/*/" + high + "-*")
		check(t, err)
		return paths
	}
	last := objects("evidence", "006")[0]
	sound, err := os.ReadFile(last)
	check(t, err)
	check(t, os.WriteFile(last, make([]byte, len(sound)), 0o600))
	run("read", "--raw").exits(cli.ExitDone).prints("a\nb\nc\nd\ne\nf\n")
	outlines := objects("outlines", "006")[0]
	check(t, os.Rename(outlines, dir+"/outlines"))
	run("read", "--raw").exits(cli.ExitFailed, "damaged").prints("a\nb\nc\nd\ne\n")
	check(t, os.Rename(dir+"/outlines", outlines))
	check(t, os.Remove(last))
	run("read", "--raw").exits(cli.ExitDone).prints("a\nb\nc\nd\ne\nf\n")
	check(t, os.Rename(outlines, dir+"/outlines"))
	broken := l.Span(5, 6) // outlines of which only the last block is sound
	broken.Blocks[0] = new(*broken.Blocks[0])
	broken.Blocks[0].Time++
	_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*broken})
	check(t, err)
	check(t, os.Remove(objects("evidence", "006")[0]))
	run("read", "--raw").exits(cli.ExitFailed, "the upload of blocks 5 to 6 is unfinished or damaged").prints("a\nb\nc\nd\ne\n")
	check(t, os.Rename(dir+"/outlines", outlines))
	check(t, os.WriteFile(last, sound, 0o600))

	check(t, os.Remove(objects("bodies", "004")[0]))
	run("read", "--raw").exits(cli.ExitFailed, "goes on from position 5").prints("a\nb\nc\n")

	other.Append("C")
	other.Append("D")
	put(other, 4, 4)
	run("read", "--raw").exits(cli.ExitFork, "run an audit").prints("a\nb\nc\n")
}

func TestAnArchivedGhostIsNotPrinted(t *testing.T) {
	l, dir, marker := ledgertest.New(1, 3, 0), t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	ghost := l.Fork()
	ghost.Append("morphine 100 mg")
	l.Append("morphine 10 mg")
	l.Append("later")
	for _, span := range []*ledger.Span{l.Span(1, 3), ghost.Span(2, 2)} {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	kestrel(t, "", "archive", "read", "--genesis", genesis, address, "--raw", "--limit", "1").exits(cli.ExitFork, "run an audit").prints("")

	for range 10 { // a true segment beyond a gap must not hide the fork
		l.Append("later still")
	}
	_, err = a.Put(t.Context(), marker, l.Lineage, archive.Spans{*l.Span(13, 13)})
	check(t, err)
	kestrel(t, "", "archive", "read", "--genesis", genesis, address, "--raw", "--limit", "1").exits(cli.ExitFork, "run an audit").prints("")
}

func TestAGapWithNoEntriesSendsTheReaderPastNone(t *testing.T) {
	l, dir, marker := ledgertest.New(1, 3, 0), t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	l.Append("a")
	l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
	l.Append("b")
	l.Append("c")
	for _, span := range []*ledger.Span{l.Span(1, 2), l.Span(4, 4), l.Span(5, 5)} {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	kestrel(t, "", "archive", "read", "--genesis", genesis, address, "--raw").exits(cli.ExitFailed, "goes on from position 1").prints("a\n")
	kestrel(t, "", "archive", "read", "--genesis", genesis, address, "--raw", "--from", "1").exits(cli.ExitDone).prints("b\nc\n")
}

// Segments may overlap, and one that lies inside another is listed first. Any node can add such a one.
func TestASegmentInsideAnotherHidesNoEntryAfterAGap(t *testing.T) {
	l, dir, marker := ledgertest.New(1, 3, 0), t.TempDir(), ledger.Hash{9}
	address, genesis := "file://"+dir+"/mount", saveJSON(t, dir+"/genesis.json", l.Genesis)
	a, err := archive.Open(address, l.ID)
	check(t, err)
	check(t, a.Mark(t.Context(), marker))
	for _, payload := range strings.Fields("a b c d e f g h i") { // in blocks 2 to 10
		l.Append(payload)
	}
	for _, span := range []*ledger.Span{l.Span(1, 2), l.Span(7, 10), l.Span(9, 9)} {
		_, err := a.Put(t.Context(), marker, l.Lineage, archive.Spans{*span})
		check(t, err)
	}
	readFrom := func(position string) outcome {
		return kestrel(t, "", "archive", "read", "--genesis", genesis, address, "--raw", "--from", position)
	}
	readFrom("2").exits(cli.ExitFailed, "goes on from position 5")
	readFrom("5").exits(cli.ExitDone).prints("f\ng\nh\ni\n")
}

func TestARestoreTellsOfAllThatItHasFoundMissing(t *testing.T) {
	r := &setup.Restored{Damage: recovery.Damage{Missing: disk.Ranges{{Low: 30, High: 40}}, Unlisted: disk.Range{Low: 1, High: 20}, Doubt: errors.New("object X")}}
	var out strings.Builder
	cmd := new(cobra.Command)
	cmd.SetOut(&out)
	check(t, printRestored(cmd, r, ""))
	for _, want := range []string{"BLOCKS 30 TO 40", "blocks 1 to 20", "object X"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}
