package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/kestrel/ledger"
)

const (
	tickEvery    = 20 * time.Millisecond
	usualAnswers = 16

	// The appender's timeout is how long it goes without progress before it looks for
	// another gateway. Moving means resending, which could swamp a thin link or an
	// overloaded cluster. So the timeout doubles with each such move, is at least twice
	// what the last answer took, and shrinks again only while there is progress. It can
	// start short, because nothing is resent unless another gateway answers before this one.
	minTimeout = 60 * time.Millisecond
	maxTimeout = 8 * time.Second
)

var errNoQuorum = errors.New("the cluster may be short of a quorum: see its status")

// An appender carries all of a client's entries to one gateway at a time, and
// hands over their results.
type appender struct {
	client     *Client
	room       *semaphore.Weighted // bytes
	wanted     chan struct{}       // there is a writer
	reconsider chan struct{}       // the members may have changed

	mu     sync.Mutex
	unsent []*pending
	sent   []*pending // on the present stream, from its oldest unanswered entry on
	base   uint64     // the stream's index of sent[0]
	stream *stream    // nil between streams; set only by run
	closed error

	usualWait time.Duration // an average over about usualAnswers

	// Only run uses the rest.
	move       *move
	ready      []*pending // results to hand over
	timeout    time.Duration
	progressed bool      // an oldest entry has been answered since the last tick
	progressAt time.Time // the last tick with progress, or with nothing waiting
	trouble    error     // why the last stream ended
	hedger     hedger
}

// A move is the search for the next gateway. The present stream, if there is
// one, goes on meanwhile.
type move struct {
	found  chan answer[*stream]
	cancel context.CancelFunc
	cause  error // errSilent or errSlow, if it was begun only for that
}

func newAppender(c *Client) *appender {
	return &appender{
		client: c, room: semaphore.NewWeighted(MaxInFlightBytes), timeout: minTimeout,
		wanted: make(chan struct{}, 1), reconsider: make(chan struct{}, 1),
	}
}

func (a *appender) enqueue(p *pending) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	w := p.writer
	switch {
	case a.closed != nil:
		return a.closed
	case w.stopped != nil:
		return w.stopped
	case w.first == nil:
		w.first = p
	default:
		w.last.next = p
	}
	w.last = p
	a.unsent = append(a.unsent, p)
	if len(a.unsent) == 1 && a.stream != nil {
		signal(a.stream.work)
	}
	return nil
}

func (a *appender) run() {
	err := a.serve()
	a.mu.Lock()
	a.closed = err
	a.mu.Unlock()
	a.giveUp(err)
}

// serve returns when the client is closed or may not append.
func (a *appender) serve() error {
	select {
	case <-a.wanted:
	case <-a.client.ctx.Done():
		return ErrClosed
	}
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	a.progressAt = time.Now()
	for {
		if a.stream == nil && a.move == nil {
			a.seek(anyNode, nil)
		}
		var found <-chan answer[*stream]
		var replies <-chan reply
		if a.move != nil {
			found = a.move.found
		}
		if a.stream != nil {
			replies = a.stream.replies
		}
		var err error
		select {
		case <-a.client.ctx.Done():
			return ErrClosed
		case next := <-found:
			err = a.onFound(next)
		case r := <-replies:
			err = a.onReply(r)
		case <-a.reconsider:
			a.onMembers()
		case <-ticker.C:
			a.onTick()
		}
		if err != nil {
			return err
		}
	}
}

func (a *appender) seek(suits filter, cause error) {
	ctx, cancel := context.WithCancel(a.client.ctx)
	m := &move{found: make(chan answer[*stream], 1), cancel: cancel, cause: cause}
	a.move = m
	hedge := a.hedger.hedge()
	find := func(ctx context.Context) answer[*stream] {
		takes := func(n *node) bool { return a.client.nodes.takesAppends(n) && suits(n) }
		return pickBy(ctx, a.client.nodes, a.client.nodes.bestGateways, hedge, takes, a.client.openStream)
	}
	if errors.Is(cause, errSlow) {
		find = a.client.hedging(a.stream.node, find)
	}
	go func() { m.found <- find(ctx) }()
}

func (a *appender) endMove() {
	if a.move != nil {
		a.move.cancel()
		a.move = nil
	}
}

func (a *appender) onFound(next answer[*stream]) error {
	if a.client.ctx.Err() != nil {
		return ErrClosed
	}
	if next.err != nil && errors.Is(a.move.cause, errSlow) {
		a.endMove()
		a.onMembers() // they may have changed during the hedge
		return nil
	} else if next.err != nil {
		return next.err
	}
	if a.move.cause != nil {
		a.trouble = a.client.nodes.blame(a.stream.node, a.move.cause)
		a.timeout = min(2*a.timeout, maxTimeout)
	}
	s := next.value
	s.close, s.since, a.move = a.move.cancel, time.Now(), nil
	a.use(s)
	go s.send(a)
	go s.receive(a.client)
	return nil
}

// use replaces the stream, and queues again all that has no answer that counts.
func (a *appender) use(s *stream) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stream != nil {
		a.stream.close()
	}
	var unsent []*pending
	seen := map[*Writer]bool{}
	for _, oldest := range slices.Concat(a.sent, a.unsent) {
		if seen[oldest.writer] {
			continue
		}
		seen[oldest.writer] = true
		for p := oldest.writer.first; p != nil; p = p.next {
			if errors.Is(p.err, ErrGap) { // the entries before it are about to be sent again
				p.answered, p.err = false, nil
			}
			if !p.answered {
				unsent = append(unsent, p)
			}
		}
	}
	a.stream, a.unsent, a.sent, a.base = s, unsent, nil, 0
}

