//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/tools/cli"
)

func TestDevRestoreGivesUpNothingUnasked(t *testing.T) {
	d := newDisaster(t, 3, false)
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("proved by the client's kept folder\n", "append").exits(cli.ExitDone)
	d.strike("n2")
	kestrel(t, "", "dev", "restore", "--dir", d.options.Dir).exits(cli.ExitFailed, "to position 1 of at least 2", "--give-up")
	if r := d.restore(); r.Next != 1 || r.Era != 1 {
		t.Errorf("with --give-up: %+v", r)
	}
}

func TestDamageInAFoldersKeptCommitsIsPassedOverOnlyByChoice(t *testing.T) {
	d := newDisaster(t, 1, false)
	d.run("kept\n", "append").exits(cli.ExitDone)
	check(t, d.Down())
	rotten := filepath.Join(d.node("n1").DataDir, kept.NodeFolder, "rotten"+audit.BundleSuffix)
	check(t, os.WriteFile(rotten, make([]byte, 1000), 0o600))
	sign := []string{"--keep", d.node("n1").DataDir, "--evidence", d.ProfilePath() + ".kept", "--nodes", "n1"}
	d.consortium("recover", sign...).exits(cli.ExitFailed, rotten, "--give-up-pending")
	if said := d.consortium("recover", append(sign, "--give-up-pending")...).exits(cli.ExitDone).stdout; !strings.Contains(said, rotten) {
		t.Errorf("it says:\n%s", said)
	}
}
