package archiver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A node with a seat reads back all that it drops. So does every node on a quiet log, at protocol version 6, and with too few hospitals to share the work.

// readsAlone is what such a node remembers between drops.
type readsAlone struct {
	cleared       ledger.Height // the last block that it last let go
	inspectedAt   time.Time     // when it last listed all that was due
	inspectedFrom ledger.Height // and where that began
	read          disk.Ranges   // it has read these blocks back, or has noted their gaps
	outlined      disk.Ranges   // of these it read only the outlines, since it had no body
	lately        []dated       // its readings within freshFor, oldest first
	going         disk.Ranges   // the blocks whose files were last due
	asked         ledger.Height // the last block that was last due
	heldUpAt      ledger.Height // the first block that damage keeps it from dropping; 0 if there is none
	heldUpSince   time.Time
}

// followDamage forgets the old readings if damage has long held up its drop, and now lets some go. It reports whether it has.
func (s *readsAlone) followDamage(g grounds) (forgot bool) {
	var at ledger.Height
	if kept := without(g.held, g.ifSound(g.held).going()); len(kept) > 0 {
		at = kept[0].Low
	}
	eased := s.heldUpAt > 0 && (at == 0 || at > s.heldUpAt)
	forgot = eased && time.Since(s.heldUpSince) > freshFor
	if forgot {
		s.forgetOld(s.read)
	}
	if forgot || s.heldUpAt == 0 {
		s.heldUpSince = time.Now()
	}
	s.heldUpAt = at
	return forgot
}

// forgetStale forgets the old readings of the blocks that have just come due, or whose files have. They may have rotted since.
// A segment is read whole, and a file goes only once all its blocks are due. On a quiet log days can lie between.
func (s *readsAlone) forgetStale(due disk.Range, going disk.Ranges) {
	s.forgetOld(without(going, s.going).With(disk.Range{Low: s.asked + 1, High: due.High}))
	s.going, s.asked = going, due.High
}

// forgetOld forgets the readings of some blocks, unless they are fresh.
func (s *readsAlone) forgetOld(blocks disk.Ranges) {
	s.lately = slices.DeleteFunc(s.lately, func(d dated) bool { return time.Since(d.at) > freshFor })
	for _, d := range s.lately {
		blocks = blocks.Without(d.Blocks)
	}
	s.read = without(s.read, blocks)
}

// lookAlone reads the marker, and reads back and lists the blocks that are due.
func (k *Keeper) lookAlone(ctx context.Context, status *paxos.Status, g *grounds) {
	s := &k.drops.alone
	owed := k.owed(status, archive.Evidence).Overlap(g.due)
	going := k.config.Going(g.due.High + 1)
	s.outlined = s.outlined.Without(disk.Range{Low: 1, High: g.due.Low - 1})
	for _, run := range common(s.outlined, going.Minus(s.going)) {
		if !k.config.LacksBodies(run) { // one may have come since
			s.read = s.read.Without(run)
		}
	}
	s.forgetStale(g.due, going)
	switch {
	case g.undamagedThrough() < g.held[0].Low: // a reading would be old before it was of use, and mending needs the link
		s.read, s.cleared = nil, 0
		k.noteUnread(nil)
		return
	case g.due.High == s.cleared && len(without(g.held, s.read)) == 0 && len(k.Problems()) == 0:
		k.noteUnread(nil)
		g.present, g.checked, g.listed = true, s.read, s.read
		return
	case time.Since(k.drops.refusedAt) < choreEvery:
		return
	}
	unlisted := owed
	lasts := s.cleared > 0 && owed.Low >= s.inspectedFrom && time.Since(s.inspectedAt) < listingLasts
	if lasts && len(k.Problems()) == 0 {
		unlisted.Low = max(owed.Low, s.cleared+1)
	} else {
		s.inspectedAt = time.Now()
		s.inspectedFrom = owed.Low
	}
	g.present = k.inspect(ctx, status, within(g.held, disk.Range{Low: 1, High: g.undamagedThrough()}), unlisted) == nil
	g.checked, g.listed, g.gaps = s.read, s.read, k.gaps(status)
	if s.followDamage(*g) {
		g.checked = nil
	}
	s.cleared = g.due.High
	if droppable(*g) <= g.due.High {
		s.cleared = 0
	}
	if s.cleared == 0 || len(g.gaps) > 0 { // while there are gaps, each look lists all that is due
		k.drops.refusedAt = time.Now()
	}
}

// inspect looks for gaps among blocks that are about to be dropped, as far as it gets with reading them. An error means that it could not tell.
func (k *Keeper) inspect(ctx context.Context, status *paxos.Status, held disk.Ranges, unlisted disk.Range) error {
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	if err := k.checkReliable(ctx, status); err != nil {
		k.drops.alone.read = nil // it may not come back as it was
		return err
	}
	err := k.readBack(ctx, status, held)
	rest := without(held, k.drops.alone.read)
	k.noteUnread(rest)
	if len(rest) > 0 {
		unlisted.High = min(unlisted.High, rest[0].Low-1)
	}
	for _, run := range within(held, unlisted) {
		if err == nil {
			err = k.list(ctx, status, run)
		}
	}
	return err
}

// readBack reads the blocks, since a listing cannot tell rot or a false object from the true one.
// It stops after a time, so that those which it has read can be dropped meanwhile.
func (k *Keeper) readBack(ctx context.Context, status *paxos.Status, held disk.Ranges) error {
	s := &k.drops.alone
	for began := time.Now(); time.Since(began) < checkTimeout; {
		rest := without(held, s.read)
		if len(rest) == 0 {
			break
		}
		r := &dropReading{keeper: k, step: step{purpose: forOwnDrop}, from: rest[0].Low, alone: !k.sharesChecks(status)}
		next, err := r.read(k.config.DropPace.Apply(ctx), status, rest[0])
		if err != nil {
			return err
		}
		read := disk.Range{Low: rest[0].Low, High: next - 1}
		s.read = s.read.With(read)
		s.outlined = s.outlined.Without(read).Union(within(r.outlined, read))
		at := cmp.Or(r.endedAt, time.Now())
		s.lately = append(s.lately, dated{state.Finding{Blocks: read}, at})
		if !k.gaps(status).Overlaps(read) {
			k.mu.Lock()
			for _, run := range r.outlined.Holes(read) { // replicas drop bodies on this word
				k.readToDrop.add(state.Finding{Blocks: run}, at)
			}
			k.mu.Unlock()
		}
	}
	return nil
}
