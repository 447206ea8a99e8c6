package feed

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// A list says what one block owes. It is empty if the block has no entries. All its numbers are varints:
//
//	the block's first position | for each hospital: its number in the epoch's names | the length of its runs | runs
//	a run: the gap since the last run's end, or since the block's first position | how many positions
type list []byte

// maxRun is more than a block has entries.
const maxRun = 1 << 24

// An epoch is the lists of some consecutive blocks of one epoch. Its slices only grow, so a copy of the struct never changes.
type epoch struct {
	after ledger.Height // the block before its first
	piece bool          // it only adds to an earlier copy
	names []string
	lists []list
	last  ledger.Header // block after+len(lists)

	tick      *Tick // of the last block; set once the epoch is over, and in a copy for another node
	witnessed bool  // that tick is
}

func (e *epoch) Code(c *ledger.Codec) {
	ledger.Uint64(c, &e.after)
	c.Bool(&e.piece)
	ledger.Each(c, &e.names, c.String)
	ledger.Each(c, &e.lists, func(l *list) { c.Bytes((*[]byte)(l)) })
	e.last.Code(c)
	c.Bool(&e.witnessed)
	ticked, stated := e.tick != nil, Tick{}
	if ticked {
		stated = *e.tick
	}
	c.Bool(&ticked)
	if ticked {
		stated.Code(c)
		ledger.List(c, &stated.tallies)
	}
	if ticked && c.Decoding() {
		e.tick = NewTick(&e.last, stated.Root, stated.tallies)
		e.tick.Signatures = stated.Signatures
		if e.tick.Root != stated.Root || stated.Root.After != e.after {
			c.Reject("its root is not that of its tallies")
		}
	}
	if len(e.lists) == 0 || e.last.Height != e.after+ledger.Height(len(e.lists)) || e.last.Height > EpochEnd(e.after+1) {
		c.Reject("its lists are not those of its blocks")
	}
}

func (e *epoch) number() uint64 { return ledger.FeedEpochOf(e.after + 1) }

func (e *epoch) over() bool { return len(e.lists) > 0 && e.last.Height == EpochEnd(e.last.Height) }

// through returns the epoch as far as a tick.
func (e *epoch) through(t *Tick) *epoch {
	return &epoch{e.after, false, e.names, e.lists[:t.Header.Height-e.after], t.Header, t, true}
}

// since returns what the epoch has gained since an earlier copy, and join undoes that.
func (e *epoch) since(earlier *epoch) *epoch {
	return &epoch{after: earlier.last.Height, piece: true, names: e.names[len(earlier.names):], lists: e.lists[len(earlier.lists):], last: e.last}
}

func (e *epoch) join(later *epoch) *epoch {
	return &epoch{after: e.after, names: append(e.names, later.names...), lists: append(e.lists, later.lists...), last: later.last}
}

// owed returns what the epoch's blocks in a range owe a hospital.
func (e *epoch) owed(into []Owed, hospital string, after, through ledger.Height) []Owed {
	wanted := slices.Index(e.names, hospital)
	for height := max(after, e.after) + 1; wanted >= 0 && height <= min(through, e.last.Height); height++ {
		for number, runs := range e.lists[height-e.after-1].shares() {
			if number == uint64(wanted) {
				into = append(into, Owed{height, runs.positions(nil)})
				break
			}
		}
	}
	return into
}

// runs is one hospital's part of a list.
type runs struct {
	first   ledger.Position
	encoded []byte
}

// shares yields each hospital's number and runs. It ends at anything malformed.
func (l list) shares() iter.Seq2[uint64, runs] {
	return func(yield func(uint64, runs) bool) {
		first, rest := uvarint(l)
		for len(rest) > 0 {
			var number, length uint64
			number, rest = uvarint(rest)
			length, rest = uvarint(rest)
			if length > uint64(len(rest)) || !yield(number, runs{ledger.Position(first), rest[:length]}) {
				return
			}
			rest = rest[length:]
		}
	}
}

// shared returns the positions that are in more than one hospital's runs, one of them chosen.
func (l list) shared(chosen func(number uint64) bool) []ledger.Position {
	var all, wanted []ledger.Position
	for number, runs := range l.shares() {
		from := len(all)
		all = runs.positions(all)
		if chosen(number) {
			wanted = append(wanted, all[from:]...)
		}
	}
	slices.Sort(wanted)
	return slices.DeleteFunc(Repeated(all), func(p ledger.Position) bool {
		_, found := slices.BinarySearch(wanted, p)
		return !found
	})
}

// Repeated sorts some positions, and returns those that occur more than once.
func Repeated(positions []ledger.Position) (repeated []ledger.Position) {
	slices.Sort(positions)
	for i := 1; i < len(positions); i++ {
		if positions[i] == positions[i-1] {
			repeated = append(repeated, positions[i])
		}
	}
	return slices.Compact(repeated)
}

