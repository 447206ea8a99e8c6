package disclosure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
)

const (
	// copies is how many keepers a node hands its own batches to.
	copies = 2
	// hedgeAfter is how long a keeper may be silent before the next is tried as well, if anything waits for it.
	// In the background that is relayEvery, or hundreds of nodes would descend on all the keepers just when those are slow.
	hedgeAfter = 200 * time.Millisecond
	// relayEvery is how long a keeper gathers batches before it offers them to the others.
	relayEvery = sealEvery
)

var errNoKeeper = errors.New("no acceptor is known")

// A keeper is the way to an acceptor.
type keeper struct {
	Member
	client api.AccessClient
	hangUp func()
	order  uint32 // differs at each node, to spread the load

	run      atomic.Uint64 // the last that it has told of
	slow     atomic.Bool   // it has failed or kept a call waiting, and has not answered since
	relaying atomic.Bool
}

// setKeepers returns the ways to the given members, and closes any other.
func (r *Recorder) setKeepers(members []Member) []*keeper {
	r.mu.Lock()
	defer r.mu.Unlock()
	for m, k := range r.keepers {
		if !slices.Contains(members, m) {
			k.hangUp()
			delete(r.keepers, m)
		}
	}
	for _, m := range members {
		if r.keepers[m] == nil && m.Key != r.config.Credentials.Key {
			k := &keeper{Member: m, order: rand.Uint32()} //nolint:gosec // no secret
			k.client, k.hangUp = r.config.Dial(m)
			r.keepers[m] = k
		}
	}
	return slices.Collect(maps.Values(r.keepers))
}

// keepSpreading hands over this node's own batches.
func (r *Recorder) keepSpreading(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.spreading:
		}
		retry := pace.NewBackoff(pace.SlowestRetry, 2*relayEvery)
		for r.spread(ctx, copies, relayEvery) != nil {
			if !await.Sleep(ctx, retry.Next()) {
				return
			}
		}
	}
}

// spread tries to bring so many keepers up to date with this node's own batches. It fails only if none is: one passes them on.
// It uses other hospitals' keepers, if there are any, so that no one hospital has every copy.
func (r *Recorder) spread(ctx context.Context, want int, hedge time.Duration) error {
	members := r.config.Keepers()
	if len(members) == 0 {
		return errNoKeeper
	}
	untried := r.inOrder(r.setKeepers(members))
	var pushes sync.WaitGroup
	defer pushes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan error, len(untried))
	var failure error
	done, open := 0, 0
	for hedges := 0; done < want && open+len(untried) > 0; {
		for ; len(untried) > 0 && done+open < want+hedges; untried = untried[1:] {
			k := untried[0]
			open++
			pushes.Go(func() { outcomes <- r.pushOwn(ctx, k) })
		}
		select {
		case <-time.After(hedge):
			hedges++
		case err := <-outcomes:
			open--
			failure = cmp.Or(err, failure)
			if err == nil {
				done++
			}
		}
	}
	if done > 0 {
		return nil
	}
	return failure
}

func (r *Recorder) inOrder(keepers []*keeper) []*keeper {
	own := func(k *keeper) bool { return k.Hospital == r.config.Credentials.Hospital }
	if others := slices.DeleteFunc(slices.Clone(keepers), own); len(others) > 0 {
		keepers = others
	}
	slices.SortFunc(keepers, func(a, b *keeper) int { return cmp.Compare(a.order, b.order) })
	var prompt, slow []*keeper
	for _, k := range keepers {
		if k.slow.Load() {
			slow = append(slow, k)
		} else {
			prompt = append(prompt, k)
		}
	}
	return append(prompt, slow...)
}

func (r *Recorder) pushOwn(ctx context.Context, k *keeper) error {
	err := r.push(ctx, k, func(id seriesID) bool { return id.node == r.config.Credentials.Key })
	k.slow.Store(err != nil)
	if err != nil {
		return fmt.Errorf("the acceptor at %s: %v", k.Address, err) //nolint:errorlint // its code is not this node's
	}
	return nil
}

// keepRelaying passes all batches to every keeper, on a node that is a keeper or has been one.
func (r *Recorder) keepRelaying(ctx context.Context) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	_, _ = r.seal(&r.routine, false) // keepSealing reports a failure. The offer of this batch tells each keeper of the new run
	for alive := r.config.Credentials.Seat; alive; alive = r.relaying.await(ctx, relayEvery) {
		r.relay(ctx, &pushes)
	}
}

// relay begins a push to each keeper, so that a silent one holds up no other.
func (r *Recorder) relay(ctx context.Context, pushes *sync.WaitGroup) {
	self := r.config.Credentials.Key
	members := r.config.Keepers()
	if !slices.ContainsFunc(members, func(m Member) bool { return m.Key == self }) && !r.store.hasOthersThan(self) {
		return
	}
	for _, k := range r.setKeepers(members) {
		if k.relaying.Swap(true) {
			r.relaying.later.Raise()
			continue
		}
		pushes.Go(func() {
			defer k.relaying.Store(false)
			if r.push(ctx, k, everySeries) != nil {
				r.relaying.later.Raise()
			}
		})
	}
}

func everySeries(seriesID) bool { return true }
