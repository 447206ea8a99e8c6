package disclosure

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
)

const (
	// announceTimeout is how long a run's first answers wait for a keeper. They wait as long for their quorum.
	announceTimeout = 10 * time.Second
	// excuseAfter is how long they wait, once, if the acceptors may keep no records.
	excuseAfter = time.Second
)

var errUnannounced = errors.New("since this node started, it has not been able to save a record of access and hand it to an acceptor's client port, " +
	"so it gives no entries: use another node")

// An announcement is a keeper's first word of this run. Until then the node's records look closed, and a loss would show no gap.
type announcement struct {
	wanted         await.Signal
	hurry          sync.Once
	made, excused  chan struct{}
	settle, excuse func() // close those
}

func newAnnouncement() *announcement {
	a := &announcement{wanted: await.NewSignal(), made: make(chan struct{}), excused: make(chan struct{})}
	a.settle = sync.OnceFunc(func() { close(a.made) })
	a.excuse = sync.OnceFunc(func() { close(a.excused) })
	return a
}

func (a *announcement) isMade() bool {
	select {
	case <-a.made:
		return true
	default:
		return false
	}
}

// Announce must succeed before an answer is noted and given. It returns once a keeper knows of this run.
func (r *Recorder) Announce(ctx context.Context) error {
	a := r.announcement
	if a.isMade() || slices.Equal(r.config.Group(), Group{r.config.Credentials.Key}) { // a lone acceptor is its own keeper
		return nil
	}
	a.hurry.Do(func() {
		a.wanted.Raise()
		time.AfterFunc(excuseAfter, a.excuse)
	})
	excused := a.excused
	if r.config.MustAnnounce() {
		excused = nil
	}
	select {
	case <-a.made:
	case <-excused:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(announceTimeout):
		return errUnannounced
	}
	return nil
}

// keepAnnouncing begins at the run's first answer, which follows a quorum. After an outage, keepSpreading may be backing off.
func (r *Recorder) keepAnnouncing(ctx context.Context) {
	a := r.announcement
	select {
	case <-ctx.Done():
		return
	case <-a.made:
		return
	case <-a.wanted:
	}
	r.offerRun(ctx)
	a.excuse()
	for retry := pace.NewBackoff(pace.FirstRetry, pace.SlowestRetry); !a.isMade() && await.Sleep(ctx, retry.Next()); {
		if r.config.MustAnnounce() {
			r.offerRun(ctx)
		}
	}
	_ = r.spread(ctx, hedgeAfter) // the one keeper may be lost with this node; keepSpreading goes on trying
}

// offerRun tries to give any one keeper this run's routine batches. It offers no other, so that no backlog or full series holds it up.
func (r *Recorder) offerRun(ctx context.Context) {
	if _, err := r.seal(&r.routine, false); err != nil {
		return // keepSealing reports it
	}
	lacking := func(done []*keeper) int { return 1 - len(done) }
	_, _ = pushHedged(ctx, r.setKeepers(r.config.Keepers()), hedgeAfter, lacking, func(ctx context.Context, k *keeper) error {
		_, err := r.push(ctx, k, r.showsRun)
		return err
	})
}

// showsRun picks the files that tell a keeper of this run.
func (r *Recorder) showsRun(id seriesID, has held) bool {
	return id == r.routine.id && len(has[r.run.Load()]) > 0
}

// noteTaken is told of the tails that a keeper has taken, in any push.
func (r *Recorder) noteTaken(tails []tail) {
	if slices.ContainsFunc(tails, func(t tail) bool { return r.showsRun(t.series, t.have) }) {
		r.announcement.settle()
	}
}
