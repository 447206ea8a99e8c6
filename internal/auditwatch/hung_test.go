package auditwatch

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
)

// A paused node gives no head until resumed is closed.
type paused struct {
	Link
	resumed chan struct{}
}

func (p paused) Head(ctx context.Context, request *api.HeadRequest) (*api.HeadResponse, error) {
	select {
	case <-p.resumed:
		return p.Link.Head(ctx, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAHungNodeSlowsOnlyOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := ledgertest.New(1, 3, 0)
		w := newWorld(t, log)
		n, resumed := w.watcher.nodes[0], make(chan struct{})
		n.Link = paused{n.Link, resumed}
		w.wantWhole(log)
		began := time.Now()
		w.wantWhole(grow(log, 3, "order"))
		if waited := time.Since(began); waited >= w.config.Timeout {
			t.Errorf("the second turn waited %v too", waited)
		}
		close(resumed)
		synctest.Wait()
		if w.wantWhole(log); n.err != nil || n.height != log.Head().Height {
			t.Errorf("once it answers, the node is taken to be at block %d: %v", n.height, n.err)
		}
	})
}

func TestKnownBugAWatchersCopyIsNeverPruned(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	w := newWorld(t, log)
	for range 2 {
		w.wantWhole(grow(log, 200, "order"))
		w.serve(log, log.Head().Height) // the nodes drop those headers
	}
	var broken error
	if kept := w.audit().Committed; kept > 400 {
		broken = fmt.Errorf("the copy has all %d blocks", kept)
	}
	knownbug.Expect(t, broken, "has all 401 blocks")
}
