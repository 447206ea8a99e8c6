package main

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// appendOrders appends random orders of 20 KB, in packs too large to ride in a block. It returns them, a line each.
func (f forked) appendOrders(count int, flags ...string) (orders string) {
	for chunk := range slices.Chunk(make([]struct{}, count), 10) {
		var lines strings.Builder
		for range chunk {
			random := make([]byte, 10<<10)
			_, _ = rand.Read(random) // it never fails
			fmt.Fprintln(&lines, hex.EncodeToString(random))
		}
		f.runAgain(lines.String(), append([]string{"append"}, flags...)...).exits(cli.ExitDone)
		orders += lines.String()
	}
	return orders
}

// archiveOrders is appendOrders, and waits until the log says that the archive has them.
// The archive's lag cannot tell: it is 0 too while the leader has yet to cut the newest blocks into segments.
func (f forked) archiveOrders(count int) string {
	receipts := f.t.TempDir()
	orders := f.appendOrders(count, "--receipts", receipts)
	files, err := os.ReadDir(receipts)
	check(f.t, err)
	var height ledger.Height // of the last order's block
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(receipts, file.Name()))
		check(f.t, err)
		var receipt ledger.Receipt
		check(f.t, json.Unmarshal(data, &receipt))
		height = max(height, receipt.Commit.Proposals[0].Height)
	}
	f.awaitStatus("the archive has the orders", func(s *client.Status) bool { return s.Archive != nil && s.Archive.KeepFrom > height })
	return orders
}

// awaitStatus waits for a fresh status, from the leader, that is as wanted.
func (f forked) awaitStatus(what string, want func(*client.Status) bool) (s *client.Status) {
	f.t.Helper()
	await(f.t, what, func() bool {
		s = new(client.Status)
		if o := f.runAgain("", "status", "--json"); o.stdout != "" {
			o.decode(s)
		}
		return s.Fresh && s.Node == s.Leader && want(s)
	})
	return s
}

func (f forked) awaitProblem(words string) *client.Status {
	f.t.Helper()
	return f.awaitStatus("the status says "+words, func(s *client.Status) bool {
		return !s.Healthy && strings.Contains(strings.Join(s.Problems, "\n"), words)
	})
}

// waiveMain has two hospitals let releases go on without the main store's word on the groups. It gives up no copy of an entry.
func (f forked) waiveMain() {
	folder, err := dev.Open(f.Dir())
	check(f.t, err)
	for _, hospital := range []string{"hospital-01", "hospital-02"} {
		profile, err := folder.OperatorFor(hospital)
		check(f.t, err)
		kestrel(f.t, "", "archive", "waive", "main", "--profile", profile, "--timeout", "1m").exits(cli.ExitDone)
	}
}

// reconfigure restarts a node with other settings.
func (f forked) reconfigure(name string, change func(*config.File)) {
	check(f.t, f.Stop(name))
	settings, err := config.Read(f.node(name).Config)
	check(f.t, err)
	change(settings)
	check(f.t, os.WriteFile(f.node(name).Config, settings.Encode(), 0o600))
	check(f.t, f.Restart(deadline(f.t), name))
}

func keepAll(settings *config.File) { settings.History.RetainBytes = 0 }

// mustRead requires that the log begins with the orders.
func (f forked) mustRead(orders string, flags ...string) {
	f.t.Helper()
	args := []string{"read", "--raw", "--fresh", "--limit", fmt.Sprint(strings.Count(orders, "\n"))}
	if o := f.run("", append(args, flags...)...); o.stdout != orders {
		f.t.Fatalf("%d of %d orders can be read: %s", strings.Count(o.stdout, "\n"), strings.Count(orders, "\n"), o.stderr)
	}
}

func TestReplacementsNeverLeaveTheArchiveAsTheOnlyCopy(t *testing.T) {
	t.Parallel()
	f := startFaulty(t, faults.Options{Spares: 3, Archive: true, OneStore: true})
	orders := f.archiveOrders(50)
	for i := 1; i <= 3; i++ {
		f.run("", "member", "replace", fmt.Sprintf("n%d=n%d", i, i+3)).exits(cli.ExitDone)
		check(t, f.Scrap(fmt.Sprint("n", i)))
		check(t, f.WaitHealthy(deadline(t)))
	}
	check(t, f.SetArchiveDown(true))
	f.mustRead(orders)
	f.awaitStatus("the status says that the acceptors hold every entry", func(s *client.Status) bool { return *s.Archive.OnlyCopyBelow == 0 })
}

// archiveOnly returns a cluster whose nodes retain little, and orders of which the first are only in the archive.
func archiveOnly(t *testing.T, options faults.Options) (f forked, orders string) {
	options.Archive = true
	options.Retain = 1 << 20
	f = startFaulty(t, options)
	orders = f.appendOrders(1)
	first := f.awaitStatus("there is a status", func(*client.Status) bool { return true }).Height
	await(t, "the nodes have dropped the first order", func() bool {
		orders += f.archiveOrders(200)
		return !slices.ContainsFunc([]string{"n1", "n2", "n3"}, func(name string) bool {
			return cluster{t: t}.metric(f.node(name), "lowest_block_height") <= float64(first)
		})
	})
	return f, orders
}

// loseOldestBodies takes an object out of the main store, until the returned function is called.
func (f forked) loseOldestBodies() (putBack func()) {
	oldest, backup := f.ArchivedBodies()[0], f.Dir()+"/backup"
	check(f.t, os.Rename(oldest, backup))
	return func() { check(f.t, os.Rename(backup, oldest)) }
}

