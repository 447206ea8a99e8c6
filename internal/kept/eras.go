package kept

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// Within an era, a certified block that the log lacks raises the alarm, so it is enough to keep it. A recovery has dealt with
// the forks before it, and they raise none. So a block of an earlier era is believed only once the latest era is shown to descend from it.

// maxProvedBlocks is about a megabyte.
const maxProvedBlocks = 16 << 10

// Ancestors proves that blocks of earlier eras are in the log. The zero value is ready, and is safe for concurrent use.
type Ancestors struct {
	mu     sync.Mutex
	era    uint64 // the latest, when the blocks were proved
	proved map[ledger.Hash]bool
}

// An ExhibitError reports a node that answered with an exhibit, which nothing has verified, in place of a descent.
type ExhibitError struct{ Exhibit []byte }

func (*ExhibitError) Error() string {
	return "a block of an earlier era is not on the branch that the recovery kept, or the node has halted"
}

// A Prover is a node to ask for descents.
type Prover struct {
	api.LogClient
	// Judge must fetch the charters of the node's head, and apply [ledger.Lineage.JudgeCommit].
	Judge func(*ledger.Commit) error
}

// Prove requires that the latest era descend from each of the blocks that is of an earlier one. It passes over
// those that a recovery is known to override, which [ledger.Lineage.JudgeCommit] refuses. With one era it asks nothing.
func (a *Ancestors) Prove(ctx context.Context, lineage *ledger.Lineage, from Prover, blocks ...*ledger.Header) error {
	for blocks = a.doubtful(lineage, blocks); len(blocks) > 0; {
		reached, err := a.ask(ctx, lineage, from, blocks[:min(len(blocks), api.MaxSeenHeaders)])
		if err != nil {
			return err
		}
		before := len(blocks)
		blocks = slices.DeleteFunc(blocks, func(h *ledger.Header) bool { return reached[h.Hash()] })
		if len(blocks) == before {
			return fmt.Errorf("block %d is of an earlier era, and is not proved to be on the branch that the recovery kept", blocks[0].Height)
		}
	}
	return nil
}

// doubtful returns the blocks that have yet to be proved.
func (a *Ancestors) doubtful(lineage *ledger.Lineage, blocks []*ledger.Header) []*ledger.Header {
	era := lineage.Latest()
	if era == 0 {
		return nil
	}
	base := lineage.Recovery(era).Base
	return slices.DeleteFunc(slices.Clone(blocks), func(h *ledger.Header) bool {
		return h.Round.Generation.Era() >= era || h.Tip() == base || a.has(era, h.Hash()) || lineage.Overrider(h) != nil
	})
}

func (a *Ancestors) has(era uint64, block ledger.Hash) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.era == era && a.proved[block]
}

// ask returns the hashes that one answer shows the latest era to descend from, and notes those of the blocks.
func (a *Ancestors) ask(ctx context.Context, lineage *ledger.Lineage, from Prover, blocks []*ledger.Header) (map[ledger.Hash]bool, error) {
	request := new(api.HeadRequest)
	if len(blocks) > 1 { // the descent would otherwise end at the highest
		request.Confirm = api.Confirm_CONFIRM_AS_KNOWN
	}
	sample := &Sample{Headers: ledger.Headers{}}
	for _, h := range blocks {
		request.Seen = append(request.Seen, ledger.Marshal(h))
		sample.Headers[h.Hash()] = h
	}
	res, err := from.Head(ctx, request)
	if err != nil {
		return nil, errors.New("asking whether a block of an earlier era was kept: " + err.Error()) // its code is not the outcome of the caller's call
	} else if len(res.GetExhibit()) > 0 {
		return nil, &ExhibitError{res.GetExhibit()}
	}
	head := new(ledger.Commit)
	if err := ledger.Unmarshal(res.GetCommit(), head); err != nil {
		return nil, err
	}
	if err := errors.Join(from.Judge(head), sample.Link(head, res.GetDescent())); err != nil {
		return nil, err
	}
	era := lineage.Latest()
	top := tipOf(head)
	if top.Round.Generation.Era() < era { // the node may stand at the base, with the era yet to begin
		top = lineage.Recovery(era).Base
	}
	reached := sample.Headers.Ancestry(top.Hash)

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.era != era || len(a.proved) >= maxProvedBlocks {
		a.era = era
		a.proved = map[ledger.Hash]bool{}
	}
	for _, h := range blocks {
		if hash := h.Hash(); reached[hash] {
			a.proved[hash] = true
		}
	}
	return reached, nil
}
