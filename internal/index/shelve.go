package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// Each node that has a closed stretch offers it to the stores. When retention passes the stretch, the node reads all of it back.
//
// Invariant: rows that the log commits to leave the disk of a node that does not forget only once that node has itself found them in the stores.
// A new node takes the stretches beyond its retention to be there. If one is not, lookups that need it fail, and the node makes it again from the outlines.

const (
	tendEvery  = time.Second
	scrubEvery = time.Minute // for one part of one shelved stretch
	// remakeTries is how often one step of making a stretch again may fail.
	remakeTries = 10
)

var errInNoStore = errors.New("no store has it")

// shelves reports whether closed stretches go to the stores.
func (x *Index) shelves() bool {
	return !x.forgets() && x.config.Shelf != nil && x.config.Shelf.Usable()
}

// shelvable returns the whole stretches that the log has closed. Only those can be shelved.
func (x *Index) shelvable() extent {
	closed := x.config.Commitment().Closed()
	if len(closed) == 0 {
		return extent{}
	}
	return extent{startOf(stretchOf(closed[0].From + 1<<stretchBits - 1)), startOf(stretchOf(closed[len(closed)-1].End))}.within(0, noEnd)
}

// passShelved extends a coverage down over the stretches that are beyond the retention, if it has come to them. It reports whether it has.
func (f *feeder) passShelved(c coverage) bool {
	due := f.shelvable().within(0, f.retainedFrom(c.End))
	if !f.shelves() || c.From <= due.From || c.From > due.End || c.From != startOf(stretchOf(c.From)) {
		return false
	}
	return f.write(additions{}, func(now *coverage) {
		if now.From == c.From {
			now.From, now.Shelved = due.From, extent{due.From, max(c.From, now.Shelved.End)}
		}
	}) == nil
}

// A shelver does one table's work on the stores.
type shelver struct {
	*feeder
	offered  map[ledger.Hash]bool // by root
	scrubbed time.Time
}

func (f *feeder) tendShelf(ctx context.Context) {
	if f.keys != nil || f.config.Shelf == nil || f.table.dropShelved() != nil {
		return
	}
	s := &shelver{feeder: f, offered: map[ledger.Hash]bool{}, scrubbed: time.Now()}
	retry := pace.NewBackoff(tendEvery, scrubEvery)
	for rest := tendEvery; await.Sleep(ctx, await.Aligned(rest)); {
		rest = tendEvery
		if f.shelvable().isEmpty() || !f.shelves() {
			continue
		}
		if err := errors.Join(s.mendSome(ctx), s.shelveDue(ctx), s.offerNew(ctx)); err == nil {
			retry.Reset()
		} else if ctx.Err() == nil {
			f.config.Logger.Warn("cannot keep the index in the stores, so no more of it leaves this disk for now", "why", err)
			rest = retry.Next()
		}
	}
}

// offerNew offers the closed stretches on the disk, so that a node with a shorter retention finds them, and so does a restored log.
func (s *shelver) offerNew(ctx context.Context) error {
	c := s.progress.Load().coverage
	from := max(c.From, c.Shelved.End, s.shelvable().From)
	stretches, _ := s.closedOver(extent{from, c.End})
	for _, st := range stretches {
		if s.offered[st.Root] || st.From < from || st.End > c.End {
			continue
		} else if err := s.store(ctx, st, s.config.Shelf.Offer); err != nil {
			return err
		}
		s.offered[st.Root] = true
	}
	return nil
}

// shelveDue drops the oldest whole stretches that are beyond the retention, each once the stores have it.
func (s *shelver) shelveDue(ctx context.Context) error {
	for {
		c := s.progress.Load().coverage
		due := s.shelvable().within(0, s.retainedFrom(c.End))
		next := due.within(c.Shelved.End, noEnd)
		if next.isEmpty() || next.From < c.From {
			return nil
		} else if !c.Shelved.isEmpty() && c.Shelved.End != next.From { // the log's roots have begun again
			s.table.fail(errOtherLog)
			return errOtherLog
		}
		next.End = startOf(stretchOf(next.From) + 1)
		stretches, _ := s.closedOver(next)
		for _, st := range stretches {
			if err := s.store(ctx, st, s.config.Shelf.Keep); err != nil {
				return err
			}
			delete(s.offered, st.Root)
		}
		if err := s.write(additions{}, func(c *coverage) { c.Shelved = extent{next.From - (c.Shelved.End - c.Shelved.From), next.End} }); err != nil {
			return err
		}
		s.config.Logger.Info("left part of the index to the stores", "from", next.From, "until", next.End)
	}
}