// positions appends at most maxRun.
func (r runs) positions(into []ledger.Position) []ledger.Position {
	most := uint64(maxRun)
	for next, rest := r.first, r.encoded; len(rest) > 0; {
		var gap, count uint64
		gap, rest = uvarint(rest)
		count, rest = uvarint(rest)
		next += ledger.Position(gap)
		count = min(count, most)
		most -= count
		for range count {
			into = append(into, next)
			next++
		}
	}
	return into
}

// uvarint returns no rest after a malformed number.
func uvarint(data []byte) (_ uint64, rest []byte) {
	value, length := binary.Uvarint(data)
	if length <= 0 {
		return 0, nil
	}
	return value, data[length:]
}

// A draft is the epoch that the pass is adding to, with its tallies.
type draft struct {
	epoch
	numbers map[string]int
	sums    []ledger.FeedTally // by number
	byName  []int              // the numbers, in order of name
	places  ledger.Hash
	scratch [2][]byte
}

// newDraft begins above a block.
func newDraft(last *ledger.Header) *draft {
	return &draft{epoch: epoch{after: last.Height, last: *last}, numbers: map[string]int{}}
}

var errLists = errors.New("the lists are not those of the tallies")

// draftOf goes on from an epoch, whose tallies it works out again. If the epoch has a tick, they must be the same as its,
// and each position must be in the list of its own block.
func draftOf(e *epoch) (*draft, error) {
	d := &draft{epoch: epoch{after: e.after, lists: slices.Clip(e.lists), last: e.last}, numbers: map[string]int{}}
	for i, name := range e.names {
		if i > math.MaxUint16 || d.numberOf(name) != i {
			return nil, errLists
		}
	}
	claimed := uint64(math.MaxUint64) // bounds the work that false lists can cause
	if e.tick != nil {
		claimed = 0
		for _, t := range e.tick.tallies {
			claimed += t.Count
		}
	}
	var positions []ledger.Position
	var counted uint64
	seenIn := make([]int, len(e.names)) // the last list that has each hospital, from 1
	var reached ledger.Position         // the lists so far have only lower ones
	for i, l := range e.lists {
		if len(l) == 0 {
			continue
		}
		first, _ := uvarint(l)
		if ledger.Position(first) < reached {
			return nil, errLists
		}
		d.places = ledger.FeedPlaces(d.places, e.after+ledger.Height(i+1), ledger.Position(first))
		for number, runs := range l.shares() {
			positions = runs.positions(positions[:0])
			counted += uint64(len(positions))
			if number >= uint64(len(d.sums)) || len(positions) == 0 || positions[0] < runs.first || seenIn[number] > i || counted > claimed {
				return nil, errLists
			}
			d.sums[number], seenIn[number] = d.sums[number].Add(positions), i+1
			reached = max(reached, positions[len(positions)-1]+1)
		}
	}
	if e.tick != nil && (!slices.Equal(d.tally(), e.tick.tallies) || d.places != e.tick.Root.Places) {
		return nil, errLists
	}
	return d, nil
}

func (d *draft) numberOf(hospital string) int {
	number, known := d.numbers[hospital]
	if !known {
		number = len(d.names)
		at, _ := slices.BinarySearchFunc(d.byName, hospital, func(n int, name string) int { return strings.Compare(d.names[n], name) })
		d.numbers[hospital], d.byName = number, slices.Insert(d.byName, at, number)
		d.names, d.sums = append(d.names, hospital), append(d.sums, ledger.FeedTally{})
	}
	return number
}

// add takes the next block, and its shares, none of which is empty.
func (d *draft) add(b *ledger.Header, shares []share) {
	encoded := d.scratch[0][:0]
	if len(shares) > 0 {
		encoded = binary.AppendUvarint(encoded, uint64(b.First))
		d.places = ledger.FeedPlaces(d.places, b.Height, b.First)
	}
	for _, s := range shares {
		number := d.numberOf(s.hospital)
		d.sums[number] = d.sums[number].Add(s.positions)
		d.scratch[1] = appendRuns(d.scratch[1][:0], b.First, s.positions)
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(number)), uint64(len(d.scratch[1]))) //nolint:gosec // an index
		encoded = append(encoded, d.scratch[1]...)
	}
	d.scratch[0] = encoded
	d.lists, d.last = append(d.lists, slices.Clone(encoded)), *b
}

func appendRuns(encoded []byte, next ledger.Position, positions []ledger.Position) []byte {
	for len(positions) > 0 {
		count := ledger.Position(1)
		for int(count) < len(positions) && positions[count] == positions[0]+count { //nolint:gosec // an index
			count++
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(positions[0]-next)), uint64(count))
		next, positions = positions[0]+count, positions[count:]
	}
	return encoded
}

// tally returns every hospital's, in order of name.
func (d *draft) tally() []Tally {
	tallies := make([]Tally, 0, len(d.byName))
	for _, number := range d.byName {
		if d.sums[number].Count > 0 {
			tallies = append(tallies, Tally{d.names[number], d.sums[number]})
		}
	}
	return tallies
}
