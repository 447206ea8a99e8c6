//go:build unix

package main

import (
	"crypto/rand"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// rehearseOnACopy restores a copy of a stopped cluster with the real recovery key, appends a test order, and stops the copy.
// The copy has the cluster's addresses, and its archive if it has one. The receipt goes in a folder.
func (d disaster) rehearseOnACopy(copied, receipts string) disaster {
	o := d.options
	o.Dir = copied
	kestrel(d.t, "", "dev", "restore", "--dir", o.Dir).exits(cli.ExitDone)
	drill := disaster{startClusterWith(d.t, o), o}
	drill.run("a test order\n", "append --receipts "+receipts).exits(cli.ExitDone)
	drill.run("", "read --fresh --node n4").exits(cli.ExitDone)
	if o.Archive != "" {
		await(d.t, "the test order is archived", drill.archived(1, "a test order"))
	}
	check(d.t, drill.Down())
	return drill
}

// copyCluster copies a stopped cluster's folder.
func (d disaster) copyCluster() string {
	copied := filepath.Join(d.t.TempDir(), "copy")
	check(d.t, os.CopyFS(copied, os.DirFS(d.options.Dir)))
	check(d.t, filepath.WalkDir(copied, func(path string, _ os.DirEntry, err error) error {
		if err == nil {
			err = os.Chmod(path, 0o700) //nolint:gosec // a key must be private, and a folder searchable
		}
		return err
	}))
	return copied
}

// appendWhile appends without a pause while something is done, and returns what was acknowledged.
func (d disaster) appendWhile(do func()) map[ledger.Position]string {
	var mu sync.Mutex
	acked := map[ledger.Position]string{}
	c, ctx := d.dial(), deadline(d.t)
	w, err := c.NewWriter(ctx)
	check(d.t, err)
	var sending sync.WaitGroup
	sending.Go(func() {
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			payload := rand.Text()
			err = w.Send(ctx, "", []byte(payload), func(r *ledger.Receipt, err error) {
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					acked[r.Position] = payload
				}
			})
		}
	})
	await(d.t, "the load is under way", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(acked) > 50
	})
	do()
	_ = c.Close() // its cluster has halted
	sending.Wait()
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(acked)
}

type disowned struct {
	restored
	Entries int    `json:"disowned_entries"`
	SavedIn string `json:"disowned_saved_in"`
	AtRisk  int    `json:"may_be_lost_from"`
	Lost    int    `json:"known_lost"`
}

// disown signs the era that disowns era 1, from the folders of the three acceptors.
func (d disaster) disown(more ...string) outcome {
	folders := []string{d.node("n1").DataDir, d.node("n2").DataDir, d.node("n3").DataDir}
	args := []string{"--json", "--keep", strings.Join(folders, ","), "--evidence", d.ProfilePath() + ".kept", "--nodes", "n1,n2,n3", "--give-up-pending"}
	return d.consortium("recover", append(args, more...)...)
}

// listsOnlyTheTestOrder requires that the saved blocks give the drill's one entry, as an orphan.
func (d disaster) listsOnlyTheTestOrder(r disowned) {
	var listed struct{ Orphaned, Moved, Unknown int }
	d.run("", "orphans --json --out "+filepath.Join(d.t.TempDir(), "lists")+" "+r.SavedIn).decode(&listed)
	if r.Entries != 1 || listed.Orphaned != 1 || listed.Moved+listed.Unknown > 0 {
		d.t.Errorf("%d entries were saved, and the list has %+v", r.Entries, listed)
	}
}

