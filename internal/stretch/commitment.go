package stretch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync"

	"example.com/kestrel/ledger"
)

const (
	// batchRows are summed at once. That is a quarter of a second of the peak.
	batchRows = 1 << 15

	chunkBytes = 1 << 20
	// A closed stretch is kept as its End (8), Since (8) and Root.
	closedBytes   = 48
	closedInChunk = chunkBytes / closedBytes
)

// A Commitment is the root of each closed stretch, the buckets' sums of the open one, and the latest rows, which are not yet summed.
// It is a function of the blocks that it has been given. The zero value has had none.
//
// Adding a block only notes its rows. A full batch is summed on a goroutine of its own, so that no vote waits for hashing.
// Whoever needs the result waits for it, so nothing depends on when that goroutine runs.
type Commitment struct {
	begun     bool
	from, end ledger.Position
	summed    func() *sums // of the rows before the batch

	batch []Row
	since uint64 // the time of the first block after those that are summed, or 0
}

// A Chunk is a piece of a commitment that does not change, with its SHA-256.
type Chunk struct {
	Hash ledger.Hash
	Data []byte
}

func appendChunks(chunks []Chunk, data []byte, size int) []Chunk {
	for part := range slices.Chunk(data, size) {
		chunks = append(chunks, Chunk{sha256.Sum256(part), part})
	}
	return chunks
}

// Covered returns the positions whose rows it commits to. They begin with the first block of protocol version 9.
func (c *Commitment) Covered() (from, end ledger.Position, begun bool) { return c.from, c.end, c.begun }

// Clone returns a copy that can be added to separately. Any goroutine may read a copy that none adds to.
func (c *Commitment) Clone() *Commitment {
	clone := *c
	clone.batch = slices.Clip(c.batch)
	return &clone
}

// Add takes the next block. appendRows appends its rows in the order of [Compare].
// If positions are missing before the block, the commitment begins again, since it can say nothing of them.
func (c *Commitment) Add(b *ledger.Header, appendRows func([]Row) []Row) {
	if !c.begun || b.First != c.end {
		*c = Commitment{begun: true, from: b.First, summed: done(&sums{open: b.First})}
	}
	if c.since == 0 {
		c.since = b.Time
	}
	c.batch = appendRows(c.batch)
	c.end = b.End()
	if len(c.batch) < batchRows && !Ends(b) {
		return
	}
	before, batch, end, since := c.summed(), c.batch, c.end, c.since // so one batch at most is being summed
	c.summed = sync.OnceValue(func() *sums { return before.with(batch, end, since) })
	go c.summed()
	c.batch = make([]Row, 0, min(len(batch), batchRows)*9/8)
	c.since = 0
}

func done(s *sums) func() *sums { return func() *sums { return s } }

func (c *Commitment) sums() *sums {
	if !c.begun {
		return new(sums)
	}
	return c.summed()
}

// Closed returns the stretches that have ended, in order and with no gap. The caller must not change the list.
func (c *Commitment) Closed() []Stretch { return c.sums().closed }

// At returns the stretch that has a position. It gives the open stretch as if it ended where the commitment does.
func (c *Commitment) At(p ledger.Position) (Stretch, bool) {
	if p < c.from || p >= c.end {
		return Stretch{}, false
	}
	s := c.sums()
	if p >= s.open {
		s = s.with(c.batch, c.end, c.since)
	}
	if p >= s.open {
		return s.ending(c.end), true
	}
	return s.closed[sort.Search(len(s.closed), func(i int) bool { return s.closed[i].End > p })], true
}

// sums is what a commitment keeps of the rows that are summed. It never changes once it is made.
type sums struct {
	closed       []Stretch
	closedChunks []Chunk

	open         ledger.Position // where the open stretch begins
	since        uint64
	buckets      []byte // its sums, or nil while it has no row
	bucketChunks []Chunk
}

func (s *sums) part(i int) *level {
	if s.buckets == nil {
		return new(level)
	}
	return (*level)(s.buckets[i*levelBytes:])
}

