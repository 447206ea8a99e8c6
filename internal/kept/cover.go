package kept

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A JSON or HL7 caller keeps no commit. Whoever answers it does, but on one disk. So before the answer, a block must be covered:
// a node of another hospital has signed that the block, or a descendant, is on its disk. Evidence of a fork then outlives either disk.
//
// Only a round's leader gathers certificates, so only that leader can show a block and drop it. Its hospital's head does not count,
// unless the log is going on with no third hospital (cover_third.go).

const (
	// coverTimeout bounds the search for one cover. A later caller begins another.
	coverTimeout = 10 * time.Second
	// coverHedge is how long one node has before the next is asked too.
	coverHedge = 150 * time.Millisecond
	// keepToSource is how long the node that last gave a cover is asked first.
	keepToSource = 10 * time.Second
	// settledAfter is how much older than a covered block another must be, to need no cover of its own.
	// The headers that would link the two may be only in the archive, which an order must not wait for.
	settledAfter = 10 * time.Second
	// maxCovered is about a minute of a busy log's blocks.
	maxCovered = 8 << 10
)

// ErrUncovered reports that a block is not yet known to be on a second hospital's disk.
var ErrUncovered = errors.New("no second hospital has signed that it has the entries' block")

// A CoverSource is a node that can be asked for signed heads.
type CoverSource struct {
	Key  ledger.Key
	Head func(context.Context, *api.HeadRequest) (*api.HeadResponse, error)
}

// CoverConfig is what a [Cover] needs of its holder.
type CoverConfig struct {
	Life     context.Context // of the searches, which end with it
	Lineage  *ledger.Lineage
	Hospital string                 // the holder's
	Charter  func() *ledger.Charter // the latest that is verified
	Barred   func(ledger.Key) bool
	Sources  func() []CoverSource // best first
}

// A Cover gets blocks covered. Callers that wait for one block share one call. It is safe for concurrent use.
type Cover struct {
	config CoverConfig
	// thirdLacks is nil unless every third hospital is away. It then has the last blocks that were covered without one.
	thirdLacks atomic.Pointer[[]*ledger.Header]

	mu       sync.Mutex
	covered  map[ledger.Hash]bool
	searches map[ledger.Hash]*search // by each block that is sought
	highest  ledger.Header           // that is covered; zero at first
	source   ledger.Key              // that last gave a cover
	sourceAt time.Time               // when it became the source
}

type search struct {
	done chan struct{}
	err  error // set before done is closed
}

// NewCover returns a Cover that knows of no covered block.
func NewCover(config CoverConfig) *Cover {
	return &Cover{config: config, covered: map[ledger.Hash]bool{}, searches: map[ledger.Hash]*search{}}
}

// Highest returns the highest block that it has had covered.
func (c *Cover) Highest() ledger.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.highest
}

// Lacking returns those of some verified blocks that have yet to be covered.
func (c *Cover) Lacking(blocks ...*ledger.Header) []*ledger.Header {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lacking(blocks)
}

// lacking needs the lock. A block of an earlier era is believed only with a descent from the latest, so it needs no cover.
func (c *Cover) lacking(blocks []*ledger.Header) []*ledger.Header {
	era := c.config.Lineage.Latest()
	return slices.DeleteFunc(slices.Clone(blocks), func(h *ledger.Header) bool {
		return h.Round.Generation.Era() < era || c.covered[h.Hash()] || c.settledBy(h, &c.highest)
	})
}

// settledBy reports whether a block is far below a covered one, on the same branch.
// To drop a certified block takes a new round that begins below it, so the charters show that, with no headers.
func (c *Cover) settledBy(block, covered *ledger.Header) bool {
	sameEra := block.Round.Generation.Era() == covered.Round.Generation.Era()
	farBelow := block.Height < covered.Height && block.Time+uint64(settledAfter.Milliseconds()) < covered.Time
	return sameEra && farBelow && !c.config.Lineage.Diverge(block, covered)
}

