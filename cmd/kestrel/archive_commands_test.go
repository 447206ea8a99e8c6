package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// operate runs a command as the operator of a hospital.
func (c cluster) operate(hospital, line string) outcome {
	profile, err := c.OperatorFor(hospital)
	check(c.t, err)
	return kestrel(c.t, "", append(strings.Fields(line), "--profile", profile, "--timeout", "1m")...)
}

// succeeds requires the exit code 0, and some words on standard output.
func (o outcome) succeeds(words ...string) {
	o.t.Helper()
	o.exits(cli.ExitDone)
	for _, word := range words {
		if !strings.Contains(o.stdout, word) {
			o.t.Fatalf("the output lacks %q:\n%s", word, o.stdout)
		}
	}
}

// awaitInStore waits until a store alone gives just these entries.
func (c cluster) awaitInStore(address, entries string) {
	await(c.t, "the store has the entries", func() bool {
		return kestrel(c.t, "", "archive", "read", "--raw", "--genesis", c.GenesisPath(), address).stdout == entries
	})
}

// rollSettings restarts each node in turn with other settings.
func (c cluster) rollSettings(change func(*config.File), names ...string) {
	for _, name := range names {
		n, err := c.Node(name)
		check(c.t, err)
		check(c.t, c.Stop(name))
		settings, err := config.Read(n.Config)
		check(c.t, err)
		change(settings)
		check(c.t, os.WriteFile(n.Config, settings.Encode(), 0o600))
		check(c.t, c.Start(deadline(c.t), name))
		check(c.t, c.WaitHealthy(deadline(c.t)))
	}
}

// awaitWholeStores waits until the log is healthy, has left blocks to just these stores, and each has everything.
func (c cluster) awaitWholeStores(names ...string) {
	await(c.t, "the stores are "+strings.Join(names, ", "), func() bool {
		var s admin.Status
		if o := c.run("", "status --json"); o.stdout != "" {
			o.decode(&s)
		}
		return s.Healthy && s.Archive != nil && s.Archive.TrimmedBlocks > 0 && slices.EqualFunc(s.Archive.Stores, names, func(store admin.StoreStatus, name string) bool {
			return store.Name == name && store.Stocked && store.LackingBlocks == 0
		})
	})
}

func (c cluster) readStore(address, flags string) outcome {
	return kestrel(c.t, "", strings.Fields("archive read --raw --genesis "+c.GenesisPath()+" "+address+" "+flags)...).exits(cli.ExitDone)
}

func TestTwoHospitalsAddAStoreAndDropAnother(t *testing.T) {
	t.Parallel()
	slowtest.Mark(t)
	main, third := "file://"+t.TempDir(), "file://"+t.TempDir()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Archive: main, DieWithParent: true})
	c.run("amoxicillin\n", "append").exits(cli.ExitDone)
	c.awaitInStore(main, "amoxicillin\n")
	c.awaitWholeStores("main", "second")

	c.operate("north", "archive add Third").exits(cli.ExitUsage, "small letters")
	c.operate("north", "archive add third").exits(cli.ExitUsage, "no address for the store third: n1, n2, n3")
	c.operate("north", "archive drop fourth").exits(cli.ExitUsage, "lists no store")
	c.operate("north", "archive drop main").exits(cli.ExitUsage, "too few stores")
	c.operate("north", "archive copies 3").exits(cli.ExitUsage, "too few stores")

	c.rollSettings(func(f *config.File) { f.History.Stores["third"] = third }, "n1", "n2", "n3")
	c.operate("north", "archive add third").succeeds("Not yet changed")
	c.run("", "status").succeeds("north has asked for `kestrel archive add third`", "store second: ")
	c.operate("south", "archive add third").succeeds("lists the store third")
	c.operate("north", "archive drop main").succeeds("Not yet changed")
	c.operate("south", "archive drop main").succeeds("is leaving")
	c.awaitWholeStores("second", "third")
	c.readStore(third, "").prints("amoxicillin\n")

	c.rollSettings(func(f *config.File) { f.History.Archive = "" }, "n1", "n2", "n3")
	c.run("warfarin\n", "append").exits(cli.ExitDone)
	c.awaitInStore(third, "amoxicillin\nwarfarin\n")
	c.operate("north", "archive copies 1").succeeds("Not yet changed")
	c.operate("south", "archive copies 1").succeeds("in 1 store.")
	c.operate("north", "archive drop second --gone").succeeds("Not yet changed")
	c.operate("south", "archive drop second --gone").succeeds("does not list")
	c.awaitWholeStores("third")
}

func TestALogWithOneStoreIsToldTheStepBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	slowtest.Mark(t)
	main, second := "file://"+t.TempDir(), "file://"+t.TempDir()
	c := startClusterWith(t, dev.Options{
		Dir: t.TempDir(), Acceptors: 3, Archive: main, Copies: 2, Retain: 1, DieWithParent: true,
		Created: func(c *dev.Cluster) error {
			return age.Cluster(c, age.Options{Charters: 2, Blocks: 100, SegmentBlocks: 40, Archive: main, Protocol: ledger.Protocol8})
		},
	})
	c.run("", "status").succeeds("history.copies = 1")
	c.operate("north", "archive add second").exits(cli.ExitUsage, "kestrel upgrade 9")
	give := func(f *config.File) { f.History.Stores = map[string]string{"second": second} }
	c.rollSettings(give, "n1")
	c.operate("north", "upgrade 9").exits(cli.ExitUsage, "[history.stores]", "yet to: n2, n3")

	c.rollSettings(give, "n2", "n3")
	c.operate("north", "upgrade 9").succeeds("Not yet switched")
	c.operate("south", "upgrade 9").succeeds("is at protocol version 9")
	c.awaitWholeStores("main", "second")
	c.readStore(second, "--limit 100").prints(c.readStore(main, "--limit 100").stdout)
}

func TestAMovedDevClusterKeepsItsOwnStore(t *testing.T) {
	t.Parallel()
	before, after := filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "log")
	check(t, dev.Create(dev.Options{Dir: before, Acceptors: 1, Archive: "file://" + t.TempDir()}))
	check(t, os.Rename(before, after))
	c := startClusterWith(t, dev.Options{Dir: after, DieWithParent: true})
	c.run("amoxicillin\n", "append").exits(cli.ExitDone)
	c.awaitWholeStores("main", "second")
	c.awaitInStore("file://"+filepath.Join(after, "second-store"), "amoxicillin\n")
}

func TestStoresAreNamedByTheirOrderOrByTheFlag(t *testing.T) {
	t.Parallel()
	initNode := func(flags ...string) (outcome, string) {
		dir := t.TempDir()
		args := []string{"node", "init", "--dir", dir, "--name", "a", "--peer", "a.example:1", "--client", "a.example:2"}
		return kestrel(t, "", append(args, flags...)...), filepath.Join(dir, "node.toml")
	}
	const one, two, three = "s3://one/log?region=a", "s3://two/log?region=b", "s3://three/log"
	o, path := initNode("--archive", one, "--archive", two, "--archive", "vault="+three, "--retain", "1GB")
	o.exits(cli.ExitDone)
	f, err := config.Read(path)
	check(t, err)
	if h := f.History; h.Archive != one || len(h.Stores) != 2 || h.Stores["second"] != two || h.Stores["vault"] != three {
		t.Errorf("the stores are %v", f.StoreAddresses())
	}
	for words, flags := range map[string][]string{
		"given twice":       {"--archive", one, "--archive", "main=" + two},
		"are one place":     {"--archive", one, "--archive", "s3://one/other"},
		"number of stores":  {"--archive", one, "--copies", "3"},
		"must be file:///P": {"--archive", one, "--archive", "Vault=" + two},
	} {
		o, _ := initNode(flags...)
		o.exits(cli.ExitUsage, words)
	}
	o, _ = initNode("--archive", one, "--retain", "1GB")
	o.exits(cli.ExitDone, "only for two stores")
}
