package light

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

// The feed does not say what a patient had before the hospital's care, nor which keys were linked by then. Most acceptors say that once,
// and the node saves it as a settlement. From there on the feed has every entry of the chart, for as long as all of these hold:
//
//   - The hospital's last entry before the settlement is not behind the horizon, which never falls. So its scope has not lapsed since.
//   - No key of the chart has had a link or an undo since. Each has an entry on one of those keys, which the hospital is owed.
//   - The era is the same, and the store still has the entries that the settlement counts on.

// ErrUnsettled reports a chart that the store is not known to have whole.
var ErrUnsettled = errors.New("this node has not settled the key's chart")

// A Hit is one of a chart's entries in the store.
type Hit = chartstore.Row

// A Reach says from which positions on the store has a chart's entries.
type Reach struct {
	All, Own ledger.Position
}

// A Settlement is what is known of a chart, as of the charts that it was read from.
type Settlement struct {
	Reach
	Asked ledger.Position // nothing is known of the entries before this
	Chart *api.Chart      // nil if the key has never been linked
	Keys  []pack.KeyHash

	at  ledger.Position // the length of the log when it was made
	day uint64          // of the hospital's last entry before that
}

func (s *Settlement) Code(c *ledger.Codec) {
	for _, p := range []*ledger.Position{&s.All, &s.Own, &s.Asked, &s.at} {
		ledger.Varint(c, p)
	}
	ledger.Varint(c, &s.day)
	chart, err := proto.Marshal(s.Chart)
	c.Bytes(&chart)
	if s.Chart == nil && len(chart) > 0 {
		s.Chart = new(api.Chart)
		err = proto.Unmarshal(chart, s.Chart)
	}
	if err != nil {
		c.Reject("the chart is malformed")
	}
}

// keysOf returns those of a key's chart.
func keysOf(key pack.KeyHash, chart *api.Chart) (keys []pack.KeyHash) {
	keys = append(keys, key)
	for _, other := range chart.GetKeys() {
		if len(other) == len(key) && pack.KeyHash(other) != key {
			keys = append(keys, pack.KeyHash(other))
		}
	}
	return keys
}

// End returns the mark up to which the charts are known. They must have a view.
func (c *Charts) End() ledger.Mark {
	return ledger.Mark{Era: c.view.Root.Era, Position: c.view.Block().End()}
}

// Block returns the last block of charts that have a view.
func (c *Charts) Block() *ledger.Header { return c.view.Block() }

// Knows reports whether the hospital has written on a key, or has settled a chart that has it. Either may have lapsed.
func (c *Charts) Knows(key pack.KeyHash) (knows bool) {
	err := c.read(func(r *chartstore.KeysReader, _ ledger.Height) {
		_, knows = r.First(key, chartstore.OwnEntry, 0)
		if !knows {
			_, knows = r.First(key, chartstore.Note, 0)
		}
	})
	return knows && err == nil
}

// A Query picks some of a chart's entries.
type Query struct {
	From, Before ledger.Position
	OwnOnly      bool
	Limit        int
}

// Find returns a key's settlement, and the first of the chart's entries that the store has. It fails with [ErrUnsettled] if none holds.
func (c *Charts) Find(key pack.KeyHash, q Query) (s *Settlement, hits []Hit, err error) {
	err = c.read(func(r *chartstore.KeysReader, base ledger.Height) {
		s = c.settlementOf(r, base, key)
		if s != nil {
			hits = find(r, base, s.Keys, q)
		}
	})
	if err != nil || s == nil {
		return nil, nil, cmp.Or(err, ErrUnsettled)
	}
	return s, hits, nil
}

// settlementOf returns nil unless a settlement holds, from when it was made up to the end of the charts.
func (c *Charts) settlementOf(r *chartstore.KeysReader, base ledger.Height, key pack.KeyHash) *Settlement {
	s := new(Settlement)
	row, ok := r.First(key, chartstore.Note, 0)
	if !ok || row.Height <= base || ledger.Unmarshal(row.Note, s) != nil || s.day < c.view.Root.Horizon || s.at > c.End().Position {
		return nil
	}
	s.Keys = keysOf(key, s.Chart)
	for _, key := range s.Keys {
		if _, changed := r.First(key, chartstore.Change, s.at); changed {
			return nil
		}
	}
	return s
}

