package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func (c *comparison) changeSettings(name string, change func(*config.File)) {
	n, err := c.Node(name)
	c.must(err)
	f, err := config.Read(n.Config)
	c.must(err)
	change(f)
	c.must(os.WriteFile(n.Config, f.Encode(), 0o600))
}

// wantStored requires that a node gives a Go client, which checks each proof, what the model says of some positions.
func (c *comparison) wantStored(name string, from, stop ledger.Position) {
	c.Helper()
	c.readLog()
	reader := c.dial(c.hospital.Profile, client.Options{Node: name})
	defer reader.Close()
	var given []ledger.Position
	c.until("a read at "+name, func(ctx context.Context) error {
		given = nil
		for e, err := range reader.Read(ctx, client.Query{From: from, Before: stop, Fresh: true}) {
			if err != nil {
				return err
			}
			given = append(given, e.Position)
		}
		return nil
	})
	if want := slices.DeleteFunc(c.owed(from), func(p ledger.Position) bool { return p >= stop }); !slices.Equal(given, want) || len(want) == 0 {
		c.Fatalf("%s gives\n%v, want\n%v", name, given, want)
	}
}

func (c *comparison) end() ledger.Position {
	c.readLog()
	return ledger.Position(len(c.log))
}

// awaitLight requires that the old form's node is light in the status and on its disk, and gives lists from its own store.
func (c *comparison) awaitLight() {
	c.Helper()
	c.until("a light node in a healthy cluster", func(ctx context.Context) error {
		status, err := c.other.Status(ctx)
		if err != nil {
			return err
		}
		for _, m := range status.Members {
			if m.Name == twinOld && m.Light && !m.Replica && status.Healthy {
				return nil
			}
		}
		return fmt.Errorf("%+v", status)
	})
	for _, name := range []string{scope.Folder, "keys", "snapshot"} {
		if _, err := os.Stat(filepath.Join(c.settings(twinOld).DataDir, name)); !errors.Is(err, os.ErrNotExist) {
			c.Fatalf("it still has %s: %v", name, err)
		}
	}
}

// restoreAsItIs begins a new era that gives up nothing.
func (c *comparison) restoreAsItIs() {
	c.readLog()
	c.disconnect()
	c.stopAll()
	restoration := setup.Restoration{}
	restoration.GiveUp, restoration.GiveUpPending = time.Hour, true
	_, err := c.Restore(c.ctx, restoration)
	c.must(err)
	c.startAll()
	c.connect()
}

func TestAScopedReplicaBecomesLightWithWhatTheLogHasDiscarded(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 8<<20, 0)
	c.stop(twinOld)
	c.changeSettings(twinOld, func(f *config.File) { f.History.RetainBytes, f.History.Discard = 0, false })
	c.start(twinOld)
	c.order(100, 100)
	for first := c.end(); c.end() < first+100 || c.hasEntry(first); c.match("more orders", 0) {
		c.order(100, 32<<10)
	}
	c.wantStored(twinOld, 0, c.end())

	// It is stopped in each step, and its followers stay open throughout.
	c.stop(twinOld)
	dir, replicas := c.settings(twinOld).DataDir, filepath.Join(t.TempDir(), "replica")
	c.copyData(dir, replicas)
	c.changeSettings(twinOld, func(f *config.File) { f.Replica, f.Light = false, true })
	for wait := time.Millisecond; light.IsScopedReplicas(dir); wait *= 2 {
		c.start(twinOld)
		time.Sleep(wait)
		c.stop(twinOld)
	}
	c.copyData(filepath.Join(replicas, scope.Folder), filepath.Join(dir, scope.Folder)) // as if it had not finished deleting
	c.must(light.Commit(disk.Folder{FS: vfs.OS{}, Dir: dir}, false))
	c.order(50, 100)
	c.start(twinOld)
	c.order(50, 100)
	c.awaitLight()
	c.match("the upgrade", 0)
	c.wantStored(twinOld, 0, c.end())
	c.stop(twinLight) // which has lists for the same blocks
	c.wantStored("", 0, c.end())
	c.wantNoDiscardWhileLagging()

	c.restoreAsItIs()
	c.order(50, 100)
	c.match("a restore", 0)
	c.wantStored(twinOld, 0, c.end())
}

func (c *comparison) hasEntry(position ledger.Position) bool {
	return slices.ContainsFunc([]string{"n1", "n2", "n3", twinReplica}, func(name string) bool {
		_, err := c.callAt(name, c.ProfilePath()).Receipt(c.ctx, &api.ReceiptRequest{Position: uint64(position)})
		return api.FailureOf(err).GetReason() != api.Reason_REASON_GONE
	})
}

