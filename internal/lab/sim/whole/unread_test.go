package whole

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/charterstore"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// A looseFS fails every read of some files, until a time.
type looseFS struct {
	vfs.FS
	suffix string
	until  time.Time
}

type looseFile struct {
	vfs.File
	until time.Time
}

func (fs looseFS) Open(name string, flags vfs.Flags) (vfs.File, error) {
	file, err := fs.FS.Open(name, flags)
	if err == nil && strings.HasSuffix(name, fs.suffix) {
		file = looseFile{file, fs.until}
	}
	return file, err
}

func (f looseFile) ReadAt(p []byte, offset int64) (int, error) {
	if time.Now().Before(f.until) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

// Every node stops, and starts while its disk will not read some of what a start needs. So none is ahead of the others.
func TestTheLogGoesOnAfterEveryNodeStartedWhileReadsFailed(t *testing.T) {
	const failFor = 3 * time.Second
	recoveryKey := enrol.NewKey()
	adjust := func(c *cluster) {
		c.genesis.Recovery = ledger.KeyOf(recoveryKey)
		for _, m := range c.seats {
			m.config.RetainBytes, m.config.Discard = mb, true
		}
	}
	nothing := func(*cluster) {}
	for name, tc := range map[string]struct {
		unread           string
		running, stopped func(*cluster)
	}{
		"the blocks below a pending one":   {".places", leaveABlockPending, nothing},
		"the charters":                     {charterstore.BundleFile, leaveABlockPending, nothing},
		"the charter of the checkpoint":    {charterstore.BundleFile, outgrowRetention, nothing},
		"the charter of a recovery's base": {charterstore.BundleFile, nothing, func(c *cluster) { c.enterEra(recoveryKey) }},
	} {
		t.Run(name, func(t *testing.T) {
			slowtest.MarkUnless(t, name == "the blocks below a pending one")
			defer takeTurn(t)()
			synctest.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(context.Background())
				c := &cluster{story: story{layout: layout{link: linkRate, noArchive: true, adjust: adjust}}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(1, 0))}
				defer time.Sleep(idleConnectionsEnd)
				defer c.tasks.Wait()
				defer stop()
				c.start()
				c.must(c.orderAfresh("first"))
				time.Sleep(settleFor)
				tc.running(c)
				stop()
				c.tasks.Wait()
				time.Sleep(idleConnectionsEnd)
				tc.stopped(c)

				c.ctx, stop = context.WithCancel(context.Background())
				defer stop()
				for _, m := range c.seats {
					c.runOn(m, looseFS{m.FS(), tc.unread, time.Now().Add(failFor)})
				}
				time.Sleep(failFor)
				err := c.orderAfresh("later")
				if errors.Is(err, client.ErrNewEra) { // it had dialled before the era began
					err = c.orderAfresh("last")
				}
				c.must(err)
			})
		})
	}
}

// leaveABlockPending has the leader propose a block that every follower writes, and for which no vote arrives.
func leaveABlockPending(c *cluster) {
	leader, followers := c.roles()
	w, err := c.writerAt("ward", leader, leader.Name)
	c.must(err)
	c.must(c.order(w, 1))
	for _, m := range followers {
		m.Out.Stall(awaitTimeout)
	}
	c.must(w.Send(c.ctx, "", []byte("never acknowledged"), func(*ledger.Receipt, error) {}))
	time.Sleep(settleFor)
}

// outgrowRetention has the nodes drop their first blocks, so that a start must begin at a snapshot.
func outgrowRetention(c *cluster) {
	w, err := c.writerAt("ward", c.seats[0], "")
	c.must(err)
	for range 400 {
		c.must(c.order(w, 2*entryBytes))
	}
	time.Sleep(settleFor)
}

// enterEra gives the stopped acceptors a recovery whose base is the highest committed block.
func (c *cluster) enterEra(key ed25519.PrivateKey) {
	log := ledger.NewLineage(c.genesis).ID()
	var (
		stores []*blockstore.Store
		seats  []ledger.Seat
		best   *chain.Disk
		top    ledger.Height
	)
	for _, m := range c.seats[:acceptors] {
		store, durable, err := blockstore.Open(dataDir, blockstore.Options{FS: m.FS(), Log: log})
		c.must(err)
		stores = append(stores, store)
		seats = append(seats, ledger.Seat{Node: m.config.Credentials.Key, Incarnation: enrol.NewIncarnation()})
		if height := store.Inventory().Top.Height; height > top {
			best, top = durable, height
		}
	}
	last := best.Committed[len(best.Committed)-1].Blocks
	base, group := last[len(last)-1], ledger.NewGroup(seats...)
	changes := []state.Change{{Kind: state.Recover, Matchmakers: group}}
	signed := ledger.Recovery{
		Base: base.Tip(), End: base.End(), Generation: base.Round.Generation.NextEra(), Matchmakers: group,
		Root: c.genesis.Root, Changes: state.HashChanges(changes),
	}
	recovery := chain.Recovery{Signed: *signed.Sign(log, key), Changes: changes}
	for i, store := range stores {
		level(store, best)
		store.Write([]chain.Write{{HardState: recovery.HardState(c.seats[i].config.Credentials.Key, true)}}, nil)
		c.must(store.Close())
	}
}

// level gives a store the commits that it missed as it stopped.
func level(store *blockstore.Store, best *chain.Disk) {
	var writes []chain.Write
	for _, link := range best.StoredCharters {
		writes = append(writes, chain.Write{Charter: best.CharterStore.Load(link.Hash)})
	}
	for _, span := range best.Committed {
		for _, b := range span.Blocks {
			writes = append(writes, chain.Write{Block: b})
		}
		writes = append(writes, chain.Write{Commit: &span})
	}
	store.Write(writes, nil)
}

// orderAfresh appends one entry from a new client.
func (c *cluster) orderAfresh(name string) error {
	w, err := c.writerAt(name, c.seats[0], "")
	if err != nil {
		return err
	}
	return c.order(w, 1)
}

func (c *cluster) writerAt(name string, first *member, only string) (*client.Writer, error) {
	ctx, cancel := context.WithTimeout(c.ctx, awaitTimeout)
	defer cancel()
	return c.dial(c.network.Add(name), enrol.Identity{Name: name, Hospital: "elsewhere", Writer: true}, first, only).NewWriter(ctx)
}

func (c *cluster) order(w *client.Writer, bytes int) error {
	ctx, cancel := context.WithTimeout(c.ctx, awaitTimeout)
	defer cancel()
	payload := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(c.rng.Uint32())}).Read(payload) // it never fails
	_, err := w.Append(ctx, "", payload)
	return err
}
