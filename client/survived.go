package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"example.com/kestrel/ledger"
)

// A Landmark is how far a reader had got, and on which branch. A block's hash stands for all the entries up to its end.
type Landmark struct {
	Next  ledger.Position `json:"next"`
	Block ledger.Hash     `json:"block"` // of the entry before Next; zero if the reader began at Next, and had read nothing
}

// Landmark returns that of a reader whose last entry is e.
func (e *Entry) Landmark() Landmark { return Landmark{e.Position + 1, e.Block} }

// Survived returns the position from which a reader of an earlier era can go on and miss nothing: that of the highest of its landmarks
// which the log is proved to have still, or 0. A recovery's word is not enough, since its signer may not have known of a fork.
// It is as of the latest era that this client has met.
func (c *Client) Survived(ctx context.Context, era uint64, landmarks []Landmark) (ledger.Position, error) {
	most := c.MostSurvived(era)
	landmarks = slices.SortedFunc(slices.Values(landmarks), func(a, b Landmark) int { return cmp.Compare(b.Next, a.Next) })
	began := ledger.Position(0)
	for _, l := range landmarks {
		if l.Block == (ledger.Hash{}) {
			began = min(l.Next, most)
		}
	}
	for _, l := range slices.Compact(landmarks) {
		if l.Next > most || l.Next <= began {
			continue
		}
		if now, err := c.landmarkAt(ctx, l.Next); err != nil {
			return 0, err
		} else if now == l {
			return l.Next, nil
		}
	}
	return began, nil
}

// landmarkAt returns the log's landmark at a position above 0, or the zero landmark if the entry before it is discarded.
func (c *Client) landmarkAt(ctx context.Context, next ledger.Position) (now Landmark, _ error) {
	for _, err := range c.ReadWithProgress(ctx, Query{From: next - 1, Before: next}, func(at Landmark) { now = at }) {
		if _, gone := errors.AsType[*GoneError](err); err != nil && !gone {
			return Landmark{}, err
		}
	}
	return now, nil
}

// MostSurvived is [ledger.Lineage.MostSurvived] as of the latest era that this client has met, less what it knows to be lost.
func (c *Client) MostSurvived(era uint64) ledger.Position {
	survived := c.verifier.lineage.MostSurvived(era)
	if lost := c.Overridden(); lost != nil && era < lost.Era {
		return min(survived, lost.end)
	}
	return survived
}

// EraBegins returns the position of the first entry of the latest era that this client has met.
func (c *Client) EraBegins() ledger.Position {
	if recovery := c.verifier.lineage.Recovery(c.verifier.lineage.Latest()); recovery != nil {
		return recovery.End
	}
	return 0
}
