package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/state"
)

// StoreAddresses returns the URL of each store of the archive, by its name in the log.
func (n *Node) StoreAddresses() map[string]string { return storeAddresses(n.Archive, n.Stores) }

// HasStores reports whether this node has an address for any store.
func (n *Node) HasStores() bool { return n.Archive != "" || len(n.Stores) > 0 }

// StoreSettings returns the stores and copies that this node would have a log begin with.
func (n *Node) StoreSettings() state.StoreSettings {
	return state.NewStoreSettings(slices.Collect(maps.Keys(n.StoreAddresses())), n.Copies)
}

// StoreAddresses is as [Node.StoreAddresses].
func (f *File) StoreAddresses() map[string]string {
	return storeAddresses(f.History.Archive, f.History.Stores)
}

// StoreSettings is as [Node.StoreSettings].
func (f *File) StoreSettings() state.StoreSettings {
	return state.NewStoreSettings(slices.Collect(maps.Keys(f.StoreAddresses())), f.History.Copies)
}

// RemoveStores leaves the file with no address of the archive, as a scoped node's must be.
func (f *File) RemoveStores() { f.History.Archive, f.History.Stores, f.History.Copies = "", nil, 0 }

func storeAddresses(main string, others map[string]string) map[string]string {
	all := map[string]string{}
	maps.Copy(all, others)
	if main != "" {
		all[state.MainStore] = main
	}
	return all
}

// checkStores reports every setting of the stores that cannot work.
func (f *File) checkStores(report func(setting string, err error)) {
	if f.History.Archive != "" {
		_, err := archive.ParseAddress(f.History.Archive)
		report("history.archive", err)
	}
	for _, name := range slices.Sorted(maps.Keys(f.History.Stores)) {
		report("history.stores", checkStore(name, f.History.Stores[name]))
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(f.StoreAddresses())), malformed) {
		report("history.stores", archive.CheckAddresses(f.StoreAddresses()))
	}
	report("history.scrub_period", checkDuration(time.Duration(f.History.ScrubPeriod)))
	count := len(f.StoreAddresses())
	if count > state.MaxStores {
		report("history.stores", fmt.Errorf("a log has at most %d stores, with history.archive", state.MaxStores))
	}
	if copies := f.History.Copies; copies < 0 || copies > max(count, state.DefaultCopies) {
		report("history.copies", errors.New("it must be from 1 to the number of stores"))
	}
}

func malformed(address string) bool {
	_, err := archive.ParseAddress(address)
	return err != nil
}

// checkStore checks the name and address of a store other than the main one.
func checkStore(name, address string) error {
	switch _, err := archive.ParseAddress(address); {
	case name == state.MainStore:
		return fmt.Errorf("the store %q is the one that history.archive gives: choose another name", name)
	case !state.ValidStoreName(name):
		return errors.New("a store's name is up to 32 small letters, digits and hyphens, and begins with a letter")
	case err != nil:
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
