package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/paxos"
	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

const (
	// Every replica pays for each span: a certificate, some frames and a sync. So
	// those that acceptors guide ask only this often, and the rest get the same spans.
	busyEvery  = 20 * time.Millisecond
	quietEvery = 80 * time.Millisecond

	// A parent is stale if it lacks what had been named between one and two of these ago.
	markEvery = 50 * time.Millisecond

	maxSpans = 8 // being gathered

	// Spans grow from this size while they come quickly. On a thin link they stay
	// small, so that a slow one does not pass for a guide that holds blocks back.
	leastSpanBytes = 4 * wholeBytes

	// A span with this many blocks is as full as one with half the bytes asked for.
	fullSpanBlocks = 256
)

// A gathering is the spans that the guide has named and the core has yet to take.
type gathering struct {
	taken    ledger.Tip
	takenAt  time.Duration
	maxBytes int           // to ask for
	usual    time.Duration // from when a span is named until it is whole
	spans    []*span
	asked    ask // of the guide, for the next span; zero if there is none on its way
	askedAt  time.Duration
	askAt    time.Duration
	spanAt   time.Duration // when the last was named

	marks  [2]ledger.Height // the last named, as of the last two ticks of markEvery
	markAt time.Duration
}

// A span is the guide's parcel, and the blocks that have come.
type span struct {
	*parcel
	from     ledger.Key
	maxBytes int
	blocks   []*state.Block // one for each of the commit's proposals; nil if it is missing
	stripes  []*stripe      // that are missing
	namedAt  time.Duration
}

// reached returns the last block that has been named.
func (f *follower) reached() ledger.Tip {
	if n := len(f.spans); n > 0 {
		return f.spans[n-1].Commit.Certificate.Tip
	}
	if committed := &f.status.Committed; committed.Height > f.taken.Height {
		f.taken = committed.Tip()
	}
	return f.taken
}

// askGuide asks for the next span, or says how long it is too early to.
func (f *follower) askGuide() time.Duration {
	switch {
	case f.asked.ID != 0 || len(f.spans) == maxSpans:
	case f.now < f.askAt:
		return f.askAt - f.now
	default:
		reached := f.reached()
		a := ask{From: reached.Height + 1, After: reached.Hash, MaxBytes: uint64(min(max(f.maxBytes, leastSpanBytes), spanBytes)), Heard: f.census.below()}
		if !f.guest() {
			a.Heard = a.Heard.with(f.rank)
		}
		f.asked, f.askedAt = f.ask(f.parents[0], a), f.now
	}
	return tickEvery
}

func (f *follower) onSpan(a *arrival) {
	asked, guide, proposals := f.asked, f.parents[0], a.Commit.Proposals
	if f.asked, f.orphaned = (ask{}), false; len(proposals) == 0 {
		f.expect(f.patience * 7 / 8)
		f.askAt = f.askedAt + quietEvery // in case it does not wait
		return
	}
	first, last := proposals[0].Height, a.Commit.Certificate.Tip.Height
	if first < asked.From || first > asked.From && a.Snapshot == nil || !consecutive(proposals, last) {
		f.leave(guide, "it sent other blocks than were asked for")
		return
	}
	s := &span{parcel: a.parcel, from: a.from, namedAt: f.now, maxBytes: int(asked.MaxBytes), blocks: make([]*state.Block, len(proposals))}
	s.add(a.Blocks)
	s.cut()
	f.spans, f.spanAt = append(f.spans, s), f.now
	if len(s.stripes) > 0 && f.now >= f.markAt+markEvery {
		f.marks, f.markAt = [2]ledger.Height{f.marks[1], last}, f.now
	}

	switch m := f.status.Roster.Member(guide.key); {
	case a.Committed > last, m != nil && m.Relayed():
	case len(s.stripes) > 0 || a.bytes > int(wholeBytes*busyEvery/quietEvery): // at the quiet pace it would be striped
		f.askAt = f.now + busyEvery
	default:
		f.askAt = f.now + quietEvery
	}
}

// consecutive reports whether the heights rise one by one to last. Stripes are cut by
// them before anything has checked a signature.
func consecutive(proposals []ledger.Proposal, last ledger.Height) bool {
	for i := range proposals {
		if proposals[i].Height != last-ledger.Height(len(proposals)-1-i) {
			return false
		}
	}
	return true
}

// add keeps the blocks that the guide named, and reports whether any was new. Their bodies
// have been checked against their headers, so whatever the core then refuses is the guide's fault.
func (s *span) add(blocks []*state.Block) (useful bool) {
	proposals := s.Commit.Proposals
	for _, b := range blocks {
		if i := b.Height - proposals[0].Height; i < ledger.Height(len(proposals)) && s.blocks[i] == nil && b.Proposal == proposals[i] {
			s.blocks[i], useful = b, true
		}
	}
	return useful
}

// learnFrom adjusts what the follower expects to how a span came.
func (f *follower) learnFrom(s *span) {
	bytes := 0
	for _, b := range s.blocks {
		bytes += ledger.Size(b)
	}
	if bytes >= s.maxBytes/2 || len(s.blocks) >= fullSpanBlocks {
		for _, p := range f.parents {
			if p.claim <= f.latest.Committed { // it is not the guide that holds this node back
				p.claimedAt = f.now
			}
		}
	}
	if f.maxBytes = 4 * bytes; f.now > max(s.namedAt, f.takenAt)+leastPatience/8 {
		f.maxBytes = bytes
	}
	f.takenAt, f.usual = f.now, (7*f.usual+f.now-s.namedAt)/8
	f.expect(f.patience * 7 / 8)
}

// deliver hands the core each span that is whole, in order.
func (f *follower) deliver(ctx context.Context) {
	for len(f.spans) > 0 && len(f.spans[0].stripes) == 0 {
		s := f.spans[0]
		f.spans = slices.Delete(f.spans, 0, 1)
		f.learnFrom(s)
		taken, err := f.config.Take(ctx, s.from, &paxos.Blocks{Charters: s.Charters, Snapshot: s.Snapshot, Committed: s.blocks, Certificate: s.Commit.Certificate})
		f.wall = time.Now() // this node's time is not its parents'
		if ctx.Err() != nil {
			return
		}
		if f.taken = taken; err == nil && taken.Height < s.Commit.Certificate.Tip.Height {
			err = errors.New("its blocks do not follow this node's")
		}
		if err != nil {
			f.spans, f.asked = nil, ask{}
			if p := f.parent(s.from); p != nil {
				f.leave(p, "it sent something wrong", "err", err)
			}
		}
	}
}