// with returns the sums after a batch, which has every row below end that they lack.
func (s *sums) with(batch []Row, end ledger.Position, since uint64) *sums {
	next := *s
	next.closed = slices.Clip(s.closed)
	next.buckets = slices.Clone(s.buckets)
	var rows [Parts]uint32
	for part := 0; part < Parts && s.buckets != nil; part++ {
		rows[part] = s.part(part).rowsBefore(Parts)
	}
	limit := boundaryAfter(next.open)
	closeUpTo := func(p ledger.Position) {
		for ; limit <= p; limit = boundaryAfter(limit) {
			next.closed = append(next.closed, next.ending(limit))
			next.open, next.since, next.buckets = limit, 0, nil
			clear(rows[:])
		}
	}
	for i := range batch {
		r := &batch[i]
		closeUpTo(r.Position)
		if next.buckets == nil {
			next.buckets, next.since = make([]byte, Parts*levelBytes), since
		}
		next.part(r.Part()).at(int(r.Key[1])).add(r)
		rows[r.Part()]++
		if rows[r.Part()] == crowdRows {
			limit = r.Position + 1
		}
	}
	closeUpTo(end)
	next.bucketChunks = appendChunks(nil, next.buckets, chunkBytes)
	if len(next.closed) > len(s.closed) {
		full := len(s.closed) / closedInChunk
		next.closedChunks = appendChunks(s.closedChunks[:full:full], encodeClosed(next.closed[full*closedInChunk:]), closedInChunk*closedBytes)
	}
	return &next
}

// Ends reports whether a block reaches a position at which a stretch must end.
func Ends(b *ledger.Header) bool { return b.End() >= boundaryAfter(b.First) }

func boundaryAfter(p ledger.Position) ledger.Position { return (p>>Bits + 1) << Bits }

// ending returns the open stretch, as if it ended at a position.
func (s *sums) ending(end ledger.Position) Stretch {
	var parts level
	for i := range Parts {
		*parts.at(i) = s.part(i).sum()
	}
	return Stretch{s.open, end, s.since, rootOf(s.open, end, &parts)}
}

func encodeClosed(closed []Stretch) (b []byte) {
	for i := range closed {
		b = binary.BigEndian.AppendUint64(b, uint64(closed[i].End))
		b = binary.BigEndian.AppendUint64(b, closed[i].Since)
		b = append(b, closed[i].Root[:]...)
	}
	return b
}

// Chunks returns what [Commitment.Code] leaves out: the closed stretches, and then the buckets' sums.
func (c *Commitment) Chunks() []Chunk {
	s := c.sums()
	return slices.Concat(s.closedChunks, s.bucketChunks)
}

// Restore takes a decoded commitment's chunks, which must be those that [Commitment.Chunks] names.
func (c *Commitment) Restore(chunks []Chunk) error {
	s := c.sums() // no other commitment shares it yet
	if !slices.EqualFunc(chunks, c.Chunks(), func(got, named Chunk) bool { return got.Hash == named.Hash }) {
		return errors.New("a chunk of the index's roots is missing")
	}
	s.closedChunks, s.bucketChunks = slices.Clip(chunks[:len(s.closedChunks)]), chunks[len(s.closedChunks):]
	from := c.from
	for _, chunk := range s.closedChunks {
		for b := chunk.Data; len(b) >= closedBytes; b = b[closedBytes:] {
			end := ledger.Position(binary.BigEndian.Uint64(b))
			s.closed = append(s.closed, Stretch{from, end, binary.BigEndian.Uint64(b[8:]), ledger.Hash(b[16:])})
			from = end
		}
	}
	for _, chunk := range s.bucketChunks {
		s.buckets = append(s.buckets, chunk.Data...)
	}
	if from != s.open || s.open > c.end || s.buckets != nil && len(s.buckets) != Parts*levelBytes {
		return errors.New("the index's roots are malformed")
	}
	return nil
}

// Code names the chunks by their hashes, and leaves out their data.
func (c *Commitment) Code(codec *ledger.Codec) {
	codec.Bool(&c.begun)
	if !c.begun {
		return
	} else if codec.Decoding() {
		c.summed = done(new(sums))
	}
	s := *c.summed()
	ledger.Uint64(codec, &c.from)
	ledger.Uint64(codec, &c.end)
	ledger.Uint64(codec, &c.since)
	ledger.Uint64(codec, &s.open)
	ledger.Uint64(codec, &s.since)
	for _, chunks := range []*[]Chunk{&s.closedChunks, &s.bucketChunks} {
		ledger.Each(codec, chunks, func(chunk *Chunk) { chunk.Hash.Code(codec) })
	}
	var before Row
	ledger.Each(codec, &c.batch, func(r *Row) {
		positions, heights := r.Position-before.Position, r.Height-before.Height
		codec.Fixed(r.Key[:])
		ledger.Varint(codec, &positions)
		ledger.Varint(codec, &heights)
		before.Position += positions
		before.Height += heights
		if codec.Decoding() {
			r.Position, r.Height = before.Position, before.Height
		}
	})
	if codec.Decoding() {
		c.summed = done(&s)
	}
}
