package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

// maxUnseenEras bounds how far beyond every known era a disowned one may be. A drill may have signed several that nothing here shows.
const maxUnseenEras = 16

// disowned returns the eras that the restoration disowns, in order.
func (r *Restoration) disowned() (eras []uint64) {
	for _, era := range r.Disown {
		eras = append(eras, uint64(era))
	}
	return slices.Compact(slices.Sorted(slices.Values(eras)))
}

// setAside returns the eras that have no say in which blocks may be kept.
func (r *Restoration) setAside() []uint { return slices.Concat(r.Unused, r.Disown) }

// checkDisowned requires that each disowned era began after the base.
func (r *Restoration) checkDisowned(eras signedEras, base *ledger.Header) error {
	own := base.Round.Generation.Era()
	known := own
	for _, signed := range eras {
		known = max(known, signed.Signed.Era())
	}
	for _, era := range r.disowned() {
		if era <= own {
			return inputf("era %d cannot be disowned: the branch to keep is in era %d", era, own)
		} else if era > known+maxUnseenEras {
			return inputf("era %d cannot be disowned: nothing shows an era after %d", era, known)
		}
	}
	return nil
}

// saveDisowned saves the entries of the disowned eras, from the sources that the operator names and from the log's own archive.
func (c *Consortium) saveDisowned(ctx context.Context, genesis *ledger.Genesis, r *Restored) error {
	if len(r.Disown) == 0 {
		return nil
	}
	d := recovery.Disowning{Genesis: genesis, Eras: r.disowned()}
	for _, source := range slices.Concat(r.DisownedIn, r.Stores) {
		if strings.Contains(source, "://") {
			d.Stores = append(d.Stores, source)
		} else {
			d.Folders = append(d.Folders, source)
		}
	}
	dir, err := os.MkdirTemp(c.dir, fmt.Sprintf("disowned-era-%d-", d.Eras[0]))
	if err == nil {
		r.DisownedEntries, err = d.Save(ctx, dir)
	}
	if saved, _ := os.ReadDir(dir); err != nil || len(saved) == 0 {
		return errors.Join(err, os.RemoveAll(dir))
	}
	r.DisownedSaved = dir
	return vfs.OS{}.SyncDir(c.dir)
}
