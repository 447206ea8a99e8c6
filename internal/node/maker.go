package node

import (
	"context"

	"example.com/kestrel/internal/frontend/maker"
	"example.com/kestrel/ledger"
)

// makerConfig is the node's part of its maker's configuration. The server sets the rest.
func (n *node) makerConfig() maker.Config {
	config := maker.Config{Meter: &n.waits, Advance: n.index.Advance}
	if n.config.Replica { // it would otherwise fetch its own packs back
		config.Made = func(p *ledger.Pack) { n.packs.Put(p, nil) }
	}
	return config
}

// Learn adds to the lineage the charters that the proposals name.
func (n *node) Learn(ctx context.Context, charters []*ledger.Charter, proposals []ledger.Proposal) error {
	return n.teach(ctx, charters, proposals)
}
