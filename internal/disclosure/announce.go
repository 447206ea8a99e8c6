package disclosure

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
)

// announceWithin bounds the wait of a run's first answers, since a plain read is not to depend on the keepers.
const announceWithin = time.Second

// An announcement is a keeper's first word of this run. Until then the node's records look closed, and a loss would show no gap.
type announcement struct {
	wanted await.Signal
	hurry  sync.Once
	over   chan struct{} // closed once it is made, or has failed
	end    func()
}

func newAnnouncement() *announcement {
	a := &announcement{wanted: await.NewSignal(), over: make(chan struct{})}
	a.end = sync.OnceFunc(func() { close(a.over) })
	return a
}

func (a *announcement) await(ctx context.Context) error {
	a.hurry.Do(func() {
		a.wanted.Raise()
		time.AfterFunc(announceWithin, a.end)
	})
	select {
	case <-a.over:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// announce tries once more at the run's first answer, which follows a quorum. After an outage, keepSpreading may be backing off.
func (r *Recorder) announce(ctx context.Context) {
	defer r.announcement.end()
	select {
	case <-ctx.Done():
	case <-r.announcement.over:
	case <-r.announcement.wanted:
		if _, err := r.seal(&r.routine, false); err == nil {
			_ = r.spread(ctx, hedgeAfter) // keepSpreading goes on trying
		}
	}
}
