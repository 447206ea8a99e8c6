package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// maxCarriedBytes bounds the entries in a plan, which is made and applied in memory.
const maxCarriedBytes = 4 << 30

// A base is a block from which the log can go on.
type base struct {
	ledger.Proposal
	membership *state.Membership
	snapshot   *state.Snapshot // of its last checkpoint, or nil; beyond a hole, the one that the recovery is to sign
	state      *state.State    // after it, if it was replayed
}

func (b *base) checkpoint() ledger.Height {
	if b.snapshot == nil {
		return 1
	}
	return b.snapshot.Height
}

// ErrNoBase reports that the log can go on only if some entries before its end are declared lost.
var ErrNoBase = errors.New("there is no whole log to go on from")

// errHole reports entries that must be kept, and that no survivor has.
type errHole struct{ at ledger.Height }

func (e errHole) Error() string { return fmt.Sprintf("no survivor has all of block %d", e.at) }

// salvage returns a plan that lacks only its recovery. The base is the highest block up to which nothing that must
// be kept is missing. The state there has to be replayed from a snapshot at or below it, so the newest is tried first.
func (s *Survivors) salvage(ctx context.Context) (*Plan, *base, error) {
	hole := errHole{at: 1 << 62}
	why := s.noStart()
	for start, err := range s.starts(ctx) {
		if err != nil {
			return nil, nil, err
		}
		// A replay goes by what the catalogs claim, so gather may find rot that calls for a shorter one.
		for below := hole.at + 1; start.height < hole.at && hole.at < below; {
			below = hole.at
			best, err := s.replay(ctx, start, below)
			if err != nil {
				return nil, nil, err
			} else if best.Height == 0 && start.height > 1 {
				why = fmt.Errorf("%w: no survivor has all of block %d, which is a checkpoint, or what it takes to go on from before it", ErrNoBase, start.height)
			}
			if best.Height == 0 {
				break
			}
			if further, err := s.goPastHoles(ctx, best); err != nil {
				return nil, nil, err
			} else if further != nil {
				best = further
			}
			p, err := s.gather(ctx, best)
			if !errors.As(err, &hole) {
				return p, best, err
			}
			why = fmt.Errorf("%w: %w, and none has what it takes to go on from before it. Add other nodes' data folders or the archive, or else declare it lost",
				ErrNoBase, hole)
		}
	}
	return nil, nil, why
}

// A start is somewhere to replay from.
type start struct {
	height ledger.Height
	load   func() (*state.Snapshot, error)
}

// A withheldStart is a snapshot that the archive's store will not give. It may be sound, or a liar's.
type withheldStart struct {
	height ledger.Height
	why    error
}

// recentBlocks is several times the distance between the archive's snapshots.
const recentBlocks = 1 << 19

// starts yields the starts, newest first. The last is genesis.
// An old archive has a million snapshots, so the older ones are listed only if no recent one will do.
func (x *index) starts(ctx context.Context) iter.Seq2[start, error] {
	return func(yield func(start, error) bool) {
		held, err := x.heldStarts()
		recent := max(x.last.Height, recentBlocks) - recentBlocks + 1
		for _, heights := range []blockstore.Range{{Low: recent, High: blockstore.EveryHeight.High}, {Low: 1, High: recent - 1}} {
			var archived []start
			if err == nil && x.archive != nil && heights.Len() > 0 {
				if archived, err = x.archive.starts(ctx, heights.Low); err != nil {
					err = fmt.Errorf("the archive: %w", err)
				}
			}
			if err != nil {
				yield(start{}, err)
				return
			}
			all := slices.Concat(held, archived)
			slices.SortStableFunc(all, func(a, b start) int { return cmp.Compare(b.height, a.height) })
			for _, from := range all {
				if heights.Has(from.height) && !yield(from, nil) {
					return
				}
			}
		}
		yield(start{1, func() (*state.Snapshot, error) { return nil, nil }}, nil)
	}
}

// heldStarts returns the folders' snapshots.
func (x *index) heldStarts() (starts []start, _ error) {
	var held []*state.Snapshot
	for _, f := range x.folders {
		held = append(held, f.found.Snapshot)
	}
	rebuilt, err := x.rebuiltSnapshots()
	if err != nil {
		return nil, err
	}
	for _, snapshot := range slices.Concat(held, rebuilt) {
		if snapshot != nil {
			starts = append(starts, start{snapshot.Height, func() (*state.Snapshot, error) { return snapshot, nil }})
		}
	}
	return starts, nil
}