func TestAScopedReplicaBecomesLightOnceOutlinesAreOff(t *testing.T) {
	slowtest.Mark(t)
	for _, was := range []string{"running", "away", "new"} {
		t.Run(was, func(t *testing.T) {
			c := newComparison(t, 0, 0)
			c.order(100, 100)
			c.match("some orders", 0)
			wantConsumed := c.consume(twinOld)
			if was != "running" {
				c.stop(twinOld)
			}
			if was == "new" {
				c.must(os.RemoveAll(c.settings(twinOld).DataDir))
			}
			c.must(c.TurnOutlinesOff(c.ctx))
			c.order(100, 100)
			if was != "running" {
				c.start(twinOld)
			}
			c.awaitLight()
			c.order(50, 100)
			wantConsumed() // first, since its records are owed too
			c.match("the upgrade", 0)
			c.wantStored(twinOld, 0, c.end())
			if was != "running" {
				return
			}
			c.restoreAsItIs()
			c.order(50, 100)
			c.match("a restore", 0)
			c.wantStored(twinOld, 0, c.end())
			c.awaitLight()
		})
	}
}

// The sources say that they have no lists for the gap, and still have its entries.
func TestAReadAtALightNodeGoesThroughAGap(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 0, 0)
	c.order(100, 100)
	c.match("some orders", 0)
	c.disconnect()
	c.stop(twinLight)
	c.other = c.dial(c.ProfilePath(), client.Options{})
	writer, err := c.other.NewWriter(c.ctx)
	c.must(err)
	c.writers = [2]*client.Writer{writer, writer}
	c.order(50, 100)
	for _, name := range []string{"n1", "n2", "n3"} {
		c.others = append(c.others, c.newFront(c.settings(name), c.settings(twinLight).Credentials))
	}
	for _, f := range append(c.others, c.front) {
		f.play(func(res *api.FeedResponse) bool {
			return relist(res, func(l *owed.List) { l.Start, l.Blocks, res.Skips = l.End(), nil, true })
		})
	}
	resumed := c.end()
	c.must(c.other.Close())
	c.start(twinLight)
	c.matchStore(resumed)
	c.stop(twinLight)
	c.others = nil
	c.front.play(nil)
	c.start(twinLight)
	c.connect()
	c.order(50, 100)
	c.match("a gap", resumed)
	c.until("a read that meets the gap", func(ctx context.Context) error { // any is passed on while the feed lags
		if _, err := c.readAtLight(ctx, &api.ReadRequest{Fresh: true}); err == nil || !strings.Contains(err.Error(), "has a gap") {
			return errors.Join(errors.New("it has met none"), err)
		}
		return nil
	})
	c.wantStored(twinLight, 0, c.end())
}

func TestALightNodeKeepsItsStoreThroughAGapAndARestore(t *testing.T) {
	slowtest.Mark(t)
	c := newComparison(t, 8<<20, 0)
	c.order(100, 100)
	c.match("some orders", 0)
	had := c.end()
	c.followers[0].end()
	c.followers = c.followers[1:]
	c.stop(twinLight)
	own := c.writers[0] // it is held to the light node
	c.writers[0] = c.writers[1]
	for c.end() < had+100 || c.hasEntry(had+50) {
		c.order(100, 32<<10)
	}
	c.writers[0] = own
	c.start(twinLight)
	resumed := c.end()
	c.matchStore(resumed)
	c.order(50, 100)
	c.match("a gap", resumed)

	wantBothSides := func() {
		c.matchStore(c.end()) // so the store is in use
		c.wantStored(twinLight, 0, had)
		c.wantStored(twinLight, resumed-20, c.end())
		reader := c.dial(c.hospital.Profile, client.Options{Node: twinLight})
		defer reader.Close()
		c.until("a read up to what is discarded of the gap", func(ctx context.Context) error {
			due := c.owed(0)
			for e, err := range reader.Read(ctx, client.Query{Fresh: true}) {
				if errors.As(err, new(*client.GoneError)) && due[0] >= had {
					return nil
				} else if err != nil { // it is passed on while the feed lags
					return err
				} else if e.Position != due[0] {
					t.Fatalf("a read of the whole log gives position %d, want %d", e.Position, due[0])
				}
				due = due[1:]
			}
			t.Fatal("a read of the whole log has met no discard")
			return nil
		})
	}
	wantBothSides()
	c.restoreAsItIs()
	c.order(50, 100)
	c.match("a restore", resumed)
	wantBothSides()
}

