package custody

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

const (
	pieceBytes  = 8 << 20
	pieceBlocks = 1024
	pieceMillis = 2000

	// A piece with entries that the log has not closed in this time is closed here, for the log has gone idle.
	flushAfter = pieceMillis*time.Millisecond + 250*time.Millisecond

	// windowPieces is how far beyond KeepFrom the work goes: six seconds of the peak.
	windowPieces = 96
	// maxCutBlocks bounds the outlines that one tick reads.
	maxCutBlocks = 256
)

// A piece is the blocks that go into the archive together.
type piece struct {
	disk.Range
	turn   uint64 // its place in the rotation
	bytes  int
	closed bool

	time   uint64    // of its first block with entries, as in a header
	seenAt time.Time // when this node met that block; zero if there is none

	dueAt   time.Time           // since when it has been holding other pieces up; zero if it has not
	takenAt map[taker]time.Time // when each other node was first seen to be at it
	retryAt time.Time           // this node does not upload it, or again, before then
}

type taker struct {
	node         ledger.Key
	check, offer bool // neither is an upload
}

// A cutter cuts the committed log into pieces, as every other node does, with no messages.
//
// A piece ends when it is full, which depends on where it began. It also ends at each of the log's own seams:
// a new round, every pieceBlocks, and every pieceMillis by the headers' times if it has entries. Two nodes
// that began at different heights, or flushed at different moments, therefore agree again from the next seam.
type cutter struct {
	pieces []*piece // from KeepFrom up; all but the last are closed
	last   ledger.Header
	next   ledger.Height
}

// advance forgets the pieces below keepFrom, and cuts the blocks up to top as far as the window allows.
func (c *cutter) advance(keepFrom, top ledger.Height, outline func(ledger.Height) (*ledger.Block, error), now time.Time) {
	if c.next <= keepFrom && (c.next < keepFrom || c.open() != nil) {
		*c = cutter{next: keepFrom}
	}
	c.pieces = slices.DeleteFunc(c.pieces, func(p *piece) bool { return p.High < keepFrom })
	for range maxCutBlocks {
		if c.next > top || len(c.pieces) > windowPieces {
			break
		}
		b, err := outline(c.next)
		if err != nil {
			return // backfill will bring it, or the other nodes will archive it
		}
		c.add(b, now)
	}
	if p := c.open(); p != nil && c.next > top && !p.seenAt.IsZero() && now.Sub(p.seenAt) > flushAfter {
		p.closed = true
	}
}

func (c *cutter) open() *piece {
	if n := len(c.pieces); n > 0 && !c.pieces[n-1].closed {
		return c.pieces[n-1]
	}
	return nil
}

func (c *cutter) add(b *ledger.Block, now time.Time) {
	p := c.open()
	late := b.Time/pieceMillis != c.last.Time/pieceMillis
	seam := b.Round != c.last.Round || b.Height%pieceBlocks == 1 || late && (p == nil || !p.seenAt.IsZero())
	if p == nil || seam || p.bytes >= pieceBytes {
		// Between seams the pieces go round in turn. Each seam starts the turns at a place of its own.
		hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(b.Height)))
		turn := uint64(binary.BigEndian.Uint32(hash[:]))
		if p != nil && !seam {
			turn = p.turn + 1
		}
		if p != nil {
			p.closed = true
		}
		p = &piece{Range: disk.Range{Low: b.Height}, turn: turn, takenAt: map[taker]time.Time{}}
		c.pieces = append(c.pieces, p)
	}
	p.High, p.bytes = b.Height, p.bytes+store.WholeBytes(b.Outline())
	if len(b.Packs) > 0 && p.seenAt.IsZero() {
		p.time, p.seenAt = b.Time, now
	}
	c.last, c.next = b.Header, b.Height+1
}

// waiting reports whether there is something to archive. Empty blocks alone are not: archiving
// one raises KeepFrom, which makes another, without end.
func (c *cutter) waiting() bool {
	return slices.ContainsFunc(c.pieces, func(p *piece) bool { return p.closed || !p.seenAt.IsZero() })
}

// lag returns the age of the oldest entry that is waiting.
func (c *cutter) lag(committed *ledger.Header, now time.Time) time.Duration {
	for _, p := range c.pieces {
		if !p.seenAt.IsZero() {
			const maxMillis = 1 << 40 // a Duration holds that
			lag := now.Sub(p.seenAt)
			if c.next <= committed.Height { // the piece may have waited long before this node came to it
				lag = max(lag, time.Duration(min(committed.Time-p.time, maxMillis))*time.Millisecond)
			}
			return lag
		}
	}
	return 0
}

// at returns the piece that has the block, or nil.
func (c *cutter) at(h ledger.Height) *piece {
	if i := slices.IndexFunc(c.pieces, func(p *piece) bool { return p.Has(h) }); i >= 0 {
		return c.pieces[i]
	}
	return nil
}
