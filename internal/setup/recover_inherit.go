package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/feed"
	"example.com/kestrel/internal/light"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/store/chartstore"
)

// inherit gives a recovered node what is not in blocks: the records of access, the sets of patients, and a scoped node's entries.
// It runs at every attempt, since an earlier one may have been interrupted.
func inherit(plan *recovery.Plan, n *config.Node, history []string) error {
	asides, err := plan.SetAside(n.DataDir)
	if err != nil {
		return err
	}
	log := n.Genesis.ID()
	for _, dir := range asides {
		err := errors.Join(scope.Inherit(dir, n.DataDir), feed.Inherit(dir, n.DataDir), disclosure.Inherit(dir, n.DataDir, log))
		if err == nil && n.Credentials.Scoped {
			err = scope.InheritEntries(dir, n.DataDir, log)
		}
		if err == nil {
			err = inheritStore(dir, n)
		}
		if err != nil {
			return fmt.Errorf("taking over from %s: %w", dir, err)
		}
	}
	for _, dir := range history {
		if err := errors.Join(scope.Inherit(dir, n.DataDir), disclosure.Copy(dir, n.DataDir, log)); err != nil {
			return fmt.Errorf("copying history from %s: %w", dir, err)
		}
	}
	return nil
}

// inheritStore moves a light node's store, unless the node has begun another. The node cuts it when it starts.
func inheritStore(from string, n *config.Node) error {
	if !n.Light && !light.IsForGood(from) {
		return nil
	}
	for _, name := range []string{chartstore.Folder, light.ForGoodFile} {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(n.DataDir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}
