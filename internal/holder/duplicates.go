package holder

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

const (
	// maxLookupBlocks bounds the outlines that are read for one entry. So a resend of any of a writer's latest 16,384 entries is found.
	maxLookupBlocks = 1 << 14
	// Most resends are found within longWalkBlocks, and cost the archive no more than they read.
	longWalkBlocks = 4
	// A call returns with what it has after lookupFor, or once that is maxLookupBytes. The next goes on from there (waypoints.go).
	lookupFor      = api.DuplicateLookupFor
	maxLookupBytes = 512 << 10
)

// A duplicateLookup is one call of [Holder.Trace]. It walks back from each writer's latest run, by the height of the run before,
// which each block records. All writers' walks go down together, so one read serves every writer that waits for that block.
type duplicateLookup struct {
	log      Log
	kept     *waypoints
	asked    []*api.Resent
	reached  []waypoint                                  // for each that is asked
	at       map[ledger.Height]map[state.Writer][]uint64 // indexes into asked, by the block to look in next
	answers  []packer.Answer
	response *api.TraceResponse
	bytes    int                // of the response, roughly
	gone     *history.GoneError // the last gap in which a body could not be read
}

// Trace is the duplicate lookup. It finds the entries that first used some sequence numbers of a hospital's writers. Nothing
// that it is given need be true: what it finds it proves, and a false height only finds nothing.
// The sender is the hospital whose connection the call came on.
func (h *Holder) Trace(ctx context.Context, sender, hospital string, asked []*api.Resent) (*api.TraceResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupFor)
	defer cancel()
	t := &duplicateLookup{
		log: h.config.Log, kept: h.waypointsOf(sender), asked: asked, at: map[ledger.Height]map[state.Writer][]uint64{},
		response: &api.TraceResponse{Others: map[uint64][]byte{}},
	}
	for _, e := range asked {
		if len(e.GetLeaf()) != len(ledger.Hash{}) {
			return nil, fmt.Errorf("%w: a leaf hash has 32 bytes", ledger.ErrEntry)
		} else if ledger.Height(e.GetHeight()) > h.Head().Height {
			return nil, fmt.Errorf("this node does not have block %d yet", e.GetHeight())
		}
		writer := state.Writer{Origin: hospital, System: e.GetSystem(), ID: pack.HashWriter(e.GetWriter())}
		t.reached = append(t.reached, waypoint{writer: writer, height: ledger.Height(e.GetHeight())})
	}
	t.kept.resume(asked, t.reached)
	milestone := h.config.Milestone.ForOneCall()
	for i, b := range t.reached {
		if sequence := asked[i].GetSequence(); b.blocks > 0 { // an earlier call ran out of time
			if height := milestone(b.writer, sequence, b.height); height < b.height {
				b.before, b.height = sequence+1, height
			}
		}
		t.seek(uint64(i), b)
	}
	unreadable := t.walk(ctx)
	if len(t.answers)+len(t.response.Untraceable) < len(asked) {
		t.kept.add(t.reached)
	}
	if unreadable != nil && len(t.answers)+len(t.response.Untraceable) == 0 {
		return nil, fmt.Errorf("the sequence number is used, but its block cannot be read now: %w", unreadable)
	}
	t.response.Acknowledgements = packer.Acknowledgements(t.answers)
	return t.response, nil
}

// walk goes down until it is done, out of time or out of room. It passes over a block that it cannot read now, and returns why.
func (t *duplicateLookup) walk(ctx context.Context) (unreadable error) {
	for len(t.at) > 0 && t.bytes < maxLookupBytes && ctx.Err() == nil {
		height := slices.Max(slices.Collect(maps.Keys(t.at)))
		switch err := t.search(ctx, height); {
		case err == nil || isGone(err):
			for _, indexes := range t.at[height] {
				t.response.Untraceable = append(t.response.Untraceable, indexes...)
			}
		case ctx.Err() == nil:
			unreadable = err
		}
		delete(t.at, height)
	}
	return unreadable
}

func isGone(err error) bool {
	_, gone := errors.AsType[*history.GoneError](err)
	return gone
}

// seek moves the search for an entry to a block.
func (t *duplicateLookup) seek(index uint64, b waypoint) {
	if b.height == 0 || b.blocks >= maxLookupBlocks {
		t.response.Untraceable = append(t.response.Untraceable, index)
		return
	}
	if t.at[b.height] == nil {
		t.at[b.height] = map[state.Writer][]uint64{}
	}
	t.at[b.height][b.writer] = append(t.at[b.height][b.writer], index)
	t.reached[index] = b
}

