package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// maxCarriedBytes bounds the entries in a plan, which is made and applied in memory.
const maxCarriedBytes = 4 << 30

// Survivors is what is left of a log: some stopped nodes' data folders, an archive, or both. None is trusted.
type Survivors struct {
	lineage *ledger.Lineage
	folders []*folder // the one that has got furthest comes first
	givenUp []*folder // those that end on blocks which an earlier recovery gave up; they give only what hashes link to the branch to keep
	dirs    []string  // as given, with any that are of no use
	eras    []uint64  // that the folders have been in
	archive *archived // or nil
	linker  archive.Linker
	last    ledger.Header // of the branch to keep
	doubt   error         // why the archive may go on beyond Top, or nil

	earlier   []*ledger.Recovery // that are known to have been signed
	certified certified          // found for each draft

	held  Evidence        // in the folders, beside their blocks
	judge *ledger.Lineage // of the evidence

	unverified error // names the folders whose last blocks need a charter that no survivor has, or is nil

	passedOver atomic.Bool   // the archive has a segment of another branch
	withheld   withheldStart // the highest that has been met

	// If declaring is set, a block that does not survive whole is declared lost, and is no obstacle.
	declaring bool
	lost      blockstore.Range // from the first such block to the last

	// Ceiling, if it is set before a draft is made, certifies the highest block that may be kept.
	Ceiling *ledger.Certificate
	// Given, if it is set before a draft is made, is evidence from elsewhere, such as receipts and clients' kept folders.
	Given Evidence
	// Top is the highest block that any of them shows to be committed.
	Top ledger.Header
	// Rival is the archive's last block if that is on another branch than the folders, and otherwise nil.
	Rival *ledger.Header
}

// Open reads the data folders, which must all be of one branch, and the archive at a URL unless that is empty.
// Earlier is the recoveries that are known to have been signed.
func Open(ctx context.Context, genesis *ledger.Genesis, dirs []string, archiveURL string, earlier ...*ledger.Recovery) (_ *Survivors, err error) {
	s := &Survivors{lineage: ledger.NewLineage(genesis), dirs: dirs, earlier: earlier}
	defer func() {
		if err != nil {
			_ = s.Close() // nothing was written
		}
	}()
	for _, dir := range dirs {
		f, err := openExisting(dir, s.lineage.ID())
		if err != nil {
			return nil, err
		}
		s.folders = append(s.folders, f)
	}
	if err := teach(s.lineage, s.folders...); err != nil {
		return nil, err
	}
	if err := s.learnEras(earlier); err != nil {
		return nil, err
	}
	if archiveURL != "" {
		if s.archive, err = openArchive(ctx, archiveURL, s.lineage); err != nil {
			return nil, fmt.Errorf("the archive: %w", err)
		}
		if err := teach(s.lineage, s.folders...); err != nil { // the archive may have had a parent that they lack
			return nil, err
		}
	}
	if err := s.compare(); err != nil {
		return nil, err
	}
	if err := s.chooseBranch(ctx); err != nil {
		return nil, fmt.Errorf("the archive: %w", err)
	}
	return s, nil
}

// Close unlocks the folders. If it fails, one could not all be read, and no draft may be relied on.
func (s *Survivors) Close() (err error) {
	for _, f := range s.sources() {
		err = errors.Join(err, f.Close())
	}
	return err
}

// sources returns every folder that may have a block or a body.
func (s *Survivors) sources() []*folder { return slices.Concat(s.folders, s.givenUp) }

