package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/lab/check"
)

const (
	// maxTogether bounds the faults of one episode.
	maxTogether = 4
	// lead is how long the clients hurry before a fault, and wake how long after it.
	lead, wake = 100 * time.Millisecond, 300 * time.Millisecond
	// settling is how long a cluster must stay healthy before the budget is renewed.
	settling = time.Second
	// vouchAfter is how long a cluster that may be short of a quorum is left to itself.
	vouchAfter = 5 * time.Second
)

// episodes is the usual story: heaps of faults, one after another, and at last a power cut everywhere.
func (r *run) episodes(ctx context.Context) error {
	for end := time.Now().Add(r.Duration); time.Now().Before(end); {
		if err := r.episode(ctx); err != nil {
			return err
		}
	}
	if err := r.recover(ctx); err != nil {
		return err
	}
	return r.begin(ctx, "blackout")
}

// episode begins some faults and ends them in another order. Often the next
// episode then meets a cluster that has not recovered, with what is left of the budget.
func (r *run) episode(ctx context.Context) error {
	for left := 1 + r.rand.IntN(maxTogether); left > 0 || len(r.active) > 0; {
		var err error
		if left > 0 && (len(r.active) == 0 || r.rand.IntN(4) > 0) {
			left--
			err = r.begin(ctx, r.drawKind())
		} else {
			err = r.end(ctx, pick(r.rand, r.active))
		}
		if err == nil {
			err = r.linger(ctx)
		}
		if err != nil {
			return err
		}
	}
	if r.rand.IntN(2) == 0 && r.budget.survives(nil) {
		return nil
	}
	return r.recover(ctx)
}

// linger lets time pass between two steps: next to none, about an election's, or
// enough to hold the cluster to going on or to standing still.
func (r *run) linger(ctx context.Context) error {
	since := r.history.Now()
	switch r.rand.IntN(5) {
	case 0:
		return r.wait(ctx, upTo(r.rand, 30*time.Millisecond))
	case 1:
		return r.wait(ctx, upTo(r.rand, 600*time.Millisecond))
	}
	hold := 200*time.Millisecond + upTo(r.rand, pick(r.rand, []time.Duration{time.Second, time.Second, time.Second, 6 * time.Second}))
	stopped := r.stopped()
	if err := r.wait(ctx, hold); err != nil {
		return err
	}
	if stopped {
		r.history.Write(check.Line{Op: "standstill", Start: since, End: r.history.Now(), Text: "no majority was up and connected"})
	} else if r.budget.survives(r.out()) {
		return r.demandProgress(ctx, since)
	}
	return nil
}

// out lists the nodes that a quorum must do without.
func (r *run) out() (names []string) {
	for _, f := range r.active {
		names = slices.Concat(names, f.out, f.down)
	}
	return names
}

func (r *run) down() (names []string) {
	for _, f := range r.active {
		names = append(names, f.down...)
	}
	return names
}

// stopped reports whether it is certain that no majority can talk.
func (r *run) stopped() bool {
	down := r.down()
	able := func(side []string) bool { return r.budget.hasMajority(without(side, down)) }
	return !able(r.budget.members()) || slices.ContainsFunc(r.active, func(f *fault) bool {
		return f.sides != nil && !slices.ContainsFunc(f.sides, able)
	})
}

// wait sleeps, and meanwhile deals with the replacements that end.
func (r *run) wait(ctx context.Context, d time.Duration) error {
	for timer := time.After(d); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer:
			return nil
		case change := <-r.finished:
			if err := r.conclude(ctx, change); err != nil {
				return err
			}
		}
	}
}

// await reports whether done became true within limit of the given time.
func (r *run) await(ctx context.Context, since int64, limit time.Duration, done func() bool) (bool, error) {
	for !done() {
		if r.history.Now() > since+limit.Microseconds() {
			return false, nil
		}
		if err := r.wait(ctx, 20*time.Millisecond); err != nil {
			return false, err
		}
	}
	return true, nil
}

// demandProgress leaves the faults as they are until the log has gone on, or the limit has passed.
func (r *run) demandProgress(ctx context.Context, since int64) error {
	asked := r.history.Now()
	wentOn, err := r.await(ctx, since, ProgressLimit, func() bool { return r.traffic.wentOn(since) })
	if err != nil {
		return err
	}
	r.history.Write(check.Line{Op: "progress", Start: since, End: since + ProgressLimit.Microseconds(), Text: "a quorum was left"})
	if !wentOn {
		return r.breach(check.Progress, "the log stood still for %v with %v out; %s", ProgressLimit, r.out(), r.explain(ctx))
	}
	if now := r.history.Now(); now-asked > time.Millisecond.Microseconds() {
		stall := (now - since) / 1000
		r.note("  the log went on after %d ms", stall)
		if stall > r.result.LongestStallMS {
			r.result.LongestStallMS, r.result.LongestStallUnder = stall, nil
			for _, f := range r.active {
				r.result.LongestStallUnder = append(r.result.LongestStallUnder, f.String())
			}
		}
	}
	return r.demandWards(ctx, since)
}

// recover ends every fault, demands progress and health, and renews the budget.
func (r *run) recover(ctx context.Context) error {
	for len(r.active) > 0 {
		if err := r.end(ctx, r.active[0]); err != nil {
			return err
		}
	}
	if !r.budget.survives(nil) {
		since := r.history.Now()
		wentOn, err := r.await(ctx, since, vouchAfter, func() bool { return r.traffic.wentOn(since) })
		if err != nil {
			return err
		}
		if !wentOn {
			dismiss := r.vouch(ctx)
			defer dismiss()
		}
	}
	if err := r.demandProgress(ctx, r.history.Now()); err != nil {
		return err
	}
	if err := r.awaitHealth(ctx); err != nil {
		return err
	}
	return r.restock(ctx)
}

// vouch vouches for every member whose disk is truly its latest, until the function that it returns is called.
func (r *run) vouch(ctx context.Context) (dismiss func()) {
	r.note("vouching, as the quorum may not have survived; %s", r.explain(ctx))
	r.result.Vouches++
	ctx, cancel := context.WithCancel(ctx)
	var operators sync.WaitGroup
	sound := slices.DeleteFunc(slices.Clone(r.budget.members()), func(name string) bool { return r.unsound[name] })
	operators.Go(func() { // one command for them all, as the runbook says
		if vouched, err := r.operator.Vouch(ctx, sound...); vouched || err != nil && !errors.Is(err, context.Canceled) {
			r.note("  vouched for %v: %t, %v", sound, vouched, err)
		}
	})
	return func() { cancel(); operators.Wait() }
}
