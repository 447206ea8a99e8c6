package state

import (
	"cmp"
	"slices"

	"example.com/kestrel/ledger"
)

// The search for an order of the chunks ends once it has decoded or hashed this much.
const maxRebuildBytes = 1 << 30

// Rebuild returns the snapshot that a checkpoint names, given loose chunks of which some are its own. It returns nil if one is lacking,
// or if too many are of one size. Those are tried in the given order. Nothing is trusted but the checkpoint's hash.
func Rebuild(checkpoint *Block, chunks []Chunk) *Snapshot {
	r := &rebuild{checkpoint: checkpoint, loose: chunks, used: map[ledger.Hash]bool{}, room: maxRebuildBytes}
	r.Height = checkpoint.Height
	for r.Head = 1; r.Head <= uint64(len(chunks)); r.Head++ {
		full := slices.Repeat([]int{ChunkBytes}, int(r.Head)-1) //nolint:gosec // bounded
		if r.pick(append(full, anySize), r.afterHead) {
			return &r.Snapshot
		}
	}
	return nil
}

// A rebuild is a snapshot that has its first few chunks.
type rebuild struct {
	Snapshot
	checkpoint *Block
	loose      []Chunk
	used       map[ledger.Hash]bool
	room       int
}

const anySize = -1

// pick adds chunks of the given sizes in each way that it can, until done reports success.
func (r *rebuild) pick(sizes []int, done func() bool) bool {
	if len(sizes) == 0 {
		return done()
	}
	r.room -= len(r.loose)
	before := len(r.Chunks)
	for _, c := range r.loose {
		if r.room < 0 || sizes[0] != anySize && sizes[0] != len(c.Data) || r.used[c.Hash] {
			continue
		}
		r.used[c.Hash] = true
		r.Chunks = append(r.Chunks[:before], c)
		if r.pick(sizes[1:], done) {
			return true
		}
		r.used[c.Hash] = false
	}
	r.Chunks = r.Chunks[:before]
	return false
}

// afterHead takes the chunks so far for the head, which gives the size of each of the others, and the positions of the pages of keys.
func (r *rebuild) afterHead() bool {
	head := join(r.Chunks)
	r.room -= len(head)
	var s State
	if ledger.Unmarshal(head, &s) != nil || len(s.Frontier) == 0 || s.Frontier[len(s.Frontier)-1] != r.checkpoint.Parent {
		return false
	}
	for _, page := range slices.Concat(s.Links.full, s.indexChunks()) {
		r.room -= len(r.loose)
		at := slices.IndexFunc(r.loose, func(c Chunk) bool { return c.Hash == page.Hash })
		if at < 0 {
			return false
		}
		r.Chunks = append(r.Chunks, r.loose[at])
	}
	sizes := s.Membership.retired.appendSizes(nil, retiredHashBytes)
	for _, h := range s.Sessions.hospitals {
		for i := range h.rows.settled {
			sizes = h.rows.settled[i].appendSizes(sizes, rowBytes)
		}
	}
	pages := pagesAmong(r.loose, s.Keys.start, r.checkpoint.First)
	return r.pick(sizes, func() bool {
		r.Chunks = append(r.Chunks, pages...)
		r.room -= len(r.Chunks) * len(ledger.Hash{})
		return r.Check(r.checkpoint) == nil
	})
}

// appendSizes appends the size of each chunk that [sorted.restore] takes.
func (s *sorted) appendSizes(sizes []int, itemBytes int) []int {
	for left := s.items; left > 0 && len(sizes) <= MaxChunks; {
		items := min(left, uint64(ChunkBytes/itemBytes))
		sizes = append(sizes, int(items)*itemBytes)
		left -= items
	}
	return sizes
}

// pagesAmong returns the chunks that are full pages of keys between two positions, oldest first.
func pagesAmong(chunks []Chunk, from, end ledger.Position) []Chunk {
	first := func(c Chunk) ledger.Position { return (&keyPage{records: c.Data}).position(0) }
	pages := slices.DeleteFunc(slices.Clone(chunks), func(c Chunk) bool {
		return len(c.Data) != pageKeys*recordBytes || first(c) < from || (&keyPage{records: c.Data}).end() > end
	})
	slices.SortFunc(pages, func(a, b Chunk) int { return cmp.Compare(first(a), first(b)) })
	return pages
}
