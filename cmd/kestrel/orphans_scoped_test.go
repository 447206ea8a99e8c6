package main

import (
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

// A scoped key could not find another hospital's entry in the log, so it may not call one lost.
func TestAScopedKeyReadsOnAfterARestoreAndJudgesOnlyItsOwnOrphans(t *testing.T) {
	t.Parallel()
	c := startScopedCluster(t)
	c.runScoped("order\n", "append --key ann").exits(0)
	kept := t.TempDir()
	c.run("kept\n", "append --key dee --receipts "+kept).exits(0)
	restore := c.backup()
	own, others := t.TempDir(), t.TempDir()
	c.runScoped("lost\n", "append --key bob --receipts "+own).exits(0)
	c.run("lost\n", "append --key cy --receipts "+others).exits(0)
	restore()
	c.run("cancel\n", "append --key ann").exits(0)
	c.run("another's\n", "append --key bob").exits(0)
	c.runScoped("", "read --fresh --raw").exits(0).prints("order\ncancel\n")
	c.runScoped("", "orphans --out "+filepath.Join(t.TempDir(), "lists")+" "+own).exits(0)
	c.runScoped("", "orphans --out "+filepath.Join(t.TempDir(), "lists")+" "+others).exits(cli.ExitFailed, "the key is scoped")
	c.runScoped("", "orphans --out "+filepath.Join(t.TempDir(), "lists")+" "+kept).exits(cli.ExitFailed, "cannot tell whether the log still has")
}
