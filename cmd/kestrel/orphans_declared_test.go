//go:build unix

package main

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/tools/cli"
)

// declareTheSecondEntryLost returns a copy of the folder that survived, and the receipt of that entry.
func declareTheSecondEntryLost(t *testing.T) (d disaster, survivor, receipts string) {
	d, survivor, receipts = newDisaster(t, 1, false), filepath.Join(t.TempDir(), "data"), t.TempDir()
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run(lineWithItsOwnBody(), "append --receipts "+receipts).exits(cli.ExitDone)
	check(t, d.Down())
	rotLargeBodies(t, filepath.Join(d.options.Dir, "n*", "data"))
	check(t, os.CopyFS(survivor, os.DirFS(d.node("n1").DataDir)))
	d.declare()
	return d, survivor, receipts
}

func lineWithItsOwnBody() string {
	large := make([]byte, 300<<10) // too large to ride in its block
	rand.Read(large)
	return hex.EncodeToString(large) + "\n"
}

// rotLargeBodies damages the data folders that match a pattern.
func rotLargeBodies(t *testing.T, folders string) {
	segments, err := filepath.Glob(filepath.Join(folders, "packs", "segments", "*"))
	check(t, err)
	for _, path := range segments {
		data, err := os.ReadFile(path)
		check(t, err)
		if len(data) > 200<<10 {
			clear(data[100<<10:][:512])
			check(t, os.WriteFile(path, data, 0o600))
		}
	}
}

func (d disaster) orphansIn(sources string) outcome {
	return d.run("", "orphans --out "+filepath.Join(d.t.TempDir(), "lists")+" "+sources)
}

func TestOrphansNamesADeclaredLossThatAFolderShows(t *testing.T) {
	d, survivor, receipts := declareTheSecondEntryLost(t)
	d.orphansIn(survivor).exits(cli.ExitFailed, "positions 1 to 1")
	d.orphansIn(survivor + " " + receipts).exits(cli.ExitDone)
}

func TestOrphansNamesADeclaredLossWithNoNodesFolder(t *testing.T) {
	d, _, _ := declareTheSecondEntryLost(t)
	d.orphansIn(d.ProfilePath()+".kept").exits(cli.ExitFailed, "positions 1 to 1")
}

// stopWithAFolderThatLacksABody returns a stopped cluster with a scoped key, and a copy of its acceptor's folder without the second entry.
func stopWithAFolderThatLacksABody(t *testing.T) (d disaster, lacking string) {
	t.Parallel()
	o := dev.Options{Dir: t.TempDir(), Acceptors: 1, Spares: 1, Scoped: 1, DieWithParent: true}
	d, lacking = disaster{startClusterWith(t, o), o}, filepath.Join(t.TempDir(), "data")
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run(lineWithItsOwnBody(), "append").exits(cli.ExitDone)
	check(t, d.Down())
	check(t, os.CopyFS(lacking, os.DirFS(d.node("n1").DataDir)))
	rotLargeBodies(t, lacking)
	return d, lacking
}

func (d disaster) scopedOrphansIn(sources string) outcome {
	return scopedCluster{d.cluster, d.Scoped()[0]}.runScoped("", "orphans --out "+filepath.Join(d.t.TempDir(), "lists")+" "+sources)
}

func TestOrphansNeedsNoWholeLogKeyAfterALosslessRecovery(t *testing.T) {
	d, lacking := stopWithAFolderThatLacksABody(t)
	d.restore()
	d.scopedOrphansIn(lacking).exits(cli.ExitDone, "no orphans")
	d.orphansIn(lacking).exits(cli.ExitDone, "no orphans")
}

func TestAScopedKeyNamesADeclaredLossWhateverOtherFoldersHave(t *testing.T) {
	d, lacking := stopWithAFolderThatLacksABody(t)
	whole := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(whole, os.DirFS(d.node("n1").DataDir)))
	rotLargeBodies(t, filepath.Join(d.options.Dir, "*", "data"))
	d.declare()
	d.scopedOrphansIn(lacking+" "+whole).exits(cli.ExitFailed, "positions 1 to 1")
	check(t, d.Down())
	d.restore() // which declares nothing more
	d.scopedOrphansIn(lacking+" "+whole).exits(cli.ExitFailed, "positions 1 to 1")
}
