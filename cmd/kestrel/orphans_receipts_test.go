package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

// A hospital may have saved only its latest receipt. That proves all the entries before it committed too.
func TestOrphansSaysWhatAReceiptProvesAndNoSourceHolds(t *testing.T) {
	d, earlier, latest := newDisaster(t, 3, false), t.TempDir(), t.TempDir()
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("earlier\n", "append --receipts "+earlier).exits(cli.ExitDone)
	d.run("latest\n", "append --receipts "+latest).exits(cli.ExitDone)
	d.strike("n2")
	stale := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(stale, os.DirFS(d.node("n2").DataDir)))
	check(t, os.RemoveAll(d.ProfilePath()+".kept"))
	kestrel(t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--dir", d.options.Dir).exits(cli.ExitDone)
	d.up()
	orphans := func(sources string) outcome {
		return d.run("", "orphans --out "+filepath.Join(t.TempDir(), "lists")+" "+sources)
	}
	orphans(stale+" "+latest).exits(cli.ExitFailed, "no source has")
	orphans(latest).exits(cli.ExitFailed, "no source has")
	orphans(stale + " " + latest + " " + earlier).exits(cli.ExitDone)
}

// lacksOnlyBlocks requires that orphans has failed, and that its only complaints are of blocks that no source has.
func (o outcome) lacksOnlyBlocks() outcome {
	o.t.Helper()
	if !regexp.MustCompile(`what these lack: \[("no source has [^"]*" ?)+\]\n$`).MatchString(o.stderr) {
		o.t.Fatalf("it says:\n%s", o.stderr)
	}
	return o.exits(cli.ExitFailed)
}
