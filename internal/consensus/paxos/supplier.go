package paxos

import (
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

const (
	// FetchBytes is about how much of the committed log one reply should carry.
	FetchBytes = 4 << 20
	// PartBytes is about how much of a snapshot one reply carries, so that nothing waits long behind it on a link.
	PartBytes = 2 * state.ChunkBytes
	// CharterBytes is about how much of the lineage one reply carries. The asker's loop takes a fifth of a second to verify that.
	CharterBytes = 1 << 20

	pollFor  = fetchTimeout / 2 // how long a fetch waits at its source for a commit
	maxPolls = 1024
)

// A supplier answers other nodes' fetches.
type supplier struct {
	*env
	polls []poll // that wait for a commit
}

// A poll is another node's fetch, held back until there is something new to send.
type poll struct {
	from  ledger.Key
	fetch *Fetch
	until time.Duration
}

// onFetch replies at once, unless it is a poll and there is nothing new. Each node has one poll at most.
// A released node hears of no more revocations, so it sends every asker elsewhere.
func (s *supplier) onFetch(from ledger.Key, m *Fetch, dismissed bool) {
	s.polls = slices.DeleteFunc(s.polls, func(p poll) bool { return p.from == from })
	if dismissed || s.released(s.seat.Node) {
		s.send(new(Blocks), from)
		return
	}
	if m.Poll && m.From > s.chain.Height() && len(s.polls) < maxPolls {
		s.polls = append(s.polls, poll{from, m, s.now + pollFor})
		return
	}
	s.serve(from, m)
}

// answerPolls replies to the polls that have a commit to hear of, or have waited long enough.
func (s *supplier) answerPolls() {
	s.polls = slices.DeleteFunc(s.polls, func(p poll) bool {
		due := p.fetch.From <= s.chain.Height() || s.now >= p.until
		if due {
			s.serve(p.from, p.fetch)
		}
		return due
	})
}

// serve replies with committed blocks if the asker lacks any, and otherwise
// with the pending ones up to the block that it wants.
func (s *supplier) serve(to ledger.Key, m *Fetch) {
	ch := s.chain
	if m.From <= ch.Height() {
		s.out.Serve = append(s.out.Serve, Serve{
			to: to, from: m.From, after: m.After, far: ch.FarBehind(m.From), snapshot: ch.Snapshot(), lineage: s.Lineage, known: m.Known,
			have: m.Chunks,
		})
		return
	}
	reply := new(Blocks)
	pending, _ := ch.Path(m.Want)
	if len(pending) > 0 {
		reply.Charters = s.Lineage.Path(pending[len(pending)-1].Charter, ch.Committed().Round)
	}
	held := slices.IndexFunc(pending, func(l *chain.Pending) bool { return l.ID == m.Have })
	for _, l := range pending[held+1:] {
		reply.Pending = append(reply.Pending, l.Block)
	}
	s.send(reply, to)
}

// A Serve is a reply that still lacks its committed blocks. The core keeps none, so
// its caller must read them from the disk.
type Serve struct {
	to       ledger.Key
	from     ledger.Height
	after    ledger.Hash
	far      bool // the asker is so far behind that it should install the snapshot
	snapshot *state.Snapshot
	lineage  *ledger.Lineage
	known    ledger.Round
	have     state.ChunkIDs
}

// Asker returns the asker's committed block.
func (s Serve) Asker() (ledger.Height, ledger.Hash) { return s.from - 1, s.after }

// To returns the node that asked.
func (s Serve) To() ledger.Key { return s.to }

// Complete finishes the reply, given a way to read about so many bytes of the
// committed log. It does not touch the core, so it may run beside it.
func (s Serve) Complete(read func(from ledger.Height, maxBytes int) (*ledger.Span, error)) Envelope {
	var span *ledger.Span
	var snapshot *state.Snapshot
	if !s.far {
		span, _ = read(s.from, FetchBytes)
	}
	if span == nil && s.snapshot != nil && s.snapshot.Height > s.from {
		span, _ = read(s.snapshot.Height, 0) // each part comes with the checkpoint, so as little else as possible
		snapshot = s.snapshot.Part(s.have, PartBytes)
	}
	reply := new(Blocks) // an empty one sends the asker elsewhere
	if span != nil {
		reply = NewBlocks(s.lineage, s.known, snapshot, span)
	}
	return Envelope{[]ledger.Key{s.to}, reply}
}

// NewBlocks returns a span, by way of a snapshot unless that is nil, for a node that has the lineage up to
// the round known. If that node lacks more than a page of charters, it returns only the next page.
func NewBlocks(lineage *ledger.Lineage, known ledger.Round, snapshot *state.Snapshot, span *ledger.Span) *Blocks {
	charters, more := lineage.PageFor(&span.Blocks[0].Header, &span.Blocks[len(span.Blocks)-1].Header, known, CharterBytes)
	if more {
		return &Blocks{Charters: charters}
	}
	m := &Blocks{Charters: charters, Snapshot: snapshot, Certificate: span.Certificate}
	for _, b := range span.Blocks {
		m.Committed = append(m.Committed, &state.Block{Block: b})
	}
	return m
}

// Paged returns the round after which to ask for more charters, if the message was only a page of them and the lineage has
// taken it. Its last charter was not kept, since no block has named it yet, and so is asked for again.
func (m *Blocks) Paged(lineage *ledger.Lineage) (ledger.Round, bool) {
	if len(m.Charters) == 0 || len(m.Committed)+len(m.Pending) > 0 {
		return ledger.Round{}, false
	}
	kept := lineage.Charter(m.Charters[len(m.Charters)-1].Base.Charter)
	if kept == nil {
		return ledger.Round{}, false
	}
	return kept.Round, true
}
