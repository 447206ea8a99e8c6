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
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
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

var (
	errNoKeeper   = errors.New("no acceptor is known")
	errRegrouping = errors.New("the acceptors are changing")
)

// A keeper is the way to an acceptor.
type keeper struct {
	Member
	client api.AccessClient
	hangUp func()
	order  uint32 // differs at each node, to spread the load

	run      atomic.Uint64 // the last that it has told of
	slow     atomic.Bool   // it has failed or kept a call waiting, and has not answered since
	relaying chan struct{} // holds an item while it is being given every series, so that nothing is sent twice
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
			k := &keeper{Member: m, order: rand.Uint32(), relaying: make(chan struct{}, 1)} //nolint:gosec // no secret
			k.client, k.hangUp = r.config.Dial(m)
			r.keepers[m] = k
		}
	}
	return slices.Collect(maps.Values(r.keepers))
}

// A Way is a client of another node that keeps records.
type Way struct {
	Key    ledger.Key
	Client api.AccessClient
}

// Ways lends the recorder's connections to the acceptors, for the service's other calls.
func (r *Recorder) Ways() (ways []Way) {
	for _, k := range r.setKeepers(r.config.Keepers()) {
		ways = append(ways, Way{k.Key, k.client})
	}
	return ways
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
		for r.spread(ctx, relayEvery) != nil {
			if !await.Sleep(ctx, retry.Next()) {
				return
			}
		}
	}
}

// spread tries to bring two keepers up to date with this node's own batches. It fails only if none is: one passes them on.
// It uses other hospitals' keepers, if there are any, so that no one hospital has every copy.
func (r *Recorder) spread(ctx context.Context, hedge time.Duration) error {
	members := r.config.Keepers()
	if len(members) == 0 {
		return errNoKeeper
	}
	keepers := r.preferForeign(r.setKeepers(members))
	own := func(id seriesID, _ held) bool { return id.node == r.config.Credentials.Key }
	lacking := func(done []*keeper) int { return copies - len(done) }
	done, err := pushHedged(ctx, keepers, hedge, lacking, func(ctx context.Context, k *keeper) error {
		_, err := r.push(ctx, k, own)
		return err
	})
	if len(done) > 0 {
		return nil
	}
	return err
}

func (r *Recorder) preferForeign(keepers []*keeper) []*keeper {
	if !slices.ContainsFunc(keepers, r.isForeign) {
		return keepers
	}
	return slices.DeleteFunc(slices.Clone(keepers), func(k *keeper) bool { return !r.isForeign(k) })
}

func (r *Recorder) isForeign(k *keeper) bool { return k.Hospital != r.config.Credentials.Hospital }

// spreadToMajority returns once a majority of the certified acceptors has some of this run's batches, which this node has saved.
func (r *Recorder) spreadToMajority(ctx context.Context, of seriesID, numbers ranges.Range) error {
	for {
		err := r.spreadInGroup(ctx, r.config.Group(), of, numbers)
		if !errors.Is(err, errRegrouping) || !await.Sleep(ctx, pace.FirstRetry) {
			return err
		}
	}
}

// spreadInGroup includes another hospital's acceptor in the majority, if the group has any.
func (r *Recorder) spreadInGroup(ctx context.Context, group Group, of seriesID, numbers ranges.Range) error {
	keepers := slices.DeleteFunc(r.setKeepers(r.config.Keepers()), func(k *keeper) bool { return !slices.Contains(group, k.Key) })
	want := group.majority()
	if slices.Contains(group, r.config.Credentials.Key) {
		want--
	}
	lacking := func(done []*keeper) int {
		if slices.ContainsFunc(keepers, r.isForeign) && !slices.ContainsFunc(done, r.isForeign) {
			return max(1, want-len(done))
		}
		return want - len(done)
	}
	theirFiles := func(id seriesID, has held) bool { return id == of && has[r.run.Load()].Overlaps(numbers) }
	done, err := pushHedged(ctx, keepers, hedgeAfter, lacking, func(ctx context.Context, k *keeper) error {
		last, err := r.push(ctx, k, theirFiles)
		if err == nil && last == nil { // another push has brought them
			last, err = r.confirm(ctx, k, theirFiles)
		}
		if err == nil && !group.agrees(last.Group) {
			return errRegrouping
		}
		return err
	})
	if lacking(done) > 0 {
		return fmt.Errorf("too few acceptors have taken the record: %w", cmp.Or(err, errRegrouping))
	}
	return nil
}

// pushHedged pushes to as many keepers as are lacking, and to one more after each failure or silence. It returns those that took the push.
func pushHedged(ctx context.Context, keepers []*keeper, hedge time.Duration,
	lacking func(done []*keeper) int, push func(context.Context, *keeper) error,
) (done []*keeper, failure error) {
	var pushes sync.WaitGroup
	defer pushes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		*keeper
		err error
	}
	untried := inOrder(keepers)
	outcomes := make(chan outcome, len(untried))
	for open, hedges := 0, 0; lacking(done) > 0 && open+len(untried) > 0; {
		for ; len(untried) > 0 && open < lacking(done)+hedges; untried = untried[1:] {
			k := untried[0]
			open++
			pushes.Go(func() {
				err := push(ctx, k)
				k.slow.Store(err != nil)
				outcomes <- outcome{k, err}
			})
		}
		select {
		case <-time.After(hedge):
			hedges++
		case o := <-outcomes:
			open--
			switch {
			case o.err == nil:
				done = append(done, o.keeper)
			case errors.Is(o.err, errRegrouping) || errors.Is(failure, errRegrouping):
				failure = errRegrouping
			default:
				failure = fmt.Errorf("the acceptor at %s: %v", o.Address, o.err) //nolint:errorlint // its code is not this node's
			}
		}
	}
	return done, failure
}

// inOrder puts the slow keepers last.
func inOrder(keepers []*keeper) []*keeper {
	var prompt, slow []*keeper
	for _, k := range slices.SortedFunc(slices.Values(keepers), func(a, b *keeper) int { return cmp.Compare(a.order, b.order) }) {
		if k.slow.Load() {
			slow = append(slow, k)
		} else {
			prompt = append(prompt, k)
		}
	}
	return append(prompt, slow...)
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
		select {
		case k.relaying <- struct{}{}:
		default:
			r.relaying.later.Raise()
			continue
		}
		pushes.Go(func() {
			defer func() { <-k.relaying }()
			if _, err := r.push(ctx, k, everySeries); err != nil {
				r.relaying.later.Raise()
			}
		})
	}
}

func everySeries(seriesID, held) bool { return true }
