package age

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A store is one whole copy of the aged log's archive.
type store struct {
	*archive.Archive
	name   string
	marker ledger.Hash
}

// openStores marks the main store and, if the log's protocol lists stores, the others of the nodes' settings.
func (p *past) openStores(ctx context.Context) error {
	if p.Archive == "" {
		return nil
	}
	addresses, names := p.settings.StoreAddresses(), []string{state.MainStore}
	addresses[state.MainStore] = p.Archive
	if p.Protocol >= ledger.Protocol9 {
		names = append(names, slices.Sorted(maps.Keys(p.settings.Stores))...)
	}
	for _, name := range names {
		a, err := archive.Open(addresses[name], p.lineage.ID())
		if err != nil {
			return err
		}
		s := store{Archive: a, name: name}
		rand.Read(s.marker[:])
		if err := s.Mark(ctx, s.marker); err != nil {
			return err
		}
		p.stores = append(p.stores, s)
	}
	return nil
}

// recordStores has the membership say that every store has the blocks up to a height.
func (p *past) recordStores(membership *state.Membership, through ledger.Height) {
	membership.Archive, membership.ArchivedFrom = p.stores[0].marker, 1
	if p.Protocol < ledger.Protocol9 {
		return
	}
	membership.Copies = min(p.settings.StoreSettings().Copies, uint8(len(p.stores))) //nolint:gosec // at most MaxStores
	for _, s := range p.stores {
		membership.Stores = append(membership.Stores, state.Store{Name: s.name, Marker: s.marker, Has: ranges.Ranges{{Low: 1, High: through}}, StockedAt: through})
	}
}
