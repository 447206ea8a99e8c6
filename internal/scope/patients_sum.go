package scope

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"maps"
	"slices"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// The sum of the sets as of a block covers each visit that began from the [parting] up to that block. Each half-day that has
// visits is hashed by itself, so a half-day that is over is read only once:
//
//	half-day: SHA-256 of, for each visit in order of hospital, key and position:
//	          length of the hospital's name (8) | name | key's hash (16) | first position (8) | first time (8)
//	sum:      SHA-256 of, for each half-day in order: its number (8) | its hash (32)
//
// A visit's last time is left out, since nodes differ in it after a recovery. It lies in the visit's half-day.

// maxRereads bounds how often a sum begins again at one row, after a merge has replaced a file.
const maxRereads = 3

type halfDaySum struct {
	halfDay uint64
	sum     ledger.Hash
}

func (s *halfDaySum) Code(c *ledger.Codec) {
	ledger.Uint64(c, &s.halfDay)
	s.sum.Code(c)
}

// A summer takes visits in order of hospital, key and position.
type summer struct {
	halfDays map[uint64]hash.Hash
	encoded  []byte
}

func newSummer() *summer { return &summer{halfDays: map[uint64]hash.Hash{}} }

func (s *summer) add(hospital string, r row) {
	h := s.halfDays[halfDayOf(r.began)]
	if h == nil {
		h = sha256.New()
		s.halfDays[halfDayOf(r.began)] = h
	}
	encoded := binary.BigEndian.AppendUint64(s.encoded[:0], uint64(len(hospital)))
	encoded = append(append(encoded, hospital...), r.key[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(r.first))
	s.encoded = binary.BigEndian.AppendUint64(encoded, r.began)
	h.Write(s.encoded)
}

func (s *summer) sums() (sums []halfDaySum) {
	for _, halfDay := range slices.Sorted(maps.Keys(s.halfDays)) {
		sums = append(sums, halfDaySum{halfDay, ledger.Hash(s.halfDays[halfDay].Sum(nil))})
	}
	return sums
}

func totalOf(sums []halfDaySum) ledger.Hash {
	var encoded []byte
	for i := range sums {
		encoded = ledger.Append(encoded, &sums[i])
	}
	return sha256.Sum256(encoded)
}

// pastSums is the hashes of all the half-days before that of some block.
type pastSums struct {
	tip    ledger.Tip // that block
	before uint64     // its half-day
	sums   []halfDaySum
}

func (s *pastSums) Code(c *ledger.Codec) {
	s.tip.Code(c)
	ledger.Uint64(c, &s.before)
	ledger.List(c, &s.sums)
}

// sum returns that of the sets as of a block which they have reached. A node makes one sum at a time.
func (p *Patients) sum(ctx context.Context, signed *signedSets, last *ledger.Header) (ledger.Hash, error) {
	select {
	case signed.summing <- struct{}{}:
		defer func() { <-signed.summing }()
	case <-ctx.Done():
		return ledger.Hash{}, ctx.Err()
	}
	past := signed.past.Load()
	unknownFrom := min(past.before, halfDayOf(last.Time))
	fresh, err := p.sumSince(ctx, max(unknownFrom*visitGapMillis, uint64(p.parting())), last)
	if err != nil {
		return ledger.Hash{}, err
	}
	sums := slices.Concat(sumsBefore(past.sums, unknownFrom), fresh)
	if now := halfDayOf(last.Time); now > past.before {
		signed.past.Store(&pastSums{last.Tip(), now, sumsBefore(sums, now)})
	}
	return totalOf(sums), nil
}

func sumsBefore(sums []halfDaySum, halfDay uint64) []halfDaySum {
	return slices.DeleteFunc(slices.Clone(sums), func(s halfDaySum) bool { return s.halfDay >= halfDay })
}

// sumSince hashes the visits that began from the start of a half-day up to a block.
func (p *Patients) sumSince(ctx context.Context, since uint64, last *ledger.Header) ([]halfDaySum, error) {
	runs, err := p.runsSince(since, last)
	if err != nil {
		return nil, err
	}
	s := newSummer()
	for _, hospital := range hospitalsOf(runs) {
		var done *row // the last that has been read
		for failures := 0; ; failures++ {
			before := done
			if done, err = p.sumRows(ctx, s, hospital, done, since, last); done != before {
				failures = 0
			}
			if !errors.Is(err, errDamaged) || failures == maxRereads {
				break
			}
			await.Sleep(ctx, pace.FirstRetry)
		}
		if err != nil {
			return nil, err
		}
	}
	return s.sums(), nil
}

// sumRows adds a hospital's visits after a row, if one is given, and returns the last row that it has read.
func (p *Patients) sumRows(ctx context.Context, s *summer, hospital string, after *row, since uint64, last *ledger.Header) (*row, error) {
	runs, err := p.runsSince(since, last)
	if err != nil {
		return after, err
	}
	var read row
	if after != nil {
		read = *after
	}
	done := after
	for r, err := range mergedRows(runs, p.parting(), hospital, read.key) {
		if err != nil {
			return done, err
		} else if ctx.Err() != nil {
			return done, ctx.Err()
		} else if after != nil && compareRows(r, *after) <= 0 {
			continue
		}
		if r.began >= since && r.first < last.End() {
			s.add(hospital, r)
		}
		read, done = r, &read
	}
	return done, nil
}

// runsSince returns the runs that have the visits from a time up to a block, unless a hole may have some.
func (p *Patients) runsSince(since uint64, last *ledger.Header) ([]run, error) {
	v := p.view.Load()
	if v.high < last.Height {
		return nil, fmt.Errorf("%w: it has yet to reach block %d", ErrIncomplete, last.Height)
	} else if h, ok := v.holeBelow(last.Height); ok && h.until >= since {
		return nil, h.explain()
	}
	return slices.DeleteFunc(slices.Clone(v.runs), func(r run) bool {
		e := r.extent()
		return e.Until < since || e.Low > last.Height
	}), nil
}
