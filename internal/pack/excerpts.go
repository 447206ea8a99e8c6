package pack

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// maxExcerptBytes is some seconds of the peak's shared entries, so a stream that falls that far behind, or comes from another node, costs no more.
	maxExcerptBytes = 64 << 20
	// excerptsLast bounds how long a block is served from here, so that none outlives a discard or a restore for long.
	excerptsLast = 10 * time.Second
	// claimsLast bounds a wait for another stream's reading, which may be held up by a pack or a limit that this stream has no part in.
	claimsLast = time.Second
)

// A Reader returns the entries at ascending positions of consecutive blocks. With an error, it returns those before the first that it lacks.
type Reader func(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]Proved, error)

// Excerpts keeps the latest blocks' shared entries, which are those that several hospitals are owed.
// The first stream that needs one opens its pack, and keeps all that pack's shared entries for the others. No stream opens, or waits for, a pack that it does not need.
// It is safe for concurrent use, and what it returns must not be changed.
type Excerpts struct {
	// Shared returns a block's shared positions, in order. It decides only what is kept, and never what is returned.
	Shared func(ledger.Height) []ledger.Position

	mu     sync.Mutex
	blocks map[ledger.Height]*excerpted
	queue  []*excerpted // the earliest made go first, so streams that are far behind share their reading too
	bytes  int
}

// An excerpted block has its fields under the lock of its Excerpts, but for the first four.
type excerpted struct {
	header ledger.Header
	made   time.Time
	shared func() []ledger.Position
	tree   func() *ledger.PackTree

	packs   []*excerpt // by listing; nil until it is claimed
	bytes   int
	dropped bool
}

// An excerpt is one pack's shared entries.
type excerpt struct {
	positions []ledger.Position
	proved    []Proved // one for each, or none if the read has failed; set before done is closed
	done      chan struct{}
	block     *excerpted
	listing   int
}

// Tree returns that of a block's packs.
func (x *Excerpts) Tree(b *ledger.Block) *ledger.PackTree { return x.block(b).tree() }

func (x *Excerpts) block(b *ledger.Block) *excerpted {
	x.mu.Lock()
	defer x.mu.Unlock()
	if e := x.blocks[b.Height]; e != nil && e.header == b.Header && time.Since(e.made) < excerptsLast {
		return e
	} else if x.blocks == nil {
		x.blocks = map[ledger.Height]*excerpted{}
	}
	listings := make([]ledger.Listing, len(b.Packs)) // with no summary or body, which would stay in memory
	for j := range listings {
		listings[j].PackHeader, listings[j].Skips = b.Packs[j].PackHeader, b.Packs[j].Skips
	}
	e := &excerpted{header: b.Header, made: time.Now(), packs: make([]*excerpt, len(listings))}
	e.shared = sync.OnceValue(func() []ledger.Position { return x.Shared(e.header.Height) })
	e.tree = sync.OnceValue(func() *ledger.PackTree { return ledger.NewPackTree(listings) })
	x.blocks[b.Height], x.queue = e, append(x.queue, e)
	x.grow(e, (1+len(listings))*itemBytes+int(b.Count)) //nolint:gosec // a byte for each entry stands for the shared positions
	return e
}

// grow needs the lock.
func (x *Excerpts) grow(e *excerpted, size int) {
	if !e.dropped {
		e.bytes += size
		x.bytes += size
	}
	for len(x.queue) > 0 && (x.bytes > maxExcerptBytes || time.Since(x.queue[0].made) >= excerptsLast) {
		oldest := x.queue[0]
		x.queue[0], x.queue = nil, x.queue[1:]
		oldest.dropped = true
		x.bytes -= oldest.bytes
		if x.blocks[oldest.header.Height] == oldest {
			delete(x.blocks, oldest.header.Height)
		}
	}
}

