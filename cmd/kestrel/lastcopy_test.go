package main

import (
	"os"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

// The leavers go as soon as they may, and the archive is lost just after. The newcomers' copies take seconds.
func TestQuickSwapsLeaveEveryRetainedEntryOnAnAcceptor(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	inTurn, together := [][]string{{"n1=n4"}, {"n2=n5"}, {"n3=n6"}}, [][]string{{"n1=n4", "n2=n5", "n3=n6"}}
	for name, story := range map[string]struct {
		retain int64
		swaps  [][]string
	}{
		"in turn, with a limit":   {1 << 30, inTurn},
		"together, with no limit": {0, together},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaulty(t, faults.Options{Spares: 3, Archive: true, Retain: story.retain})
			orders := f.archiveOrders(400)
			check(t, f.SetLink([]string{"n1", "n2", "n3"}, []string{"n4", "n5", "n6"}, faults.Link{BytesPerSecond: 500 << 10}))
			for _, swaps := range story.swaps {
				f.run("", append([]string{"member", "replace"}, swaps...)...).exits(cli.ExitDone)
				for _, swap := range swaps {
					check(t, f.Scrap(swap[:len("n1")]))
				}
			}
			check(t, f.SetArchiveDown(true))
			f.mustRead(orders)
		})
	}
}

// The nodes keep what they cannot read back, though it is beyond their retention. No newcomer copies that.
func TestALeaverIsKeptWhileTheArchiveMayLackWhatNoAcceptorRetains(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for name, harm := range map[string]func(forked) (mend func() error){
		"away": func(f forked) func() error {
			check(f.t, f.SetArchiveDown(true))
			return func() error { return f.SetArchiveDown(false) }
		},
		"damaged": func(f forked) func() error {
			oldest, backup := f.ArchivedBodies()[0], f.Dir()+"/backup"
			check(f.t, os.Rename(oldest, backup))
			return func() error { return os.Rename(backup, oldest) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, orders := archiveOnly(t, faults.Options{Spares: 1})
			mend := harm(f)
			for _, name := range []string{"n2", "n3"} {
				f.awaitProblem(name + ": the archive")
			}
			kestrel(t, "", "member", "replace", "n1=n4", "--profile", f.OperatorPath(), "--timeout", "10s").exits(cli.ExitLater)
			f.awaitProblem("kestrel member waive n1")
			check(t, mend())
			f.awaitStatus("the mending ends the wait", func(s *client.Status) bool {
				return slices.ContainsFunc(s.Members, func(m client.Member) bool { return m.Name == "n1" && m.Standing == "released" })
			})
			f.mustRead(orders)
		})
	}
}
