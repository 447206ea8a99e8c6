//go:build unix

package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/tools/cli"
)

func TestARecoveryNamesTheFoldersThatHaveOtherRecordsOfAccess(t *testing.T) {
	d := newDisaster(t, 1, false)
	d.run("warfarin\n", "append --key ann").exits(cli.ExitDone)
	d.run("", "lookup ann --fresh --user dr-early --purpose care").exits(cli.ExitDone)
	await(t, "the lookup is recorded", func() bool { return strings.Contains(d.run("", "access --key ann").stdout, "dr-early") })
	check(t, d.Down())
	var copies [3]string
	for i := range copies {
		copies[i] = filepath.Join(t.TempDir(), "data")
		check(t, os.CopyFS(copies[i], os.DirFS(d.node("n1").DataDir)))
	}
	check(t, os.RemoveAll(filepath.Join(copies[0], disclosure.Folder))) // as a replica's has no other node's
	var signed struct{ History []string }
	d.consortium("recover", "--json", "--keep", strings.Join(copies[:], ","), "--nodes", "n1", "--give-up", "1h", "--give-up-pending").decode(&signed)
	if !slices.Equal(signed.History, copies[:2]) {
		t.Errorf("it names %v, and not %v", signed.History, copies[:2])
	}
}
