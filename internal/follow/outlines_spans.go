package follow

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// Every replica pays for each span: a certificate, some frames and a turn of its core. So those
	// whose primary parent is an acceptor ask a quiet log only this often, and the rest get the same spans.
	quietPace = 40 * time.Millisecond

	// Above this many bytes of entries a second, the log is busy, and spans are streamed.
	// A span is taken to have grown within busyWithin, so that a rest before it does not hide a burst.
	busyBytesPerSecond = 2 << 20
	busyWithin         = 2 * quietPace

	// A span is sized to come within about spanTime. The usual wait is a mean over about usualSpans.
	spanTime   = 200 * time.Millisecond
	usualSpans = 4
	lateFactor = 2

	newsEvery = wordLife / 2 // by a node that wants no blocks

	hedgeAfter = 150 * time.Millisecond // with no span: about twice quietPace and a round trip
	hedgeEvery = time.Second            // in any case, since a parent that holds spans back is not silent
)

// hedging says when each of the primary parent's hedges is asked too, which shows up a primary parent that
// has stalled, lags or holds them back: once when none has come for a while, and now and then in any case.
var hedging = [...]struct{ quiet, every time.Duration }{
	{hedgeAfter, hedgeEvery},
	{5 * hedgeAfter, 2 * hedgeEvery},
}

// A polling is a parent's part in sending spans.
type polling struct {
	asked    uint64        // the ID of the ask that it has yet to answer, or 0
	from     ledger.Height // of the last ask
	askedAt  time.Duration
	pacedTil time.Duration // it is not asked before then
	eager    bool          // a hedge that is doing the primary parent's work, and is asked as often

	outrunSince time.Duration // since when only its hedges have sent any, or 0
}

// askSpans asks the primary parent and its hedges what comes next, and says when it should next be called.
func (f *spanFollower) askSpans() (next time.Duration) {
	next = f.now + idleTick
	wanted := !f.config.NodeInfo.GatewayOnly
	for i, p := range f.polled {
		due := p.pacedTil
		switch {
		case p.asked != 0:
			continue
		case !f.proven(p): // it is sent a probe, as soon as its pace allows
		case !wanted:
			due = p.askedAt + newsEvery
		case i > 0 && !p.eager:
			due = p.askedAt + hedging[i-1].every
			if quiet := f.grewAt + hedging[i-1].quiet + lateFactor*f.usual; p.askedAt < quiet {
				due = min(due, quiet)
			}
		}
		if f.now < due {
			next = min(next, due)
			continue
		}
		a := spanAsk{MaxBytes: f.spanBytes, Hedge: i > 0}
		if wanted && f.proven(p) { // a probe is answered at once, and so soon shows whether it lives
			reached := f.reached()
			a.From = reached.Height + 1
			a.After = reached.Hash
			a.Chunks = f.collecting.Have
			a.Stream = i == 0 && f.busy && !f.unplaced()
		}
		if i == 0 {
			a.Heard = f.heard()
		}
		p.asked = f.ask(p, a)
		p.from = a.From
		p.askedAt = f.now
		p.eager = a.From == 0
	}
	return next
}

