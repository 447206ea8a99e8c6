package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// This file is a full node's side of a light node's feed. The limit on gains holds for a feed as for a read.

// maxSourcesListed bounds the replicas that a light node is told of.
const maxSourcesListed = 16

var errNoFeeds = errors.New("this node gives no feeds: ask a full node, of a log at protocol version 9")

// A lister makes one hospital's lists, for blocks in ascending order.
type lister struct {
	*host
	hospital string
	at       ledger.Height // the block that chain is at
	chain    owed.Chain
}

// listAfter returns what is owed of the blocks above a height, up to a tick. That is of the next block's epoch, or is the height itself.
func (l *lister) listAfter(ctx context.Context, after ledger.Height, tick *feed.Tick) (*owed.List, error) {
	if start := feed.EpochEnd(tick.Root.Height) - ledger.FeedEpoch; l.at <= start || l.at > after {
		l.at, l.chain = start, owed.Chain{}
	}
	blocks, err := l.feeds.Owed(l.hospital, l.at, tick.Root.Height)
	if err != nil {
		return nil, err
	}
	commit, err := l.blocks.CommitFrom(ctx, tick.Root.Height)
	if err != nil {
		return nil, err
	} else if commit.Proposals[0].Header != tick.Header {
		return nil, errNotInLog
	}
	list := &owed.List{Witness: owed.Witness{WitnessedFeed: tick.WitnessedFeed, Commit: *commit, Proof: tick.Prove(l.hospital)}, Start: l.chain}
	for _, b := range blocks {
		if b.Height <= after {
			list.Start = list.Start.Add(b.Positions)
		} else {
			list.Blocks = append(list.Blocks, b.Positions)
		}
	}
	l.at, l.chain = tick.Root.Height, list.End()
	return list, nil
}

// listed returns the positions that a list has for the first of some blocks, from one position up to another, and how many blocks those are.
// It stops at the list's root, or once their packs have so many bytes.
func listed(list *owed.List, blocks []*ledger.Block, from, stop ledger.Position, most int) (positions []ledger.Position, count int, _ error) {
	for size := 0; count < len(blocks) && blocks[count].Height <= list.Root.Height; count++ {
		b := blocks[count]
		all, err := list.Of(&b.Header)
		if err != nil {
			return nil, 0, err
		} else if size > most && len(all) > 0 {
			break
		}
		wanted := all[countBefore(all, from):countBefore(all, stop)]
		positions = append(positions, wanted...)
		size += packBytes(b, pack.Holding(wanted))
	}
	return positions, count, nil
}

// A feeder is one light node's stream.
type feeder struct {
	lister
	reads *readServer
	*api.FeedRequest
	node ledger.Key
	sent ledger.Height
	list *owed.List // nil once the stream has reached its root

	passed    atomic.Uint64 // sent, for other streams to read
	listedAt  time.Time     // when its last list was made
	hurriedAt atomic.Int64  // when the light node last asked for every root, in Unix nanoseconds
	hurry     await.Signal

	byExcerpts bool // its last page with entries fetched no body for them
	strain     strain
	shed       bool // the stream ends after the page that is made
}

// Feed holds none of the places of reads: a full node serves hundreds for as long as they run.
func (f forwarder) Feed(ctx context.Context, req *api.FeedRequest, client *connect.ServerStream[api.FeedResponse]) error {
	if f.feeds == nil {
		return wire(errNoFeeds)
	}
	f.noteLight(ctx)
	return f.activity.useChain(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		fd := &feeder{lister: lister{host: f.host, hospital: caller(ctx).Hospital}, reads: f.reads, FeedRequest: req, sent: ledger.Height(req.After)}
		fd.node, fd.hurry = caller(ctx).Key, await.NewSignal()
		pages, failure := make(chan *api.FeedResponse), error(nil)
		go func() {
			defer close(pages)
			failure = fd.run(ctx, pages)
		}()
		defer func() {
			cancel()
			for range pages { //nolint:revive // until the goroutine has ended
			}
		}()
		for beat := f.newHeartbeat(); ; {
			beat.Reset(spansHeartbeat)
			page, open := new(api.FeedResponse), true
			select {
			case page, open = <-pages:
			case <-beat.C:
			}
			if !open {
				return failure
			} else if err := cmp.Or(beat.check(), client.Send(page)); err != nil {
				return err
			}
		}
	})
}

