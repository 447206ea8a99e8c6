package main

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/scope"
)

func TestARecoveryBringsAScopedNodesEntriesAndRecordsEvenWhenRunAgain(t *testing.T) {
	t.Parallel()
	c := startScopedCluster(t)
	dir, here := filepath.Dir(c.ProfilePath()), " --node "+c.scoped.Node
	own, err := c.Node(c.scoped.Node)
	check(t, err)
	c.runScoped("order\n", "append --key ann").exits(0)
	c.run("kept by the restore\n", "append --key ann").exits(0)
	c.runScoped("", "lookup ann --fresh --user dr-early --purpose care"+here).exits(0)
	for ctx := deadline(t); !hasExcerpt(own.DataDir, "kept by the restore"); check(t, ctx.Err()) {
		c.runScoped("", "read --fresh"+here).exits(0)
	}
	acceptors, backups := []string{"n1", "n2", "n3"}, t.TempDir()
	up := func() {
		_, err := dev.Up(deadline(t), dev.Options{Dir: dir, DieWithParent: true})
		check(t, err)
	}
	check(t, c.Down())
	for _, name := range acceptors {
		check(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(filepath.Join(dir, name, "data"))))
	}
	up()
	c.run("given up\n", "append --key bob").exits(0)
	c.runScoped("", "read --fresh"+here).exits(0)
	check(t, c.Down())
	for _, name := range acceptors {
		check(t, os.RemoveAll(filepath.Join(dir, name, "data")))
		check(t, os.CopyFS(filepath.Join(dir, name, "data"), os.DirFS(filepath.Join(backups, name))))
	}
	kestrel(t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--dir", dir).exits(0)

	// This is what a kill just before the last step leaves.
	records := filepath.Join(own.DataDir, disclosure.Folder)
	check(t, os.Rename(records, filepath.Join(own.DataDir+".before-recovery-1", disclosure.Folder)))
	check(t, os.RemoveAll(filepath.Join(own.DataDir, scope.Folder)))
	up()
	c.runScoped("", "lookup cy --fresh --user dr-late --purpose care"+here).exits(0)
	n1 := c.callN1(c.ProfilePath())
	for mark, want := range map[string]api.Reason{"2": api.Reason_REASON_UNSPECIFIED, "3": api.Reason_REASON_ABANDONED} {
		got := api.Reason_REASON_OUTCOME_UNKNOWN
		for ctx := deadline(t); got == api.Reason_REASON_OUTCOME_UNKNOWN; check(t, ctx.Err()) {
			_, err = n1.Lookup(ctx, &api.LookupRequest{Key: "ann", AsOf: mark})
			got = api.FailureOf(err).GetReason()
		}
		if got != want {
			t.Errorf("a lookup as of %s, of the earlier era, gets %v", mark, err)
		}
	}
	check(t, c.Down())
	check(t, os.RemoveAll(filepath.Join(own.DataDir, scope.Folder))) // these acceptors have given the entries again
	kestrel(t, "", "node", "recover", "--config", own.Config, filepath.Join(dir, "consortium", "scoped-recovery-1")).exits(0)
	if !hasExcerpt(own.DataDir, "kept by the restore") {
		t.Error("another hospital's order on its patient is left behind")
	}
	for _, user := range []string{"dr-early", "dr-late"} {
		if len(filesWith(t, records, user)) == 0 {
			t.Errorf("the record of the lookup by %s is left behind", user)
		}
	}
}

// hasExcerpt may be called while the node runs, and so passes over files that vanish.
func hasExcerpt(dataDir, text string) (has bool) {
	_ = filepath.WalkDir(filepath.Join(dataDir, scope.Folder), func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		has = has || bytes.Contains(data, []byte(text))
		return nil
	})
	return has
}
