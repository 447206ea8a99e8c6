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
	// Checked, Damaged, Listed and Read are of a log that has yet to list its stores.
	Checked Fact = 1 // they have been read back whole, or the archive does not owe them
	Damaged Fact = 2 // the archive has no sound copy of them
	Sealed  Fact = 3 // enough stores that protect them have their headers, and other hospitals have read those back
	Listed  Fact = 4 // the scrub has listed them
	Read    Fact = 5 // the scrub has read them
	Expired Fact = 6 // the operators let their entries go, by `discard` or `expire=`
	Lost    Fact = 7 // the operators have written them off, by `lost=` or `from=`

	// From protocol version 9. Each but the first names a store, and the marker that it was found with.
	Configured Fact = 8  // the witness's own settings are the finding's; it has no blocks
	Marked     Fact = 9  // the store's address leads to a place with this marker; it has no blocks
	Stored     Fact = 10 // one hospital has put the blocks in the store and another has read them back, or the store does not owe them
	Wanting    Fact = 11 // the store has no sound copy of the blocks
	Stocked    Fact = 12 // the store has every object of the other stores that is no segment; it has no blocks
	Chartered  Fact = 13 // the store has the round of the block At under groups/; it has no blocks
	Inherited  Fact = 19 // enough stores that are present and protected have all that this leaving one had; it has no blocks

	// From protocol version 9: see sealing.go. Each has no blocks and no store, and has a key in place of a marker.
	Escrowed  Fact = 22 // the witness was issued this archive key, which the root key has signed
	Keyed     Fact = 23 // the leader drew the log key with this id after the block At; the witness has synced it, and enough stores have its wrap
	Reclaimed Fact = 24 // the witness has this log key from a recovery, which may have given up the block that recorded it

	// Only in the block that begins an era, on the recovery key's word.
	Rekeyed Fact = 25 // blocks that are given up put this archive key in force; At is their ClearUntil
	Doubted Fact = 26 // such blocks may have put another in force
)

// A Finding is a fact about a run of blocks.
type Finding struct {
	Fact   Fact
	Blocks ranges.Range
	// At is a height that the log had reached before anyone looked. It dates the finding with no clock.
	// It is 0 for the facts that do not age: Sealed, Expired, Lost and Configured.
	At ledger.Height

	Store    string
	Marker   ledger.Hash
	Settings StoreSettings // for Configured
}

// Findings is what one acceptor would witness.
type Findings []Finding

// Cover reports whether the findings, taken together, say at least as much as one other.
func (own Findings) Cover(f Finding) bool {
	rest := ranges.Ranges{}.With(f.Blocks) // a finding with no blocks has the range from 0 to 0, which is not empty
	for _, o := range own {
		if o.Fact == f.Fact && o.At >= f.At && o.Store == f.Store && o.Marker == f.Marker && o.Settings == f.Settings {
			rest = rest.Without(o.Blocks)
		}
	}
	return len(rest) == 0
}

// IsNews reports whether the log could record a finding, and would gain by it.
func (r *Membership) IsNews(f Finding) bool {
	if f.Fact == Rekeyed || f.Fact == Doubted {
		return false
	} else if f.Fact.ofSealing() {
		return r.isNewsOfSealing(f)
	} else if f.Fact.ofStores() {
		return r.isNewsOfStores(f)
	} else if !r.ReadsBack() && f.Fact != Sealed && f.Fact != Expired && f.Fact != Lost {
		return false
	}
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
		r.forgetDamage(f.Blocks)
	default:
		r.attestStores(f, at)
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
	if !f.Fact.ofStores() || f.Fact == Stored || f.Fact == Wanting {
		f.Blocks.Code(c)
	}
	ledger.Uint64(c, &f.At)
	if f.Fact == Configured {
		f.Settings.Code(c)
	} else if f.Fact.ofStores() {
		c.String(&f.Store)
		f.Marker.Code(c)
	}
}
