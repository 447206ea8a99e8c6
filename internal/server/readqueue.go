package server

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

const (
	// A node that votes refuses reads beyond these, but for a few of each hospital's.
	maxOpenReads    = 512
	maxWaitingPages = 64

	// readTurns is how many pages may have a claim on the link at once. The copying of
	// history claims it too, and so gets a fair part however many readers there are.
	readTurns = 2

	// pageWorkers is how many pages are unpacked or proved at once. That is half of a node's processors, and a key has one.
	pageWorkers = 4

	// A crowd would fill the link to the brim, and packers would then take their packs to other acceptors. So while
	// the log is growing and more than crowdPages are waiting, all the readers together get at most crowdBytesPerSecond.
	crowdPages          = 8
	crowdBytesPerSecond = 24 << 20

	// pageCost stands for the work of one call or page, in bytes.
	pageCost = 32 << 10
	// A page can be a whole span, and its reader would give up before that was paid for. So later pages wait for the rest.
	mostPrepaidBytes = filteredPageBytes + pageCost
)

var errReadsWait = fmt.Errorf("%w: this acceptor has more readers than its appends leave room for: try again shortly, or use your hospital's own node", errBusy)

// A readQueue lets the readers of a node that votes have only what its appends leave
// spare. A replica's readers are its purpose, and do not pass through it.
type readQueue struct {
	spare         func(bytes int) time.Duration // claims bytes, and says how long to wait for them
	turns         chan struct{}
	workers       chan struct{}
	open, waiting atomic.Int64
}

// A readPacer makes reads take turns at the disk and the link, so that reads do not delay appends.
type readPacer struct {
	*host
	activity *activity
	quotas   *quotas

	reads *readQueue
}

func newReadQueue(spare func(bytes int) time.Duration) *readQueue {
	return &readQueue{spare: spare, turns: make(chan struct{}, readTurns), workers: make(chan struct{}, pageWorkers)}
}

// reading runs a call that reads the log, unless there are too many.
func (s *readPacer) reading(ctx context.Context, call func(context.Context) error) error {
	return s.activity.useChain(ctx, func(ctx context.Context) error {
		q := s.reads
		defer q.open.Add(-1)
		open := q.open.Add(1)
		if c := callOf(ctx); open > maxOpenReads/2 && s.votes() && !c.passedOn() && s.quotas.allowance(ctx, readCalls).ownLacks(maxOpenReads/2) {
			noteNoise(s.quotas.noisy, c.sender, "open reads") // it has over half of everyone's
		}
		if s.votes() && (open > maxOpenReads || q.waiting.Load() >= maxWaitingPages) {
			own := s.quotas.allowance(ctx, ownReads) // so that no one key can use up everyone's
			if !own.try(1) {
				return errReadsWait
			}
			defer own.release(1)
		}
		return call(ctx)
	})
}

func (s *host) votes() bool { return !s.node.Status().Relayed }

// inTurn runs work that needs only the processor. Keys take turns at it, and leave processors for appends.
// Only a replica's own hospital may use all of that replica.
func (s *readPacer) inTurn(ctx context.Context, work func() error) error {
	if !s.votes() && callOf(ctx).sender.Hospital == s.credentials.Hospital {
		return work()
	}
	own := s.quotas.allowance(ctx, pageWork)
	if own.await(ctx) != nil {
		return errReadsWait
	}
	defer own.release(1)
	select {
	case s.reads.workers <- struct{}{}:
		defer func() { <-s.reads.workers }()
		return work()
	case <-ctx.Done():
		return errReadsWait
	}
}

// pay waits until the node can spare the outlines and bodies that it has read for a page. The page is sent only then,
// so its reader asks for the next no sooner.
func (s *readPacer) pay(ctx context.Context, span *ledger.Span) error {
	return s.payBytes(ctx, spanCost(span), ledger.Size(span))
}

func (s *readPacer) payBytes(ctx context.Context, read, sent int) error {
	if s.quotas.meters.readBytes.spend(ctx, max(read, sent)) != nil {
		return errOverRate
	}
	return s.awaitLink(ctx, sent)
}

// awaitLink waits until a node that votes can spare its link for an answer of the given size.
func (s *readPacer) awaitLink(ctx context.Context, bytes int) error {
	q := s.reads
	if !s.votes() || q.spare == nil {
		return nil
	}
	end := s.holder.Head().End()
	defer q.waiting.Add(-1)
	if q.waiting.Add(1) > 2*maxWaitingPages {
		return errReadsWait
	}
	own := s.quotas.allowance(ctx, pageTurns)
	if own.await(ctx) != nil {
		return errReadsWait
	}
	defer own.release(1)
	select {
	case q.turns <- struct{}{}:
		defer func() { <-q.turns }()
	case <-ctx.Done():
		return errReadsWait
	}
	cost := pageCost + bytes
	wait := q.spare(min(cost, mostPrepaidBytes))
	if cost > mostPrepaidBytes {
		q.spare(cost - mostPrepaidBytes)
	}
	if growing := s.holder.Head().End() > end; q.waiting.Load() > crowdPages && growing {
		wait = max(wait, pace.TimeFor(float64(cost)*readTurns, crowdBytesPerSecond))
	}
	if !await.Sleep(ctx, wait) {
		return errReadsWait
	}
	return nil
}