func (a *appender) onReply(r reply) error {
	err := a.apply(r)
	a.deliver()
	switch {
	case errors.Is(err, ErrDenied):
		return err
	case err != nil:
		a.trouble = a.client.nodes.blame(a.stream.node, err)
		a.endMove()
		a.use(nil)
	case a.progressed && a.move != nil && errors.Is(a.move.cause, errSilent):
		a.endMove() // it was the cluster that stalled, not the gateway
	}
	return nil
}

// apply records a gateway's answers. An error means that it is of no more use.
func (a *appender) apply(r reply) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, ack := range r.acknowledgements {
		for i, index := range ack.GetIndexes() {
			p := a.waiting(index)
			if p == nil {
				continue
			}
			position, path := ledger.Position(ack.GetPositions()[i]), ack.paths[i]
			if !ack.commit.Proposals[0].Holds(position, p.leaf, path) {
				return fmt.Errorf("it sent a bad proof for position %d", position)
			}
			p.answered, p.receipt.Position, p.receipt.Path, p.receipt.Commit = true, position, path, *ack.commit
			if err := a.settle(p.writer); err != nil {
				return err
			}
		}
	}
	for _, refused := range r.refusals {
		err := failureError(refused.GetFailure())
		if !final(err) && !errors.Is(err, ErrGap) {
			return err
		}
		if p := a.waiting(refused.GetIndex()); p != nil {
			p.refuse(err)
			if err := a.settle(p.writer); err != nil {
				return err
			}
		}
	}
	a.trim()
	return r.err
}

// waiting returns the entry with an index on the stream, unless it has its answer.
func (a *appender) waiting(index uint64) *pending {
	if i := index - a.base; i < uint64(len(a.sent)) && !a.sent[i].answered {
		return a.sent[i]
	}
	return nil
}

func (a *appender) settle(w *Writer) (err error) {
	a.ready, err = w.settle(a.ready)
	return err
}

// trim drops the oldest entries if they are answered. Only that is progress, so
// that a gateway cannot hold one entry back for ever by answering others.
func (a *appender) trim() {
	if len(a.sent) > 0 && a.sent[0].answered {
		took := time.Since(a.sent[0].sentAt)
		a.timeout = min(max(a.timeout, 2*took), maxTimeout)
		a.usualWait += (took - a.usualWait) / usualAnswers
		a.hedger.note(took)
	}
	for len(a.sent) > 0 && a.sent[0].answered {
		a.sent[0], a.sent = nil, a.sent[1:]
		a.base++
		a.progressed = true
	}
}

func (a *appender) deliver() {
	for _, p := range a.ready {
		p.deliver()
	}
	clear(a.ready)
	a.ready = a.ready[:0]
}

// onMembers moves to a better gateway if there is one: above all, off one that is leaving.
func (a *appender) onMembers() {
	if a.stream == nil || a.move != nil {
		return
	}
	nodes, present := a.client.nodes, a.stream.node
	if m := present.view.Load(); m.GetVoting() && !hasRole(m) {
		return // it is a leaver, but its newcomer is still catching up
	}
	better := func(n *node) bool { return nodes.rank(n) < nodes.rank(present) && !n.shunned() }
	if len(nodes.best(better)) > 0 {
		a.seek(better, nil)
	}
}

func (a *appender) onTick() {
	a.mu.Lock()
	idle := len(a.sent)+len(a.unsent) == 0
	var oldest time.Duration
	if len(a.sent) > 0 {
		oldest = time.Since(a.sent[0].sentAt)
	}
	a.mu.Unlock()
	if a.stream != nil && a.move == nil && time.Since(a.stream.since) > stayFor && a.hedger.due(oldest) {
		a.challenge()
	}
	if a.progressed || idle {
		a.progressed, a.progressAt, a.trouble = false, time.Now(), nil
		a.timeout = max(minTimeout, a.timeout-a.timeout/16)
		return
	}
	waited, limit := time.Since(a.progressAt), a.client.options.Timeout
	switch {
	case limit > 0 && waited > limit:
		a.giveUp(noting(stalled(limit), cmp.Or(a.trouble, errNoQuorum)))
		a.progressAt = time.Now()
	case a.stream == nil || a.move != nil && errors.Is(a.move.cause, errSilent):
	case min(waited, time.Since(a.stream.since)) > a.timeout:
		_ = a.client.nodes.blame(a.stream.node, errSilent)
		a.endMove()
		a.seek(anyNode, errSilent)
	}
}

// giveUp ends every entry in flight, and with them their writers.
func (a *appender) giveUp(why error) {
	a.endMove()
	a.use(nil)
	a.mu.Lock()
	for _, p := range a.unsent {
		if !p.answered {
			p.abandon(why)
		}
	}
	for _, p := range a.unsent {
		if p.writer.stopped == nil {
			p.writer.stop(why)
		}
		_ = a.settle(p.writer) // a stopped writer finds no fault
	}
	a.unsent = nil
	a.mu.Unlock()
	a.deliver()
}
