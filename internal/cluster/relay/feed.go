package relay

import (
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	pollFor = 500 * time.Millisecond // how long an ask waits for what it wants

	spanBytes  = 16 << 20  // about the most in one span
	wholeBytes = 128 << 10 // a smaller span is not worth striping

	// A child further behind than this installs a snapshot, and backfills at leisure.
	maxBehindBlocks = 1 << 13
)

func (r *Relay) answer(to *asker, a *ask, refused bool) {
	p := &response{ID: a.ID}
	switch {
	case len(a.Heights) > 0:
		if p.Lacks = refused || r.outpaced(a.Heights[0]) || !r.sendBlocks(to, a.Heights); !p.Lacks {
			return
		}
	case refused, a.From > 0 && r.outpaced(a.From-1):
		p.Refused = true
	case a.From > 0:
		r.name(p, to, a)
	}
	status := r.status.Load()
	p.Committed, p.Leader, p.HealthyThrough = status.Committed.Height, status.Leader, status.HealthyThrough
	if a.NodeInfo != nil || a.Known.Less(status.Committed.Round) {
		p.Acceptors = Contacts(status.Membership)
	}
	if a.NodeInfo != nil {
		p.Admitted = status.Membership.Has(*a.NodeInfo)
	}
	r.config.Send(to.key, p.frame())
}

// outpaced reports whether a child has heard of a block that this node's own core or disk keeps
// it from asking for. That is not soon cured, so the child is told at once to go elsewhere.
func (r *Relay) outpaced(h ledger.Height) bool { return h > r.reached().Height && r.window.clogged() }

// await reports whether ready came true within pollFor.
func (r *Relay) await(ready func() bool) bool {
	late := time.NewTimer(pollFor)
	defer late.Stop()
	return r.window.await(r.stopped, late.C, ready)
}

func (r *Relay) committed(h ledger.Height) bool { return h <= r.status.Load().Committed.Height }

// sendBlocks sends each block as soon as this node has it, and reports whether it sent all.
func (r *Relay) sendBlocks(to *asker, heights []ledger.Height) bool {
	for _, h := range heights {
		var b *block
		for sent := to.sent.Load(); !r.await(func() bool { b = r.window.block(h); return b != nil || r.committed(h) }); {
			if to.sent.Load() == sent {
				return false
			}
			sent = to.sent.Load() // earlier blocks are flowing, and its turn will come
		}
		if b == nil {
			done := r.takeTurn(to)
			read, err := r.config.ReadBlock(h)
			if done(); err != nil {
				return false
			}
			b = &block{Block: &state.Block{Block: read}}
		}
		r.config.SendStripe(to.key, b.frame())
		to.sent.Add(1)
	}
	return true
}

// name names the next span once there is one, and puts in its blocks too if it is small.
func (r *Relay) name(p *response, to *asker, a *ask) {
	var s *span
	if !r.await(func() bool { s = r.window.join(a.From, spanBytes); return s != nil || r.committed(a.From) }) {
		return
	}
	status := r.status.Load()
	canInstall := status.Snapshot != nil && status.Snapshot.Height > a.From
	if s == nil && (!canInstall || a.NodeInfo == nil && status.Committed.Height-a.From <= maxBehindBlocks) {
		s = r.read(to, a.From, spanBytes)
	}
	if s == nil && canInstall && !r.config.Differs(a.From-1, a.After) { // a snapshot install must not cross a fork
		s, p.Snapshot = r.read(to, status.Snapshot.Height, wholeBytes), status.Snapshot
	}
	if s == nil {
		p.Snapshot, p.Refused = nil, true
		return
	}
	last := &s.Proposals[len(s.Proposals)-1]
	p.Commit, p.Bytes, p.More = s.Commit, uint64(s.bytes), r.reached().Height > last.Height
	p.Charters = r.config.Lineage.Path(last.Charter, a.Known)
	// The child's other parents may have skipped further, and so lack the blocks of this snapshot.
	if (s.bytes <= wholeBytes || p.Snapshot != nil) && !s.lacks() {
		for _, b := range s.blocks {
			p.Blocks = append(p.Blocks, b.Block)
		}
	}
}

// read returns committed blocks, or nil.
func (r *Relay) read(to *asker, from ledger.Height, maxBytes int) *span {
	defer r.takeTurn(to)()
	read, err := r.config.Read(from, maxBytes)
	if err != nil {
		return nil
	}
	s := &span{Commit: read.Commit(0), bytes: ledger.Size(read)}
	for _, b := range read.Blocks {
		s.blocks = append(s.blocks, &block{Block: &state.Block{Block: b}})
	}
	return s
}

// takeTurn waits until the disk may be read for the asker.
func (r *Relay) takeTurn(to *asker) (done func()) {
	to.turn <- struct{}{}
	r.reading <- struct{}{}
	return func() { _, _ = <-r.reading, <-to.turn }
}
