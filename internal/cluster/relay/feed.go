package relay

import (
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

const (
	pollFor = 500 * time.Millisecond // how long an ask waits for what it wants

	// These bound one span of outlines, which passes the bound only to reach a certificate.
	leastSpanBytes = 64 << 10
	mostSpanBytes  = 4 << 20

	// A child further behind than this installs a snapshot, and backfills at leisure.
	maxBehindBlocks = 1 << 13
)

// answer answers one ask, and charges the asker for it.
func (r *Relay) answer(to *asker, a *ask, refused bool) {
	p := &response{ID: a.ID, Refused: refused}
	waited := !refused && a.From > 0 && r.await(a.From)
	to.turn <- struct{}{}
	defer func() { <-to.turn }()
	if !r.budget.Await(to.key, r.stopped) {
		return
	}
	status := r.status.Load() // first, so that a span that stops short of its height was cut short
	if waited {
		r.fill(p, a)
	}
	p.Committed, p.Leader, p.HealthyThrough = status.Committed.Height, status.Leader, status.HealthyThrough
	if a.NodeInfo != nil || a.Known.Less(status.Committed.Round) {
		p.Acceptors = Contacts(status.Membership)
	}
	if a.NodeInfo != nil {
		p.Admitted = status.Membership.Has(*a.NodeInfo)
	}
	frame := p.frame()
	r.budget.Charge(to.key, max(len(frame), leastAnswerBytes))
	r.config.Send(to.key, frame)
}

// await reports whether the height was committed here within pollFor.
func (r *Relay) await(h ledger.Height) bool {
	late := time.NewTimer(pollFor)
	defer late.Stop()
	for {
		grown := *r.grown.Load()
		if h <= r.status.Load().Committed.Height {
			return true
		}
		select {
		case <-grown:
		case <-late.C:
			return false
		case <-r.stopped:
			return false
		}
	}
}

// fill puts the next span in a response.
func (r *Relay) fill(p *response, a *ask) {
	status := r.status.Load()
	canInstall := status.Snapshot != nil && status.Snapshot.Height > a.From
	var span *ledger.Span
	if !canInstall || a.NodeInfo == nil && status.Committed.Height-a.From <= maxBehindBlocks {
		span = r.read(a.From, int(min(a.MaxBytes, mostSpanBytes)))
	}
	if span == nil && canInstall && !r.config.Differs(a.From-1, a.After) { // a snapshot install must not cross a fork
		span, p.Snapshot = r.read(status.Snapshot.Height, leastSpanBytes), status.Snapshot
	}
	if span == nil {
		p.Snapshot, p.Refused = nil, true
		return
	}
	m := paxos.NewBlocks(r.config.Lineage, a.Known, p.Snapshot, span)
	p.Charters, p.Snapshot, p.Blocks, p.Certificate = m.Charters, m.Snapshot, m.Committed, m.Certificate
}

// read returns committed outlines, or nil.
func (r *Relay) read(from ledger.Height, maxBytes int) *ledger.Span {
	r.reading <- struct{}{}
	defer func() { <-r.reading }()
	span, err := r.config.Read(from, maxBytes)
	if err != nil {
		return nil
	}
	return span
}