// compare orders the folders, and requires that they can be of one log.
func (s *Survivors) compare() error {
	tops := map[*folder]*ledger.Proposal{}
	var usable []*folder
	for _, f := range s.folders {
		top, err := f.lastProposal(s.lineage)
		if errors.Is(err, ledger.ErrUnknownCharter) {
			s.unverified = errors.Join(s.unverified, fmt.Errorf("%s claims to go on to position %d, and its last block cannot be verified: %w", f.dir, top.End(), err))
			top = f.lastVerified(s.lineage)
			err = nil
		}
		if err != nil {
			return fmt.Errorf("%s has committed blocks, and its last cannot be verified: %w. Add other nodes' folders or the archive, or else leave it out", f.dir, err)
		}
		if top != nil && s.lineage.Overrider(&top.Header) == nil {
			tops[f] = top
			usable = append(usable, f)
		}
	}
	s.givenUp = slices.DeleteFunc(s.folders, func(f *folder) bool { return tops[f] != nil }) // an empty one does no harm there
	s.folders = usable
	slices.SortStableFunc(usable, func(a, b *folder) int {
		return cmp.Or(tops[b].Round.Compare(tops[a].Round), cmp.Compare(tops[b].Height, tops[a].Height))
	})
	for i, f := range usable {
		for _, behind := range usable[i+1:] {
			same, err := f.Proposal(tops[behind].Height)
			if err == nil && same.Header != tops[behind].Header || s.lineage.Diverge(&tops[f].Header, &tops[behind].Header) {
				return fmt.Errorf("%s and %s are on different branches of a fork: give only folders of the branch to keep", f.dir, behind.dir)
			}
		}
	}
	if len(usable) > 0 {
		s.Top = tops[usable[0]].Header
	}
	return nil
}

// declare sets whether a block that does not survive whole is declared lost.
func (s *Survivors) declare(lost bool) {
	s.declaring = lost
	if s.archive != nil {
		s.archive.withheldIsLost = lost
	}
}

// spans calls take with the span from a height that each survivor has, until it returns true.
func (s *Survivors) spans(ctx context.Context, from ledger.Height, maxBytes int, take func(*ledger.Span) bool) (bool, error) {
	for i, f := range s.sources() {
		span, err := readSpaced(maxBytes, func(maxBytes int) (*ledger.Span, error) { return f.ReadBy(blockstore.AsWhole, from, maxBytes) })
		if errors.Is(err, blockstore.ErrMissing) {
			continue
		} else if err != nil {
			return false, fmt.Errorf("%s: %w", f.dir, err)
		}
		isApart := s.apart
		if i >= len(s.folders) {
			isApart = s.unlinked
		}
		apart, err := isApart(ctx, lastBlock(span))
		if err != nil {
			return false, fmt.Errorf("the archive: %w", err)
		} else if !apart && take(span) {
			return true, nil
		}
	}
	if s.archive == nil {
		return false, nil
	}
	span, err := s.archive.span(ctx, from, maxBytes)
	if span == nil && err == nil {
		span, err = s.archive.outlines(ctx, from)
	}
	if span == nil && err == nil {
		return false, nil
	} else if err != nil { // an outage must not pass for the end of the log
		return false, fmt.Errorf("the archive, at block %d: %w", from, err)
	}
	return take(span), nil
}

// next returns a span from a height that passes check and of which every body survives, or nil. If carry
// is set the span has its bodies, and otherwise they are only known to be there. When losses are being declared, the span may lack some.
func (s *Survivors) next(ctx context.Context, from ledger.Height, carry bool, check func(*ledger.Span) error) (next *ledger.Span, err error) {
	partial := false
	take := func(span *ledger.Span) bool {
		span = s.underCeiling(span)
		if span == nil {
			return false
		}
		span = &ledger.Span{Blocks: slices.Clone(span.Blocks), Certificate: span.Certificate}
		for i, b := range span.Blocks {
			span.Blocks[i] = s.certified.withRiders(b)
		}
		if !partial && slices.ContainsFunc(span.Blocks, func(b *ledger.Block) bool { return !s.holdBodies(b) }) {
			return false
		}
		if carry {
			for i, b := range span.Blocks {
				span.Blocks[i] = withBodies(b, s.sources()...)
			}
		}
		damaged := carry && slices.ContainsFunc(span.Blocks, func(b *ledger.Block) bool { return !b.Whole() })
		if (partial || !damaged) && check(span) == nil {
			next = span
		}
		return next != nil
	}
	for _, maxBytes := range []int{readBytes, 1} { // the second finds the last certified block before a hole
		if found, err := s.spans(ctx, from, maxBytes, take); found || err != nil {
			return next, err
		}
	}
	pending, err := s.pendingSpan(ctx, from)
	if err != nil || pending != nil && take(pending) {
		return next, err
	}
	partial = s.declaring
	if partial {
		_, err = s.spans(ctx, from, 1, take)
	}
	return next, err
}

func (s *Survivors) holdBodies(b *ledger.Block) bool {
	sources := s.sources()
	return !slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool {
		return l.Body == nil && !slices.ContainsFunc(sources, func(f *folder) bool { return f.packs.Has(&l.PackHeader) })
	})
}

