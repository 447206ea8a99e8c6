package light

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

const (
	// maxOwnPacks bounds the packs that wait for the feed. Later ones go unchecked until it has caught up.
	maxOwnPacks = 1 << 14
	// maxMadeBytes bounds the bodies in memory, if the disk does not take them. The feed brings back any that the node has had to forget.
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

	made         map[ledger.Hash]*madePack // by id, until the store has them
	order        []*madePack               // oldest first; some may have left made
	madeBytes    int                       // of the bodies in memory
	spilledBytes int
	full         await.Signal // raised when madeBytes is over spillFromBytes
}

// A madePack has its body in memory, or else in a file.
type madePack struct {
	ledger.PackHeader
	id     ledger.Hash
	size   int
	body   []byte
	file   *spillFile
	offset int64
}

// NoteMade keeps a pack that this node has signed, so that the feed need not bring it back. It does not block.
func (n *Node) NoteMade(p *ledger.Pack) {
	o, made := &n.own, &madePack{PackHeader: p.PackHeader, id: p.ID(), size: len(p.Body), body: p.Body}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forget(o.made[made.id])
	o.made[made.id], o.order, o.madeBytes = made, append(o.order, made), o.madeBytes+made.size
	o.forgetWhile(func(*madePack) bool {
		return len(o.order) > maxOwnPacks || o.madeBytes > maxMadeBytes || o.spilledBytes > maxSpilledBytes
	})
	if o.madeBytes > spillFromBytes {
		o.full.Raise()
	}
}

// forgetWhile forgets the oldest pack for as long as it is due. It needs the lock, as forget does.
func (o *ownPacks) forgetWhile(due func(*madePack) bool) {
	for len(o.order) > 0 && (o.made[o.order[0].id] != o.order[0] || due(o.order[0])) {
		o.forget(o.order[0])
		o.order[0], o.order = nil, o.order[1:]
	}
}

func (o *ownPacks) forget(p *madePack) {
	if p == nil || o.made[p.id] != p {
		return
	}
	delete(o.made, p.id)
	if p.file == nil {
		o.madeBytes -= p.size
		p.body = nil
		return
	}
	o.spilledBytes -= p.size
	p.file.packs--
	if p.file.packs == 0 {
		_ = p.file.Close() // nothing more is read from it
	}
}

func (o *ownPacks) forgetAll() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.forgetWhile(func(*madePack) bool { return true })
}

// take returns a pack and forgets it. The body is unchecked, and may be missing.
func (o *ownPacks) take(id ledger.Hash) (p ledger.Pack) {
	o.mu.Lock()
	defer o.mu.Unlock()
	made := o.made[id]
	if made == nil {
		return p
	}
	defer o.forget(made)
	p = ledger.Pack{PackHeader: made.PackHeader, Body: made.body}
	if file := made.file; file != nil {
		p.Body = make([]byte, made.size)
		o.mu.Unlock()                           // the packer must not wait for the disk
		_, _ = file.ReadAt(p.Body, made.offset) // the root shows any failure
		o.mu.Lock()
	}
	return p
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
	entries, tree, err := pack.Open(new(o.take(placement.ID())))
	if err != nil {
		return nil, errLacksOwn
	}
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
	o.forgetWhile(func(p *madePack) bool { return p.Last <= last }) // no later block can list it
	return nil
}
