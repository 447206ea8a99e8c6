package relay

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
	// whose primary parent is an acceptor ask only this often, and the rest get the same spans.
	quietPace = 80 * time.Millisecond
	busyPace  = 20 * time.Millisecond
	heavyPace = 10 * time.Millisecond // appends wait behind a span's bodies, so they should be few

	// These count the entries that the blocks list.
	busyBytesPerSecond  = 2 << 20
	heavyBytesPerSecond = 64 << 20

	// A span is sized to come within about spanTime. The usual wait is a mean over about usualSpans.
	spanTime   = 200 * time.Millisecond
	usualSpans = 4
	lateFactor = 2

	probeEvery = time.Second // by a node that wants no blocks
)

// rivalry says when each of the primary parent's rivals is asked too, which shows up a primary parent that
// has stalled, lags or holds them back: once when none has come for a while, and now and then in any case.
var rivalry = [...]struct{ quiet, every time.Duration }{
	{150 * time.Millisecond, time.Second},
	{750 * time.Millisecond, 2 * time.Second},
}

// A polling is a parent's part in sending spans.
type polling struct {
	asked    uint64        // the ID of the ask that it has yet to answer, or 0
	from     ledger.Height // of the last ask
	askedAt  time.Duration
	pacedTil time.Duration // it is not asked before then
	eager    bool          // a rival that is doing the primary parent's work, and is asked as often

	outrunSince time.Duration // since when only its rivals have sent any, or 0
}

// askSpans asks the primary parent and its rivals what comes next, and says when it should next be called.
func (f *follower) askSpans() (next time.Duration) {
	next = f.now + idleTick
	wanted := !f.config.NodeInfo.GatewayOnly
	for i, p := range f.polled {
		due := p.pacedTil
		switch {
		case p.asked != 0:
			continue
		case !f.proven(p):
		case !wanted:
			due = p.askedAt + probeEvery
		case i > 0 && !p.eager:
			due = p.askedAt + rivalry[i-1].every
			if quiet := f.grewAt + rivalry[i-1].quiet + lateFactor*f.usual; p.askedAt < quiet {
				due = min(due, quiet)
			}
		}
		if f.now < due {
			next = min(next, due)
			continue
		}
		a := ask{MaxBytes: f.spanBytes, Rival: i > 0}
		if wanted && f.proven(p) { // a probe is answered at once, and so soon shows whether it lives
			reached := f.reached()
			a.From, a.After = reached.Height+1, reached.Hash
		}
		if i == 0 {
			a.Heard = f.heard()
		}
		p.asked, p.from, p.askedAt, p.eager = f.ask(p, a), a.From, f.now, a.From == 0
	}
	return next
}

// onSpan takes blocks from any parent, even one that was given up on, for they are their own proof.
func (f *follower) onSpan(ctx context.Context, p *parent, answer *response) {
	prompt := answer.ID == p.asked
	if prompt {
		p.asked = 0
	}
	if len(answer.Blocks) == 0 && !f.takeCharters(ctx, p, answer) {
		if p.from > 0 {
			p.pacedTil = p.askedAt + quietPace // in case it does not wait
		}
	}
	if len(answer.Blocks) == 0 {
		return
	}
	grew, err := f.take(ctx, p, answer)
	if err != nil {
		f.known = ledger.Round{} // the charters so far may have been of another line
		f.leave(p, "it sent something wrong", "err", err)
		return
	}
	more := answer.Committed > answer.Certificate.Tip.Height
	if prompt {
		f.noteWait(f.now-p.askedAt, more)
	}
	if !more && !f.relayed(p) {
		p.pacedTil = f.now + pace(f.now-f.grewAt, answer.Blocks)
	}
	if grew || answer.Blocks[0].Height == p.from {
		p.outrunSince = 0
	}
	if !grew {
		return
	}
	f.grewAt = f.now
	if primary := f.primary(); primary != nil && p != primary {
		p.eager = more || primary.outrunSince > 0
		if primary.outrunSince == 0 {
			primary.outrunSince = f.now
		} else if f.now > primary.outrunSince+f.timeout() {
			f.leave(primary, "others send the blocks and it does not")
		}
	}
}

// takeCharters takes an answer that is only a page of a long lineage, and reports whether that got it further.
func (f *follower) takeCharters(ctx context.Context, p *parent, answer *response) bool {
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
func (f *follower) noteWait(wait time.Duration, more bool) {
	switch {
	case !more:
		wait = 0
	case wait > spanTime:
		f.spanBytes = max(f.spanBytes/2, leastSpanBytes)
	case wait < spanTime/2:
		f.spanBytes = min(f.spanBytes*2, mostSpanBytes)
	}
	f.usual += (wait - f.usual) / usualSpans
}

// pace returns how long to wait for the next span, given how long the last took to grow.
func pace(took time.Duration, blocks []*state.Block) time.Duration {
	bytes := 0
	for _, b := range blocks {
		bytes += b.Bytes()
	}
	switch bytesPerSecond := float64(bytes) / min(took, quietPace).Seconds(); {
	case bytesPerSecond > heavyBytesPerSecond:
		return heavyPace
	case bytesPerSecond > busyBytesPerSecond:
		return busyPace
	default:
		return quietPace
	}
}

var errAstray = errors.New("its blocks do not follow this node's")

// take gives the core the part of a span that is new here, and reports whether there was any.
func (f *follower) take(ctx context.Context, p *parent, answer *response) (grew bool, err error) {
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
	if f.taken = taken; err == nil && taken.Height < answer.Certificate.Tip.Height {
		err = errAstray
	}
	return err == nil, err
}
