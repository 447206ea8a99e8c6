package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// Gaps is the positions that the log has declared that it need not keep. Some of their entries may still be read.
type Gaps struct {
	// DiscardedBefore is the first position whose entry has neither been discarded nor expired.
	DiscardedBefore ledger.Position
	// Lost is the runs that a recovery or the operators have written off, in order.
	Lost []Positions
}

// Positions is those from one up to, and without, another.
type Positions struct{ From, Before ledger.Position }

// Gaps returns what the log has given up, by the word of the hospital's own node or of two hospitals. It needs a quorum, and no right to read.
func (c *Client) Gaps(ctx context.Context) (Gaps, error) {
	ctx, _, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	var mu sync.Mutex
	said := map[string]Gaps{} // by what they call lost; entries are discarded all the time, so two nodes agree only on the fewer of those
	lost, err := pickBelieved(ctx, c.core, func(ctx context.Context, n *node) (string, error) {
		gaps, err := c.askGaps(ctx, n)
		if err != nil {
			return "", err
		}
		lost := fmt.Sprint(gaps.Lost)
		mu.Lock()
		defer mu.Unlock()
		if earlier, ok := said[lost]; ok {
			gaps.DiscardedBefore = min(gaps.DiscardedBefore, earlier.DiscardedBefore)
		}
		said[lost] = gaps
		return lost, nil
	})
	mu.Lock()
	defer mu.Unlock()
	return said[lost], err
}

func (c *core) askGaps(ctx context.Context, n *node) (gaps Gaps, _ error) {
	res, err := n.link().Gaps(ctx, &api.GapsRequest{})
	if err != nil {
		return gaps, callError(err)
	}
	if head := c.verifier.latest(); res.GetEra() < head.Round.Generation.Era() {
		return gaps, fmt.Errorf("it is still in era %d", res.GetEra())
	}
	gaps.DiscardedBefore = ledger.Position(res.GetDiscardedBefore())
	var end uint64
	for _, run := range res.GetLost() {
		if run.GetFrom() < end || run.GetBefore() <= run.GetFrom() {
			return gaps, errors.New("its lost positions are out of order")
		}
		end = run.GetBefore()
		gaps.Lost = append(gaps.Lost, Positions{ledger.Position(run.GetFrom()), ledger.Position(end)})
	}
	return gaps, nil
}
