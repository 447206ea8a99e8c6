package setup

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/ledger"
)

// probeTimeout bounds the wait for a store that the registrar may have no way to reach.
const probeTimeout = 15 * time.Second

// HasUnacceptedFolder reports whether one of a node's stores is a folder, which always allows deletes, and its settings do not accept that.
func HasUnacceptedFolder(f *config.File) bool {
	return !f.AcceptsDeletes() && slices.ContainsFunc(slices.Collect(maps.Values(f.StoreAddresses())), isFolder)
}

func isFolder(store string) bool {
	address, err := archive.ParseAddress(store)
	return err == nil && address.IsFolder()
}

// NeverDrops reports whether a node has a retention that its stores are too few to meet, if a log begins with its settings.
func NeverDrops(f *config.File) bool {
	limited := f.History.RetainBytes > 0 || f.History.RetainAge > 0
	return limited && !f.History.Discard && len(f.StoreAddresses()) > 0 && !f.StoreSettings().AllowsDrops()
}

// CheckArchives refuses a description with a store that allows deletes, unless it accepts that. It probes with this machine's keys,
// and tells unknown of a store that it cannot judge. Once the log has begun its nodes probe, so it then refuses only a new node's folder.
// Before that it also refuses a retention with too few stores.
func (c *Consortium) CheckArchives(ctx context.Context, d *Description, unknown func(error)) error {
	genesis, err := c.Genesis()
	if err != nil {
		return err
	}
	probed := map[string]bool{}
	for _, name := range d.names() {
		f := d.Members[name].Node
		if f == nil || f.AcceptsDeletes() || genesis != nil && (c.hasJoined(name) || !HasUnacceptedFolder(f)) {
			continue
		}
		for _, address := range slices.Sorted(maps.Values(f.StoreAddresses())) {
			if probed[address] || genesis != nil && !isFolder(address) {
				continue
			}
			probed[address] = true
			switch err := probe(ctx, address); {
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
	}
	if genesis != nil {
		return nil
	}
	return checkCopies(d)
}

// checkCopies refuses founders whose disks would fill, since their one store would be only a backup.
func checkCopies(d *Description) error {
	for _, name := range d.names() {
		if m := d.Members[name]; m.Node != nil && slices.Contains(m.Rights, "seat") && NeverDrops(m.Node) {
			return inputf("nodes.%s has a retention and one store, and entries leave the nodes only for two.\n"+
				"Give it another under [settings], as in history.stores.second = \"s3://BUCKET/PREFIX\".\n"+
				"Or accept that rot in one store loses entries: put history.copies = 1 there", name)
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