// A base is a block from which the log can go on.
type base struct {
	ledger.Proposal
	membership *state.Membership
	snapshot   *state.Snapshot // of its last checkpoint, or nil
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
	var best *base
	for start, err := range s.starts(ctx) {
		if err != nil {
			return nil, nil, err
		} else if start.height >= hole.at {
			continue
		}
		if best, err = s.replay(ctx, start); err != nil {
			return nil, nil, err
		} else if best.Height == 0 && start.height > 1 {
			why = fmt.Errorf("%w: no survivor has all of block %d, which is a checkpoint, or what it takes to go on from before it", ErrNoBase, start.height)
		}
		if best.Height == 0 || best.Height >= hole.at {
			continue
		}
		p, err := s.gather(ctx, best)
		if !errors.As(err, &hole) {
			return p, best, err
		}
		why = fmt.Errorf("%w: %w, and none has what it takes to go on from before it. Add other nodes' data folders or the archive, or else declare it lost",
			ErrNoBase, hole)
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
func (s *Survivors) starts(ctx context.Context) iter.Seq2[start, error] {
	return func(yield func(start, error) bool) {
		held, err := s.heldStarts()
		recent := max(s.last.Height, recentBlocks) - recentBlocks + 1
		for _, heights := range []blockstore.Range{{Low: recent, High: blockstore.EveryHeight.High}, {Low: 1, High: recent - 1}} {
			var archived []start
			if err == nil && s.archive != nil && heights.Len() > 0 {
				if archived, err = s.archive.starts(ctx, heights.Low); err != nil {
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
func (s *Survivors) heldStarts() (starts []start, _ error) {
	var held []*state.Snapshot
	for _, f := range s.folders {
		held = append(held, f.found.Snapshot)
	}
	rebuilt, err := s.rebuiltSnapshots()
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

// replay goes from a start for as long as blocks survive whole. It stays at height 0 if the start is of no use.
func (s *Survivors) replay(ctx context.Context, from start) (*base, error) {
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
		if err := state.CheckProtocol(span.Blocks[len(span.Blocks)-1]); err != nil && s.lineage.JudgeSpan(span) == nil {
			tooOld = err
		}
		return replay.Take(span)
	}
	for next := from.height; ; {
		span, err := s.next(ctx, next, false, take)
		if err = cmp.Or(err, tooOld, ctx.Err()); span == nil || err != nil {
			b := new(base)
			b.Proposal, b.membership, b.snapshot = replay.At()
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
		spans, err := s.read(ctx, hole, &room)
		if err != nil {
			return nil, err
		}
		p.Earlier = append(p.Earlier, spans...)
	}
	if p.Spans, err = s.read(ctx, blockstore.Range{Low: b.checkpoint(), High: b.Height}, &room); err != nil {
		return nil, err
	}
	if len(p.Spans) == 0 || *p.Base() != b.Header {
		return nil, fmt.Errorf("the survivors disagree about block %d", b.Height)
	}
	return p, s.link(ctx, p)
}

// read returns whole spans that cover the heights, and takes their size from room.
func (s *Survivors) read(ctx context.Context, heights blockstore.Range, room *int) (spans []ledger.Span, _ error) {
	for heights.Len() > 0 {
		span, err := s.next(ctx, heights.Low, true, s.lineage.JudgeSpan)
		if err = cmp.Or(err, ctx.Err()); err != nil || span == nil && !s.declaring {
			return nil, cmp.Or(err, error(errHole{heights.Low}))
		} else if span == nil {
			s.lose(heights.Low)
			heights.Low++
			continue
		}
		for _, b := range span.Blocks {
			if !b.Whole() {
				s.lose(b.Height)
			}
		}
		*room -= ledger.Size(span)
		if *room < 0 {
			return nil, fmt.Errorf("no one folder has all but %d GiB of the entries that must be kept: add the folder of an acceptor of long standing",
				maxCarriedBytes>>30)
		}
		spans = append(spans, *span)
		heights.Low = span.Certificate.Tip.Height + 1
	}
	return spans, nil
}

func (s *Survivors) lose(h ledger.Height) {
	s.lost = blockstore.Range{Low: min(cmp.Or(s.lost.Low, h), h), High: max(s.lost.High, h)}
}
