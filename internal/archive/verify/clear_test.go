package verify

import (
	"context"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/ledger"
)

// oneKey is the keys of a node whose log has recorded one.
type oneKey struct{ key logkey.Key }

func (k oneKey) Sealing(context.Context) (*logkey.Key, error) { return &k.key, nil }
func (k oneKey) Expected() bool                               { return true }

func (k oneKey) Opening(context.Context, *archive.Archive, ledger.Hash) (logkey.Key, error) {
	return k.key, nil
}

func TestASegmentInTheClearAfterTheFirstLogKeyIsMissingUntilItIsStoredSealed(t *testing.T) {
	simulate(t, func(w *world) {
		keys := oneKey{logkey.New()}
		w.adjust = func(c *Config) { c.Stores.UseKeys(keys) }
		w.grow(4, first) // all in the clear
		w.record(func(m *state.Membership) {
			m.Sealing = state.Sealing{ArchiveKeys: []ledger.Hash{{1}}, ClearUntil: 5, LogKeys: []state.LogKey{
				{ID: ledger.Hash{2}}, {ID: ledger.Hash{3}, Height: 6}, {ID: keys.key.ID(), Height: 10},
			}}
		})
		r, err := w.readBack(first)
		w.must(err)
		w.want("sound", r.Sound, run(1, 6))
		w.want("missing", r.Missing, run(7, 12))

		w.want("missing after a copy", w.fill(first).Missing, nil) // no node or other store has those blocks
		r, err = w.readBack(first)
		w.must(err)
		w.want("sound once they are sealed", r.Sound, run(1, 12))
	})
}