func TestDisowningADrillsEraKeepsEveryAcknowledgedOrder(t *testing.T) {
	slowtest.Mark(t)
	d, ordered, test := newDisaster(t, 3, false), t.TempDir(), t.TempDir()
	d.run("before the copy\n", "append").exits(cli.ExitDone)
	check(t, d.Down())
	drill := d.rehearseOnACopy(d.copyCluster(), test)
	d.up()
	d.run("after the copy\n", "append --receipts "+ordered).exits(cli.ExitDone)
	check(t, d.Stop("n4"))

	acked := d.appendWhile(func() {
		check(t, drill.Start(deadline(t), "n4"))
		for _, name := range []string{"n1", "n2", "n3"} {
			await(t, name+" halts", func() bool {
				return strings.Contains(d.run("", "status --node "+name).stdout, "An era that nobody chose")
			})
		}
	})
	if said := d.run("", "status").exits(cli.ExitFork).stdout; strings.Contains(said, "DOWN") || strings.Contains(said, "Start every") {
		t.Errorf("every acceptor is up, and the status says:\n%s", said)
	}
	check(t, drill.Down())
	check(t, d.Down())

	d.disown().exits(cli.ExitUsage, "--disown 1 keeps all their entries")
	d.disown("--disown", "1", "--keep", drill.node("n1").DataDir).exits(cli.ExitUsage, "has followed era 1")
	d.disown("--disown", "0,1").exits(cli.ExitUsage)
	var r disowned
	d.disown("--disown", "1", "--disowned-in", drill.node("n1").DataDir+","+drill.node("n2").DataDir).decode(&r)
	if r.Era != 2 || r.Lost > 0 || r.AtRisk != r.Next {
		t.Errorf("the recovery is %+v", r)
	}
	d.recoverNodes(r.restored)

	check(t, d.Stop("n4"))
	check(t, drill.Start(deadline(t), "n4"))
	await(t, "the drill's node meets era 2", func() bool {
		said, _ := os.ReadFile(drill.node("n4").LogFile)
		d.run("", "status") // which has the acceptors call their spare
		return strings.Contains(string(said), "as era 2")
	})
	d.run("after the disowning\n", "append").exits(cli.ExitDone)
	acked[1] = "after the copy"
	for e, err := range d.dial().Read(deadline(t), client.Query{Fresh: true}) {
		if check(t, err); acked[e.Position] == string(e.Payload) {
			delete(acked, e.Position)
		}
	}
	if len(acked) > 0 {
		t.Errorf("%d acknowledged orders are not in the log", len(acked))
	}
	d.listsOnlyTheTestOrder(r)

	eras := []string{"--era", filepath.Join(drill.options.Dir, "consortium", "recovery-1"), "--era", r.Recovery}
	d.verify(append(eras, filepath.Join(ordered, "1.json"))...).exits(cli.ExitDone)
	d.verify(append(eras, filepath.Join(test, "1.json"))...).exits(cli.ExitFailed, "overridden")
	if said := d.run("", "audit --genesis "+d.GenesisPath()+" node:n1 "+test).exits(cli.ExitFork).stdout; !strings.Contains(said, "has since disowned it") {
		t.Errorf("the audit says:\n%s", said)
	}

	// A later recovery needs no word of the disowned era, though the folders still hold the alarm.
	check(t, drill.Down())
	check(t, d.Down())
	if next := d.restore(); next.Era != 3 || next.Next != r.Next+1 {
		t.Errorf("the next recovery is %+v", next)
	}
}

func TestAnEraThatWroteToTheLogsOwnArchiveCanBeDisowned(t *testing.T) {
	slowtest.Mark(t)
	d := newDisaster(t, 3, true)
	d.run("before the copy\n", "append").exits(cli.ExitDone)
	await(t, "the first order is archived", d.archived(0, "before the copy"))
	check(t, d.Down())
	copied := d.copyCluster()
	folder, stale := strings.TrimPrefix(d.options.Archive, "file://"), filepath.Join(t.TempDir(), "stale")
	check(t, os.CopyFS(stale, os.DirFS(folder)))
	d.up()
	d.run("after the copy\n", "append").exits(cli.ExitDone)
	await(t, "the second order is archived", d.archived(1, "after the copy"))
	check(t, d.Down())

	// The drill sees the archive as it was, and all that it writes then joins the true log's objects.
	whole := filepath.Join(t.TempDir(), "whole")
	check(t, os.Rename(folder, whole))
	check(t, os.Rename(stale, folder))
	d.rehearseOnACopy(copied, t.TempDir())
	check(t, filepath.WalkDir(whole, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		to := filepath.Join(folder, strings.TrimPrefix(path, whole))
		check(t, os.MkdirAll(filepath.Dir(to), 0o700))
		return os.Rename(path, to)
	}))

	var r disowned
	d.disown("--disown", "1", "--archive", d.options.Archive).decode(&r)
	if r.Next != 2 || r.AtRisk != 2 {
		t.Errorf("the recovery is %+v", r)
	}
	d.recoverNodes(r.restored)
	d.run("after the disowning\n", "append").exits(cli.ExitDone)
	d.listsOnlyTheTestOrder(r)
	const log = "before the copy\nafter the copy\nafter the disowning\n"
	await(t, "the archive has the true log", d.archived(0, log))

	d.strike()
	d.restore()
	d.run("", "read --fresh --raw").exits(cli.ExitDone).prints(log)
}
