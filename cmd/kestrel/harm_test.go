package main

import (
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/scratch"
)

// dropAllSoFar appends until no node holds any block that is in the log now.
func (c cluster) dropAllSoFar() {
	nodes, err := c.Nodes()
	check(c.t, err)
	var height float64
	for _, node := range nodes {
		c.run("", "read --fresh --last 1 --node "+node.Name).exits(cli.ExitDone)
		height = max(height, c.metric(node, "committed_height"))
	}
	c.outgrow(func() bool {
		return !slices.ContainsFunc(nodes, func(node dev.Node) bool {
			return min(c.metric(node, "held_from_height"), c.metric(node, "lowest_block_height")) <= height
		})
	})
}

// A hospital restores its database, and gives a new order a number whose entry no node can compare it with.
func TestANewOrderUnderADiscardedNumberIsNeverCalledDone(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Retain: 1 << 20, DieWithParent: true})
	c.run(numbered("order %d", 0, 20_000), "append --writer w").exits(cli.ExitDone)
	c.dropAllSoFar()
	c.run("a new order\n", "append --writer w --first-seq 101").exits(cli.ExitFailed, "outcome unknown", "stop").prints("")
}

// Each node that the read moves to sends the last good block again, which must not count as progress.
func TestAReadEndsAtABlockThatNoNodeAndNoArchiveHas(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	const firstBytes = 2000
	archive := t.TempDir()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Retain: 1 << 20, Archive: "file://" + archive, Copies: 1, DieWithParent: true})
	bodies := func() []string {
		paths, err := filepath.Glob(filepath.Join(archive, "*/bodies/*/*/*/[0-9]*"))
		check(t, err)
		return paths
	}
	random := make([]byte, firstBytes)
	_, _ = rand.Read(random) // it never fails
	first := hex.EncodeToString(random) + "\n"
	c.run(first, "append").exits(cli.ExitDone)
	await(t, "the first entry is archived", func() bool {
		return kestrel(t, "", "archive", "read", "--genesis", c.GenesisPath(), "--raw", "file://"+archive).stdout == first
	})
	kept := bodies()
	c.run("second\n", "append").exits(cli.ExitDone)

	// A disk may hold a block for a while after its node has stopped counting on it, and then the read is whole.
	await(t, "a read meets a lost block", func() bool {
		c.dropAllSoFar()
		c.dropAllSoFar()
		names := []string{"n1", "n2", "n3"}
		check(t, c.Kill(names...)) // a node keeps recent blocks in memory too
		for _, path := range bodies() {
			if !slices.Contains(kept, path) {
				check(t, os.Remove(path))
			}
		}
		for _, name := range names {
			check(t, c.Start(deadline(t), name))
		}
		c.run("last\n", "append").exits(cli.ExitDone)
		o := c.endsByItself("read --raw --fresh --timeout 4s")
		if o.code == cli.ExitDone && strings.HasPrefix(o.stdout, first+"second\n") && strings.HasSuffix(o.stdout, "last\n") {
			t.Log("the read was whole")
			return false
		}
		return strings.HasPrefix(o.exits(cli.ExitLater, "no progress for 4s").stdout, first)
	})
}

// endsByItself runs a command that must end before the deadline that every command of a test has.
func (c cluster) endsByItself(line string) (o outcome) {
	ended := make(chan outcome, 1)
	go func() { ended <- c.run("", line) }()
	select {
	case o = <-ended:
	case <-time.After(time.Minute):
		c.t.Fatalf("%q does not end by itself", line)
	}
	return o
}

// startFaulty starts three acceptors whose links, disks and archive can be made to fail.
func startFaulty(t *testing.T, options faults.Options) forked {
	t.Helper()
	options.Acceptors = 3
	c, err := faults.Start(deadline(t), options)
	check(t, err)
	t.Cleanup(func() {
		for _, name := range c.Names() {
			if node, _ := c.Node(name); t.Failed() {
				t.Logf("the end of the log of %s:\n%s", name, scratch.LastWords(node))
			}
		}
		check(t, c.Remove())
	})
	return forked{&forks.Fork{Cluster: c}, t}
}

// A node votes beside the leader, and a copy of its folder then runs on the other side of a partition.
func TestAForkAfterAVouchNamesTheTwinnedNodeAndTheOperator(t *testing.T) {
	t.Parallel()
	f, dir := startFaulty(t, faults.Options{}), t.TempDir()
	f.run("admit patient 17\n", "append").exits(cli.ExitDone).prints("0\n")
	for _, name := range f.Names() {
		f.run("", "read", "--raw", "--fresh", "--node", name).exits(cli.ExitDone).prints("admit patient 17\n")
	}
	var status client.Status
	f.run("", "status", "--json").decode(&status)
	others := slices.DeleteFunc(f.Names(), func(name string) bool { return name == status.Leader })
	left, twin, right := status.Leader, others[0], others[1]

	check(t, f.BackUp(twin))
	check(t, f.Partition([]string{left, twin}, []string{right}))
	f.run("warfarin 05 mg\n", "append", "--node", left, "--receipts", filepath.Join(dir, left)).exits(cli.ExitDone).prints("1\n")

	check(t, f.Kill(twin))
	check(t, f.RollBack(twin))
	check(t, f.Partition([]string{left}, []string{twin}))
	check(t, f.SetLink([]string{twin}, []string{right}, faults.Link{}))
	check(t, f.SetLink([]string{right}, []string{twin}, faults.Link{}))
	check(t, f.Restart(deadline(t), twin))
	await(t, "the status advises a vouch", func() bool {
		o := f.run("", "status", "--node", right)
		return strings.Contains(o.stdout+o.stderr, "kestrel vouch "+twin)
	})
	f.run("", "vouch", twin, "--node", right).exits(cli.ExitDone)
	f.run("warfarin 50 mg\n", "append", "--node", right, "--receipts", filepath.Join(dir, right)).exits(cli.ExitDone).prints("1\n")

	report, named := kestrel(t, "", "audit", "--json", "--genesis", f.GenesisPath(),
		filepath.Join(dir, left, "1.json"), filepath.Join(dir, right, "1.json")).exits(cli.ExitFork).audited()
	slices.Sort(named) // the operator's name is dev
	if want := []string{"dev: wrong vouch", twin + ": wrong vouch"}; !report.Fork || !slices.Equal(named, want) {
		t.Errorf("the audit named %q, want %q", named, want)
	}
}
