package setup

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

// probeTimeout bounds the wait for a store that the registrar may have no way to reach.
const probeTimeout = 15 * time.Second

// HasUnacceptedFolder reports whether a node's archive is a folder, which always allows deletes, and its settings do not accept that.
func HasUnacceptedFolder(f *config.File) bool {
	address, err := archive.ParseAddress(f.History.Archive)
	return err == nil && address.IsFolder() && !f.AcceptsDeletes()
}

// CheckArchives refuses a description with a store that allows deletes, unless it accepts that. It probes with this machine's keys,
// and tells unknown of a store that it cannot judge. Once the log has begun its nodes probe, so it then refuses only a new node's folder.
func (c *Consortium) CheckArchives(ctx context.Context, d *Description, unknown func(error)) error {
	genesis, err := c.Genesis()
	if err != nil {
		return err
	}
	probed := map[string]bool{"": true}
	for _, name := range d.names() {
		f := d.Members[name].Node
		if f == nil || f.AcceptsDeletes() || probed[f.History.Archive] || genesis != nil && (c.hasJoined(name) || !HasUnacceptedFolder(f)) {
			continue
		}
		probed[f.History.Archive] = true
		switch err := probe(ctx, f.History.Archive); {
		case errors.Is(err, archive.ErrDeletable):
			return inputf("nodes.%s: %w, so any one node could destroy the only copy of an entry.\n"+
				"Use a versioned bucket, give the nodes' keys the runbook's policy (deploy/archive-policy.json), and run this with such keys.\n"+
				"Or accept the risk: put history.deletable_archive = true under [settings]", name, err)
		case errors.Is(err, archive.ErrIgnoresConditions):
			return inputf("nodes.%s: %w", name, err)
		case err != nil:
			unknown(err)
		}
	}
	return nil
}

// probe writes under the id zero, since the log has none yet.
func probe(ctx context.Context, address string) error {
	a, err := archive.OpenThrough(nil, address, ledger.Hash{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return a.Probe(ctx)
}
