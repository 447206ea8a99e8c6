package main

import (
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

// swapOverThinLinks gives each list of swaps as one command, and erases its leavers as soon as that ends.
func (f forked) swapOverThinLinks(commands [][]string) {
	check(f.t, f.SetLink([]string{"n1", "n2", "n3"}, []string{"n4", "n5", "n6"}, faults.Link{BytesPerSecond: 500 << 10}))
	for _, swaps := range commands {
		f.run("", append([]string{"member", "replace"}, swaps...)...).exits(cli.ExitDone)
		for _, swap := range swaps {
			check(f.t, f.Scrap(swap[:len("n1")]))
		}
	}
}

// The leavers go as soon as they may, while the newcomers' copies take seconds. One of two stores is lost just after.
// An only store is lost as soon as the status is healthy and notes no restocking, since no release waits for the newcomers' copies.
func TestQuickSwapsLeaveEveryRetainedEntryOnAnAcceptor(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	inTurn, together := [][]string{{"n1=n4"}, {"n2=n5"}, {"n3=n6"}}, [][]string{{"n1=n4", "n2=n5", "n3=n6"}}
	for name, story := range map[string]struct {
		retain   int64
		swaps    [][]string
		oneStore bool
	}{
		"in turn, with two stores": {1 << 30, inTurn, false},
		"in turn, with a limit":    {1 << 30, inTurn, true},
		"together, with no limit":  {0, together, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaulty(t, faults.Options{Spares: 3, Archive: true, OneStore: story.oneStore, Retain: story.retain})
			orders := f.archiveOrders(400)
			f.swapOverThinLinks(story.swaps)
			if story.oneStore {
				f.awaitStatus("the newcomers have their copies", func(s *client.Status) bool {
					return s.Healthy && (story.retain == 0 || !strings.Contains(strings.Join(s.Archive.Caveats, "\n"), "is restocking"))
				})
			}
			check(t, f.SetArchiveDown(true))
			f.mustRead(orders)
		})
	}
}

// Until two hospitals sign for one copy, an only store stands in for no node. So it may be lost as soon as the leavers have gone.
func TestQuickSwapsLeaveNoEntryToAStoreThatIsOnlyABackup(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for name, story := range map[string]struct {
		retain int64
		swaps  [][]string
	}{
		"in turn, with a limit":   {1 << 30, [][]string{{"n1=n4"}, {"n2=n5"}, {"n3=n6"}}},
		"together, with no limit": {0, [][]string{{"n1=n4", "n2=n5", "n3=n6"}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaulty(t, faults.Options{Spares: 3, Archive: true, OnlyABackup: true, Retain: story.retain})
			orders := f.appendOrders(400)
			await(t, "the store has the orders", func() bool {
				return kestrel(t, "", "archive", "read", "--raw", "--genesis", f.GenesisPath(), "file://"+f.ArchiveDir()).stdout == orders
			})
			f.swapOverThinLinks(story.swaps)
			check(t, f.SetArchiveDown(true))
			f.mustRead(orders)
		})
	}
}

// The leaver's disk may have the only cure. No newcomer copies those blocks, since they are beyond its retention.
func TestALeaverIsKeptWhileSomeBlocksAreInNoStore(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f, orders := archiveOnly(t, faults.Options{Spares: 1, OneStore: true})
	putBack := f.loseOldestBodies()
	f.awaitStatus("the log records the loss", func(s *client.Status) bool { return s.Archive.Store("main").DamagedBlocks > 0 })
	kestrel(t, "", "member", "replace", "n1=n4", "--profile", f.OperatorPath(), "--timeout", "10s").exits(cli.ExitLater)
	f.awaitProblem("kestrel member waive n1")
	putBack()
	f.awaitStatus("the mending ends the wait", func(s *client.Status) bool {
		return slices.ContainsFunc(s.Members, func(m client.Member) bool { return m.Name == "n1" && m.Standing == "released" })
	})
	f.mustRead(orders)
}

// The leaver's copies of old blocks are a cache, since two stores have been witnessed to have them.
func TestALeaverIsReleasedWhileOneOfTwoStoresFailsAndNoEntryIsLost(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for name, harm := range map[string]func(forked){
		"away":    func(f forked) { check(f.t, f.SetArchiveDown(true)); f.awaitProblem("store main"); f.waiveMain() },
		"damaged": func(f forked) { f.loseOldestBodies() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, orders := archiveOnly(t, faults.Options{Spares: 1})
			harm(f)
			orders += f.appendOrders(20)
			f.run("", "member", "replace", "n1=n4").exits(cli.ExitDone)
			check(t, f.Scrap("n1"))
			f.mustRead(orders)
		})
	}
}
