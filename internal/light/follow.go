package light

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/ask"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

const (
	// A source sends something every 150 ms. The wait for that doubles with each source that is left before it has given a block.
	leastSilence, mostSilence = 600 * time.Millisecond, 20 * time.Second
	// A source that has been left is not asked again for this long, while there is another.
	avoidFor = 30 * time.Second
)

var (
	errLimps   = errors.New("it lags the other nodes")
	errReplica = errors.New("a replica can take its place")
	errSkips   = errors.New("it lacks the blocks that follow this node's")
	errNewEra  = errors.New("the log has been restored")
)

// A follower fills one open store.
type follower struct {
	*Node
	cluster  Cluster
	replicas atomic.Pointer[[]Source]
	current  atomic.Pointer[attempt]
	highest  atomic.Uint64 // the height of the highest commit that another node has shown in the latest era

	// The rest belongs to follow.
	ownAbove ledger.Height // the node may lack its own packs up to here
	heeded   uint64        // the latest era when the store was last cut for one
	backBy   ledger.Height // how far the last cut for another branch went back; 0 once a page has joined the tip
	left     map[ledger.Key]time.Time
	offers   map[ledger.Key]*owed.List // of sources that cannot go on from the tip: the root from which each could
}

// An attempt is one stream from one source.
type attempt struct {
	Source
	began time.Time
	leave context.CancelCauseFunc
}

// sources lists the full nodes, replicas first, since the acceptors' processors and links are needed for appends.
func (f *follower) sources() []Source {
	replicas := slices.Clone(*cmp.Or(f.replicas.Load(), new([]Source)))
	return slices.DeleteFunc(append(replicas, f.cluster.Acceptors()...), func(s Source) bool { return f.cluster.Barred(s.Key) })
}

// follow takes the feed until ctx ends. It goes from one source to the next with no pause, and rests only once it has left them all.
func (f *follower) follow(ctx context.Context) {
	f.left, f.offers = map[ledger.Key]time.Time{}, map[ledger.Key]*owed.List{}
	silence := pace.NewBackoff(leastSilence, mostSilence)
	rest := pace.NewBackoff(pace.FirstRetry, pace.SlowestRetry)
	for lackedAt := chartstore.Top; ctx.Err() == nil; {
		sources := f.sources()
		i := slices.IndexFunc(sources, func(s Source) bool { return time.Since(f.left[s.Key]) > avoidFor })
		if i < 0 {
			clear(f.left)
			if !f.skip() {
				await.Sleep(ctx, rest.Next())
			}
			continue
		}
		_ = f.heedEra() // a failure ends the store, or the stream
		source, tip := sources[i], f.store.Coverage().Tip
		err := f.stream(ctx, source, silence.Wait())
		if f.store.Coverage().Tip.Height > tip.Height {
			silence.Reset()
			rest.Reset()
			clear(f.offers)
		} else if errors.Is(err, ask.ErrSilent) {
			silence.Grow()
		}
		if height := f.store.Coverage().Tip.Height; errors.Is(err, errLacksOwn) && height != lackedAt { // only once at a height, or a liar could keep the node
			lackedAt = height
		} else if !errors.Is(err, errReplica) && !errors.Is(err, errNewEra) && ctx.Err() == nil {
			f.left[source.Key] = time.Now()
			f.noteMove(source, err)
		}
	}
}

func (f *follower) noteMove(from Source, why error) {
	f.counts.moves.Add(1)
	f.leftFor.Store(new(fmt.Sprintf("%s: %.300s", from.Name, why.Error())))
	if _, lied := errors.AsType[falseError](why); lied {
		f.counts.refused.Add(1)
		f.Logger.Warn("a source of the feed sent something false, and was left", "source", from.Name, "err", why)
	} else {
		f.Logger.Debug("a source of the feed was left", "source", from.Name, "err", why)
	}
}

