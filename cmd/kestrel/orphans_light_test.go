package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOrphansListsWhatOnlyALightNodesFolderHas(t *testing.T) {
	t.Parallel()
	c := startLightCluster(t)
	light := c.callNode(c.scoped.Profile, c.scoped.Node)
	node, err := c.Node(c.scoped.Node)
	check(t, err)
	c.runScoped("order\n", "append --key ann").exits(0)
	restore := c.backup()
	c.run("cancel\n", "append --key ann").exits(0)
	c.runScoped("another order\n", "append --key ann").exits(0)
	c.awaitStore(light)
	check(t, c.Down())
	saved := filepath.Join(t.TempDir(), "saved")
	check(t, os.CopyFS(saved, os.DirFS(node.DataDir)))
	lists := func(when, word string, want int, args ...string) {
		t.Helper()
		out := filepath.Join(t.TempDir(), "lists")
		kestrel(t, "", append([]string{"orphans", "--out", out}, args...)...).exits(0)
		paths, err := filepath.Glob(filepath.Join(out, "*.jsonl"))
		check(t, err)
		var all []byte
		for _, path := range paths {
			list, err := os.ReadFile(path)
			check(t, err)
			all = append(all, list...)
		}
		if strings.Count(string(all), word) != want || strings.Count(string(all), `"ann"`) != want {
			t.Errorf("%s, want %d entries that are %s: %s", when, want, word, all)
		}
	}
	lists("with no log", `"unknown"`, 3, "--genesis", c.GenesisPath(), saved)

	restore()
	lists("before the node follows the restore", `"orphaned"`, 2, "--profile", c.ProfilePath(), saved)

	check(t, c.Stop(c.scoped.Node))
	check(t, os.RemoveAll(node.DataDir))
	check(t, os.Rename(saved, node.DataDir))
	check(t, c.Start(deadline(t), c.scoped.Node))
	c.run("after\n", "append --key ann").exits(0)
	c.awaitStore(light)
	c.runScoped("", "read --fresh --raw --node "+c.scoped.Node).exits(0).prints("order\nafter\n")
	check(t, c.Stop(c.scoped.Node))
	lists("once it has followed the restore", `"orphaned"`, 2, "--profile", c.ProfilePath(), node.DataDir)
}
