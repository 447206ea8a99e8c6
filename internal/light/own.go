package light

import (
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

// maxOwnPacks bounds the packs that wait for the feed. Later ones go unchecked until it has caught up.
const maxOwnPacks = 1 << 14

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
}

// NoteOwn has the feed checked for a pack of this node's, which a certified block lists. It does not block.
// A listing nearly always comes before the root that covers it. One that comes later is not checked.
func (n *Node) NoteOwn(block *ledger.Header, first ledger.Position, taken uint64) {
	o := &n.own
	pack := ownPack{block.Height, block.Hash(), first, first + ledger.Position(taken)}
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) < maxOwnPacks {
		o.waiting = append(o.waiting, pack)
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
	for _, pack := range o.waiting {
		inPage := first <= pack.height && pack.height <= last && page.Commit.Proposals[pack.height-first].Hash() == pack.block
		if inPage && before(pack.stop)-before(pack.from) != int(pack.stop-pack.from) { //nolint:gosec // a pack's count
			return fmt.Errorf("a signed root leaves out this node's own entries from position %d", pack.from)
		}
	}
	o.waiting = slices.DeleteFunc(o.waiting, func(pack ownPack) bool { return pack.height <= last })
	return nil
}