// Read is a [Reader]. It reads with another what no stream has read yet.
func (x *Excerpts) Read(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position, read Reader) ([]Proved, error) {
	holders, claimed := x.claim(blocks, positions)
	unread, failure := x.fill(ctx, blocks, claimed, read)
	if failure != nil {
		positions = positions[:countBelow(positions, unread)]
	}
	waiting, cancel := context.WithTimeout(ctx, claimsLast)
	defer cancel()
	proved := make([]Proved, len(positions))
	var lacking []ledger.Position
	for i, position := range positions {
		if e := holders[i]; e != nil && e.await(waiting) {
			proved[i] = e.proved[countBelow(e.positions, position)]
		} else {
			lacking = append(lacking, position)
		}
	}
	if len(lacking) == 0 {
		return proved, failure
	}
	rest, err := read(ctx, blocks, lacking)
	for _, p := range rest {
		proved[countBelow(positions, p.Position)] = p
	}
	if len(rest) < len(lacking) {
		return proved[:countBelow(positions, lacking[len(rest)])], err
	}
	return proved, failure
}

// claim returns the excerpt that is to hold each position, or nil, and those of them that the caller must fill.
// A pack of which the caller wants more than is shared has none.
func (x *Excerpts) claim(blocks []*ledger.Block, positions []ledger.Position) (holders, claimed []*excerpt) {
	holders = make([]*excerpt, 0, len(positions))
	for _, b := range blocks {
		if len(positions) == 0 || positions[0] >= b.End() {
			continue
		}
		block, end := x.block(b), b.First
		shared := block.shared()
		x.mu.Lock()
		for i := range b.Packs {
			end += ledger.Position(b.Packs[i].Taken())
			wanted, kept := positions[:countBelow(positions, end)], shared[:countBelow(shared, end)]
			positions, shared = positions[len(wanted):], shared[len(kept):]
			var e *excerpt
			if len(wanted) > 0 && includes(kept, wanted) {
				if block.packs[i] == nil {
					block.packs[i] = &excerpt{positions: kept, done: make(chan struct{}), block: block, listing: i}
					claimed = append(claimed, block.packs[i])
				}
				e = block.packs[i]
			}
			for range wanted {
				holders = append(holders, e)
			}
		}
		x.mu.Unlock()
	}
	return append(holders, make([]*excerpt, len(positions))...), claimed
}

// fill reads the claimed excerpts, and gives up the claims that it cannot meet. With an error, it returns the first position of those.
func (x *Excerpts) fill(ctx context.Context, blocks []*ledger.Block, claimed []*excerpt, read Reader) (unread ledger.Position, failure error) {
	if len(claimed) == 0 {
		return 0, nil
	}
	var positions []ledger.Position
	for _, e := range claimed {
		positions = append(positions, e.positions...)
	}
	proved, err := read(ctx, blocks, positions)
	for _, e := range claimed {
		size := 0
		if failure == nil && len(proved) >= len(e.positions) {
			e.proved, proved = slices.Clone(proved[:len(e.positions)]), proved[len(e.positions):]
			for i := range e.proved {
				p := &e.proved[i]
				p.Entry = bytes.Clone(p.Entry) // or the whole pack would stay in memory
				size += cap(p.Entry) + (2+cap(p.Path))*len(ledger.Hash{})
			}
		} else if failure == nil {
			unread, failure = e.positions[0], err
		}
		x.mu.Lock()
		x.grow(e.block, size)
		if e.proved == nil {
			e.block.packs[e.listing] = nil
		}
		x.mu.Unlock()
		close(e.done)
	}
	return unread, failure
}

// await reports whether the excerpt is filled by the time that ctx ends.
func (e *excerpt) await(ctx context.Context) bool {
	select {
	case <-e.done:
	case <-ctx.Done():
	}
	select {
	case <-e.done:
		return e.proved != nil
	default:
		return false
	}
}

func countBelow(ascending []ledger.Position, position ledger.Position) int {
	n, _ := slices.BinarySearch(ascending, position)
	return n
}

func includes(ascending, part []ledger.Position) bool {
	return !slices.ContainsFunc(part, func(p ledger.Position) bool {
		_, found := slices.BinarySearch(ascending, p)
		return !found
	})
}