// run sends pages until ctx ends. If the node cannot go on from there, its last page says from where it could.
func (f *feeder) run(ctx context.Context, pages chan<- *api.FeedResponse) error {
	f.feeders.Store(f, true)
	defer f.feeders.Delete(f)
	for {
		f.passed.Store(uint64(f.sent))
		page, err := f.next(ctx)
		if gone, isGone := errors.AsType[*history.GoneError](err); isGone {
			page, err = f.offer(ctx, max(f.sent+1, gone.Blocks.High))
		} else if errors.Is(err, feed.ErrNotHeld) {
			page, err = f.offer(ctx, f.sent+1)
		}
		if err != nil {
			return err
		}
		pages <- page
		if page.Skips {
			return nil
		} else if f.shed {
			return errSheds
		}
	}
}

// next waits for a root above the blocks that are sent, and returns the next page.
func (f *feeder) next(ctx context.Context) (*api.FeedResponse, error) {
	res := new(api.FeedResponse)
	if f.list == nil {
		tick, err := f.nextTick(ctx)
		if err != nil {
			return nil, err
		}
		f.listedAt = time.Now()
		if f.list, err = f.listAfter(ctx, f.sent, tick); err != nil {
			return nil, err
		}
		res.Owed = ledger.Marshal(f.list)
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	width := f.width()
	span, err := f.blocks.Outlines(ctx, f.sent+1, width/outlineShare)
	if err != nil {
		return nil, err
	}
	positions, count, err := listed(f.list, span.Blocks, 0, math.MaxUint64, width)
	if err != nil {
		return nil, err
	}
	own, positions := f.partOwn(f.node, span.Blocks[:count], positions)
	count = filling(span.Blocks[:count], positions)
	positions = positions[:countBefore(positions, span.Blocks[count-1].End())]
	if positions, count, err = f.admitted(ctx, span.Blocks[:count], positions); err != nil {
		return nil, err
	}
	f.byExcerpts = f.byExcerpts || len(positions) > 0
	entries, count, err := readGranted(ctx, sharedLog{f.reads, &f.byExcerpts}, span, count, positions, choice{stop: math.MaxUint64})
	if err != nil {
		return nil, err
	}
	entries.proved, count = withinPage(span.Blocks[:count], entries.proved)
	res.Own = slices.DeleteFunc(own, func(p *api.SelectedPack) bool { return int(p.Block) >= count })
	entries.trees = &f.excerpts
	last := span.Blocks[count-1]
	if entries.span, err = f.shortened(ctx, span, count); err != nil {
		return nil, err
	} else if res.Selection, err = entries.selection(); err != nil {
		return nil, err
	}
	res.Blocks, res.From, res.Next = uint32(count), uint64(span.Blocks[0].First), uint64(last.End()) //nolint:gosec // a span is short
	f.sent = last.Height
	if f.sent == f.list.Root.Height {
		f.list = nil
	}
	if size := proto.Size(res); size >= pageBytes/2 { // the caller is catching up, so appends come first
		err = f.reads.pacer.awaitLink(ctx, size)
	}
	if newest, _ := f.feeds.Newest(); newest != nil {
		lag := time.Duration(newest.Header.Time-last.Time) * time.Millisecond
		f.shed = f.strain.sheds(time.Now(), time.Since(began), lag)
	}
	return res, cmp.Or(err, f.reads.activity.checkBranch(ctx))
}

// partOwn takes the entries of the packs that the caller has out of some positions, and places those packs.
// Most of what a hospital is owed is its own, and the node need then neither read nor send it.
func (f *feeder) partOwn(signer ledger.Key, blocks []*ledger.Block, positions []ledger.Position) (own []*api.SelectedPack, others []ledger.Position) {
	for i, b := range blocks {
		if f.OwnAbove == nil || uint64(b.Height) <= *f.OwnAbove || len(positions) == 0 || positions[0] >= b.End() {
			continue
		}
		end := b.First
		for j := range b.Packs {
			first := end
			end += ledger.Position(b.Packs[j].Taken())
			if b.Packs[j].Signer.Key == signer && first < end {
				own = append(own, &api.SelectedPack{Block: uint32(i), Placement: ledger.Marshal(f.excerpts.Tree(b).Place(j))})
				others = append(others, positions[:countBefore(positions, first)]...)
				positions = positions[countBefore(positions, end):]
			}
		}
	}
	return own, append(others, positions...)
}

// shortened returns the first blocks of a span, with the nearest certificate.
func (f *feeder) shortened(ctx context.Context, span *ledger.Span, count int) (*ledger.Span, error) {
	last := span.Blocks[count-1]
	commit := &f.list.Commit
	if last.Height < f.list.Root.Height {
		var err error
		if commit, err = f.blocks.CommitFrom(ctx, last.Height); err != nil {
			return nil, err
		}
	}
	if commit.Proposals[0].Header != last.Header {
		return nil, errNotInLog
	}
	return &ledger.Span{Blocks: span.Blocks[:count], Beyond: commit.Proposals[1:], Certificate: commit.Certificate}, nil
}

// offer names a root, at or above a height, from which this node could give the feed. It is the first of those that the node keeps.
// An epoch's lists may begin at any of its blocks, and its end may lack signatures, or have been discarded.
func (f *feeder) offer(ctx context.Context, least ledger.Height) (*api.FeedResponse, error) {
	newest, moved := f.feeds.Newest()
	for ; newest == nil || newest.Root.Height < least; newest, moved = f.feeds.Newest() {
		select {
		case <-moved:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	unheld := sort.Search(int(newest.Root.Height-least), func(i int) bool { //nolint:gosec // a number of blocks
		_, err := f.feeds.Owed(f.hospital, least+ledger.Height(i)-1, least+ledger.Height(i))
		return err == nil
	})
	for end := feed.EpochEnd(least + ledger.Height(unheld)); ; end += ledger.FeedEpoch {
		tick, list, err := newest, new(owed.List), error(nil)
		if end < newest.Root.Height {
			tick, err = f.feeds.Next(ctx, end-1)
		}
		if err == nil {
			list, err = f.listAfter(ctx, tick.Root.Height, tick)
		}
		if err == nil {
			return &api.FeedResponse{Skips: true, Owed: ledger.Marshal(list)}, nil
		} else if lacked := errors.Is(err, feed.ErrNotHeld) || errors.As(err, new(*history.GoneError)); !lacked || end >= newest.Root.Height {
			return nil, fmt.Errorf("block %d: %v", min(end, newest.Root.Height), err) //nolint:errorlint // it is no refusal of the stream
		}
	}
}

// CompareFeeds tells nothing of any hospital: a root is only hashes.
func (f forwarder) CompareFeeds(ctx context.Context, req *api.CompareFeedsRequest) (*api.CompareFeedsResponse, error) {
	var shown ledger.FeedRoot
	if f.feeds == nil {
		return nil, wire(errNoFeeds)
	} else if len(req.Root) > 0 && ledger.Unmarshal(req.Root, &shown) != nil {
		return nil, wire(invalid("root is no ledger.FeedRoot"))
	}
	f.noteLight(ctx)
	res := new(api.CompareFeedsResponse)
	if req.Hurry {
		f.hurryFeeds(caller(ctx).Key)
		return res, nil
	}
	if own, known := f.feeds.Own(shown.Height); known {
		res.Root = ledger.Marshal(&own)
	}
	if req.Sources {
		res.Sources = f.feedSources(caller(ctx).Key)
	}
	return res, f.activity.useChain(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		commit, err := f.blocks.CommitFrom(ctx, f.holder.Head().Height)
		if err == nil {
			res.Head = ledger.Marshal(commit)
		}
		return err
	})
}

// feedSources lists full replicas in the order in which one light node is to try them, so that each has an equal share.
func (s *host) feedSources(asker ledger.Key) (nodeInfos [][]byte) {
	membership := s.node.Status().Membership
	var replicas []int
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Relayed() && m.Replica && !m.Scoped && !membership.IsRevoked(m.Key()) {
			replicas = append(replicas, i)
		}
	}
	for left := range min(len(replicas), maxSourcesListed) {
		nodeInfos = append(nodeInfos, ledger.Marshal(&membership.Members[dealt(replicas, rankOf(membership, asker), left)].NodeInfo))
	}
	return nodeInfos
}
