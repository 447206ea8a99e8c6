package light

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/ledger"
)

const (
	// compareEvery is how often one more full node is shown a root. A source that has not given that node's head two turns later lags.
	compareEvery   = 500 * time.Millisecond
	compareTimeout = 2 * time.Second
	// sourcesEvery is how many turns a list of the replicas lasts.
	sourcesEvery = 20
	// A stream from an acceptor is given up for a replica once it is this old. By then the replicas that were left may be asked again.
	acceptorFor = avoidFor
)

// A comparer has the state of [follower.compare].
type comparer struct {
	*follower

	mu        sync.Mutex
	era       uint64           // of highest
	listedAt  int              // the turn at which the replicas were last listed
	goals     [2]ledger.Height // highest, one turn ago and two
	lag       ledger.Height    // of the tip behind the older goal, at the last turn
	limped    int              // sources that have been left for lagging, since the node was last up to date
	lastShown ledger.Height
}

// compare shows the newest root to each full node in turn, until ctx ends. A slow node holds up no turn.
// A root vouches for its epoch's earlier ones, so the node also shows each epoch's last.
func (f *follower) compare(ctx context.Context) {
	c := &comparer{follower: f, listedAt: -sourcesEvery}
	var calls sync.WaitGroup
	defer calls.Wait()
	for turn := 0; ; turn++ {
		source := f.current.Load()
		others := f.sources()
		if len(others) > 1 && source != nil {
			others = slices.DeleteFunc(others, func(s Source) bool { return s.Key == source.Key })
		}
		if len(others) > 0 {
			other := others[turn%len(others)]
			for _, w := range c.toShow() {
				calls.Go(func() { c.show(ctx, other, w, turn) })
			}
		}
		if !await.Sleep(ctx, c.turnLength()) {
			return
		}
		c.review()
	}
}

// turnLength is longer on a crowded log. A thousand nodes that all left their sources, or passed their reads on, would stop the appends.
func (f *follower) turnLength() time.Duration { return compareEvery + 4*f.cluster.Crowding() }

// toShow returns the newest witness, which may be nil, and the last of its previous epoch if that is still to be shown.
func (c *comparer) toShow() []*owed.Witness {
	w := c.View().Witness
	if w == nil {
		return []*owed.Witness{nil}
	}
	shown, due := c.lastShown, []*owed.Witness{w}
	c.lastShown = w.Root.Height
	if before := c.witnessBefore(w); shown > 0 && before != nil && before.Root.Height > shown {
		due = append(due, before)
	}
	return due
}

func (c *comparer) show(ctx context.Context, to Source, w *owed.Witness, turn int) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	c.mu.Lock()
	req := &api.CompareFeedsRequest{Sources: !to.Replica && turn-c.listedAt >= sourcesEvery}
	c.mu.Unlock()
	if w != nil {
		req.Root = ledger.Marshal(&w.Root)
	}
	res, err := to.CompareFeeds(ctx, req)
	if err != nil {
		return
	}
	var theirs ledger.FeedRoot
	if w != nil && ledger.Unmarshal(res.Root, &theirs) == nil && theirs.Header == w.Root.Header && theirs != w.Root {
		c.raise(fmt.Sprintf("%s has worked out another root for block %d than the one that this node took", to.Name, w.Root.Height))
	}
	if req.Sources {
		c.takeReplicas(c.cluster.Replicas(res.Sources), turn)
	}
	head := new(ledger.Commit)
	if ledger.Unmarshal(res.Head, head) == nil && c.cluster.Judge(ctx, to, head) == nil {
		c.takeHead(head)
	}
}

// mostAcceptorsHave reports whether that many have the same root for its block.
func (f *follower) mostAcceptorsHave(ctx context.Context, root *ledger.FeedRoot) bool {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	req, acceptors := &api.CompareFeedsRequest{Root: ledger.Marshal(root)}, f.cluster.Acceptors()
	var calls sync.WaitGroup
	var agreed atomic.Int64
	most := int64(len(acceptors)/2 + 1)
	for _, a := range acceptors {
		calls.Go(func() {
			if res, err := a.CompareFeeds(ctx, req); err == nil && !f.cluster.Barred(a.Key) && bytes.Equal(res.Root, req.Root) && agreed.Add(1) == most {
				cancel()
			}
		})
	}
	calls.Wait()
	return agreed.Load() >= most
}

func (c *comparer) takeReplicas(replicas []Source, turn int) {
	c.mu.Lock()
	c.listedAt = turn
	c.mu.Unlock()
	first := c.replicas.Swap(&replicas) == nil
	if a := c.current.Load(); a != nil && !a.Replica && len(replicas) > 0 && (first || time.Since(a.began) > acceptorFor) {
		a.leave(errReplica)
	}
}

// takeHead notes how far the log has got, and requires that a block at a height which the store has is the store's.
func (c *comparer) takeHead(head *ledger.Commit) {
	block := &head.Proposals[len(head.Proposals)-1].Header
	era := block.Round.Generation.Era()
	if v := c.View(); v.Witness != nil && v.Root.Era == era {
		if own := v.Header(block.Height); own != nil && *own != *block {
			if page, _, err := v.Read(block.Height, 0, 0, 0); err == nil {
				c.cluster.Forked(&page.Commit, head)
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if era > c.era {
		c.era, c.goals = era, [2]ledger.Height{}
		c.highest.Store(0)
	}
	if era == c.era {
		c.highest.Store(max(c.highest.Load(), uint64(block.Height)))
	}
}

// review leaves a source that is behind, and is not gaining.
func (c *comparer) review() {
	c.mu.Lock()
	defer c.mu.Unlock()
	goal := c.goals[1]
	c.goals = [2]ledger.Height{ledger.Height(c.highest.Load()), c.goals[0]}
	w := c.View().Witness
	c.behind.Store(goal > 0 && (w == nil || w.Root.Height < goal))
	lag := goal - min(goal, c.store.Coverage().Tip.Height)
	if a := c.current.Load(); a != nil && lag > 0 && lag >= c.lag && time.Since(a.began) > c.patience() {
		c.limped++
		a.leave(errLimps)
	} else if lag == 0 {
		c.limped = 0
	}
	c.lag = lag
}

// patience is how long a new source has to show that it gains. If the node's own link is what is slow, a move only loses the page on its way.
func (c *comparer) patience() time.Duration {
	return 2 * c.turnLength() << min(c.limped, maxLimpDoublings)
}

const maxLimpDoublings = 5
