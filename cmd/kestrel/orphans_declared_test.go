//go:build unix

package main

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/tools/cli"
)

// declareTheSecondEntryLost returns a copy of the folder that survived, and the receipt of that entry.
func declareTheSecondEntryLost(t *testing.T) (d disaster, survivor, receipts string) {
	d, survivor, receipts = newDisaster(t, 1, false), filepath.Join(t.TempDir(), "data"), t.TempDir()
	large := make([]byte, 300<<10) // too large to ride in its block
	rand.Read(large)
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run(hex.EncodeToString(large)+"\n", "append --receipts "+receipts).exits(cli.ExitDone)
	check(t, d.Down())
	segments, err := filepath.Glob(filepath.Join(d.options.Dir, "n*", "data", "packs", "segments", "*"))
	check(t, err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		check(t, err)
		if len(data) > 200<<10 {
			clear(data[100<<10:][:512])
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
	check(t, os.CopyFS(survivor, os.DirFS(d.node("n1").DataDir)))
	d.declare()
	return d, survivor, receipts
}

func (d disaster) orphansIn(sources string) outcome {
	return d.run("", "orphans --out "+filepath.Join(d.t.TempDir(), "lists")+" "+sources)
}

func TestOrphansNamesADeclaredLossThatAFolderShows(t *testing.T) {
	d, survivor, receipts := declareTheSecondEntryLost(t)
	d.orphansIn(survivor).exits(cli.ExitFailed, "positions 1 to 1")
	d.orphansIn(survivor + " " + receipts).exits(cli.ExitDone)
}

func TestKnownBugOrphansMissesADeclaredLossWithNoNodesFolder(t *testing.T) {
	d, _, _ := declareTheSecondEntryLost(t)
	var broken error
	if said := d.orphansIn(d.ProfilePath() + ".kept").stderr; strings.Contains(said, "no orphans") {
		broken = errors.New(said)
	}
	knownbug.Expect(t, broken, "hold no orphans")
}