// A hit is an entry that was asked about, and the place in a block that used its sequence number.
type hit struct{ asked, index uint64 }

// search answers what the block at height holds, and moves the rest to earlier blocks. What is left there cannot be found.
func (t *duplicateLookup) search(ctx context.Context, height ledger.Height) error {
	span, err := t.kept.read(t.descending(ctx, height), readKey{height: height}, func(ctx context.Context) (*ledger.Span, error) {
		return t.log.Outlines(ctx, height, 1)
	})
	if err != nil {
		return err
	}
	b, err := state.Open(span.Blocks[0])
	if err != nil {
		return err
	}
	here := t.at[height]
	hits := map[int][]hit{}
	// This goes backwards, because a run's previous one may be in the same block.
	for _, run := range slices.Backward(slices.Collect(b.Runs())) {
		indexes := here[run.Writer]
		delete(here, run.Writer)
		for _, i := range indexes {
			switch sequence := t.asked[i].GetSequence(); {
			case sequence < run.First:
				next := waypoint{run.Writer, run.First, run.Previous, t.reached[i].blocks, height - run.Previous}
				if next.height < height {
					next.blocks++
				}
				t.seek(i, next)
			case sequence-run.First < run.Count:
				hits[run.Pack] = append(hits[run.Pack], hit{i, run.Index + sequence - run.First})
			default:
				t.response.Untraceable = append(t.response.Untraceable, i)
			}
		}
	}
	if len(hits) == 0 {
		return nil
	}
	err = t.prove(ctx, b, hits)
	if gone, ok := errors.AsType[*history.GoneError](err); ok {
		t.gone = gone
		for _, h := range slices.Concat(slices.Collect(maps.Values(hits))...) {
			t.response.Untraceable = append(t.response.Untraceable, h.asked)
		}
	}
	return err
}

// descending has the archive read on below a block, if a walk has come far to reach it.
func (t *duplicateLookup) descending(ctx context.Context, height ledger.Height) context.Context {
	var strides []ledger.Height
	for _, indexes := range t.at[height] {
		if b := t.reached[indexes[0]]; b.blocks >= longWalkBlocks {
			strides = append(strides, b.stride)
		}
	}
	if len(strides) == 0 {
		return ctx
	}
	return archive.Descending(ctx, slices.Min(strides))
}

// prove reads the bodies of the packs that have hits.
func (t *duplicateLookup) prove(ctx context.Context, b *state.Block, hits map[int][]hit) error {
	needed := map[ledger.Signature]bool{}
	for i := range hits {
		if t.gone != nil && t.gone.Blocks.Has(b.Height) && b.Packs[i].Body == nil {
			return t.gone // the whole gap is given up, and it takes a while to ask every peer for each body
		}
		needed[b.Packs[i].Signature] = true
	}
	key := readKey{b.Height, fmt.Sprint(slices.Sorted(maps.Keys(hits)))}
	span, err := t.kept.read(ctx, key, func(ctx context.Context) (*ledger.Span, error) {
		return t.log.ReadSome(ctx, b.Height, 1, func(l *ledger.Listing, _ ledger.Position) bool { return needed[l.Signature] })
	})
	if err != nil {
		return err
	}
	packs := span.Blocks[0].Packs
	commit := span.Commit(0)
	placements := ledger.NewPackTree(packs)
	for i, hits := range hits {
		entries, tree, err := pack.Open(&packs[i].Pack)
		if err != nil {
			return err
		}
		listed := &packer.Listed{Commit: &commit, Pack: placements.Place(i)}
		for n, h := range hits {
			if t.bytes >= maxLookupBytes {
				return nil
			}
			if n == 0 {
				t.bytes += ledger.Size(listed.Commit) + ledger.Size(listed.Pack)
			}
			if tree[0][h.index] != ledger.Hash(t.asked[h.asked].GetLeaf()) {
				t.response.Others[h.asked] = entries[h.index]
				t.bytes += len(entries[h.index])
			}
			t.answers = append(t.answers, packer.Answer{Index: h.asked, Listed: listed, PackIndex: h.index, Path: tree.Path(int(h.index))})
		}
	}
	return nil
}
