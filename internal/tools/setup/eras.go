package setup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/recovery"
	"example.com/kestrel/ledger"
)

// erasDir has a file for each recovery that the consortium has signed. Unlike the plans they hold no patient data, so they can stay for good.
const (
	erasDir = "eras"
	eraFile = "era-%d"
)

// signedEras is the recoveries that a consortium has signed, in order of era.
type signedEras []*chain.Recovery

func (c *Consortium) recordEra(r *chain.Recovery) error {
	return writeFiles(filepath.Join(c.dir, erasDir), file{fmt.Sprintf(eraFile, r.Signed.Era()), ledger.Marshal(r), public})
}

// signedEras fails if a record cannot be read, since that era might then be signed again or contradicted.
func (c *Consortium) signedEras(genesis *ledger.Genesis) (eras signedEras, _ error) {
	files, err := readFolder(filepath.Join(c.dir, erasDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lineage := ledger.NewLineage(genesis)
	for name, data := range files {
		if strings.HasPrefix(name, ".") { // a write that was cut short
			continue
		}
		r := new(chain.Recovery)
		if err := cmp.Or(ledger.Unmarshal(data, r), lineage.CheckRecovery(&r.Signed)); err != nil {
			return nil, inputf("%s is damaged (%v): restore it from a backup", filepath.Join(c.dir, erasDir, name), err)
		}
		eras = append(eras, r)
	}
	slices.SortFunc(eras, func(a, b *chain.Recovery) int { return cmp.Compare(a.Signed.Era(), b.Signed.Era()) })
	return eras, nil
}

// inForce leaves out the given eras, and each that a later one shows to be unused by keeping what it gave up.
func (eras signedEras) inForce(unused []uint) (inForce signedEras) {
	for i, r := range eras {
		passedOver := slices.ContainsFunc(eras[i+1:], func(later *chain.Recovery) bool { return r.Signed.Overrides(later.Signed.Base) })
		if !passedOver && !slices.Contains(unused, uint(r.Signed.Era())) {
			inForce = append(inForce, r)
		}
	}
	return inForce
}

func (eras signedEras) recoveries() (all []*ledger.Recovery) {
	for _, r := range eras {
		all = append(all, &r.Signed)
	}
	return all
}

// revokedSince returns the keys that eras after a block's have revoked. A log that goes on from that block would not know of them.
func (eras signedEras) revokedSince(block *ledger.Header) (keys []ledger.Key) {
	for _, r := range eras {
		for _, change := range r.Changes {
			if change.Kind == state.Revoke && r.Signed.Generation > block.Round.Generation {
				keys = append(keys, change.Node)
			}
		}
	}
	return keys
}

// checkEarlierEras refuses a base that an earlier recovery gave up. That era may have put other entries at the same positions, and
// whoever has learnt of it refuses those blocks for good. Only the operator can know that nobody has.
func (c *Consortium) checkEarlierEras(genesis *ledger.Genesis, eras signedEras, draft *recovery.Draft, r Restoration) error {
	for _, era := range r.Unused {
		if draft.Shows(uint64(era)) {
			return inputf("era %d is not unused: the survivors have been in it", era)
		}
	}
	base := draft.Base()
	for _, earlier := range eras.inForce(r.Unused).recoveries() {
		if earlier.Overrides(base.Tip()) {
			return inputf("the survivors end at position %[2]d, on blocks that era %[1]d gave up from position %[3]d on. Give folders that have been in era %[1]d, "+
				"and list these entries with `kestrel orphans`. Only if that era was never given to any node or client, add --unused %[1]d",
				earlier.Era(), base.End(), earlier.End)
		}
	}
	lineage := ledger.NewLineage(genesis)
	_, era, err := enrol.NamedRoot(c.authority.Root, lineage)
	if named := lineage.Recovery(era); err == nil && named != nil && named.Overrides(base.Tip()) && !r.NewRoot {
		return inputf("the root certificate carries era %d, which gave up blocks that are now to be kept: add --new-root", era)
	}
	return nil
}
