package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

const (
	freshInterval = 50 * time.Millisecond
	maxFreshReads = 64 // at once; later ones wait their turn, and the wait counts

	// maxUnread bounds the checker's memory, at some 300 MB. The load stops if the reader falls so far behind.
	maxUnread = 1 << 22
)

// follow shows the checker every entry from the given position on, until ctx is done.
func (l *Load) follow(ctx context.Context, from ledger.Position) {
	reader := l.connections[l.config.Clients]
	cause := errors.New("the read ended")
	query := client.Query{From: from, Follow: true}
	share := l.config.Share
	if share != nil && !l.config.Scoped {
		query.Origin = HospitalName(share.Hospital)
	}
	unscoped := l.unscopedAccounts()
	var blockTime time.Time
	for e, err := range reader.Read(ctx, query) {
		if err != nil {
			cause = err
			break
		}
		if !e.Time.Equal(blockTime) {
			blockTime = e.Time
			l.readerLag.Store(max(l.readerLag.Load(), int64(time.Since(blockTime))))
		}
		l.history.read(&e)
		l.checker.see(&e)
		if share != nil && l.config.Scoped {
			l.seeScoped(l.accounts[0], &e)
		} else if a := unscoped[e.Origin]; a != nil && isShared(e.Key) {
			a.wrote(&e)
		} else if len(l.config.Watch) == 0 {
			l.delivery.read(0, &e, l.Elapsed)
		}
	}
	if ctx.Err() == nil {
		l.fail(fmt.Errorf("the reader failed: %w", cause))
		l.Stop()
	}
}

// probe makes fresh reads through the writers' clients in turn, open loop like the appends.
func (l *Load) probe(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	turns := make(chan struct{}, maxFreshReads)
	interval := freshInterval
	if l.config.Rate > 0 { // each makes a block, so they must not outnumber the appends
		interval = max(interval, time.Duration(float64(time.Second)/l.config.Rate))
	}
	var first time.Duration
	if share := l.config.Share; share != nil {
		interval = max(interval, shareFreshInterval)
		first = share.turnIn(shareFreshInterval)
	}
	for n := 0; l.awaitDue(ctx, first+time.Duration(n)*interval); n++ {
		if lag := l.unread(); lag > maxUnread {
			l.fail(fmt.Errorf("the reader fell %d appends behind", lag))
			l.Stop()
		}
		turns <- struct{}{}
		reads.Go(func() {
			_, err := l.readFresh(ctx, l.connections[n%l.config.Clients])
			answered := l.Elapsed()
			if err != nil {
				answered = l.deadline()
				l.fail(fmt.Errorf("a fresh read failed: %w", err))
			}
			l.mu.Lock()
			defer l.mu.Unlock()
			l.freshWaits.add(answered-first-time.Duration(n)*interval, 1)
			<-turns
		})
	}
}

// readFresh makes, records and judges one fresh read. It returns the length of the log.
func (l *Load) readFresh(ctx context.Context, c connection) (ledger.Position, error) {
	acked := l.checker.acked.get()
	start := l.Elapsed()
	last, end, err := lastEntry(ctx, c)
	l.history.fresh(start, last, err)
	if err == nil {
		l.checker.fresh(acked, end)
	}
	return end, err
}

// findEnd returns the length of the log. It asks through every client, so that no
// gateway has still to wake or connect when the clock starts.
func (l *Load) findEnd(ctx context.Context) (end ledger.Position, _ error) {
	for _, c := range l.connections {
		_, length, err := lastEntry(ctx, c)
		if err != nil {
			return 0, err
		}
		end = max(end, length)
	}
	return end, nil
}

// catchUp reports whether the reader got to the end of the log as it is after the drain.
// It waits for as long as the reader makes progress.
func (l *Load) catchUp(ctx context.Context, followed <-chan struct{}) bool {
	asking, cancel := context.WithTimeout(ctx, l.config.Drain)
	defer cancel()
	end, err := l.readFresh(asking, l.connections[l.config.Clients])
	if err != nil {
		l.fail(fmt.Errorf("the last fresh read failed: %w", err))
		return false
	}
	if l.checker.filtered {
		end = l.checker.acked.get()
	}
	for reached, since := ledger.Position(0), time.Now(); ; {
		switch read := l.checker.next.get(); {
		case read >= end:
			return true
		case read > reached:
			reached = read
			since = time.Now()
		case time.Since(since) > l.config.Drain:
			l.fail(fmt.Errorf("the reader stopped at position %d of %d", read, end))
			return false
		}
		select {
		case <-followed:
			return false
		case <-time.After(pollInterval):
		}
	}
}

// lastEntry reads the end of the log, fresh. An empty log has no last entry, and a scoped reader may not be given it.
func lastEntry(ctx context.Context, c connection) (last *client.Entry, end ledger.Position, _ error) {
	query := client.Query{Last: 1, Fresh: true}
	entries := c.Read(ctx, query)
	if isScoped(c) {
		entries = c.(dialled).ReadWithProgress(ctx, query, func(at client.Landmark) { end = at.Next })
	}
	for e, err := range entries {
		if err != nil {
			return nil, 0, err
		}
		last = &e
	}
	return last, max(end, after(last)), nil
}

func after(last *client.Entry) ledger.Position {
	if last == nil {
		return 0
	}
	return last.Position + 1
}
