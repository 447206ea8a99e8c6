package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/store/givenup"
	"example.com/kestrel/ledger"
)

// An entry is acknowledged before any node's chain has its block's certificate. So after a crash the last acknowledged
// entries are in pending blocks, which look just like those that were never committed. A recovery gives up both kinds,
// unless a certificate survives (certified.go).

// unkept returns a folder's pending blocks that a plan does not have, and any that a fork has made it forget.
// A folder that is not set aside must save them.
func (p *Plan) unkept(genesis *ledger.Genesis, f *folder) (givenup.Blocks, error) {
	forgotten, err := f.forgotten()
	if err != nil {
		return givenup.Blocks{}, err
	}
	linked := p.linked()
	blocks := slices.DeleteFunc(slices.Concat(forgotten, f.pending), func(b *ledger.Block) bool { return linked[b.Height] == b.Hash() })
	if len(blocks) == 0 {
		return givenup.Blocks{}, nil
	}
	lineage := ledger.NewLineage(genesis)
	learn(lineage, slices.Clone(p.Charters))
	if err := teach(lineage, f); err != nil {
		return givenup.Blocks{}, err
	}
	return givenup.Gather(blocks, f.packs, lineage)
}

// addSaved takes the pending blocks that have been saved in a data folder.
func (o *Orphans) addSaved(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), givenup.Prefix) {
			continue
		}
		saved := filepath.Join(dir, entry.Name())
		if err := o.AddFolder(saved); errors.Is(err, blockstore.ErrNoData) {
			o.gaps = append(o.gaps, saved+" has no blocks")
		} else if err != nil {
			return err
		}
	}
	return nil
}

// addPending takes the entries of a folder's pending blocks. It requires the leader's signature, and no certificate.
func (o *Orphans) addPending(f *folder) {
	certifiedFrom := o.from
	defer func() { o.from, o.pendingFrom = certifiedFrom, min(o.pendingFrom, o.from) }()
	givenUp := func(h *ledger.Header) bool {
		return !o.kept[h.Hash()] && (o.era == 0 || h.Round.Generation.Era() < o.era)
	}
	for _, p := range f.LostPending() {
		if p.Count > 0 && p.Height > f.Inventory().Top.Height && givenUp(&p.Header) {
			o.lostPending = append(o.lostPending, p.Header)
		}
	}
	pending := map[ledger.Hash]*ledger.Block{}
	for _, b := range f.pending {
		if givenUp(&b.Header) {
			pending[b.Hash()] = b
		}
	}
	for _, b := range f.pending {
		if pending[b.Hash()] == nil || b.Count == 0 {
			continue
		}
		err := cmp.Or(o.lineage.CheckProposal(&b.Proposal), b.CheckBody())
		if err == nil {
			err = o.addBlock(b, f, Uncertified)
		}
		if err != nil {
			o.gaps = append(o.gaps, fmt.Sprintf("%s has a pending block %d that cannot be read: %v", f.dir, b.Height, err))
			continue
		}
		o.pending = append(o.pending, b.Header)
		first := b
		for pending[first.Parent] != nil {
			first = pending[first.Parent]
		}
		if first.Parent == f.Inventory().Top.Hash { // if that is abandoned too, its parting has been noted
			o.from = min(o.from, first.First)
		} else {
			o.noteParting(&first.Header)
		}
	}
}

// notePendingGaps names the pending blocks with a pack that no source has given. Each acceptor has only its share.
func (o *Orphans) notePendingGaps() {
	for _, h := range o.lostPending {
		if len(o.positions[h.Hash()]) == 0 {
			o.noteGap("the pending block %d is damaged, and its %d entries may have been acknowledged", h.Height, h.Count)
		}
	}
	for _, h := range o.pending {
		if missing := o.unlisted(&h); missing > 0 && !o.taken[h.Hash()] {
			o.noteGap("no source has %d entries of the pending block %d, which may have been acknowledged", missing, h.Height)
		}
	}
}

// dropProposedAgain leaves out an uncertified entry that was certified at another position, or proposed at another in a later round.
// A dead leader's entries are proposed again by the next, and a hospital must not be told to send one twice.
func (o *Orphans) dropProposedAgain() {
	certified := map[ledger.Hash]bool{}
	last := o.lastCopies()
	for at, orphan := range o.found {
		certified[at.leaf] = certified[at.leaf] || orphan.Fate != Uncertified
	}
	maps.DeleteFunc(o.found, func(at placed, orphan *Orphan) bool {
		return orphan.Fate == Uncertified && (certified[at.leaf] || orphan != last[at.leaf])
	})
}
