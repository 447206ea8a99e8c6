package follow

import (
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	pollFor = 500 * time.Millisecond // how long an ask waits for what it wants

	// On a busy log an ask is a stream, which lasts for streamFor. If each span waited for its own ask,
	// spans would grow with the round trip, and their bodies would come in bursts that appends queue behind.
	streamFor = time.Second
	// Every replica pays for each span, so an acceptor sends one in each streamEvery. Replicas pass them on as they come.
	streamEvery = 15 * time.Millisecond

	// These bound one span of outlines, which passes the bound only to reach a certificate.
	leastSpanBytes = 64 << 10
	mostSpanBytes  = 4 << 20
)

// answer answers one ask, with as many responses as it takes.
func (r *Relay) answer(to *spanAsker, a *spanAsk, refused bool) {
	for until := time.Now().Add(streamFor); ; {
		a.Stream = a.Stream && time.Now().Before(until)
		sent := r.respond(to, a, refused)
		if sent == nil || !sent.More {
			return
		}
		tip := sent.Certificate.Tip
		a = &spanAsk{ID: a.ID, Known: tip.Round, From: tip.Height + 1, After: tip.Hash, MaxBytes: a.MaxBytes, Stream: true}
		if !r.status.Load().Relayed {
			time.Sleep(streamEvery)
		}
	}
}

// respond sends one response, and charges the asker for it. It returns nil if the relay has stopped.
func (r *Relay) respond(to *spanAsker, a *spanAsk, refused bool) *spanReply {
	p := &spanReply{ID: a.ID, Refused: refused}
	waited := !refused && a.From > 0 && r.await(a.From)
	to.turn <- struct{}{}
	defer func() { <-to.turn }()
	if !r.budget.Await(to.key, r.stopped) {
		return nil
	}
	status := r.status.Load() // first, so that a span that stops short of its height was cut short
	if waited {
		r.fill(p, a)
	}
	if r.config.Scoped != nil && r.config.Scoped(to.key) {
		for i, b := range p.Blocks {
			p.Blocks[i] = &state.Block{Block: b.Outline()} // on a quiet log, bodies ride in their blocks
		}
	}
	p.Committed = status.Committed.Height
	p.Leader = status.Leader
	p.HealthyThrough = status.HealthyThrough
	if a.NodeInfo != nil || a.Known.Less(status.Committed.Round) {
		p.Acceptors = Contacts(status.Membership)
	}
	if a.NodeInfo != nil {
		p.Admitted = status.Membership.Has(*a.NodeInfo)
	}
	// A child that is behind asks for each span, so that its link and its disk set the pace.
	p.More = a.Stream && len(p.Blocks) > 0 && p.Snapshot == nil && p.Certificate.Tip.Height >= p.Committed
	frame := p.frame()
	r.budget.Charge(to.key, max(len(frame), leastAnswerBytes))
	r.config.Send(to.key, frame)
	return p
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
func (r *Relay) fill(p *spanReply, a *spanAsk) {
	status := r.status.Load()
	canInstall := status.Snapshot != nil && status.Snapshot.Height > a.From
	var span *ledger.Span
	if !canInstall || a.NodeInfo == nil && status.Committed.Height-a.From <= maxBehindBlocks {
		span = r.read(a.From, int(min(a.MaxBytes, mostSpanBytes)))
	}
	if span == nil && canInstall && !r.config.Differs(a.From-1, a.After) { // a snapshot install must not cross a fork
		span = r.read(status.Snapshot.Height, 0)
		p.Snapshot = status.Snapshot.Part(a.Chunks, int(min(a.MaxBytes, paxos.PartBytes)))
	}
	if span == nil {
		p.Snapshot = nil
		p.Refused = true
		return
	}
	m := paxos.NewBlocks(r.config.Lineage, a.Known, p.Snapshot, span)
	p.Charters = m.Charters
	p.Snapshot = m.Snapshot
	p.Blocks = m.Committed
	p.Certificate = m.Certificate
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