// consume runs a consumer at a node. The result requires that it has delivered every owed order, each patient's in order, and stops it.
func (c *comparison) consume(node string) (want func()) {
	reader := c.dial(c.hospital.Profile, client.Options{Node: node})
	ctx, cancel := context.WithCancel(c.ctx)
	var mu sync.Mutex
	var given []ledger.Position
	var running sync.WaitGroup
	last := map[string]ledger.Position{}
	running.Go(func() {
		err := consumer.Run(ctx, reader, consumer.Config{Name: "pharmacy", Shards: 1, New: true}, consumer.Each(func(_ context.Context, _ consumer.Lease, e *client.Entry) error {
			mu.Lock()
			defer mu.Unlock()
			if !slices.Contains(given, e.Position) { // delivery is at least once
				if e.Key != "" && e.Position < last[e.Key] {
					c.Errorf("position %d is delivered after %d", e.Position, last[e.Key])
				}
				given, last[e.Key] = append(given, e.Position), e.Position
			}
			return nil
		}))
		if ctx.Err() == nil {
			c.Errorf("the consumer has ended: %v", err)
		}
	})
	stop := func() {
		cancel()
		running.Wait()
		_ = reader.Close()
	}
	c.Cleanup(stop)
	await := func() {
		c.readLog()
		due := slices.DeleteFunc(c.owed(0), func(p ledger.Position) bool { return strings.HasSuffix(c.log[p].Key, " pharmacy") }) // its records
		c.until("the consumer", func(context.Context) error {
			mu.Lock()
			defer mu.Unlock()
			if sorted := slices.Sorted(slices.Values(given)); !slices.Equal(sorted, due) {
				return fmt.Errorf("it has delivered\n%v, want\n%v", sorted, due)
			}
			return nil
		})
	}
	await()
	return func() {
		await()
		stop()
	}
}

func TestNoMinorityHidesAnEntryFromAReadThatALightNodePassesOn(t *testing.T) {
	slowtest.Mark(t)
	c := compareTwins(startTwinsOf(t, dev.Options{Acceptors: 5}, 0))
	c.order(50, 100)
	c.match("some orders", 0)
	c.disconnect()
	c.stop(twinLight)
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		c.others = append(c.others, c.newFront(c.settings(name), c.settings(twinLight).Credentials))
	}
	c.start(twinLight)
	c.matchStore(0)

	var mu sync.Mutex
	liars := map[*front]bool{} // the first two that are asked
	for _, f := range append(c.others, c.front) {
		f.play(func(res *api.FeedResponse) bool {
			mu.Lock()
			defer mu.Unlock()
			if len(res.GetSelection().GetPacks()) == 0 || len(liars) == 2 && !liars[f] {
				return false
			}
			liars[f], res.Selection.Packs = true, nil
			return true
		})
	}
	atLight := c.callAt(twinLight, c.hospital.Profile)
	c.until("a read since a time, which only acceptors answer", func(ctx context.Context) error {
		page, err := atLight.ReadPage(ctx, &api.ReadRequest{SinceUnixMs: 1, Fresh: true})
		if err != nil {
			return err
		}
		var given []ledger.Position
		for _, e := range page.Entries {
			given = append(given, ledger.Position(e.Position))
		}
		if want := slices.DeleteFunc(c.owed(0), func(p ledger.Position) bool { return uint64(p) >= page.Next }); !slices.Equal(given, want) || len(want) == 0 {
			t.Fatalf("the node gives\n%v, want\n%v", given, want)
		}
		return nil
	})
	mu.Lock()
	defer mu.Unlock()
	if len(liars) != 2 {
		t.Errorf("%d acceptors have lied", len(liars))
	}
}

// wantNoDiscardWhileLagging starts the light node with no feed, and reads an entry that the log has discarded and the store has.
func (c *comparison) wantNoDiscardWhileLagging() {
	due := c.owed(0)
	i := slices.IndexFunc(due, func(p ledger.Position) bool { return !c.hasEntry(p) })
	if i < 0 {
		c.Fatal("no owed entry is discarded")
	}
	for _, name := range []string{"n1", "n2", "n3"} {
		c.others = append(c.others, c.newFront(c.settings(name), c.settings(twinLight).Credentials))
	}
	for _, f := range append(c.others, c.front) {
		f.play(func(res *api.FeedResponse) bool { res.Reset(); return true })
	}
	c.start(twinLight)
	atLight := c.callAt(twinLight, c.hospital.Profile)
	c.until("a read of what only the store has, while the feed lags", func(ctx context.Context) error {
		_, err := atLight.ReadPage(ctx, &api.ReadRequest{From: uint64(due[i]), Fresh: true})
		if api.FailureOf(err).GetReason() == api.Reason_REASON_GONE {
			c.Fatalf("the node calls its own entries discarded: %v", err)
		} else if err != nil && !strings.Contains(err.Error(), "fallen behind") {
			return err
		}
		return nil
	})
	c.others = nil
	c.front.play(nil)
}