// replay goes from a start for as long as blocks survive whole, and are below a height. It stays at height 0 if the start is of no use.
func (s *Survivors) replay(ctx context.Context, from start, below ledger.Height) (*base, error) {
	snapshot, err := from.load()
	if errors.Is(err, archive.ErrWithheld) && from.height > s.withheld.height {
		s.withheld = withheldStart{from.height, err}
	}
	if archive.Unusable(err) {
		return &base{}, ctx.Err() // an older one may do
	} else if err != nil { // an outage must not pass for a lost snapshot
		return nil, fmt.Errorf("the archive: %w", err)
	}
	replay := chain.NewReplay(s.lineage, snapshot)
	var tooOld error // a switch of the protocol must not pass for the end of the log
	take := func(span *ledger.Span) error {
		if span.Certificate.Tip.Height >= below {
			return errHole{below}
		}
		if err := state.CheckProtocol(span.Blocks[len(span.Blocks)-1]); err != nil && s.lineage.JudgeSpan(span) == nil {
			tooOld = err
		}
		return replay.Take(span)
	}
	surviving := query{index: &s.index, ceiling: s.Ceiling, check: take}
	for next := from.height; ; {
		span, err := surviving.span(ctx, next, readBytes)
		if err = cmp.Or(err, tooOld, ctx.Err()); span == nil || err != nil {
			b := new(base)
			b.Proposal, b.membership, b.snapshot = replay.At()
			b.state = replay.State()
			if snapshot != nil && snapshot.IsSignedFor(&b.Header, s.lineage) { // that era has no block, so no plan could carry its recovery
				b = new(base)
			}
			return b, err
		}
		next = span.Certificate.Tip.Height + 1
	}
}

// gather reads what a plan carries: every block since the base's checkpoint, and those earlier ones that must be
// kept and that the best folder lacks, or claims and cannot give.
func (s *Survivors) gather(ctx context.Context, b *base) (p *Plan, err error) {
	p = &Plan{Snapshot: b.snapshot, Charters: s.lineage.Path(b.Charter, ledger.Round{})}
	earlier := blockstore.Range{Low: b.membership.KeepFrom, High: b.checkpoint() - 1}
	var held blockstore.Ranges
	var holder *folder
	most := -1
	for _, f := range s.folders {
		whole, err := s.onBranch(ctx, f, f.whole(earlier))
		if err != nil {
			return nil, err
		}
		count := 0
		for _, r := range whole {
			count += r.Len()
		}
		if count > most {
			held = whole
			most = count
			holder = f
		}
	}
	if holder != nil {
		p.Holder = holder.dir
		if held, err = holder.readBack(ctx, held...); err != nil {
			return nil, fmt.Errorf("%s: %w", holder.dir, err)
		}
	}
	room := maxCarriedBytes
	for _, hole := range held.Holes(earlier) {
		spans, err := s.read(ctx, hole, holder, &room)
		if err != nil {
			return nil, err
		}
		p.Earlier = append(p.Earlier, spans...)
	}
	if p.Spans, err = s.read(ctx, blockstore.Range{Low: b.checkpoint(), High: b.Height}, nil, &room); err != nil {
		return nil, err
	}
	if len(p.Spans) == 0 || *p.Base() != b.Header {
		return nil, fmt.Errorf("the survivors disagree about block %d", b.Height)
	}
	return p, s.link(ctx, p)
}

// read returns whole spans that cover the heights, and takes their size from room. It leaves to the holder, which may be nil, what only that can give.
func (s *Survivors) read(ctx context.Context, heights blockstore.Range, holder *folder, room *int) (spans []ledger.Span, _ error) {
	surviving := query{index: &s.index, ceiling: s.Ceiling, carry: true, check: s.lineage.JudgeSpan}
	for found, err := range walk(ctx, surviving, heights) {
		span := found.span
		switch err = cmp.Or(err, ctx.Err()); {
		case err != nil:
			return nil, err
		case span == nil && !s.declaring:
			return nil, errHole{found.Low}
		case span == nil && holder != nil && found.Len() == 1 && holder.provesWhole(found.Low):
			continue
		case span == nil:
			s.lose(found.Low, found.High)
			continue
		}
		for _, b := range span.Blocks {
			if !b.Whole() {
				s.lose(b.Height, b.Height)
			}
		}
		*room -= ledger.Size(span)
		if *room < 0 {
			return nil, fmt.Errorf("no one folder has all but %d GiB of the entries that must be kept: add the folder of an acceptor of long standing",
				maxCarriedBytes>>30)
		}
		spans = append(spans, *span)
	}
	return spans, nil
}

// provesWhole reports whether a folder has a block whole, and every header from there to its last.
// A node that copies its history can then serve the block, though an outline is lost short of the next certificate.
func (f *folder) provesWhole(h ledger.Height) bool {
	b, err := f.ReadBlock(h)
	run, proven := f.Inventory().Proven.Around(h)
	return err == nil && withBodies(b, f).Whole() && proven && run.High == f.Inventory().Top.Height
}
