package relay

import (
	"context"
	"time"

	"example.com/kestrel/ledger"
)

const (
	// Every replica pays for each span: a certificate, some frames and a turn of its core. So those
	// whose primary parent is an acceptor ask only this often, and the rest get the same spans.
	quietPace = 80 * time.Millisecond
	busyPace  = 20 * time.Millisecond
	heavyPace = 10 * time.Millisecond // appends wait behind a span's blocks, so they should be few

	heavyBytesPerSecond = 64 << 20

	probeEvery = time.Second // by a node that wants no names
)

// rivalry says when each of the primary parent's rivals is asked for names too, which shows up a primary parent that
// has stalled, lags or holds them back: once when none has come for a while, and now and then in any case.
var rivalry = [...]struct{ quiet, every time.Duration }{
	{150 * time.Millisecond, time.Second},
	{750 * time.Millisecond, 2 * time.Second},
}

// A naming is a parent's part in naming spans.
type naming struct {
	asked    uint64        // the ID of the ask that it has yet to answer, or 0
	from     ledger.Height // of the last ask
	askedAt  time.Duration
	pacedTil time.Duration // it is not asked before then
	eager    bool          // a rival that is doing the primary parent's work, and is asked as often

	outrunSince time.Duration // since when only its rivals have named any, or 0
}

// askNames asks the primary parent and its rivals what comes next, and says when it should next be called.
func (f *follower) askNames() (next time.Duration) {
	next = f.now + idleTick
	wanted := !f.config.NodeInfo.GatewayOnly && !f.window.full()
	for i, p := range f.namers {
		due := p.pacedTil
		switch {
		case p.asked != 0:
			continue
		case !f.proven(p):
		case !wanted:
			due = p.askedAt + probeEvery
		case i > 0 && !p.eager:
			due = p.askedAt + rivalry[i-1].every
			if quiet := f.namedAt + rivalry[i-1].quiet; p.askedAt < quiet {
				due = min(due, quiet)
			}
		}
		if f.now < due {
			next = min(next, due)
			continue
		}
		a := ask{Stripe: uint8(f.stripe), Rival: i > 0}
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

// onNames takes names from any parent, even one that was given up on, for they are their own proof.
func (f *follower) onNames(ctx context.Context, p *parent, answer *response) {
	if answer.ID == p.asked {
		p.asked = 0
	}
	if len(answer.Commit.Proposals) == 0 {
		if p.from > 0 {
			p.pacedTil = p.askedAt + quietPace // in case it does not wait
		}
		return
	}
	s, err := f.newSpan(ctx, p, answer)
	if err != nil {
		f.leave(p, "it sent something wrong", "err", err)
		return
	}
	if !answer.More && !f.relayed(p) {
		p.pacedTil = f.now + pace(f.now-f.namedAt, answer.Bytes)
	}
	if s != nil || answer.Commit.Proposals[0].Height == p.from {
		p.outrunSince = 0
	}
	if s == nil {
		return
	}
	if !s.lacks() {
		f.noteWhole()
	}
	f.window.add(s)
	f.namedAt = f.now
	if primary := f.primary(); primary != nil && p != primary {
		p.eager = answer.More || primary.outrunSince > 0
		if primary.outrunSince == 0 {
			primary.outrunSince = f.now
		} else if f.now > primary.outrunSince+f.timeout() {
			f.leave(primary, "others name the blocks and it does not")
		}
	}
}

// pace returns how long to wait for the next span, given how long the last took to grow.
func pace(took time.Duration, bytes uint64) time.Duration {
	switch bytesPerSecond := float64(bytes) / min(took, quietPace).Seconds(); {
	case bytesPerSecond > heavyBytesPerSecond:
		return heavyPace
	case bytesPerSecond*quietPace.Seconds() > wholeBytes: // at the quiet pace it would be striped
		return busyPace
	default:
		return quietPace
	}
}

// newSpan checks what a parent has named, and returns the part that is new here, or nil.
func (f *follower) newSpan(ctx context.Context, p *parent, answer *response) (*span, error) {
	commit, reached := answer.Commit, f.reached()
	if len(answer.Charters) > 0 {
		if err := f.config.Teach(ctx, answer.Charters, commit.Proposals); err != nil {
			return nil, err
		}
	}
	if err := f.config.Lineage.CheckCommit(&commit); err != nil {
		return nil, err
	}
	last := commit.Certificate.Tip.Height
	s := &span{Commit: commit, from: p.key, namedAt: f.now, bytes: int(min(answer.Bytes, maxWindowBytes))}
	switch {
	case last <= reached.Height || f.config.NodeInfo.GatewayOnly:
		return nil, nil
	case s.has(reached.Height + 1):
		if s.Proposals = s.Proposals[reached.Height+1-s.first():]; reached.Height > 0 && s.Proposals[0].Parent != reached.Hash {
			return nil, errAstray
		}
	case answer.Snapshot != nil:
		s.snapshot = answer.Snapshot
	default:
		return nil, nil // it may follow spans that have been dropped since
	}
	s.blocks = make([]*block, len(s.Proposals))
	for _, b := range answer.Blocks {
		if !s.has(b.Height) {
			continue
		}
		if _, err := s.put(&block{Block: b}); err != nil {
			return nil, err
		}
	}
	return s, nil
}