func TestTheStatusSaysWhatOnlyTheArchiveHasUntilNodesHaveCopiedIt(t *testing.T) {
	t.Parallel()
	f, orders := archiveOnly(t, faults.Options{Spares: 2, Replicas: 1, OneStore: true})
	s := f.awaitStatus("the status owns up", func(s *client.Status) bool { return *s.Archive.OnlyCopyBelow > 0 })
	if *s.Archive.OnlyCopyBelow >= s.NextPosition {
		t.Errorf("it says that the acceptors hold none of the %d entries", s.NextPosition)
	}
	await(t, "people are told too", func() bool {
		return strings.Contains(f.run("", "status").stdout, "Only the archive can be counted on for positions 0 to ")
	})

	for _, name := range []string{"n4", "n5", "n6"} {
		f.reconfigure(name, keepAll)
	}
	f.run("", "member", "replace", "n1=n4", "n2=n5").exits(cli.ExitDone)
	f.awaitStatus("the newcomers have copied it all", func(s *client.Status) bool { return s.Healthy && *s.Archive.OnlyCopyBelow == 0 })
	await(t, "the replica has copied it all", func() bool { return cluster{t: t}.metric(f.node("n6"), "held_from_height") == 1 })
	check(t, f.Scrap("n1"))
	check(t, f.Scrap("n2"))
	check(t, f.SetArchiveDown(true))
	f.mustRead(orders, "--node", "n4")
}

func TestEveryAcceptorIsReplacedWhileAStoreFailsAndNoEntryIsLost(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f := startFaulty(t, faults.Options{Spares: 3, Archive: true})
	orders := f.archiveOrders(400)
	check(t, f.SetArchiveDown(true))
	f.awaitProblem("archive")
	f.waiveMain()
	leavers := []string{"n1", "n2", "n3"}
	check(t, f.SetLink(leavers, []string{"n4", "n5", "n6"}, faults.Link{BytesPerSecond: 500 << 10})) // so the copy takes seconds
	f.run("", "member", "replace", "n1=n4", "n2=n5", "n3=n6").exits(cli.ExitDone)
	check(t, f.Kill(leavers...))
	f.mustRead(orders)
}

func TestItTakesTwoHospitalsToWaiveALeaversCopies(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f, _ := archiveOnly(t, faults.Options{Spares: 2, OneStore: true})
	f.reconfigure("n4", keepAll)
	f.reconfigure("n5", keepAll)
	folder, err := dev.Open(f.Dir())
	check(t, err)
	waive := func(hospital, name string) outcome {
		profile, err := folder.OperatorFor(hospital)
		check(t, err)
		return kestrel(t, "", "member", "waive", name, "--profile", profile, "--timeout", "1m")
	}
	standing := func(s *client.Status, name string) string {
		return s.Members[slices.IndexFunc(s.Members, func(m client.Member) bool { return m.Name == name })].Standing
	}
	waive("hospital-01", "n1").exits(cli.ExitUsage, "n1 is not being replaced")

	putBack := f.loseOldestBodies()
	f.awaitProblem("has lost")
	kestrel(t, "", "member", "replace", "n1=n4", "n2=n5", "--profile", f.OperatorPath(), "--timeout", "2s") // it gives up, and the cluster goes on
	f.awaitProblem("kestrel member waive n1")
	for _, hospital := range []string{"hospital-01", "hospital-01", "hospital-02"} {
		waive(hospital, "n1").exits(cli.ExitDone)
		waive("hospital-03", "n2").exits(cli.ExitDone)
	}
	f.awaitStatus("n1 is released", func(s *client.Status) bool { return standing(s, "n1") == "released" })
	if s := f.awaitProblem("kestrel member waive n2"); standing(s, "n2") != "leaving" {
		t.Fatalf("n2 is %s on one hospital's word", standing(s, "n2"))
	}

	putBack()
	f.awaitStatus("the object's return ends the wait", func(s *client.Status) bool { return s.Healthy && standing(s, "n2") == "released" })
}

func TestANodeWithNoAddressForTheArchiveGetsNoRole(t *testing.T) {
	t.Parallel()
	f := startFaulty(t, faults.Options{Spares: 2, Archive: true, OneStore: true})
	f.reconfigure("n4", func(settings *config.File) { settings.RemoveStores() })
	f.reconfigure("n5", func(settings *config.File) { settings.History.Archive = "file://" + t.TempDir() })
	f.archiveOrders(1)
	f.run("", "member", "replace", "n1=n4").exits(cli.ExitUsage, "the log has an archive")
	f.run("", "member", "add", "n4").exits(cli.ExitUsage, "the log has an archive")

	f.run("", "member", "replace", "n1=n5").exits(cli.ExitDone) // its address leads nowhere
	if s := f.awaitProblem("n5: the archive has no marker"); !slices.Contains(s.Acceptors, "n5") || len(s.Spares) > 0 {
		t.Errorf("the acceptors are %v, and the spares %v", s.Acceptors, s.Spares)
	}
}

func TestAnAcceptorThatLosesTheArchivesAddressCallsNothingDiscarded(t *testing.T) {
	t.Parallel()
	f, orders := archiveOnly(t, faults.Options{})
	f.reconfigure("n1", func(settings *config.File) { settings.RemoveStores() })
	o := kestrel(t, "", "read", "--raw", "--limit", "1", "--node", "n1", "--profile", f.OperatorPath(), "--timeout", "3s")
	if o.exits(cli.ExitLater); strings.Contains(o.stderr, "discarded") {
		t.Errorf("it says: %s", o.stderr)
	}
	f.awaitProblem("n1 has no address for the log's archive")
	f.mustRead(orders)
}
