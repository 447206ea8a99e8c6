package relay

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/state"
	"example.com/kestrel/ledger"
)

// A stripe is consecutive blocks of a span, to be had from one parent.
type stripe struct {
	from, through ledger.Height

	of      *parent // nil until it is asked for
	askedAt time.Duration
	asks    int
}

// cut divides what the span lacks into stripes with about as many entries each.
func (s *span) cut() {
	proposals := s.Commit.Proposals
	var total, done uint64
	for i := range proposals {
		total += weight(&proposals[i])
	}
	for i := range proposals {
		p := &proposals[i]
		if n := len(s.stripes); n == 0 || n < stripes && (done+weight(p)/2)*stripes > total*uint64(n) {
			s.stripes = append(s.stripes, &stripe{from: p.Height})
		}
		s.stripes[len(s.stripes)-1].through, done = p.Height, done+weight(p)
	}
	s.stripes = slices.DeleteFunc(s.stripes, s.has)
}

// weight is a block's share of a span. It is never 0, so that empty blocks are shared out too.
func weight(p *ledger.Proposal) uint64 { return p.Count + 1 }

func (s *span) has(st *stripe) bool {
	first := s.Commit.Proposals[0].Height
	return !slices.Contains(s.blocks[st.from-first:st.through-first+1], nil)
}

// askStripes asks for each new stripe, and asks again for any that is late. In
// the end the guide must send it, for only the guide has said that it exists.
func (f *follower) askStripes() {
	guide := f.parents[0]
	for _, s := range f.spans {
		for _, st := range s.stripes {
			switch {
			case !slices.Contains(f.parents, st.of):
				f.askStripe(st, f.leastBusy(f.parents))
			case st.of != guide:
				if f.late(st, guide) {
					st.of.lateSince = cmp.Or(st.of.lateSince, f.now)
					f.askStripe(st, guide)
				}
			case f.waited(st) > f.patience:
				f.leave(guide, "it does not send the blocks that it named")
				f.expect(f.patience * 3 / 2)
				return
			case st.asks == 1:
				if other := f.leastBusy(f.parents[1:]); other != guide && f.late(st, other) {
					f.askStripe(st, other)
				}
			}
		}
	}
}

// waited counts from when the stripe's turn came, for a parent sends one thing at a time.
func (f *follower) waited(st *stripe) time.Duration { return f.now - max(st.askedAt, st.of.usefulAt) }

// late reports whether to ask another parent. One with nothing to send is asked
// sooner: as soon as the wait is well beyond the usual.
func (f *follower) late(st *stripe, other *parent) bool {
	waited := f.waited(st)
	return waited > f.patience/4 || waited > max(3*f.usual, f.patience/16) && f.owed(other) == 0
}

func (f *follower) askStripe(st *stripe, of *parent) {
	f.ask(of, ask{From: st.from, Through: st.through})
	st.of, st.askedAt, st.asks, of.lastStripe = of, f.now, st.asks+1, f.lastID
}

func (f *follower) owed(p *parent) (stripes int) {
	for _, s := range f.spans {
		for _, st := range s.stripes {
			if st.of == p {
				stripes++
			}
		}
	}
	return stripes
}

// leastBusy picks the parent that owes the fewest stripes, or else the guide. Equals take
// turns, so sound parents share the log evenly, and a slow one is given only what it can send.
func (f *follower) leastBusy(among []*parent) *parent {
	fit := slices.DeleteFunc(slices.Clone(among), func(p *parent) bool {
		return !p.proven || p.staleSince > 0 && p != f.parents[0] || p.lateSince > 0 && p.owesSince > 0 // one that was late gets one at a time
	})
	if len(fit) == 0 {
		return f.parents[0]
	}
	return slices.MinFunc(fit, func(a, b *parent) int { return cmp.Or(f.owed(a)-f.owed(b), cmp.Compare(a.lastStripe, b.lastStripe)) })
}

// onStripe takes blocks from any parent, even one that was given up on.
func (f *follower) onStripe(from *parent, blocks []*state.Block) {
	for _, s := range f.spans {
		if s.add(blocks) {
			s.stripes, from.usefulAt, from.lateSince = slices.DeleteFunc(s.stripes, s.has), f.now, 0
		}
	}
}
