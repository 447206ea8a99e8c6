package state

import (
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// maxGaps bounds the runs of blocks that are damaged, and those that are written off.
const maxGaps = 1024

// Custody is what the log records of the blocks below KeepFrom, from protocol version 7 on. Only a witnessed [Finding] alters it.
// Before the switch it has its first value, with which every member owes every header.
type Custody struct {
	// Checks says when blocks were last read back from the archive, for all the nodes that would drop them.
	Checks Checks
	// Damaged is the blocks that the archive has been found to lack, and DamagedAt the block that last added to them.
	Damaged   ranges.Ranges
	DamagedAt ledger.Height

	// EvidenceFrom is the lowest height whose header a member owes. Those below are sealed in the archive.
	EvidenceFrom ledger.Height

	// The scrub goes round the archive twice: quickly by its listing, and slowly by reading it.
	Listing, Reading Cursor

	// The declared gaps: the entries below ExpiredBelow need not be kept, and the Lost blocks are written off with their headers.
	ExpiredBelow ledger.Height
	Lost         ranges.Ranges
}

// A Cursor is how far one pass over the archive has got.
type Cursor struct {
	Next  ledger.Height
	End   ledger.Height // KeepFrom, when the pass took its first step; 0 before that
	Began ledger.Height // the block that ended the pass before
}

func newCustody() Custody {
	return Custody{EvidenceFrom: 1, Listing: Cursor{Next: 1}, Reading: Cursor{Next: 1}, ExpiredBelow: 1}
}

// A Fact is something that no block can show of old blocks.
type Fact uint8

// The numbers are part of the format.
const (
	Checked Fact = 1 // they have been read back whole, or the archive does not owe them
	Damaged Fact = 2 // the archive has no sound copy of them
	Sealed  Fact = 3 // their headers are sealed, and two other hospitals have read those back, in a store that protects them
	Listed  Fact = 4 // the scrub has listed them
	Read    Fact = 5 // the scrub has read them
	Expired Fact = 6 // the operators let their entries go, by `discard` or `expire=`
	Lost    Fact = 7 // the operators have written them off, by `lost=` or `from=`
)

// A Finding is a fact about a run of blocks.
type Finding struct {
	Fact   Fact
	Blocks ranges.Range
	// At is a height that the log had reached before anyone looked. It dates the finding with no clock.
	// It is 0 for the facts that do not age: Sealed, Expired and Lost.
	At ledger.Height
}

// Findings is what one acceptor would witness.
type Findings []Finding

// Cover reports whether the findings, taken together, say at least as much as one other.
func (own Findings) Cover(f Finding) bool {
	rest := ranges.Ranges{}.With(f.Blocks)
	for _, o := range own {
		if o.Fact == f.Fact && o.At >= f.At {
			rest = rest.Without(o.Blocks)
		}
	}
	return len(rest) == 0
}

// IsNews reports whether the log could record a finding, and would gain by it.
func (r *Membership) IsNews(f Finding) bool {
	c := &r.Custody
	trimmed := f.Blocks.Low > 0 && f.Blocks.Low <= f.Blocks.High && f.Blocks.High < r.KeepFrom
	if r.Protocol < ledger.Protocol7 || !r.HasArchive() || !trimmed {
		return false
	}
	switch f.Fact {
	case Checked:
		return len(c.Checks.Since(f.At).Holes(f.Blocks)) > 0 && (f.At >= c.DamagedAt || !c.Damaged.Overlaps(f.Blocks))
	case Damaged:
		return len(c.Damaged.Holes(f.Blocks)) > 0 && !c.Lost.Overlaps(f.Blocks) && !c.Checks.Since(f.At+1).Overlaps(f.Blocks)
	case Sealed:
		return f.Blocks.Has(c.EvidenceFrom)
	case Listed:
		return c.Listing.takes(f)
	case Read:
		return c.Reading.takes(f)
	case Expired:
		return f.Blocks.Has(c.ExpiredBelow)
	case Lost:
		return len(c.Lost.Holes(f.Blocks)) > 0 && len(c.Lost.With(f.Blocks)) <= maxGaps
	default:
		return false
	}
}

// attest records a finding that is news, in the block at the given height.
func (r *Membership) attest(f Finding, at ledger.Height) {
	switch c := &r.Custody; f.Fact {
	case Checked:
		c.Checks = c.Checks.with(Check{f.Blocks, f.At}, at)
		c.Damaged = boundGaps(c.Damaged.Without(f.Blocks))
	case Damaged:
		c.Checks = c.Checks.without(f.Blocks).bounded(at)
		c.Damaged = boundGaps(c.Damaged.With(f.Blocks))
		c.DamagedAt = at
	case Sealed:
		c.EvidenceFrom = f.Blocks.High + 1
	case Listed:
		c.Listing.pass(f.Blocks, r.KeepFrom, at)
	case Read:
		c.Reading.pass(f.Blocks, r.KeepFrom, at)
	case Expired:
		c.ExpiredBelow = f.Blocks.High + 1
	case Lost:
		c.Lost = c.Lost.With(f.Blocks)
		c.Damaged = boundGaps(c.Damaged.Without(f.Blocks))
	}
}

// boundGaps joins the lowest runs, so that none is forgotten.
func boundGaps(gaps ranges.Ranges) ranges.Ranges {
	if n := len(gaps); n > maxGaps {
		return gaps.With(ranges.Range{Low: gaps[0].Low, High: gaps[n-maxGaps].High})
	}
	return gaps
}

func (c *Cursor) takes(f Finding) bool { return f.Blocks.Has(c.Next) && f.At >= c.Began }

// pass moves the cursor past some blocks. A pass has a fixed end, or a growing log would keep the scrub from ever coming round.
func (c *Cursor) pass(blocks ranges.Range, keepFrom, at ledger.Height) {
	if c.End == 0 {
		c.End = keepFrom
	}
	c.Next = blocks.High + 1
	if c.Next >= c.End {
		*c = Cursor{Next: 1, Began: at}
	}
}

func (c *Custody) Code(codec *ledger.Codec) {
	ledger.List(codec, (*[]Check)(&c.Checks))
	c.Damaged.Code(codec)
	ledger.Uint64(codec, &c.DamagedAt)
	ledger.Uint64(codec, &c.EvidenceFrom)
	for _, cursor := range []*Cursor{&c.Listing, &c.Reading} {
		ledger.Uint64(codec, &cursor.Next)
		ledger.Uint64(codec, &cursor.End)
		ledger.Uint64(codec, &cursor.Began)
	}
	ledger.Uint64(codec, &c.ExpiredBelow)
	c.Lost.Code(codec)
}

func (f *Finding) Code(c *ledger.Codec) {
	ledger.Byte(c, &f.Fact)
	f.Blocks.Code(c)
	ledger.Uint64(c, &f.At)
}
