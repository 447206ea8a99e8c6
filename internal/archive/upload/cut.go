package upload

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

const (
	segmentBytes  = 8 << 20
	segmentBlocks = 1024
	segmentMillis = 2000

	// A segment with entries that the log has not closed in this time is closed here, for the log has gone idle.
	flushAfter = (segmentMillis + segmentMillis/8) * time.Millisecond

	// windowSegments is how far beyond its start the work goes: eight seconds at twice the peak. One slow turn holds the start back for three or more.
	windowSegments = 256
	// maxCutBlocks bounds the outlines that one tick reads.
	maxCutBlocks = 256
)

// A segment is the blocks that go into the archive together.
type segment struct {
	disk.Range
	number  uint64 // its place in the rota
	earlier int    // segments since the last seam
	closed  bool

	time   uint64    // of its first block with entries or a change of members, as in a header
	seenAt time.Time // when this node met that block; zero if there is none
	// waitingSince is when that block was made, by the headers' times. It is zero until the segment is the oldest.
	waitingSince time.Time

	upload  duty
	offer   *claim // the upload that it is waiting on, or nil
	covered bool   // by pairs of signatures

	uploaded ledger.Attestation // this node's last upload of it, or zero

	endSentTo ledger.Key // the last uploader that this node has sent its last certificate
}

// A cutter cuts the committed log into segments, as every other node does, with no messages.
//
// A segment ends when it is full, which depends on where it began. It also ends at each of the log's own seams:
// a new round, every segmentBlocks, and every segmentMillis by the headers' times if it has entries. Two nodes
// that began at different heights therefore agree again from the next seam.
//
// Nodes flush at different moments, so a flush changes no number: the blocks after it keep the number of those before.
// Otherwise each node could be waiting for another to archive them.
type cutter struct {
	segments []*segment    // from the start up; all but the last are closed
	from     ledger.Height // the start, when it last advanced
	last     size
	next     ledger.Height

	// These are of the last segment as the log alone would cut it, with no flush.
	number     uint64
	earlier    int
	bytes      int
	hasEntries bool
}

// advance forgets the segments below a start, and cuts the blocks up to top as far as the window allows.
func (c *cutter) advance(from, top ledger.Height, sizeOf func(ledger.Height) (size, error), now time.Time) {
	if c.next < from || from < c.from {
		*c = cutter{next: from}
	}
	c.from = from
	c.segments = slices.DeleteFunc(c.segments, func(p *segment) bool { return p.High < from })
	for range maxCutBlocks {
		if c.next > top || len(c.segments) > windowSegments {
			break
		}
		b, err := sizeOf(c.next)
		if err != nil {
			return // backfill will bring it, or the other nodes will archive it
		}
		c.add(b, now)
	}
	if p := c.open(); p != nil && c.next > top && !p.seenAt.IsZero() && now.Sub(p.seenAt) > flushAfter {
		p.closed = true
	}
}

func (c *cutter) open() *segment {
	if n := len(c.segments); n > 0 && !c.segments[n-1].closed {
		return c.segments[n-1]
	}
	return nil
}

func (c *cutter) add(b size, now time.Time) {
	late := b.time/segmentMillis != c.last.time/segmentMillis
	newRound := c.last.height == 0 || b.round != c.last.round
	seam := newRound || b.height%segmentBlocks == 1 || late && c.hasEntries
	if seam || c.bytes >= segmentBytes {
		// Between seams the segments go round in turn. Each seam starts the numbers at a place of its own.
		c.number++
		c.earlier++
		if seam {
			c.number, c.earlier = scatter(b.height), 0
		}
		c.bytes = 0
		c.hasEntries = false
		if p := c.open(); p != nil {
			p.closed = true
		}
	}
	p := c.open()
	if p == nil {
		p = &segment{Range: disk.Range{Low: b.height}, number: c.number, earlier: c.earlier}
		c.segments = append(c.segments, p)
	}
	p.High = b.height
	c.bytes += b.bytes
	c.hasEntries = c.hasEntries || b.hasEntries
	if p.seenAt.IsZero() && (b.hasEntries || b.changesMembers) {
		p.time = b.time
		p.seenAt = now
	}
	c.last = b
	c.next = b.height + 1
}

// scatter returns a place in a rota that follows from a height, with no pattern.
func scatter(h ledger.Height) uint64 {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(h)))
	return uint64(binary.BigEndian.Uint32(hash[:]))
}

// waiting reports whether there is something to archive. Empty blocks alone are not: archiving
// one has the log record that in another, without end.
func (c *cutter) waiting() bool {
	return slices.ContainsFunc(c.segments, func(p *segment) bool { return p.closed || !p.seenAt.IsZero() })
}

// lag returns the age of the oldest entry that is waiting.
func (c *cutter) lag(committed *ledger.Header, now time.Time) time.Duration {
	for _, p := range c.segments {
		if !p.seenAt.IsZero() {
			if p.waitingSince.IsZero() { // the segment may have waited long before this node came to it
				const maxMillis = 1 << 40 // a Duration holds that
				p.waitingSince = now.Add(-time.Duration(min(max(committed.Time, p.time)-p.time, maxMillis)) * time.Millisecond)
			}
			return max(now.Sub(p.seenAt), now.Sub(p.waitingSince))
		}
	}
	return 0
}

// at returns the segment that has the block, or nil.
func (c *cutter) at(h ledger.Height) *segment {
	if i := c.search(h); i < len(c.segments) && c.segments[i].Has(h) {
		return c.segments[i]
	}
	return nil
}

// search returns the index of the first segment that does not end below a height.
func (c *cutter) search(h ledger.Height) int {
	return sort.Search(len(c.segments), func(i int) bool { return c.segments[i].High >= h })
}