func find(r *chartstore.KeysReader, base ledger.Height, keys []pack.KeyHash, q Query) (hits []Hit) {
	kinds := []chartstore.RowKind{chartstore.OwnEntry, chartstore.OthersEntry}
	if q.OwnOnly {
		kinds = kinds[:1]
	}
	for _, key := range keys {
		for _, kind := range kinds {
			most := len(hits) + q.Limit
			r.Each(key, kind, q.From, func(row chartstore.Row) bool {
				if row.Position < q.Before && row.Height > base {
					hits = append(hits, row)
				}
				return row.Position < q.Before && len(hits) < most
			})
		}
	}
	slices.SortFunc(hits, func(a, b Hit) int { return cmp.Compare(a.Position, b.Position) })
	return hits[:min(len(hits), q.Limit)]
}

// Receipts is [chartstore.Store.Receipts].
func (c *Charts) Receipts(hits []Hit, maxBytes int) (groups [][]ledger.Receipt, err error) {
	err = c.view.reading(func(s *chartstore.Store) error {
		groups, err = s.Receipts(hits, maxBytes)
		return err
	})
	return groups, err
}

// A Care is a hospital's unbroken scope of one key, up to the end of some charts.
type Care struct {
	// Since follows one of the hospital's entries. The store has the chart's entries from there on, unless the chart has changed later.
	Since ledger.Position

	charts  *Charts
	key     pack.KeyHash
	lastDay uint64
	base    ledger.Height
	begins  ledger.Position // of the block above the base
}

// CareOf fails with [ErrUnsettled] unless the hospital has an entry on the key that is not behind the horizon.
func (c *Charts) CareOf(key pack.KeyHash) (*Care, error) {
	care, end := &Care{charts: c, key: key}, c.End().Position
	err := c.read(func(r *chartstore.KeysReader, base ledger.Height) {
		grants := func(row chartstore.Row) bool { return row.Height > base && row.Day >= c.view.Root.Horizon }
		last, ok := r.Last(key, chartstore.OwnEntry, end)
		if !ok || !grants(last) {
			return
		}
		care.lastDay, care.base = last.Day, base
		r.Each(key, chartstore.OwnEntry, 0, func(row chartstore.Row) bool {
			care.Since = row.Position + 1
			return !grants(row)
		})
	})
	if err != nil || care.Since == 0 {
		return nil, cmp.Or(err, ErrUnsettled)
	}
	first := c.view.Header(care.base + 1)
	if first == nil {
		return nil, ErrCut
	}
	care.begins = first.First
	return care, nil
}

// Narrow leaves out of a reach whichever of a chart's ascending positions the store lacks.
func (care *Care) Narrow(reach *Reach, chart *api.Chart, positions []uint64) error {
	keys := keysOf(care.key, chart)
	return care.charts.read(func(r *chartstore.KeysReader, _ ledger.Height) {
		for _, p := range positions {
			position := ledger.Position(p)
			if len(find(r, care.base, keys, Query{From: position, Before: position + 1, Limit: 1})) > 0 {
				continue
			}
			reach.All = max(reach.All, position+1)
			if position < care.begins { // any later entry of the hospital's own is in the store
				reach.Own = max(reach.Own, position+1)
			}
		}
	})
}

// Settle saves what most acceptors have said of the chart from a position on, as of the end of the care's charts. It does so for each key of the chart.
func (care *Care) Settle(asked ledger.Position, reach Reach, chart *api.Chart) error {
	c, keys := care.charts, keysOf(care.key, chart)
	s := &Settlement{Reach: reach, Asked: asked, Chart: chart, at: c.End().Position, day: care.lastDay}
	lowest := c.view.Root.Height // of the blocks that it counts on
	err := c.read(func(r *chartstore.KeysReader, _ ledger.Height) {
		for _, hit := range find(r, care.base, keys, Query{From: reach.Own, Before: s.at, Limit: 1}) {
			lowest = hit.Height
		}
	})
	rows := make([]chartstore.Row, len(keys))
	for i, key := range keys {
		rows[i] = chartstore.Row{Key: key, Kind: chartstore.Note, Height: lowest, Note: ledger.Marshal(s)}
	}
	if err != nil {
		return err
	}
	return c.using(func(base ledger.Height) error {
		if base > care.base { // rows may have gone since they were compared
			return ErrCut
		}
		return c.table.Put(rows, nil)
	})
}
