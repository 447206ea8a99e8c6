package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// FetchBytes is about how much of the committed log one reply should carry.
	FetchBytes       = 4 << 20
	maxFetchCharters = 1024

	pollFor  = fetchTimeout / 2 // how long a fetch waits at its source for a commit
	maxPolls = 1024
)

// A poll is another node's fetch, held back until there is something new to send.
type poll struct {
	from  ledger.Key
	fetch *Fetch
	until time.Duration
}

// onFetch replies at once, unless it is a poll and there is nothing new. Each node has one poll at most.
func (c *Core) onFetch(from ledger.Key, m *Fetch) {
	f := &c.follow
	f.polls = slices.DeleteFunc(f.polls, func(p poll) bool { return p.from == from })
	if m.Poll && m.From > c.chain.committed.Height && len(f.polls) < maxPolls {
		f.polls = append(f.polls, poll{from, m, c.now + pollFor})
		return
	}
	c.serve(from, m)
}

// answerPolls replies to the polls that have a commit to hear of, or have waited long enough.
func (c *Core) answerPolls() {
	c.follow.polls = slices.DeleteFunc(c.follow.polls, func(p poll) bool {
		due := p.fetch.From <= c.chain.committed.Height || c.now >= p.until
		if due {
			c.serve(p.from, p.fetch)
		}
		return due
	})
}

// serve replies with committed blocks if the asker lacks any, and otherwise
// with the pending ones up to the block that it wants.
func (c *Core) serve(to ledger.Key, m *Fetch) {
	ch := &c.chain
	pending, _ := ch.path(m.Want)
	newest := ch.committed.Charter
	if len(pending) > 0 {
		newest = pending[len(pending)-1].Charter
	}
	reply := &Blocks{Charters: c.Lineage.Path(newest, m.Known)}
	switch {
	case len(reply.Charters) >= maxFetchCharters:
		reply.Charters = reply.Charters[:maxFetchCharters]
	case m.From <= ch.committed.Height:
		c.out.Serve = append(c.out.Serve, Serve{
			to: to, from: m.From, after: m.After, far: m.From < ch.installBelow, snapshot: ch.snapshot, reply: reply,
		})
		return
	default:
		held := slices.IndexFunc(pending, func(l *link) bool { return l.hash == m.Have })
		for _, l := range pending[held+1:] {
			reply.Pending = append(reply.Pending, l.Block)
		}
	}
	c.send(reply, to)
}

// A Serve is a reply that still lacks its committed blocks. The core keeps none, so
// its caller must read them from the disk.
type Serve struct {
	to       ledger.Key
	from     ledger.Height
	after    ledger.Hash
	far      bool // the asker is so far behind that it should install the snapshot
	snapshot *state.Snapshot
	reply    *Blocks
}

// Asker returns the asker's committed block.
func (s Serve) Asker() (ledger.Height, ledger.Hash) { return s.from - 1, s.after }

// Complete finishes the reply, given a way to read about FetchBytes of the
// committed log. It does not touch the core, so it may run beside it.
func (s Serve) Complete(read func(from ledger.Height) (*ledger.Span, error)) Envelope {
	var span *ledger.Span
	if !s.far {
		span, _ = read(s.from)
	}
	if span == nil && s.snapshot != nil && s.snapshot.Height > s.from {
		span, _ = read(s.snapshot.Height)
		s.reply.Snapshot = s.snapshot
	}
	if span == nil {
		s.reply.Snapshot = nil // an empty reply sends the asker elsewhere
	} else {
		s.reply.Certificate = span.Certificate
		for _, b := range span.Blocks {
			s.reply.Committed = append(s.reply.Committed, &state.Block{Block: b})
		}
	}
	return Envelope{[]ledger.Key{s.to}, s.reply}
}
