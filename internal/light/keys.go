package light

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

const (
	keyStepBytes = 4 << 20 // of the store, whose rows are one write
	sweepRows    = 1 << 12 // in one step
	// A sweep reads every row, so one begins only when about this part of them can go.
	sweepPart = 8
	// saveKeysEvery bounds the settlements that a power loss undoes.
	saveKeysEvery = time.Minute
)

var errOtherChain = errors.New("its rows are of another log, era or branch")

// A keyTable has a row for each entry of the store, by key. It follows the node's views, and nothing of the feed waits for it.
type keyTable struct {
	mu     sync.RWMutex     // held for reading while the table is used
	open   *chartstore.Keys // nil between a failure and the next try
	latest atomic.Pointer[Charts]
	bytes  atomic.Int64
}

// Charts is a view whose entries can be found by key.
type Charts struct {
	view  *View // nil if there is no such view now
	table *chartstore.Keys
	base  ledger.Height // rows up to here are not to be used
	moved chan struct{}
}

// Charts returns the latest, which lags the latest view by a moment. It lags further while the rows are made again, as after a restore.
func (n *Node) Charts() *Charts {
	if c := n.keys.latest.Load(); c != nil {
		return c
	}
	n.keys.latest.CompareAndSwap(nil, &Charts{moved: make(chan struct{})})
	return n.keys.latest.Load()
}

// Moved is closed once there are later charts.
func (c *Charts) Moved() <-chan struct{} { return c.moved }

// View returns the store as far as the charts reach, or nil unless that is [View.Usable].
func (c *Charts) View() *View {
	if c.view == nil || !c.view.Usable() || !c.view.node.View().Continues(c.view) {
		return nil
	}
	return c.view
}

func (n *Node) publishCharts(c Charts) {
	c.moved = make(chan struct{})
	if old := n.keys.latest.Swap(&c); old != nil {
		close(old.moved)
	}
}

// keepKeys keeps the table until ctx ends. One that fails, or that a recovery has outdated, is deleted with all its settlements, and made again.
func (n *Node) keepKeys(ctx context.Context) {
	dir := n.FS.PathJoin(n.Dir, chartstore.KeysFolder)
	for ctx.Err() == nil {
		if err := n.fillKeys(ctx, dir); err != nil && ctx.Err() == nil {
			_ = n.FS.RemoveAll(dir) // if it fails, so does the next try
			if errors.Is(err, errOtherChain) {
				await.Sleep(ctx, pace.FirstRetry)
			} else {
				n.Logger.Warn("making this node's table of keys again", "why", err)
				await.Sleep(ctx, pace.SlowestRetry)
			}
		}
	}
}

func (n *Node) fillKeys(ctx context.Context, dir string) error {
	table, coverage, err := chartstore.OpenKeys(n.FS, dir)
	if err != nil {
		return err
	}
	defer table.Close()
	n.keys.set(table)
	defer n.keys.set(nil)
	defer n.publishCharts(Charts{})
	f := keyFiller{Node: n, table: table, KeysCoverage: coverage, savedAt: time.Now()}
	for ctx.Err() == nil {
		v := n.View()
		more, err := f.step(v)
		if err != nil && !errors.Is(err, ErrCut) { // a later view follows a cut
			return err
		} else if more {
			continue
		}
		select {
		case <-v.Moved():
		case <-ctx.Done():
		case <-table.Failed().Done():
			return context.Cause(table.Failed())
		}
	}
	return table.Put(nil, &f.KeysCoverage)
}

func (t *keyTable) set(table *chartstore.Keys) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = table
}

// A keyFiller fills one open table.
type keyFiller struct {
	*Node
	chartstore.KeysCoverage
	table *chartstore.Keys

	checked  *View // a view whose chain has the tip
	rows     []chartstore.Row
	sweepAt  []byte // nil between sweeps
	sweepsTo ledger.Height
	savedAt  time.Time
}

