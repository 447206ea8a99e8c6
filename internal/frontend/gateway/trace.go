package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/storage/history"
	"example.com/kestrel/ledger"
)

const (
	// maxTraceBlocks bounds the outlines that one trace reads. So a resend of any of a writer's latest 16,384 entries is found.
	maxTraceBlocks = 1 << 14
	// A trace that has found something returns after traceFor, or once it has maxOthersBytes of other entries.
	traceFor       = time.Second
	maxOthersBytes = 2 << 20
)

// A trace walks back from each writer's latest run, by the height of the run before, which each block records.
// All writers' walks go down together, so one read serves every writer that waits for that block.
type trace struct {
	log      Log
	asked    []*api.Resent
	at       map[ledger.Height]map[state.Writer][]uint64 // indexes into asked, by the block to look in next
	answers  []maker.Answer
	response *api.TraceResponse
	bytes    int // of the others
}

// Trace finds the entries that first used some sequence numbers of a hospital's writers. Nothing
// that it is given need be true: what it finds it proves, and a false height only finds nothing.
func (g *Gateway) Trace(ctx context.Context, hospital string, asked []*api.Resent) (*api.TraceResponse, error) {
	t := &trace{
		log: g.config.Log, asked: asked, at: map[ledger.Height]map[state.Writer][]uint64{},
		response: &api.TraceResponse{Others: map[uint64][]byte{}},
	}
	for i, e := range asked {
		if len(e.GetLeaf()) != len(ledger.Hash{}) {
			return nil, fmt.Errorf("%w: a leaf hash has 32 bytes", ledger.ErrEntry)
		} else if ledger.Height(e.GetHeight()) > g.Head().Height {
			return nil, fmt.Errorf("this node does not have block %d yet", e.GetHeight())
		}
		t.seek(ledger.Height(e.GetHeight()), state.Writer{Origin: hospital, System: e.GetSystem(), ID: pack.HashWriter(e.GetWriter())}, uint64(i))
	}
	began := time.Now()
	for blocks := 0; len(t.at) > 0 && t.bytes < maxOthersBytes && (len(t.answers) == 0 || time.Since(began) < traceFor); blocks++ {
		height := slices.Max(slices.Collect(maps.Keys(t.at)))
		if height > 0 && blocks < maxTraceBlocks {
			if err := t.search(ctx, height); err != nil && !isGone(err) {
				return nil, fmt.Errorf("the sequence number is used, but its block cannot be read now: %w", err)
			}
		} else if len(t.answers) > 0 && height > 0 {
			break // the rest may be found by a trace of their own
		}
		for _, indexes := range t.at[height] {
			t.response.Untraceable = append(t.response.Untraceable, indexes...)
		}
		delete(t.at, height)
	}
	t.response.Acknowledgements = maker.Acknowledgements(t.answers)
	return t.response, nil
}

func isGone(err error) bool {
	_, gone := errors.AsType[*history.GoneError](err)
	return gone
}

func (t *trace) seek(height ledger.Height, w state.Writer, index uint64) {
	if t.at[height] == nil {
		t.at[height] = map[state.Writer][]uint64{}
	}
	t.at[height][w] = append(t.at[height][w], index)
}

// A hit is an entry that was asked about, and the place in a block that used its sequence number.
type hit struct{ asked, index uint64 }

// search answers what the block at height holds, and moves the rest to earlier blocks. What is left there cannot be found.
func (t *trace) search(ctx context.Context, height ledger.Height) error {
	span, err := t.log.Outlines(ctx, height, 1)
	if err != nil {
		return err
	}
	b, err := state.Open(span.Blocks[0])
	if err != nil {
		return err
	}
	here, hits := t.at[height], map[int][]hit{}
	// This goes backwards, because a run's previous one may be in the same block.
	for _, run := range slices.Backward(slices.Collect(b.Runs())) {
		indexes := here[run.Writer]
		delete(here, run.Writer)
		for _, i := range indexes {
			switch sequence := t.asked[i].GetSequence(); {
			case sequence < run.First:
				t.seek(run.Previous, run.Writer, i)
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
	if err = t.prove(ctx, b, hits); isGone(err) {
		for _, h := range slices.Concat(slices.Collect(maps.Values(hits))...) {
			t.response.Untraceable = append(t.response.Untraceable, h.asked)
		}
	}
	return err
}

// prove reads the bodies of the packs that have hits.
func (t *trace) prove(ctx context.Context, b *state.Block, hits map[int][]hit) error {
	needed := map[ledger.Signature]bool{}
	for i := range hits {
		needed[b.Packs[i].Signature] = true
	}
	span, err := t.log.ReadSome(ctx, b.Height, 1, func(l *ledger.Listing, _ ledger.Position) bool { return needed[l.Signature] })
	if err != nil {
		return err
	}
	packs, commit := span.Blocks[0].Packs, span.Commit(0)
	placements := ledger.NewPackTree(packs)
	for i, hits := range hits {
		entries, tree, err := pack.Open(&packs[i].Pack)
		if err != nil {
			return err
		}
		listed := &maker.Listed{Commit: &commit, Pack: placements.Place(i)}
		for _, h := range hits {
			if tree[0][h.index] != ledger.Hash(t.asked[h.asked].GetLeaf()) {
				if t.bytes >= maxOthersBytes {
					continue
				}
				t.response.Others[h.asked], t.bytes = entries[h.index], t.bytes+len(entries[h.index])
			}
			t.answers = append(t.answers, maker.Answer{Index: h.asked, Listed: listed, PackIndex: h.index, Path: tree.Path(int(h.index))})
		}
	}
	return nil
}
