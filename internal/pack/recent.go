package pack

import (
	"bytes"
	"reflect"
	"sync"

	"example.com/kestrel/ledger"
)

const (
	// maxOpenedBytes is over a second of the largest hospital's packs at the peak. All that ask for a new pack do so in less.
	maxOpenedBytes = 32 << 20
	// maxParsedBytes is about a second of the peak's summaries.
	maxParsedBytes = 16 << 20
	// itemBytes is about what a cache spends on an item besides its contents.
	itemBytes = 512
)

// A fifo is a cache that drops its oldest items. Its zero value is empty, and it is safe for concurrent use.
type fifo[V any] struct {
	mu    sync.Mutex
	items map[contentID]V
	queue []queued
	bytes int
}

// A contentID is a hash that a pack's header gives, and the count that the content was checked against.
type contentID struct {
	hash  ledger.Hash
	count uint64
}

type queued struct {
	id    contentID
	bytes int
}

func (f *fifo[V]) get(id contentID) (V, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	v, ok := f.items[id]
	return v, ok
}

func (f *fifo[V]) put(id contentID, v V, size, limit int) {
	size += itemBytes
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.items[id]; known || size > limit {
		return
	} else if f.items == nil {
		f.items = map[contentID]V{}
	}
	for f.bytes += size; f.bytes > limit; f.queue = f.queue[1:] {
		delete(f.items, f.queue[0].id)
		f.bytes -= f.queue[0].bytes
	}
	f.items[id] = v
	f.queue = append(f.queue, queued{id, size})
}

var parsed fifo[*Summary]

// SharedSummary is [ParseSummary] for a pack whose summary has been checked against its header, as in any committed block.
// The replicated state, the index and the sets of patients all read each new summary, and share one result, which must not be changed.
func SharedSummary(p *ledger.Pack) (*Summary, error) {
	id := contentID{p.SummaryHash, p.Count}
	if s, ok := parsed.get(id); ok && len(p.Summary) > 0 {
		return s, nil
	}
	s, err := ParseSummary(p)
	if err != nil {
		return nil, err
	}
	size := len(s.Runs)*int(reflect.TypeFor[Run]().Size()) + len(s.Keys)*int(reflect.TypeFor[Key]().Size())
	for _, system := range s.Systems {
		size += len(system)
	}
	parsed.put(id, s, size, maxParsedBytes)
	return s, nil
}

// A Prover keeps the packs that it has lately opened, so that a pack is hashed once however many ask for its entries.
// Its zero value is ready, and it is safe for concurrent use. What it returns must not be changed.
type Prover struct {
	recent  fifo[opened]
	hashing [256]sync.Mutex // by a root's first byte; a new block wakes all its askers at once
}

type opened struct {
	entries [][]byte
	tree    ledger.Tree
}

// Open is [Open], but does not look at the body of a pack that it has kept.
func (pr *Prover) Open(p *ledger.Pack) ([][]byte, ledger.Tree, error) {
	return pr.OpenFrom(&p.PackHeader, func(*ledger.PackHeader) ([]byte, error) { return p.Body, nil })
}

// OpenFrom is [Prover.Open] for a header. It reads the body only if it needs to.
func (pr *Prover) OpenFrom(h *ledger.PackHeader, read func(*ledger.PackHeader) ([]byte, error)) ([][]byte, ledger.Tree, error) {
	id := contentID{h.Root, h.Count}
	if o, ok := pr.recent.get(id); ok {
		return o.entries, o.tree, nil
	}
	body, err := read(h)
	if err != nil {
		return nil, nil, err
	}
	pr.hashing[h.Root[0]].Lock()
	defer pr.hashing[h.Root[0]].Unlock()
	if o, ok := pr.recent.get(id); ok {
		return o.entries, o.tree, nil
	} else if len(body) > 0 && body[0] == plain { // the entries point into it, and it may be part of a far larger buffer
		body = bytes.Clone(body)
	}
	entries, tree, err := Open(&ledger.Pack{PackHeader: *h, Body: body})
	if err == nil {
		const entryBytes = 24 + 2*len(ledger.Hash{}) // a slice, and its share of the tree
		pr.recent.put(id, opened{entries, tree}, PlainBytes(entries)+len(entries)*entryBytes, maxOpenedBytes)
	}
	return entries, tree, err
}

// Prove is [Prove].
func (pr *Prover) Prove(b *ledger.Block, positions []ledger.Position) ([]Proved, error) {
	return prove(b, positions, pr.Open)
}

// ProveFrom is [Prove] for an outline. It reads the bodies that it needs.
func (pr *Prover) ProveFrom(outline *ledger.Block, positions []ledger.Position, read func(*ledger.PackHeader) ([]byte, error)) ([]Proved, error) {
	return prove(outline, positions, func(p *ledger.Pack) ([][]byte, ledger.Tree, error) { return pr.OpenFrom(&p.PackHeader, read) })
}
