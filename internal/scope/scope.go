// Package scope says which entries a scoped hospital is owed, and brings them to its node. docs/design/scale.md has the reasons.
//
// The rule: a hospital is owed an entry if the entry is its own, or if the hospital has an earlier entry on the same key,
// and the latest of those is no older than the log's period. Age is by the blocks' times, and the period is the one in force at the entry's
// height. From protocol version 9 age is in whole UTC days, and a longer period revives no lapsed patient: see [state.Scopes.Horizon].
// An entry that was skipped grants nothing, and one with no key is only its origin's.
// An entry on a linked key is also owed to whoever would be owed it on any other key that was in its chart at its position.
// So the rule needs only outlines and the table of links, and a scoped node and its source agree.
// A key's hash has 128 bits, so no key can be made to pass for another.
//
//	scope.go     the rule
//	patients.go  Patients applies it, on any node, from each hospital's set of patients
//	  _open      reads the sets from the disk, less what a recovery has given up
//	  _follow    adds each new block to the sets; _fill adds the old ones, and _copy takes those from other nodes
//	  _custody   says what a discard and a release must wait for; _origins learns for whom a hole does not count
//	  _sum       hashes the sets; _countersign has a second hospital sign that hash, and _proved takes a lone copy that matches it
//	  _offer     names the holders of any other lone copy, which no node takes
//	  _days      lists each hospital's patients with their last days, for the feeds
//	visited.go   which stretches of the index a key may be in
//	keys.go      the keys of a block's entries
//	charts.go    the keys that were linked to those
//	run.go       the sets as they are stored; run_file.go is the format, and run_merge.go joins runs
//	tables.go    what is kept of them in memory
//	gains.go     a source's limit on how fast a hospital gains other hospitals' patients
//	entries.go   Entries is a scoped node's store of what it is owed
//	  _walk      keeps the store whole; _fetch asks the sources, and checks what they give
//	keeper.go    Keeper keeps those entries for the scope's period, on any node, with whole proofs
//	  _fill      adds and drops them; _copy takes them from the hospital's other nodes
package scope

import (
	"math"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// Folder is where in a data folder this package's files are.
const Folder = "scope"

const (
	dayMillis = uint64(24 * time.Hour / time.Millisecond)
	// visitGapMillis is half the shortest period. So all that lies within a visit is owed, even if a copy has cut the visit in two.
	visitGapMillis = dayMillis / 2
)

// halfDayOf numbers the halves of the UTC days.
func halfDayOf(time uint64) uint64 { return time / visitGapMillis }

func endOfHalfDay(time uint64) uint64 { return (halfDayOf(time)+1)*visitGapMillis - 1 }

// A parting is the time from which no visit goes on across noon or midnight. Every node's visits then begin at the same entries,
// however its runs were cut or copied, so they can be hashed. Programs of protocol version 8 part no visits.
type parting uint64

const neverParted = parting(math.MaxUint64)

func partingOf(m *state.Membership) parting {
	switch {
	case m.Protocol < ledger.Protocol9:
		return neverParted
	case m.SwitchedAt == 0:
		return 0
	}
	return parting(endOfHalfDay(m.SwitchedAt) + 1)
}

// joins reports whether a later visit of the same hospital and key is part of an earlier one.
func (from parting) joins(earlier, later visit) bool {
	if later.began >= uint64(from) {
		return halfDayOf(earlier.began) == halfDayOf(later.began)
	}
	return later.began <= earlier.last+visitGapMillis
}

// A visit is some of one hospital's entries on one key, with at most visitGapMillis from each to the next.
type visit struct {
	first       ledger.Position
	began, last uint64 // the times of the blocks that have its first and last entries
}

// grants is the rule, for another hospital's entry on the visit's key.
func (v visit) grants(position ledger.Position, block *ledger.Header, scopes *state.Scopes) bool {
	return v.first < position && v.last >= horizon(block, scopes)
}

// horizon returns the time of the oldest entry that can grant one of a block's.
func horizon(block *ledger.Header, scopes *state.Scopes) uint64 {
	if scopes.ByDays(block.Height) {
		return scopes.Horizon(block) * dayMillis
	}
	return block.Time - min(block.Time, scopes.DaysAt(block.Height)*dayMillis)
}

// isAll reports whether some positions are all of a block's.
func isAll(b *ledger.Block, positions []ledger.Position) bool {
	for i, position := range positions {
		if position != b.First+ledger.Position(i) {
			return false
		}
	}
	return uint64(len(positions)) == b.Count
}

func positionsOf(b *ledger.Block) []ledger.Position {
	positions := make([]ledger.Position, b.Count)
	for i := range ledger.Position(b.Count) {
		positions[i] = b.First + i
	}
	return positions
}
