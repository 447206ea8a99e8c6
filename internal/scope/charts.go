package scope

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// linkedKeys has, for each position whose entry is on a linked key, the other keys of the chart at that position.
type linkedKeys map[ledger.Position][]pack.KeyHash

// recentCharts remembers the linked keys of the latest blocks, which a source judges once for each hospital.
type recentCharts [recentBlocks]atomic.Pointer[blockCharts]

type blockCharts struct {
	block  ledger.Header
	linked linkedKeys
}

func (p *Patients) links() *state.Links {
	if p.config.Links == nil {
		return nil
	}
	return p.config.Links()
}

// linkedAt returns the linked keys for at least the given positions of a block, whose own keys are given too. The result must not be changed.
func (p *Patients) linkedAt(ctx context.Context, b *ledger.Block, among []ledger.Position, keys []entryKey) (linkedKeys, error) {
	slot := &p.charts[b.Height%recentBlocks]
	if known := slot.Load(); known != nil && known.block == b.Header {
		return known.linked, nil
	}
	table, err := p.linksThrough(ctx, b.Height)
	if err != nil || chart.Empty(table) {
		return nil, err
	}
	linked := linkedKeys{}
	for i, position := range among {
		if others := chart.Sharing(table, keys[i].hash, position); keys[i].present && len(others) > 0 {
			linked[position] = others
		}
	}
	if b.Count <= maxRecentEntries && isAll(b, among) {
		slot.Store(&blockCharts{b.Header, linked})
	}
	return linked, nil
}

// linksThrough waits for a table that has the links of a block. The node may have read the block before it has applied it.
func (p *Patients) linksThrough(ctx context.Context, height ledger.Height) (*state.Links, error) {
	for late := time.Now().Add(wholeWithin); ; {
		head, moved := p.config.Head()
		if head.Height >= height {
			return p.links(), nil
		} else if ctx.Err() != nil || !time.Now().Before(late) {
			return nil, fmt.Errorf("%w: it has yet to reach block %d", ErrIncomplete, height)
		}
		select {
		case <-moved:
		case <-time.After(time.Until(late)):
		case <-ctx.Done():
		}
	}
}

// findInChart is find for an entry that a visit on its own key grants, or one on any of the keys that are linked to that.
func (j *judge) findInChart(key *entryKey, linked []pack.KeyHash, position ledger.Position) (visit, bool, error) {
	v, found, err := j.find(key, position)
	for ; !found && err == nil && len(linked) > 0; linked = linked[1:] {
		v, found, err = j.find(&entryKey{linked[0], true}, position)
	}
	return v, found, err
}
