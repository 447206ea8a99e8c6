package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/history"
	"example.com/kestrel/ledger"
)

// ResendDepth is how many of a writer's latest entries get their first
// position when they are sent again.
const ResendDepth = 1 << 14

const (
	maxSearchReads    = 4
	searchReadTimeout = 10 * time.Second
)

// searches finds where resent entries are in the log, by walking back from each
// writer's last run. All walks go down together, highest block first. So one
// read serves every writer that waits for that block, and a long walk gives way
// to the short ones that follow a failover.
type searches struct {
	at      map[ledger.Height]sought // by the block to look in next
	reading map[ledger.Height]bool
	readers sync.WaitGroup
}

// sought is entries that are in or below their writers' runs in one block.
type sought map[state.Writer]queue

// found is the result of reading one block.
type found struct {
	height ledger.Height
	block  *ledger.Block
	runs   []state.Run
	proof  *Proof
	err    error
}

// search takes entries whose sequence numbers are below session.Next.
func (g *Gateway) search(w state.Writer, session state.Session, entries queue) {
	old, recent := entries.split(session.Next - min(session.Next, ResendDepth))
	g.refuse(old, ErrAlreadyApplied)
	g.searches.add(session.Last, w, recent)
}

func (s *searches) add(height ledger.Height, w state.Writer, entries queue) {
	if len(entries) == 0 {
		return
	}
	if s.at[height] == nil {
		s.at[height] = sought{}
	}
	s.at[height][w] = s.at[height][w].merge(entries)
}

func (g *Gateway) startReads(ctx context.Context) {
	s := &g.searches
	for len(s.reading) < min(maxSearchReads, len(s.at)) {
		var highest ledger.Height
		for height := range s.at {
			if !s.reading[height] {
				highest = max(highest, height)
			}
		}
		s.reading[highest] = true
		s.readers.Go(func() {
			f := g.readRuns(ctx, highest)
			g.post(func(in *inbox) { in.found = append(in.found, f) })
		})
	}
}

func (g *Gateway) readRuns(ctx context.Context, height ledger.Height) found {
	ctx, cancel := context.WithTimeout(ctx, searchReadTimeout)
	defer cancel()
	span, err := g.config.Log.Read(ctx, height, 1)
	if err != nil {
		return found{height: height, err: err}
	}
	b := span.Blocks[0]
	var controls state.Controls
	err = ledger.Unmarshal(b.Records, &controls)
	return found{height, b, controls.Runs, newProof(b, span.Commit(0)), err}
}

func (g *Gateway) onFound(f found) {
	s := &g.searches
	here := s.at[f.height]
	err := fmt.Errorf("the sequence number is used, but block %d lacks the run that should be there", f.height)
	if _, gone := errors.AsType[*history.GoneError](f.err); gone {
		err = ErrAlreadyApplied
	} else if f.err != nil {
		err = fmt.Errorf("the sequence number is used, but its block cannot be read now: %w", f.err)
		g.config.Logger.Debug("cannot look up resent entries", "height", f.height, "error", f.err)
	} else {
		g.searchBlock(here, f)
	}
	for _, entries := range here {
		g.refuse(entries, err)
	}
	delete(s.at, f.height)
	delete(s.reading, f.height)
}

// searchBlock answers what the block holds, and moves the rest to earlier ones.
// It goes backwards, because a run's previous one may be in the same block.
func (g *Gateway) searchBlock(here sought, f found) {
	offset := f.block.Count
	for _, run := range slices.Backward(f.runs) {
		offset -= run.Count
		entries, ok := here[run.Writer]
		if !ok {
			continue
		}
		delete(here, run.Writer)
		earlier, within := entries.split(run.First)
		g.settle(within, f.block, f.proof, offset-run.First)
		g.searches.add(run.Previous, run.Writer, g.refuseIf(earlier, ErrStopped, (*pending).abandoned))
	}
}
