package main

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// killUnderLoad kills every node while a client appends, and returns what was acknowledged.
func (d disaster) killUnderLoad(spared ...string) map[ledger.Position]string {
	var mu sync.Mutex
	acked := map[ledger.Position]string{}
	c, ctx := d.dial(), deadline(d.t)
	w, err := c.NewWriter(ctx)
	check(d.t, err)
	var sending sync.WaitGroup
	sending.Go(func() {
		for err := error(nil); err == nil; time.Sleep(200 * time.Microsecond) {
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
		return len(acked) > 300
	})
	d.strike(spared...)
	_ = c.Close() // its cluster has gone
	sending.Wait()
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(acked)
}

// recoverNodes applies a recovery to every node, starts them, and returns the folders that they saved or set aside.
func (d disaster) recoverNodes(r restored) (saved []string) {
	nodes, err := d.Nodes()
	check(d.t, err)
	for _, n := range nodes {
		var outcome recovery.Outcome
		kestrel(d.t, "", "node", "recover", "--json", "--config", n.Config, r.Recovery).decode(&outcome)
		saved = append(saved, outcome.SetAside, outcome.Pending)
	}
	d.up()
	return strings.Fields(strings.Join(saved, " "))
}

// If the recovery is given the client's kept folder, nothing acknowledged is lost. If not, that folder still has what was lost listed as orphaned.
func TestAfterAllAreKilledUnderLoadEachReceiptIsInTheLogOrOnTheList(t *testing.T) {
	for name, spared := range map[string][]string{"every folder": {"n1", "n2", "n3"}, "two folders, and no evidence": {"n2", "n3"}} {
		t.Run(name, func(t *testing.T) {
			slowtest.MarkUnless(t, len(spared) == 3)
			d := newDisaster(t, 3, false)
			acked := d.killUnderLoad(spared...)
			var folders []string
			for _, name := range spared {
				folders = append(folders, d.node(name).DataDir)
			}
			sign := []string{"--json", "--keep", strings.Join(folders, ","), "--nodes", "n1,n2,n3"}
			evidence := filepath.Join(t.TempDir(), "profile.toml.kept")
			check(t, os.Rename(d.ProfilePath()+".kept", evidence))
			if len(spared) == 3 {
				sign = append(sign, "--evidence", evidence)
			}
			var dry struct {
				Startable bool `json:"start_would_keep_more"`
			}
			if d.consortium("recover", append(sign, "--dry-run")...).decode(&dry); dry.Startable {
				d.consortium("recover", sign...).exits(cli.ExitFailed, "A plain start commits those", "--give-up-pending")
			}
			var r restored
			d.consortium("recover", append(sign, "--give-up-pending")...).decode(&r)
			lists := filepath.Join(t.TempDir(), "orphans")
			d.run("", fmt.Sprint("orphans --out ", lists, " ", evidence, " ", strings.Join(d.recoverNodes(r), " "))).exits(cli.ExitDone)
			t.Logf("of %d acknowledged entries, the era keeps %d; a plain start would keep more: %v", len(acked), min(r.Next, len(acked)), dry.Startable)

			for entry, err := range d.dial().Read(deadline(t), client.Query{Fresh: true}) {
				if check(t, err); acked[entry.Position] == string(entry.Payload) {
					delete(acked, entry.Position)
				}
			}
			if len(spared) == 3 && len(acked) > 0 {
				t.Errorf("%d entries were given up, though their certificates were given", len(acked))
			}
			for _, orphan := range readOrphans(t, lists) {
				if acked[orphan.Position] == string(orphan.Payload) && orphan.Fate == recovery.Lost {
					delete(acked, orphan.Position)
				}
			}
			if len(acked) > 0 {
				t.Errorf("%d acknowledged entries are neither in the log nor listed as orphaned", len(acked))
			}
		})
	}
}

func readOrphans(t *testing.T, dir string) (orphans []recovery.Orphan) {
	lists, err := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	check(t, err)
	for _, list := range lists {
		data, err := os.ReadFile(list)
		check(t, err)
		for line := range bytes.Lines(data) {
			var orphan recovery.Orphan
			check(t, json.Unmarshal(line, &orphan))
			orphans = append(orphans, orphan)
		}
	}
	return orphans
}

// A stale copy is a true one of an earlier moment, so only a later receipt can show what it lacks.
func TestARecoveryFromAStaleCopyFailsIfAReceiptIsBeyondIt(t *testing.T) {
	d, receipts := newDisaster(t, 3, false), t.TempDir()
	began := time.Now().Truncate(time.Second)
	d.run("kept\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n2").exits(cli.ExitDone)
	check(t, d.Stop("n2"))
	d.run("beyond\n", "append --receipts "+receipts).exits(cli.ExitDone)
	d.strike("n2")
	sign := []string{"--json", "--keep", d.node("n2").DataDir, "--nodes", "n1,n2,n3"}
	var dry struct {
		Time time.Time `json:"last_block_time"`
	}
	if d.consortium("recover", append(sign, "--dry-run")...).decode(&dry); dry.Time.Before(began) || dry.Time.After(time.Now()) {
		t.Errorf("the last block is said to be of %v", dry.Time)
	}
	for _, evidence := range []string{receipts, d.ProfilePath() + ".kept"} {
		d.consortium("recover", append(sign, "--evidence", evidence)...).exits(cli.ExitFailed, "to position 1 of at least 2", "--give-up")
	}
	d.consortium("recover", append(sign, "--evidence", t.TempDir())...).exits(cli.ExitUsage, "holds no evidence")
	restore := []string{"dev", "restore", "--dir", d.options.Dir, "--evidence", receipts}
	kestrel(t, "", restore...).exits(cli.ExitFailed, "to position 1 of at least 2")
	if said := kestrel(t, "", append(restore, "--give-up", "1h")...).exits(cli.ExitDone).stdout; !strings.Contains(said, "At least 1 ") || !strings.Contains(said, "That block is of 2") {
		t.Errorf("it says:\n%s", said)
	}
}

func TestOneRottenBlockTakesARecoveryBackOnlyByChoice(t *testing.T) {
	d := newDisaster(t, 1, false)
	key := rand.Text()
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run("rotten\n", "append --key "+key).exits(cli.ExitDone)
	d.run("third\nfourth\n", "append").exits(cli.ExitDone)
	check(t, d.Down())
	hash := pack.HashKey(key)
	zero(t, filepath.Join(d.node("n1").DataDir, "segments", "*"), hash[:])
	sign := []string{"--json", "--keep", d.node("n1").DataDir, "--nodes", "n1"}
	d.consortium("recover", sign...).exits(cli.ExitFailed, "to position 1 of at least 4", "--give-up", "--declare-lost")
	var r restored
	if d.consortium("recover", append(sign, "--give-up", "1h")...).decode(&r); r.Next != 1 {
		t.Errorf("the era begins at position %d", r.Next)
	}
}

// zero writes zeros over each copy of some bytes in the files that match a pattern.
func zero(t *testing.T, pattern string, what []byte) {
	t.Helper()
	names, err := filepath.Glob(pattern)
	check(t, err)
	found := false
	for _, name := range names {
		if info, err := os.Stat(name); err == nil && info.IsDir() {
			continue
		}
		data, err := os.ReadFile(name)
		if check(t, err); bytes.Contains(data, what) {
			check(t, os.WriteFile(name, bytes.ReplaceAll(data, what, make([]byte, len(what))), 0o600))
			found = true
		}
	}
	if !found {
		t.Fatalf("%s has no such bytes", pattern)
	}
}

// No node can verify its blocks, and not starting is right. The runbook mends that with any other copy of the lineage.
func TestACharterThatIsRottenEverywhereIsMendedFromAClientsLineage(t *testing.T) {
	slowtest.Mark(t)
	for _, how := range []string{"a recovery", "a plain start"} {
		t.Run(how, func(t *testing.T) {
			d, receipts := newDisaster(t, 3, false), t.TempDir()
			d.run("first\n", "append --receipts "+receipts).exits(cli.ExitDone)
			d.run("", "read --fresh --node n1").exits(cli.ExitDone)
			check(t, d.Down())
			var receipt ledger.Receipt
			data, err := os.ReadFile(filepath.Join(receipts, "0.json"))
			check(t, errors.Join(err, json.Unmarshal(data, &receipt)))
			bundles, err := filepath.Glob(filepath.Join(d.ProfilePath()+".kept", "*.evidence"))
			check(t, err)
			var lineage []byte
			for _, name := range bundles {
				bundle, err := os.ReadFile(name)
				check(t, err)
				lineage = append(lineage, bundle...)
			}
			var folders []string
			for _, name := range []string{"n1", "n2", "n3"} {
				dir := d.node(name).DataDir
				folders = append(folders, dir)
				zero(t, filepath.Join(dir, "segments", "*"), ledger.Marshal(receipt.Lineage[0]))
				zero(t, filepath.Join(dir, "evidence", "lineage.evidence"), ledger.Marshal(receipt.Lineage[0]))
			}
			check(t, os.RemoveAll(d.node("n4").DataDir))
			sign := []string{"--json", "--keep", strings.Join(folders, ","), "--nodes", "n1,n2,n3"}
			d.consortium("recover", sign...).exits(cli.ExitFailed, "mend its lineage")
			for _, dir := range folders {
				file, err := os.OpenFile(filepath.Join(dir, "evidence", "lineage.evidence"), os.O_WRONLY|os.O_APPEND, 0)
				check(t, err)
				_, err = file.Write(lineage)
				check(t, errors.Join(err, file.Close()))
			}
			if how == "a recovery" {
				var r restored
				d.consortium("recover", sign...).decode(&r)
				d.recoverNodes(r)
			} else {
				d.up()
			}
			d.run("second\n", "append").exits(cli.ExitDone)
			d.run("", "read --fresh --raw").exits(cli.ExitDone).prints("first\nsecond\n")
		})
	}
}

func TestOrphansTakesAnEarlierListToMarkEntries(t *testing.T) {
	d, receipts, lists := newDisaster(t, 1, false), t.TempDir(), t.TempDir()
	d.run("first\n", "append --receipts "+receipts).exits(cli.ExitDone)
	first, second := filepath.Join(lists, "first"), filepath.Join(lists, "second")
	kestrel(t, "", "orphans", "--genesis", d.GenesisPath(), "--out", first, receipts).lacksOnlyBlocks()
	kestrel(t, "", "orphans", "--genesis", d.GenesisPath(), "--out", second, receipts, first).lacksOnlyBlocks()
	if was, is := readOrphans(t, first), readOrphans(t, second); len(was) != 1 || len(is) != 1 || was[0].Earlier || !is[0].Earlier {
		t.Errorf("the first list is %+v, and the second %+v", was, is)
	}
}

func TestANodeThatHasRunIsNotToldToCopyUnlinkedHistoryAgain(t *testing.T) {
	for _, hasRun := range []bool{false, true} {
		said := describeUncopied(recovery.Outcome{Uncopied: disk.Ranges{{Low: 1, High: 5}}, HasRun: hasRun})
		if !strings.Contains(said, "1 TO 5") || strings.Contains(said, "repeat") == hasRun {
			t.Errorf("of a node that has run (%v), it says: %s", hasRun, said)
		}
	}
}
