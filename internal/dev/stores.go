package dev

import (
	"cmp"
	"maps"
	"net/url"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/setup"
)

// OwnStore is the name of the store that a cluster keeps in its own folder. Entries leave the nodes only for two stores,
// so a cluster that is given one gets this as its second.
const OwnStore = "second"

const ownStoreDir = "second-store"

// needsOwnStore reports whether the options give one store, and do not make do with that.
func (o Options) needsOwnStore() bool { return o.Archive != "" && len(o.Stores) == 0 && o.Copies == 0 }

// OwnStoreDir returns the folder of the cluster's own store, or "" if it has none.
func (c *Cluster) OwnStoreDir() string {
	if !c.settings.OwnStore {
		return ""
	}
	return c.path(ownStoreDir)
}

// Stores returns the addresses of the stores other than the main one, by name.
func (c *Cluster) Stores() map[string]string { return maps.Clone(c.settings.Stores) }

// placeOwnStore gives the cluster's own store its address. That is worked out anew each time, since the folder may have been moved.
func (c *Cluster) placeOwnStore() {
	if c.settings.OwnStore {
		address := url.URL{Scheme: "file", Path: filepath.ToSlash(c.OwnStoreDir())}
		c.settings.Stores = map[string]string{OwnStore: address.String()}
	}
}

// makeOwnStore makes the folder of the cluster's own store, if it has one.
func (c *Cluster) makeOwnStore() error {
	if !c.settings.OwnStore {
		return nil
	}
	return os.MkdirAll(c.OwnStoreDir(), 0o700)
}

// followOwnStore tells the nodes of a cluster that has been moved where its own store now is.
func (c *Cluster) followOwnStore(names []string) error {
	for _, name := range names {
		f, err := c.config(name)
		if err != nil {
			return err
		}
		was, _ := url.Parse(f.History.Stores[OwnStore])
		was = cmp.Or(was, new(url.URL))
		if !c.settings.OwnStore || filepath.Base(was.Path) != ownStoreDir || was.Path == filepath.ToSlash(c.OwnStoreDir()) {
			continue
		}
		was.Path = filepath.ToSlash(c.OwnStoreDir())
		f.History.Stores[OwnStore] = was.String()
		if err := setup.WriteFile(c.configPath(name), f.Encode()); err != nil {
			return err
		}
	}
	return nil
}
