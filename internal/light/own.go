package light

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

const (
	// maxOwnPacks bounds the packs that wait for the feed. Later ones go unchecked until it has caught up.
	maxOwnPacks = 1 << 14
	// maxMadeBytes is two seconds of the busiest hospital's packs at the peak. The feed brings back any that the node has had to forget.
	maxMadeBytes = 64 << 20
)

// An ownPack is the positions that a block gave one of this node's packs.
type ownPack struct {
	height     ledger.Height
	block      ledger.Hash
	from, stop ledger.Position
}

// ownPacks is what the node knows itself to be owed, whatever any root says.
type ownPacks struct {
	mu      sync.Mutex
	waiting []ownPack

	made      map[ledger.Hash]*ledger.Pack // by id, until the store has them
	order     []ledger.Hash                // oldest first; some may have left made
	madeBytes int
}

// NoteMade keeps a pack that this node has signed, so that the feed need not bring it back. It does not block.
func (n *Node) NoteMade(p *ledger.Pack) {
	o, id := &n.own, p.ID()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.made == nil {
		o.made = map[ledger.Hash]*ledger.Pack{}
	}
	o.forget(id)
	o.made[id], o.order, o.madeBytes = new(*p), append(o.order, id), o.madeBytes+len(p.Body)
	for len(o.order) > maxOwnPacks || o.madeBytes > maxMadeBytes || o.made[o.order[0]] == nil {
		o.forget(o.order[0])
		o.order = o.order[1:]
	}
}

// forget needs the lock.
func (o *ownPacks) forget(id ledger.Hash) {
	if p := o.made[id]; p != nil {
		o.madeBytes -= len(p.Body)
		delete(o.made, id)
	}
}

var errLacksOwn = errors.New("this node no longer has a pack of its own")

// open returns the receipts of a pack that a source has only placed, and forgets the pack.
func (o *ownPacks) open(commit *ledger.Commit, placed *api.SelectedPack) (receipts []ledger.Receipt, _ error) {
	placement := new(ledger.Placement)
	if ledger.Unmarshal(placed.Placement, placement) != nil || int(placed.Block) >= len(commit.Proposals) {
		return nil, falsely("it sent a malformed placement")
	}
	rest := ledger.Commit{Proposals: commit.Proposals[placed.Block:], Certificate: commit.Certificate}
	first, err := placement.Locate(&rest.Proposals[0].Header)
	if err != nil {
		return nil, falseError{err}
	}
	id := placement.ID()
	o.mu.Lock()
	p := o.made[id]
	o.forget(id)
	o.mu.Unlock()
	if p == nil {
		return nil, errLacksOwn
	}
	entries, tree, err := pack.Open(p)
	for i := 0; i < len(entries) && err == nil; i++ {
		if offset, skip := placement.Skips.Find(uint64(i)); skip == nil {
			r := ledger.Receipt{Position: first + ledger.Position(offset), Index: uint64(i), Path: tree.Path(i), Pack: placement, Commit: rest}
			err = r.Entry.Decode(entries[i])
			receipts = append(receipts, r)
		}
	}
	return receipts, err
}

// NoteOwn has the feed checked for a pack of this node's, which a certified block lists. It does not block.
// A listing nearly always comes before the root that covers it. One that comes later is not checked.
func (n *Node) NoteOwn(block *ledger.Header, first ledger.Position, taken uint64) {
	o := &n.own
	own := ownPack{block.Height, block.Hash(), first, first + ledger.Position(taken)}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) < maxOwnPacks {
		o.waiting = append(o.waiting, own)
	}
}

// check requires that a page has each waiting pack of its blocks, and then forgets the packs up to the page's end.
func (o *ownPacks) check(page *chartstore.Page) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	first, last := page.Commit.Proposals[0].Height, page.Last().Height
	before := func(position ledger.Position) int {
		i, _ := slices.BinarySearchFunc(page.Receipts, position, func(r ledger.Receipt, p ledger.Position) int {
			if r.Position < p {
				return -1
			}
			return 1
		})
		return i
	}
	for _, own := range o.waiting {
		inPage := first <= own.height && own.height <= last && page.Commit.Proposals[own.height-first].Hash() == own.block
		if inPage && before(own.stop)-before(own.from) != int(own.stop-own.from) { //nolint:gosec // a pack's count
			return fmt.Errorf("a signed root leaves out this node's own entries from position %d", own.from)
		}
	}
	o.waiting = slices.DeleteFunc(o.waiting, func(own ownPack) bool { return own.height <= last })
	return nil
}