// onSpan takes blocks from any parent, even one that was given up on, for they are their own proof.
func (f *spanFollower) onSpan(ctx context.Context, p *parent, answer *spanReply) {
	prompt := answer.ID == p.asked // it answers the ask that is open, and not one that was given up on
	if prompt && !answer.More {
		p.asked = 0
	}
	if len(answer.Blocks) == 0 {
		if !f.takeCharters(ctx, p, answer) && p.from > 0 {
			p.pacedTil = p.askedAt + quietPace // in case the parent answers at once when it has nothing
		}
		return
	}
	grew, err := f.take(ctx, p, answer)
	if err != nil {
		f.known = ledger.Round{} // the charters so far may have been of another line
		f.leaveLiar(p, err)
		return
	}
	p.astray = p.astray && !grew
	// This node is behind if the parent has more to give now. answer.More says only that a stream goes on.
	behind := answer.Committed > answer.Certificate.Tip.Height || grew && len(f.collecting.Have) > 0
	if prompt {
		f.noteWait(f.now-p.askedAt, behind)
	}
	if grew {
		f.busy = !behind && isBusy(f.now-f.grewAt, answer.Blocks)
	}
	if !behind && !f.busy && !f.relayed(p) {
		p.pacedTil = f.now + quietPace
	}
	if grew || answer.Blocks[0].Height == p.from {
		p.outrunSince = 0
	}
	if prompt && answer.More { // as if the next span had been asked for now
		p.from = answer.Certificate.Tip.Height + 1
		p.askedAt = f.now
	}
	if !grew {
		return
	}
	f.grewAt = f.now
	if primary := f.primary(); primary != nil && p != primary {
		p.eager = behind || primary.outrunSince > 0
		if primary.outrunSince == 0 {
			primary.outrunSince = f.now
		} else if f.now > primary.outrunSince+f.timeout() {
			f.leave(primary, "others send the blocks and it does not")
		}
	}
}

// takeCharters takes an answer that is only a page of a long lineage, and reports whether that got it further.
func (f *spanFollower) takeCharters(ctx context.Context, p *parent, answer *spanReply) bool {
	if len(answer.Charters) == 0 || f.config.NodeInfo.GatewayOnly {
		return false
	}
	page := &paxos.Blocks{Charters: answer.Charters}
	_, _ = f.config.Take(ctx, p.key, page) // Paged tells whether they were kept
	known, ok := page.Paged(f.config.Lineage)
	if !ok {
		f.known = ledger.Round{}
	} else if f.known.Less(known) {
		f.known = known
		return true
	}
	return false
}

// noteWait sizes spans to the link. Only an answer that left blocks behind shows how fast the link is.
func (f *spanFollower) noteWait(wait time.Duration, behind bool) {
	switch {
	case !behind:
		wait = 0
	case wait > spanTime:
		f.spanBytes = max(f.spanBytes/2, leastSpanBytes)
	case wait < spanTime/2:
		f.spanBytes = min(f.spanBytes*2, mostSpanBytes)
	}
	f.usual += (wait - f.usual) / usualSpans
}

// isBusy reports whether the log is busy, given how long a span took to grow.
func isBusy(took time.Duration, blocks []*state.Block) bool {
	bytes := 0
	for _, b := range blocks {
		bytes += b.Bytes()
	}
	return float64(bytes) > busyBytesPerSecond*min(took, busyWithin).Seconds()
}

var errAstray = errors.New("its blocks do not follow this node's")

// take gives the core the part of a span that is new here, and reports whether there was any.
func (f *spanFollower) take(ctx context.Context, p *parent, answer *spanReply) (grew bool, err error) {
	reached := f.reached().Height
	blocks := &paxos.Blocks{Charters: answer.Charters, Committed: answer.Blocks, Certificate: answer.Certificate}
	switch next := slices.IndexFunc(answer.Blocks, func(b *state.Block) bool { return b.Height == reached+1 }); {
	case answer.Certificate.Tip.Height <= reached || f.config.NodeInfo.GatewayOnly:
		return false, nil
	case next >= 0:
		blocks.Committed = answer.Blocks[next:]
	case answer.Snapshot != nil:
		blocks.Snapshot = answer.Snapshot
	default:
		return false, errAstray
	}
	taken, err := f.config.Take(ctx, p.key, blocks)
	if ctx.Err() != nil {
		return false, nil
	}
	f.taken = taken
	gainsBefore := f.collecting.Gains
	if blocks.Snapshot != nil || len(f.collecting.Have) > 0 {
		f.collecting = *f.config.Collecting()
	}
	switch {
	case err != nil:
		return false, err
	case taken.Height >= answer.Certificate.Tip.Height:
		return true, nil
	case blocks.Snapshot == nil:
		return false, errAstray
	}
	f.known = answer.Blocks[0].Round // the next part needs none of these charters
	return f.collecting.Gains > gainsBefore, nil
}