// store gives each part of a stretch to [Shelf.Offer] or [Shelf.Keep]. Nodes begin at different parts, and so share the uploads.
func (s *shelver) store(ctx context.Context, st stretch.Stretch, give func(context.Context, stretch.Stretch, int, func() ([]byte, error)) error) error {
	var tally *stretch.Tally
	first := rand.N(stretch.Parts) //nolint:gosec // any spread will do
	for i := range stretch.Parts {
		part := (first + i) % stretch.Parts
		err := give(ctx, st, part, func() (_ []byte, err error) {
			if tally == nil {
				if tally, err = s.tally(ctx, st); err != nil {
					return nil, err
				}
			}
			rows, err := s.table.partRows(st, part)
			if err != nil {
				return nil, err
			}
			return tally.Object(part, rows)
		})
		if err != nil {
			return fmt.Errorf("positions %d to %d: %w", st.From, st.End, err)
		}
	}
	return nil
}

// tally sums the table's rows of a stretch. If they have another root than the log's, the table ends.
func (s *shelver) tally(ctx context.Context, st stretch.Stretch) (*stretch.Tally, error) {
	tally := stretch.NewTally(st)
	for part := range stretch.Parts {
		rows, err := s.table.partRows(st, part)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		tally.Set(part, rows)
	}
	if err := tally.Check(); err != nil {
		s.table.fail(err)
		return nil, err
	}
	return tally, nil
}

func (t *table) partRows(s stretch.Stretch, part int) (all []stretch.Row, err error) {
	records, _, err := t.stretchBefore(s.End)
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, records.Close(), context.Cause(t.failed)) }()
	first := append(appendStretch(nil, stretchOf(s.From)), byte(part)) //nolint:gosec // below 256
	for records.SeekGE(first); skipOutside(records, s.From, s.End) && int(records.Key()[stretchBytes]) == part; records.Next() {
		_, rows, err := rowsOf(records.Key(), records.Value(), s.From, s.End)
		if err != nil {
			return nil, err
		}
		for i := range rows {
			all = append(all, rows[i].committed())
		}
	}
	return all, nil
}

// mendSome sees to a part that a lookup has missed, or now and then to one at random. A store that lacks it gets another's copy.
func (s *shelver) mendSome(ctx context.Context) error {
	var p shelvedPart
	select {
	case p = <-s.missed:
	default:
		progress := s.progress.Load()
		stretches, ok := s.closedOver(progress.Shelved.within(progress.lowest, noEnd))
		if !ok || time.Since(s.scrubbed) < scrubEvery {
			return nil
		}
		s.scrubbed = time.Now()
		p = shelvedPart{stretches[rand.N(len(stretches))], rand.N(stretch.Parts)} //nolint:gosec // any spread will do
	}
	if s.progress.Load().Shelved.within(p.stretch.From, p.stretch.End).isEmpty() { // it was missed for a scoped node
		delete(s.offered, p.stretch.Root)
		return nil
	}
	err := s.config.Shelf.Keep(ctx, p.stretch, p.part, func() ([]byte, error) { return nil, errInNoStore })
	if errors.Is(err, errInNoStore) {
		s.config.Logger.Warn("no store has part of the index, so it is being made again from the log", "from", p.stretch.From, "until", p.stretch.End)
		return s.remake(ctx, p.stretch)
	}
	return err
}

// remake stores a shelved stretch again, from the outlines. If those are gone, the index reaches back only to its end.
func (s *shelver) remake(ctx context.Context, st stretch.Stretch) (err error) {
	defer func() { err = cmp.Or(err, s.table.dropShelved()) }()
	for from, failures := st.From, 0; from < st.End; {
		until := min(from+backfillPositions, st.End)
		more, err := s.readRange(ctx, from, until)
		switch _, gone := errors.AsType[*history.GoneError](err); {
		case gone:
			return s.write(additions{}, func(*coverage) { s.gone = max(s.gone, st.End) })
		case err == nil:
			if err := s.table.addShelved(more.rows); err != nil {
				return err
			}
			from, failures = until, 0
		case failures == remakeTries || !await.Sleep(ctx, pace.SlowestRetry):
			return err
		default:
			failures++
		}
	}
	return s.store(ctx, st, s.config.Shelf.Keep)
}
