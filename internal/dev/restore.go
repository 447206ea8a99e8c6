package dev

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// Consortium returns the cluster's registrar.
func (c *Cluster) Consortium() *setup.Consortium { return c.consortium }

// Restore begins a new era from whatever disks and archive a stopped cluster has left, and brings every node into it.
// Spares, and then new nodes, take the places of acceptors whose keys are gone.
// The caller gives any evidence beyond the cluster's own clients', and its choice of what may be lost. The rest is filled in.
func (c *Cluster) Restore(ctx context.Context, r setup.Restoration) (*setup.Restored, error) {
	genesis, err := config.ReadGenesis(c.GenesisPath())
	if err != nil {
		return nil, err
	}
	nodes, err := c.Nodes()
	if err != nil {
		return nil, err
	}
	if err := c.addClientsEvidence(&r); err != nil {
		return nil, err
	}
	var seated []string
	r.Stores = c.survivingStores(ctx, genesis.ID())
	r.Choose = func(membership *state.Membership, holder string) (_ []string, err error) {
		seated, err = c.chooseSeats(nodes, membership, holder)
		if err != nil {
			return nil, err
		}
		return c.drawSeats(seated...)
	}
	for _, n := range nodes {
		if n.PID != 0 {
			return nil, fmt.Errorf("%s is running, and the log may still be able to commit: run `kestrel dev down` first", n.Name)
		}
		found := errors.New("found")
		switch err := blockstore.ReadEvidence(n.DataDir, genesis.ID(), func(*blockstore.Evidence) error { return found }); {
		case errors.Is(err, found):
			r.Folders = append(r.Folders, n.DataDir)
		case !errors.Is(err, blockstore.ErrNoData): // a disk that cannot be read must not pass for an empty one
			return nil, err
		}
	}
	restored, err := c.consortium.Recover(ctx, r)
	if err != nil {
		return nil, err
	}
	return restored, c.beginEra(restored, seated)
}

// survivingStores returns the addresses of the cluster's stores, without those that have been wiped, unless all have.
func (c *Cluster) survivingStores(ctx context.Context, log ledger.Hash) []string {
	if c.settings.Archive == "" {
		return nil
	}
	all := append([]string{c.settings.Archive}, slices.Sorted(maps.Values(c.Stores()))...)
	surviving := slices.DeleteFunc(slices.Clone(all), func(address string) bool {
		store, err := archive.Open(address, log)
		if err == nil {
			_, err = store.Marker(ctx)
		}
		return errors.Is(err, archive.ErrNoMarker) // the recovery reports any other failure
	})
	if len(surviving) == 0 {
		return all[:1]
	}
	return surviving
}

// addClientsEvidence adds what the clients whose profiles are in the cluster's folder have seen committed, and have revoked.
func (c *Cluster) addClientsEvidence(r *setup.Restoration) error {
	dir := filepath.Dir(c.ProfilePath())
	for _, pattern := range []string{"*.kept", "*/*.kept"} {
		folders, _ := fs.Glob(os.DirFS(dir), pattern) // only a bad pattern fails
		for _, folder := range folders {
			path := filepath.Join(dir, folder)
			notes, err := kept.ReadRevocations(path)
			if err = errors.Join(err, r.Evidence.AddBundles(path)); err != nil {
				return err
			}
			r.Revocations = append(r.Revocations, notes...)
		}
	}
	return nil
}

// drawSeats has each node draw a seat for the next recovery.
func (c *Cluster) drawSeats(names ...string) (drawn []string, _ error) {
	for _, name := range names {
		seat, err := recovery.DrawSeat(name, filepath.Dir(c.configPath(name)))
		if err != nil {
			return nil, err
		}
		drawn = append(drawn, seat)
	}
	return drawn, nil
}

// chooseSeats keeps as many of the acceptors as it can, and the node that has the history.
func (c *Cluster) chooseSeats(nodes []Node, membership *state.Membership, holder string) (seated []string, _ error) {
	size := len(membership.Acceptors())
	for _, wanted := range []func(Node, *state.Member) bool{
		func(n Node, m *state.Member) bool { return n.DataDir == holder && (m.HasRole() || m.Spare()) },
		func(_ Node, m *state.Member) bool { return m.Acceptor },
		func(_ Node, m *state.Member) bool { return m.Spare() },
	} {
		for _, n := range nodes {
			m := membership.Named(n.Name)
			suits := m != nil && wanted(n, m) && !membership.IsRevoked(m.Key())
			if suits && len(seated) < size && !slices.Contains(seated, n.Name) {
				seated = append(seated, n.Name)
			}
		}
	}
	for len(seated) < size {
		name, err := c.addNode(spare)
		if err != nil {
			return nil, err
		}
		seated = append(seated, name)
	}
	return seated, nil
}

// beginEra applies a plan to every node. A node that is seated first copies any history that it lacks.
func (c *Cluster) beginEra(restored *setup.Restored, seated []string) error {
	var mu sync.Mutex // guards restored.Saved
	apply := func(name string, history ...string) error {
		n, err := config.Load(c.configPath(name))
		if err != nil || n.Credentials.Scoped && restored.Plan.HasOutlinesOff() {
			return err
		}
		outcome, err := setup.RecoverNode(restored.Plan, n, filepath.Dir(c.configPath(name)), history...)
		mu.Lock()
		defer mu.Unlock()
		for _, dir := range []string{outcome.SetAside, outcome.Pending} {
			if dir != "" && !slices.Contains(restored.Saved, dir) {
				restored.Saved = append(restored.Saved, dir)
			}
		}
		slices.Sort(restored.Saved)
		return err
	}
	first, err := c.Node(seated[0])
	history := restored.Plan.History(restored.Damage)
	if err == nil && (len(restored.Damage.OnlyIn) > 0 || len(history) > 0 && history[0] != first.DataDir) {
		err = apply(first.Name, history...)
	}
	if err != nil {
		return err
	}
	names, err := c.names()
	var group errgroup.Group
	group.SetLimit(maxSetUps)
	for _, name := range names {
		group.Go(func() error { return apply(name) })
	}
	return errors.Join(err, group.Wait())
}