// step adds the rows of some of a view's blocks, and reports whether it has more.
func (f *keyFiller) step(v *View) (more bool, _ error) {
	switch {
	case v.Witness == nil:
		return false, nil
	case f.Log == ledger.Hash{}:
		f.Log, f.Era = f.Lineage.ID(), v.Root.Era
	case f.Log != f.Lineage.ID() || f.Era < v.Root.Era:
		return false, errOtherChain
	}
	if v.Root.Era < f.Era || v.Root.Height < f.Tip.Height { // the store takes those blocks again after a restart
		return false, nil
	}
	f.rows = f.rows[:0]
	if err := v.reading(func(s *chartstore.Store) error { return f.readRows(v, s) }); err != nil {
		return false, err
	}
	saving := time.Since(f.savedAt) > saveKeysEvery
	if len(f.rows) > 0 || saving {
		if err := f.table.Put(f.rows, &f.KeysCoverage); err != nil {
			return false, err
		}
	}
	if saving {
		f.table.Flush()
		f.savedAt = time.Now()
		f.keys.bytes.Store(f.table.Bytes())
	}
	if f.Tip.Height < v.Root.Height {
		return true, nil
	}
	f.publishCharts(Charts{view: v, table: f.table, base: f.Base})
	return false, f.sweep()
}

// readRows moves the tip on, and leaves the new blocks' rows to be written.
func (f *keyFiller) readRows(v *View, s *chartstore.Store) error {
	floor := s.Coverage().Floor
	f.Base = max(f.Base, floor)
	if f.Tip.Height >= max(floor, 1) && (f.checked == nil || !v.Continues(f.checked)) {
		if own := s.Header(f.Tip.Height); own == nil || *own != f.Tip {
			return errOtherChain
		}
	}
	f.checked = v
	after := max(f.Tip.Height, floor)
	if after >= v.Root.Height {
		f.Tip = *v.Block()
		return nil
	}
	tip, err := s.Entries(after, v.Root.Height, keyStepBytes, f.addRows)
	if err == nil {
		f.Tip = tip
	}
	return err
}

func (f *keyFiller) addRows(block *ledger.Header, position ledger.Position, e *ledger.Entry) {
	add := func(key pack.KeyHash, kind chartstore.RowKind) {
		f.rows = append(f.rows, chartstore.Row{Key: key, Kind: kind, Position: position, Height: block.Height, Day: block.Time / dayMillis})
	}
	own := e.Origin == f.Hospital
	if own && e.Sequence%state.MilestoneEvery == 0 {
		add(state.MilestoneKey(state.WriterOf(e), e.Sequence), chartstore.Milestone)
	}
	if e.Key == "" {
		return
	}
	key := pack.HashKey(e.Key)
	if own {
		add(key, chartstore.OwnEntry)
	} else {
		add(key, chartstore.OthersEntry)
	}
	if e.Condition != nil && e.Condition.Flags()&^ledger.WholeChart != 0 {
		add(key, chartstore.Change)
	}
}

// sweep deletes a few of the rows whose blocks have left the store.
func (f *keyFiller) sweep() (err error) {
	if f.sweepAt == nil {
		if (f.Base-f.Swept)*sweepPart <= f.Tip.Height-f.Swept {
			return nil
		}
		f.sweepAt, f.sweepsTo = []byte{0}, f.Base
	}
	if err := f.table.Put(nil, &f.KeysCoverage); err != nil { // first, so that no crash leaves a base below missing rows
		return err
	}
	if f.sweepAt, err = f.table.Sweep(f.sweepAt, sweepRows, f.sweepsTo); f.sweepAt == nil && err == nil {
		f.Swept = f.sweepsTo
	}
	return err
}

// read calls use with the rows, and the height up to which they must be passed over.
func (c *Charts) read(use func(r *chartstore.KeysReader, base ledger.Height)) error {
	return c.using(func(base ledger.Height) error {
		return c.table.Read(func(r *chartstore.KeysReader) error {
			use(r, base)
			return nil
		})
	})
}

// using keeps the table open, and the store's floor where it is.
func (c *Charts) using(use func(base ledger.Height) error) error {
	if c.view == nil {
		return ErrCut
	}
	t := &c.view.node.keys
	t.mu.RLock()
	defer t.mu.RUnlock()
	if t.open != c.table {
		return ErrCut
	}
	return c.view.reading(func(s *chartstore.Store) error { return use(max(c.base, s.Coverage().Floor)) })
}

// Milestone is a packer's, from the hospital's own entries in the store.
func (n *Node) Milestone(w state.Writer, sequence uint64, below ledger.Height) ledger.Height {
	_ = n.Charts().read(func(r *chartstore.KeysReader, _ ledger.Height) { // it is only a hint
		for key := range state.MilestonesAfter(w, sequence) {
			if row, ok := r.First(key, chartstore.Milestone, 0); ok {
				below = min(below, row.Height)
				return
			}
		}
	})
	return below
}