// Begin starts to have verified blocks covered, so that the holder can sync its own disk meanwhile. It returns the wait for that.
// The search outlasts any one wait, for the sake of other callers.
func (c *Cover) Begin(blocks ...*ledger.Header) (wait func(context.Context) error) {
	if len(blocks) == 0 || c.seatsAt(blocks).ownIsMajority() {
		return func(context.Context) error { return nil }
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	own := &search{done: make(chan struct{})}
	var sought []*ledger.Header
	var awaited []*search
	for _, h := range c.lacking(blocks) {
		hash := h.Hash()
		if c.searches[hash] == nil {
			c.searches[hash] = own
			sought = append(sought, new(*h))
		}
		awaited = append(awaited, c.searches[hash])
	}
	if len(sought) > 0 {
		go c.run(own, sought)
	}
	return func(ctx context.Context) error {
		for _, s := range awaited {
			select {
			case <-s.done:
			case <-ctx.Done():
				return fmt.Errorf("%w: %w", ErrUncovered, context.Cause(ctx))
			}
			if s.err != nil {
				return s.err
			}
		}
		return nil
	}
}

func (c *Cover) run(s *search, blocks []*ledger.Header) {
	ctx, cancel := context.WithTimeout(c.config.Life, coverTimeout)
	defer cancel()
	backoff := pace.NewBackoff(pace.FirstRetry, pace.SlowestRetry)
	for left := blocks; len(left) > 0 && s.err == nil; {
		found, err := c.fetch(ctx, left[:min(len(left), api.MaxSeenHeaders)])
		c.note(found)
		left = c.Lacking(left...)
		if len(left) > 0 && err != nil && !await.Sleep(ctx, backoff.Next()) {
			s.err = err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range blocks {
		delete(c.searches, h.Hash())
	}
	close(s.done)
}

// A finding is an answer that covers some blocks.
type finding struct {
	proof   *api.HeadResponse // only its heads and its descent
	linked  []*ledger.Header  // that a head descends from
	settled []*ledger.Header  // that are far below it
}

// Relay returns the proof that one of another holder's blocks is covered. Those are unverified, so it notes nothing.
func (c *Cover) Relay(ctx context.Context, blocks []*ledger.Header) (*api.HeadResponse, error) {
	found, err := c.fetch(ctx, blocks)
	return found.proof, err
}

// fetchAmong asks each source at most once, and returns the first answer that covers one of the blocks.
func (c *Cover) fetchAmong(ctx context.Context, seats seats, blocks []*ledger.Header) (none finding, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	thirds := seats.awaitedThirds()
	tries := ask.NewHedged[ledger.Key, finding]()
	defer tries.End()
	last := errors.New("none has answered")
	for unasked := c.ordered(seats); len(unasked) > 0 || tries.Open() > 0; {
		var next <-chan time.Time
		if len(unasked) > 0 {
			source := unasked[0]
			unasked = unasked[1:]
			next = time.After(coverHedge)
			tries.Try(ctx, source.Key, func(ctx context.Context) (finding, error) { return c.askAt(ctx, source, seats, blocks) })
		}
		select {
		case <-ctx.Done():
			return none, fmt.Errorf("%w (%s)", ErrUncovered, last.Error())
		case <-next:
		case reply := <-tries.Replies():
			tries.Settle(reply)
			if reply.Err == nil {
				c.keepTo(reply.From)
				return reply.Value, nil
			}
			last = reply.Err
			if thirds[reply.From] && unreachable(last) {
				delete(thirds, reply.From)
				if len(thirds) == 0 {
					return none, fmt.Errorf("%w: %w", ErrUncovered, errThirdsDown)
				}
			}
		}
	}
	return none, fmt.Errorf("%w (%s)", ErrUncovered, last.Error()) // the node's code is not the outcome of the caller's call
}

// ordered lists the sources: first the last to give a cover, and last those whose own heads would not count, or that are away.
func (c *Cover) ordered(seats seats) []CoverSource {
	sources := c.config.Sources()
	var away map[ledger.Key]bool
	if seats.thirdAway {
		away = seats.thirds(seats.leader)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	place := func(s CoverSource) int {
		switch hospital := seats.hospitals[s.Key]; {
		case hospital != seats.own && seats.distrusts(hospital, seats.leader):
			return 2
		case away[s.Key]:
			return 3
		case s.Key == c.source && time.Since(c.sourceAt) < keepToSource:
			return 0
		}
		return 1
	}
	slices.SortStableFunc(sources, func(a, b CoverSource) int { return cmp.Compare(place(a), place(b)) })
	return sources
}

func (c *Cover) keepTo(source ledger.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if source != c.source || time.Since(c.sourceAt) >= keepToSource {
		c.source, c.sourceAt = source, time.Now()
	}
}

// askAt makes a second call if the first gives no cover. The node then draws another hospital's head, which it must
// if it leads and is the only one in reach. A node of an earlier release waits only for that call.
func (c *Cover) askAt(ctx context.Context, source CoverSource, seats seats, blocks []*ledger.Header) (none finding, _ error) {
	var seen [][]byte
	for _, h := range blocks {
		seen = append(seen, ledger.Marshal(h))
	}
	for _, confirm := range []api.Confirm{api.Confirm_CONFIRM_ELSEWHERE, api.Confirm_CONFIRM_SOON} {
		res, err := source.Head(ctx, &api.HeadRequest{Seen: seen, Confirm: confirm})
		if connect.IsWireError(err) && confirm == api.Confirm_CONFIRM_ELSEWHERE { // it could pass the call on to no one
			continue
		} else if err != nil {
			return none, err
		} else if len(res.GetExhibit()) > 0 { // the holder's own confirmations judge that
			return none, errors.New("a node has other blocks, or has halted")
		}
		proof := &api.HeadResponse{Heads: res.GetHeads()[:min(len(res.GetHeads()), 2)], Descent: res.GetDescent()}
		var head ledger.Commit // it is not believed: only its headers are used, as links
		if ledger.Unmarshal(res.GetCommit(), &head) == nil {
			for i := range head.Proposals {
				proof.Descent = append(proof.Descent, ledger.Marshal(&head.Proposals[i].Header))
			}
		}
		if found, ok := c.judge(proof, seats, blocks); ok {
			return found, nil
		}
	}
	return none, errors.New("a node that was asked has yet to sync it")
}

// judge finds which of the blocks a proof covers, if any.
func (c *Cover) judge(proof *api.HeadResponse, seats seats, blocks []*ledger.Header) (none finding, ok bool) {
	sample := &Sample{Headers: ledger.Headers{}}
	for _, h := range blocks {
		sample.Headers[h.Hash()] = h
	}
	if sample.Link(new(ledger.Commit), proof.GetDescent()) != nil {
		return none, false
	}
	for _, encoded := range proof.GetHeads() {
		var head ledger.Head
		if ledger.Unmarshal(encoded, &head) != nil || !seats.count(&head) || c.config.Barred(head.Node.Key) {
			continue
		}
		top, reached := sample.Headers[head.Tip.Hash], sample.Headers.Ancestry(head.Tip.Hash)
		if top == nil || top.Tip() != head.Tip {
			continue
		}
		found := finding{proof: proof}
		for _, h := range blocks {
			if reached[h.Hash()] {
				found.linked = append(found.linked, h)
			} else if c.settledBy(h, top) {
				found.settled = append(found.settled, h)
			}
		}
		if len(found.linked)+len(found.settled) > 0 && c.config.Lineage.CheckHead(&head) == nil {
			return found, true
		}
	}
	return none, false
}

// note records what is covered. Only a block that the holder has verified can be the highest, since a signed head may be made up.
func (c *Cover) note(found finding) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.covered) >= maxCovered {
		clear(c.covered)
	}
	for _, h := range slices.Concat(found.linked, found.settled) {
		c.covered[h.Hash()] = true
	}
	for _, h := range found.linked {
		if cmp.Or(cmp.Compare(h.Round.Generation.Era(), c.highest.Round.Generation.Era()), cmp.Compare(h.Height, c.highest.Height)) > 0 {
			c.highest = *h
		}
	}
}

// Counts reports whether a valid signed head covers its block, and that block's ancestors.
func (c *Cover) Counts(head *ledger.Head) bool { return c.seatsAt(nil).count(head) }
