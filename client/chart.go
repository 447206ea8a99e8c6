package client

import (
	"encoding/hex"
	"errors"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// ErrChartChanged reports a lookup from a position, after which a link or an undo has changed the key's chart.
// What the caller holds from before that position may be of other keys. Look the key up from 0, or see [LookupOptions.AcrossLinks].
var ErrChartChanged = errors.New("a link or an undo has changed the chart")

// A KeyHash stands for a key where the log keeps no names. Its text is hexadecimal.
type KeyHash pack.KeyHash

// HashKey returns the first half of a key's SHA-256.
func HashKey(key string) KeyHash { return pack.HashKey(key) }

// MarshalText implements [encoding.TextMarshaler].
func (h KeyHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *KeyHash) UnmarshalText(text []byte) error {
	if hex.DecodedLen(len(text)) != len(h) {
		return errors.New("a key's hash has 32 hexadecimal digits")
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// A Chart is a key and all the keys that are linked to it. It is zero for a key that has never been linked.
// It has no proof: every one of a history's sources has given the same.
type Chart struct {
	Keys  []KeyHash   `json:"keys,omitempty"`  // ascending; empty unless the key is linked now
	Links []ChartLink `json:"links,omitempty"` // the latest record of each pair that has a key in the chart, in order
	// Changed is the position after the last link or undo that changed the chart. Two histories of one key and era are of the same keys if it is the same.
	Changed ledger.Position `json:"changed,omitempty"`
}

// A ChartLink is a link that stands, or the undo of one.
type ChartLink struct {
	Keys     [2]KeyHash      `json:"keys"`     // of its two entries, in order
	Position ledger.Position `json:"position"` // of the first entry
	Undone   bool            `json:"undone,omitempty"`
}

// Linked reports whether the chart has more than one key.
func (c *Chart) Linked() bool { return len(c.Keys) > 0 }

// Has reports whether the key is one of several in the chart.
func (c *Chart) Has(key string) bool { return c.Linked() && slices.Contains(c.Keys, HashKey(key)) }

func (c *Chart) equal(other *Chart) bool {
	return c.Changed == other.Changed && slices.Equal(c.Keys, other.Keys) && slices.Equal(c.Links, other.Links)
}

// keysWith returns the keys of the chart of the given key, which may be alone.
func (c *Chart) keysWith(key string) []KeyHash {
	if c.Linked() {
		return c.Keys
	}
	return []KeyHash{HashKey(key)}
}

// mark returns the mark with the flag that a condition on a linked key needs. Any other key's mark has none, and so suits every release.
func (c *Chart) mark(m ledger.Mark) ledger.Mark {
	if c.Linked() {
		return m.With(ledger.WholeChart)
	}
	return m.Plain()
}

var errBadChart = errors.New("it sent a malformed chart")

// readChart takes a node's word on the chart of a key.
func readChart(said *api.Chart, key string) (c Chart, err error) {
	hash := func(data []byte) (h KeyHash) {
		if len(data) != len(h) {
			err = errBadChart
		}
		copy(h[:], data)
		return h
	}
	if len(said.GetKeys()) == 1 || len(said.GetKeys()) > ledger.MaxChartKeys || len(said.GetLinks()) > chart.MaxPairs {
		return c, errBadChart
	}
	c.Changed = ledger.Position(said.GetChanged())
	for _, k := range said.GetKeys() {
		c.Keys = append(c.Keys, hash(k))
	}
	for _, l := range said.GetLinks() {
		c.Links = append(c.Links, ChartLink{[2]KeyHash{hash(l.GetOld()), hash(l.GetSurvivor())}, ledger.Position(l.GetPosition()), l.GetUndone()})
	}
	if c.Linked() && (!c.Has(key) || len(c.Links) == 0) {
		return c, errBadChart
	}
	return c, err
}
