package main

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/tools/cli"
)

// wantSynced requires that work syncs each of the paths.
func wantSynced(t *testing.T, work func(), paths ...string) {
	t.Helper()
	var mu sync.Mutex
	var synced []string
	original := syncPath
	defer func() { syncPath = original }()
	syncPath = func(path string) error {
		mu.Lock()
		defer mu.Unlock()
		synced = append(synced, path)
		return original(path)
	}
	work()
	for _, path := range paths {
		if !slices.Contains(synced, path) {
			t.Errorf("%s was not synced, so a power cut can undo what was saved there", path)
		}
	}
}

func realTempDir(t *testing.T) string {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	check(t, err)
	return dir
}

func TestTheFolderOfSavedReceiptsOutlivesAPowerCut(t *testing.T) {
	c, dir := startCluster(t, 1, 0), realTempDir(t)
	for _, command := range []string{"append --key ann", "read --key ann --fresh", "lookup ann --fresh"} {
		top := filepath.Join(dir, command[:4])
		save := func() { c.run("order\n", command+" --receipts "+top+"/receipts").exits(cli.ExitDone) }
		wantSynced(t, save, dir, top, top+"/receipts")
	}
	// The file is there already, and its writer may have been killed before it synced it.
	again := func() { c.run("", "read --key ann --fresh --receipts "+dir+"/read/receipts").exits(cli.ExitDone) }
	wantSynced(t, again, dir+"/read", dir+"/read/receipts", dir+"/read/receipts/0.json")
}

func TestSavedEvidenceOutlivesAPowerCut(t *testing.T) {
	attack, sources, out := ledgertest.Attacks(1)[2], t.TempDir(), realTempDir(t)
	genesis := saveJSON(t, t.TempDir()+"/genesis.json", attack.Left.Genesis)
	saveJSON(t, sources+"/1.json", attack.Receipts[0])
	saveJSON(t, sources+"/2.json", attack.Receipts[1])
	wantSynced(t, func() {
		kestrel(t, "", "evidence", "export", "--genesis", genesis, "--out", out+"/all.evidence", sources).exits(cli.ExitDone)
	}, out)
	wantSynced(t, func() {
		kestrel(t, "", "audit", "--genesis", genesis, "--out", out+"/proof.json", sources).exits(cli.ExitFork)
	}, out)
	kestrel(t, "", "audit", "--genesis", genesis, "--out", os.DevNull, sources).exits(cli.ExitFork, "The proof is in")
}

func TestListsOfOrphansOutliveAPowerCut(t *testing.T) {
	dir := realTempDir(t)
	orphan := new(recovery.Orphan)
	orphan.Origin = "mercy"
	cmd := new(cobra.Command)
	cmd.SetOut(io.Discard)
	wantSynced(t, func() { check(t, writeOrphans(cmd, []*recovery.Orphan{orphan}, dir+"/orphans")) }, dir, dir+"/orphans")
}