// stream takes the feed from one source, and says why it has ended.
func (f *follower) stream(ctx context.Context, source Source, silence time.Duration) error {
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	f.current.Store(&attempt{source, time.Now(), leave})
	defer f.current.Store(nil)
	asking, limit := ask.NewLimit(ctx, func() { leave(ask.ErrSilent) })
	defer limit.Stop()
	limit.Reset(silence)
	call, err := source.Feed(asking, &api.FeedRequest{After: uint64(f.store.Coverage().Tip.Height), OwnAbove: new(uint64(f.ownAbove))})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer call.Close() //nolint:errcheck // the stream is over
	defer leave(nil)   // first, or Close would wait for the source
	t := &taker{follower: f, from: source}
	for call.Receive() {
		limit.Reset(mostSilence) // a response may need charters, which the source must give too
		f.counts.received.Add(int64(proto.Size(call.Msg())))
		if err := t.take(ctx, call.Msg()); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		limit.Reset(silence + f.turnLength() - compareEvery)
	}
	return cmp.Or(context.Cause(ctx), call.Err(), io.ErrUnexpectedEOF)
}

// skip leaves a gap up to the lowest root that a source has offered, once no source has gone on from the tip.
// One source's word is enough only for an empty store, so that no one node can keep entries out of it.
func (f *follower) skip() bool {
	defer clear(f.offers)
	var lowest *owed.List
	for _, offer := range f.offers {
		if lowest == nil || offer.Root.Height < lowest.Root.Height {
			lowest = offer
		}
	}
	had := f.store.Coverage().Tip.Height
	if lowest == nil || had > 0 && len(f.offers) <= len(f.cluster.Acceptors())/2 {
		return false
	}
	if had > 0 {
		f.Logger.Warn("no node can give the feed from where this node's store ends, so the store has a gap; reads of that are passed on",
			"after", had, "through", lowest.Root.Height)
	}
	f.saveWitness()
	return f.cut(&lowest.Witness, func() error { return f.store.Begin(f.Lineage.ID(), &lowest.Witness, lowest.End()) }) == nil
}

// saveWitness makes complete all the blocks that readers have been shown. A failure ends the store.
func (f *follower) saveWitness() {
	if w := f.View().Witness; w != nil {
		_ = f.store.AddWitness(w)
	}
}

// heedEra cuts the store back to the last commit that no recovery has given up.
func (f *follower) heedEra() error {
	w, tip := f.View().Witness, &f.store.Coverage().Tip
	era := f.Lineage.Latest()
	if era == f.heeded && !f.overridden(w) && (tip.Height == 0 || f.Lineage.Overrider(tip) == nil) {
		return nil
	}
	if err := f.cutBack(chartstore.Top); err != nil { // the tip's commit may go on above a recovery's base
		return err
	}
	f.heeded = era
	return errNewEra
}

func (f *follower) overridden(w *owed.Witness) bool {
	return w != nil && f.Lineage.Overrider(&w.Commit.Proposals[len(w.Commit.Proposals)-1].Header) != nil
}

// witnessBefore returns that of the epoch before, or nil. The run has that of each epoch's last block.
func (f *follower) witnessBefore(w *owed.Witness) *owed.Witness {
	end := ledger.Height(ledger.FeedEpochOf(w.Root.Height)) * ledger.FeedEpoch
	if end < f.store.Coverage().Floor {
		return nil
	}
	return f.store.WitnessAt(end)
}

// cutBack leaves the complete blocks up to a height, less those that a recovery has given up.
func (f *follower) cutBack(highest ledger.Height) error {
	f.ownAbove = 0
	f.saveWitness()
	err := f.cut(nil, func() error {
		return f.store.Settle(highest, func(h *ledger.Header) bool { return f.Lineage.Overrider(h) == nil })
	})
	if err != nil {
		return err
	}
	w := f.store.NewestWitness()
	if f.overridden(w) {
		return f.cutBack(w.Root.Height - 1)
	}
	f.publish(w)
	return nil
}
