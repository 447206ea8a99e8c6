package main

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/tools/cli"
)

// filesWith lists the files at or below a path that hold some text.
func filesWith(t *testing.T, path, text string) (files []string) {
	check(t, filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, []byte(text)) {
			files = append(files, path)
		}
		return err
	}))
	return files
}

func TestAScopedNodeTakesAppendsAndGoesThroughARecoveryWithOnlyItsPatients(t *testing.T) {
	t.Parallel()
	const secret = "kept from the scoped hospital"
	c := startScopedCluster(t)
	dir := filepath.Dir(c.ProfilePath())
	var status struct{ Scoped []dev.Scoped }
	if kestrel(t, "", "dev", "status", "--json", "--dir", dir).decode(&status); len(status.Scoped) != 1 || status.Scoped[0] != c.scoped {
		t.Fatalf("dev status lists %+v", status.Scoped)
	}
	here := " --node " + c.scoped.Node
	receipts := t.TempDir()
	c.runScoped("order\n", "append --key ann --writer ward --first-seq 1"+here).exits(0).prints("0\n")
	c.run(secret+"\n", "append --key bob").exits(0)
	c.run("cancellation\n", "append --key ann").exits(0)
	c.runScoped("order\n", "append --key ann --writer ward --first-seq 1 --receipts "+receipts+here).exits(0).prints("0\n")
	kestrel(t, "", "verify", "--genesis", c.GenesisPath(), filepath.Join(receipts, "0.json")).exits(0)
	c.runScoped("dose\n", "append --key ann --unchanged-since 1"+here).exits(cli.ExitCondition)
	c.runScoped("dose\n", "append --key bob --unchanged-since 0"+here).exits(cli.ExitCondition) // which gains it nothing
	c.run(secret+"\n", "append --key bob").exits(0)
	c.runScoped("dose\n", "append --key ann --unchanged-since 3"+here).exits(0).prints("4\n")

	// The acceptors go back to backups, so the entry by which the hospital then gains bob is given up.
	check(t, c.Down())
	backups := t.TempDir()
	acceptors := []string{"n1", "n2", "n3"}
	for _, name := range acceptors {
		check(t, os.CopyFS(filepath.Join(backups, name), os.DirFS(filepath.Join(dir, name, "data"))))
	}
	up := func() {
		_, err := dev.Up(deadline(t), dev.Options{Dir: dir, DieWithParent: true})
		check(t, err)
	}
	up()
	c.run(secret+"\n", "append --key cy").exits(0) // no survivor will have this, so the era ends before it
	c.runScoped("lost\n", "append --key bob"+here).exits(0)
	c.runScoped("", "read --fresh --raw"+here).exits(0).prints("order\ncancellation\ndose\nlost\n")
	check(t, c.Down())
	for _, name := range acceptors {
		check(t, os.RemoveAll(filepath.Join(dir, name, "data")))
		check(t, os.CopyFS(filepath.Join(dir, name, "data"), os.DirFS(filepath.Join(backups, name))))
	}
	restored := kestrel(t, "", "dev", "restore", "--give-up", "10m", "--give-up-pending", "--dir", dir).exits(0)
	if _, err := os.Stat(filepath.Join(dir, c.scoped.Node, "data", disclosure.Folder)); err != nil {
		t.Errorf("the recovery has taken the node's records of access: %v", err)
	}
	up()
	c.run(secret+"\n", "append --key bob").exits(0).prints("5\n")
	c.run("after\n", "append --key ann").exits(0)
	c.runScoped("", "read --fresh --raw"+here).exits(0).prints("order\ncancellation\ndose\nafter\n")
	check(t, c.Down())

	folder, recovery := filepath.Join(dir, c.scoped.Node), filepath.Join(dir, "consortium", "scoped-recovery-1")
	if leaks := append(filesWith(t, folder, secret), filesWith(t, recovery, secret)...); len(leaks) > 0 {
		t.Errorf("another patient's entry is in %v", leaks)
	}
	if len(filesWith(t, folder, "cancellation")) == 0 || !strings.Contains(restored.stdout, recovery) {
		t.Errorf("the node's folder lacks its own patient's entry, or the restore does not name its file:\n%s", restored.stdout)
	}
	kestrel(t, "", "audit", "--genesis", c.GenesisPath(), "--out", filepath.Join(t.TempDir(), "proof"), filepath.Join(folder, "data"), receipts).exits(0)
}
