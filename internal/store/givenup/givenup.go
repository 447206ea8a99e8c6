// Package givenup saves the pending blocks that a recovery has given up.
//
// An entry is acknowledged before any node has recorded its block's certificate. So after a crash the last acknowledged entries
// are in pending blocks, and a store forgets those once a new era commits others at their heights. They are first
// copied to a small data folder inside the node's own, where `kestrel orphans` finds them.
package givenup

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

// Prefix and an era name such a folder.
const Prefix = "pending-before-era-"

// Path returns where a data folder keeps the pending blocks that an era gave up.
func Path(dir string, era uint64) string { return filepath.Join(dir, fmt.Sprint(Prefix, era)) }

// Blocks is some pending blocks, with their charters and the bodies that their folder has.
type Blocks struct {
	blocks   []*ledger.Block
	charters []*ledger.Charter
}

// Gather returns nothing if the blocks have no entries.
func Gather(pending []*ledger.Block, packs *packstore.Store, lineage *ledger.Lineage) (g Blocks, _ error) {
	if !slices.ContainsFunc(pending, func(b *ledger.Block) bool { return b.Count > 0 }) {
		return g, nil
	}
	for _, b := range pending {
		b, err := withBodies(b, packs)
		if err != nil {
			return Blocks{}, err
		}
		g.blocks = append(g.blocks, b)
		if lineage.Charter(b.Charter) != nil && !slices.ContainsFunc(g.charters, func(c *ledger.Charter) bool { return c.Hash() == b.Charter }) {
			g.charters = append(g.charters, lineage.Path(b.Charter, ledger.Round{})...)
		}
	}
	return g, nil
}

func withBodies(b *ledger.Block, packs *packstore.Store) (*ledger.Block, error) {
	filled := &ledger.Block{Proposal: b.Proposal, Packs: slices.Clone(b.Packs), Records: b.Records}
	for i := range filled.Packs {
		l := &filled.Packs[i]
		if l.Body != nil {
			continue
		}
		body, err := packs.Body(&l.PackHeader)
		if err != nil && !errors.Is(err, packstore.ErrMissing) { // each acceptor has only its share
			return nil, err
		}
		l.Body = body
		if l.CheckHashes() != nil {
			l.Body = nil
		}
	}
	return filled, nil
}

// Save adds the blocks to a folder, durably. It may be repeated. Of the options it uses only the file system and the log.
func (g Blocks) Save(dir string, o disk.Options) error {
	if len(g.blocks) == 0 {
		return nil
	}
	o = disk.Options{FS: o.FS, Log: o.Log, SegmentBytes: disk.SegmentBytesFor(64 << 20)}.WithDefaults()
	store, _, err := blockstore.Open(dir, o)
	if err != nil {
		return err
	}
	defer store.Close()
	if err := store.FillCharters(g.charters...); err != nil {
		return err
	}
	if err := g.saveBodies(dir, o); err != nil {
		return err
	}
	var writes []chain.Write
	for _, b := range g.blocks {
		writes = append(writes, chain.Write{Block: b.Outline()})
	}
	synced := make(chan struct{})
	store.Write(writes, func() { close(synced) })
	select {
	case err := <-store.Failed():
		return err
	case <-synced:
		return errors.Join(store.Close(), o.FS.SyncDir(filepath.Dir(dir)))
	}
}

func (g Blocks) saveBodies(dir string, o disk.Options) error {
	packs, err := packstore.Open(dir, o)
	if err != nil {
		return err
	}
	for _, b := range g.blocks {
		packs.Listed(b) // which puts the bodies that it carries
	}
	err = packs.Close()
	select {
	case failure := <-packs.Failed(): // the store then dropped what it was given
		return failure
	default:
		return err
	}
}

// Guard has a node's store save its pending blocks before it takes the first commit of a later era. If that fails, so does the store.
func Guard(dir string, o disk.Options, store *blockstore.Store, packs *packstore.Store, lineage *ledger.Lineage) {
	store.BeforeEra(func(era uint64, pending []*ledger.Block) error {
		path := Path(dir, era)
		g, err := Gather(pending, packs, lineage)
		if err == nil {
			err = g.Save(path, o)
		}
		if err != nil {
			return fmt.Errorf("saving in %s the pending blocks that era %d may have given up: %w", path, era, err)
		}
		if len(g.blocks) > 0 {
			o.WithDefaults().Logger.Warn("a recovery may have given up acknowledged entries that this node held: give the folder to `kestrel orphans`", "era", era, "folder", path)
		}
		return nil
	})
}
