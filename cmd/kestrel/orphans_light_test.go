package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugOrphansListsNothingFromALightNodesFolder(t *testing.T) {
	t.Parallel()
	c := startLightCluster(t)
	light := c.callNode(c.scoped.Profile, c.scoped.Node)
	c.awaitStore(light)
	c.runScoped("order\n", "append --key ann").exits(0)
	c.run("cancel\n", "append --key ann").exits(0)
	c.awaitStore(light)
	check(t, c.Down())
	lists := func(name string) bool {
		node, err := c.Node(name)
		check(t, err)
		out := filepath.Join(t.TempDir(), "lists")
		kestrel(t, "", "orphans", "--genesis", c.GenesisPath(), "--out", out, node.DataDir)
		paths, err := filepath.Glob(filepath.Join(out, "*.jsonl"))
		check(t, err)
		return slices.ContainsFunc(paths, func(path string) bool {
			list, err := os.ReadFile(path)
			check(t, err)
			return len(list) > 0
		})
	}
	if !slices.ContainsFunc([]string{"n1", "n2", "n3"}, lists) {
		t.Fatal("no acceptor's folder gives a list")
	}
	var broken error
	if !lists(c.scoped.Node) {
		broken = errors.New("the light node's folder gives no entry")
	}
	knownbug.Expect(t, broken, "gives no entry")
}
