package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
)

const (
	// wantSpares is how many spares a healthy cluster is brought back to.
	wantSpares = 2
	// maxLingering bounds the released nodes that are left running.
	maxLingering = 2
)

// A membership is what the lab knows of the nodes that have no place.
type membership struct {
	spares   []string
	released []string // in order
	scrapped []string
	changes  []*change // under way
	finished chan *change
}

// A change is one request to replace members.
type change struct {
	swaps []client.Swap
	// cancelAfter, unless it is 0, is how soon after the request is in the log the operator takes it back.
	cancelAfter time.Duration
	scrap       bool // erase the leavers the moment that they are released

	err error // nil if they were released
}

// replace gives the roles of one or two members to spares, and maybe thinks better of it.
func (r *run) replace(ctx context.Context, f *fault, cancel bool) error {
	var free []string
	for _, p := range r.budget.places {
		if len(p.nodes) == 1 && !slices.ContainsFunc(r.changes, func(c *change) bool { return c.involves(p.nodes[0]) }) {
			free = append(free, p.nodes[0])
		}
	}
	c := &change{scrap: r.rand.IntN(2) == 0}
	most := 1 + r.rand.IntN(wantSpares)
	if cancel {
		c.cancelAfter, most = 1+upTo(r.rand, 100*time.Millisecond), 1
	}
	most = min(most, len(r.spares))
	if r.rand.IntN(2) == 0 {
		if err := r.blank(ctx, r.soundDisks(without(r.spares[:most], r.down()))); err != nil {
			return err
		}
	}
	for _, old := range r.aim(free, most) {
		c.swaps = append(c.swaps, client.Swap{Old: old, New: r.spares[0]})
		f.at = append(f.at, old+"="+r.spares[0])
		r.spares = r.spares[1:]
	}
	if len(c.swaps) > 0 {
		r.request(ctx, c)
	}
	return nil
}

// blank restarts spares with empty disks. Their readers have made them follow the log, so they would have nothing to copy.
func (r *run) blank(ctx context.Context, spares []string) error {
	if len(spares) == 0 {
		return nil
	}
	r.note("  emptying the spares %v", spares)
	return errors.Join(r.replaceDisks(spares, r.cluster.Erase), r.cluster.Restart(ctx, spares...))
}

func (c *change) involves(name string) bool {
	return slices.ContainsFunc(c.swaps, func(s client.Swap) bool { return s.Old == name || s.New == name })
}

// request makes a change in the background, through any faults.
func (r *run) request(ctx context.Context, c *change) {
	for _, swap := range c.swaps {
		r.budget.join(swap.Old, swap.New)
	}
	if r.finished == nil {
		r.finished = make(chan *change)
	}
	r.changes = append(r.changes, c)
	r.helpers.Go(func() {
		c.err = r.operate(ctx, c)
		select {
		case r.finished <- c:
		case <-ctx.Done():
		}
	})
}

var errCancelled = errors.New("taken back")

// operate stops watching before it cancels, because a request that is repeated would undo the cancellation.
func (r *run) operate(ctx context.Context, c *change) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var once sync.Once
	err := persist(watching, func() error {
		_, err := r.operator.Replace(watching, c.swaps, func(client.Progress) {
			if c.cancelAfter > 0 {
				once.Do(func() { time.AfterFunc(c.cancelAfter, stop) })
			}
		})
		return err
	})
	if err == nil || watching.Err() == nil {
		return err
	}
	if err = persist(ctx, func() error { return r.operator.Cancel(ctx, c.swaps[0].Old) }); err == nil {
		return errCancelled
	}
	r.note("  cancelling %v: %v", c.swaps, err)
	if errors.Is(err, client.ErrInvalid) {
		return errCancelled // too late, or a repeat: the next healthy status says which
	}
	return err
}

func persist(ctx context.Context, call func() error) error {
	for {
		if err := call(); !client.Retryable(err) || !sleep(ctx, calmRest) {
			return err
		}
	}
}

// conclude takes note of a change that has ended.
func (r *run) conclude(ctx context.Context, c *change) error {
	r.changes = slices.DeleteFunc(r.changes, func(other *change) bool { return other == c })
	if errors.Is(c.err, errCancelled) {
		r.note("  %v was taken back", c.swaps)
		return nil
	}
	if c.err != nil {
		return r.breach(check.Heals, "the replacement %v failed: %v", c.swaps, c.err)
	}
	r.note("  %v is released; scrapping: %t", c.swaps, c.scrap)
	var leavers []string
	for _, swap := range c.swaps {
		r.budget.release(swap.Old)
		leavers = append(leavers, swap.Old)
	}
	r.released = append(r.released, leavers...)
	if c.scrap {
		return r.scrap(ctx, leavers...)
	}
	return nil
}

func (r *run) scrap(ctx context.Context, names ...string) error {
	err := r.cluster.Kill(names...)
	for _, name := range names {
		r.collect(name)
		r.scrapped = append(r.scrapped, name)
		r.traffic.dropNode(name)
		err = errors.Join(err, r.cluster.Scrap(name))
	}
	return errors.Join(err, ctx.Err())
}

// nodes lists those that exist, running or not.
func (r *run) nodes() []string { return without(r.cluster.Names(), r.scrapped) }

// restock brings a healthy cluster back to its number of spares, and of released nodes.
func (r *run) restock(ctx context.Context) error {
	for _, member := range r.status.Load().Members {
		if member.Standing == "released" && !slices.Contains(r.released, member.Name) {
			r.released = append(r.released, member.Name)
		}
	}
	lingering := without(r.released, r.scrapped)
	if err := r.scrap(ctx, lingering[:max(0, len(lingering)-maxLingering)]...); err != nil {
		return err
	}
	return r.addSpares(ctx, wantSpares)
}

func (r *run) addSpares(ctx context.Context, want int) error {
	for len(r.spares) < want {
		limited, cancel := context.WithTimeout(ctx, ProgressLimit)
		name, err := r.cluster.AddSpare(limited)
		cancel()
		if err != nil {
			return errors.Join(ctx.Err(), r.breach(check.Heals, "a healthy cluster admitted no new node: %v", err))
		}
		r.note("  %s is a new spare", name)
		r.spares = append(r.spares, name)
		r.traffic.addNode(name)
	}
	return nil
}
