package setup

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/recovery"
	"example.com/kestrel/ledger"
)

// erasDir has a file for each recovery that the consortium has signed. Unlike the plans they hold no patient data, so they can stay for good.
const (
	erasDir = "eras"
	eraFile = "era-%d"
)

// A signedEra is a recovery, and the branch that it kept. The recovery names only the last block of that.
type signedEra struct {
	chain.Recovery
	base        ledger.Header
	ancestors   []ledger.Hash      // see [recovery.Survivors.Ancestors]
	certificate ledger.Certificate // of the base; it is verified when it is used
}

func (r *signedEra) Code(c *ledger.Codec) {
	r.Recovery.Code(c)
	r.base.Code(c)
	ledger.List(c, &r.ancestors)
	digest := sha256.New() // no signature covers them
	for _, hash := range r.ancestors {
		digest.Write(hash[:])
	}
	want := ledger.Hash(digest.Sum(nil))
	got := want
	got.Code(c)
	if got != want {
		c.Reject("its hashes have changed")
	}
	r.certificate.Code(c)
}

func (r *signedEra) check(lineage *ledger.Lineage) error {
	if r.base.Tip() != r.Signed.Base || r.certificate.Tip != r.Signed.Base || state.HashChanges(r.Changes) != r.Signed.Changes {
		return errors.New("it is not what the recovery key signed")
	}
	return lineage.CheckRecovery(&r.Signed)
}

// follows reports whether the era began after a block's own.
func (r *signedEra) follows(block *ledger.Header) bool {
	return block.Round.Generation < r.Signed.Generation
}

// reaches reports whether the record says which block the era kept at a height that is not above its base.
func (r *signedEra) reaches(h ledger.Height) bool {
	return h+ledger.Height(len(r.ancestors)) >= r.Signed.Base.Height
}

// givesUp reports whether a block is shown to lie beyond the era's base, or on another branch below it.
func (r *signedEra) givesUp(block *ledger.Header) bool {
	switch {
	case r.Signed.Overrides(block.Tip()):
		return true
	case !r.follows(block) || block.Height == r.Signed.Base.Height:
		return false
	case r.reaches(block.Height):
		return r.ancestors[r.Signed.Base.Height-1-block.Height] != block.Hash()
	}
	return block.Excludes(&r.base)
}

// signedEras is the recoveries that a consortium has signed, in order of era.
type signedEras []*signedEra

func (c *Consortium) recordEra(r *signedEra) error {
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
		r := new(signedEra)
		if err := cmp.Or(ledger.Unmarshal(data, r), r.check(lineage)); err != nil {
			return nil, inputf("%s is damaged (%v): restore it from a backup", filepath.Join(c.dir, erasDir, name), err)
		}
		eras = append(eras, r)
	}
	slices.SortFunc(eras, func(a, b *signedEra) int { return cmp.Compare(a.Signed.Era(), b.Signed.Era()) })
	return eras, nil
}

// inForce leaves out the given eras, and each that a later one in force has disowned by keeping what it gave up.
func (eras signedEras) inForce(setAside []uint) (inForce signedEras) {
	for _, r := range slices.Backward(eras) {
		disowned := slices.ContainsFunc(inForce, func(later *signedEra) bool { return r.givesUp(&later.base) })
		if !disowned && !slices.Contains(setAside, uint(r.Signed.Era())) {
			inForce = append(inForce, r)
		}
	}
	slices.Reverse(inForce)
	return inForce
}

func (eras signedEras) recoveries() (all []*ledger.Recovery) {
	for _, r := range eras {
		all = append(all, &r.Signed)
	}
	return all
}

// lineage returns one that knows the root keys of the eras, and of one more unless that is nil.
func (eras signedEras) lineage(genesis *ledger.Genesis, more *ledger.Recovery) *ledger.Lineage {
	lineage := ledger.NewLineage(genesis)
	for _, r := range append([]*ledger.Recovery{more}, eras.recoveries()...) {
		if r != nil {
			_ = lineage.AddRecovery(r) // each has been verified, and of two for one era the first counts
		}
	}
	return lineage
}

// revokedSince returns the keys that eras after a block's have revoked. A log that goes on from that block would not know of them.
func (eras signedEras) revokedSince(block *ledger.Header) (keys []ledger.Key) {
	for _, r := range eras {
		for _, change := range r.Changes {
			if change.Kind == state.Revoke && r.follows(block) {
				keys = append(keys, change.Node)
			}
		}
	}
	return keys
}

// passOnForks gives a draft the forks that eras after its base knew of, and returns the verdict with their proofs.
// Such an era may never have begun.
func (eras signedEras) passOnForks(draft *recovery.Draft, verdict ledger.Verdict) ledger.Verdict {
	for _, r := range eras {
		switch proof := new(ledger.Proof); {
		case !r.follows(draft.Base()) || len(r.Signed.Proof) == 0:
		case ledger.Unmarshal(r.Signed.Proof, proof) != nil: // a mere mark
			draft.Forked, draft.Startable = true, false
		case !verdict.Covers(proof):
			verdict = append(slices.Clip(verdict), proof)
		}
	}
	return verdict
}

// addLosses tells a recovery that goes back behind some eras what those show it to lose.
func (eras signedEras) addLosses(restored *Restored) {
	for _, r := range eras {
		if !r.follows(&restored.Base) || slices.Contains(restored.disowned(), r.base.Round.Generation.Era()) {
			continue
		}
		if r.base.End() > restored.Top.End() {
			restored.Top = r.base
		}
		if !r.reaches(restored.Base.Height) {
			restored.Unlinked = r.Signed.Era()
		}
	}
}

// goBack has the survivors keep nothing above the base of an era that they have missed.
func (eras signedEras) goBack(survivors *recovery.Survivors, era uint64) error {
	i := slices.IndexFunc(eras, func(r *signedEra) bool { return r.Signed.Era() == era })
	switch {
	case i < 0:
		return inputf("this consortium has no era %d in force", era)
	case survivors.Top.Round.Generation.Era() >= era:
		return inputf("the survivors have blocks of era %d or a later one: leave out --back-to", era)
	case eras[i].certificate.Tip != eras[i].Signed.Base:
		return inputf("the evidence shows era %d, and not its base: add the published lineage, or a client's kept folder", era)
	}
	survivors.Ceiling = &eras[i].certificate
	return nil
}

// checkEarlierEras refuses a base that an earlier recovery gave up. That era may have put other entries at the same positions, and
// whoever has learnt of it refuses those blocks for good. Only the operator can know that nobody has.
func (c *Consortium) checkEarlierEras(genesis *ledger.Genesis, eras signedEras, draft *recovery.Draft, r Restoration) error {
	for _, era := range r.Unused {
		if draft.Shows(uint64(era)) {
			return inputf("era %d is not unused: the survivors have been in it. If a drill or a mistake began it, see --disown", era)
		}
	}
	if r.BackTo > 0 && draft.Shows(r.BackTo) {
		return inputf("the survivors have been in era %d: leave out --back-to", r.BackTo)
	}
	base := draft.Base()
	for _, earlier := range eras.inForce(r.setAside()) {
		if !earlier.givesUp(base) {
			continue
		}
		how := "as another branch of a fork"
		if earlier.Signed.Overrides(base.Tip()) {
			how = fmt.Sprintf("from position %d on", earlier.Signed.End)
		}
		return inputf("the survivors end at position %[2]d, on blocks that era %[1]d gave up %[3]s. Give folders that have been in era %[1]d, "+
			"and list these entries with `kestrel orphans`. If a drill or a mistake began that era, and these are the true log, --disown %[1]d keeps all their entries. "+
			"If nothing of a true era is left, --back-to %[1]d gives them up, and goes on from that era's base. Only if that era was never given to any node or client, add --unused %[1]d",
			earlier.Signed.Era(), base.End(), how)
	}
	lineage := ledger.NewLineage(genesis)
	_, era, err := enrol.NamedRoot(c.authority.Root, lineage)
	if named := lineage.Recovery(era); err == nil && named != nil && named.Overrides(base.Tip()) && !r.NewRoot {
		return inputf("the root certificate carries era %d, which gave up blocks that are now to be kept: add --new-root", era)
	}
	return nil
}

// checkRoot refuses to go on with a root key that an era has replaced, as a folder has that was restored from an old backup.
// The folder's key may be of a later era than the survivors have seen.
func (c *Consortium) checkRoot(genesis *ledger.Genesis, latest *ledger.Recovery, r Restoration) error {
	if r.NewRoot {
		return nil
	}
	const advice = "restore the registrar's folder from a later backup, or add --new-root"
	held := c.RootKey()
	certified, heldEra, err := enrol.NamedRoot(c.authority.Root, ledger.NewLineage(genesis))
	if err == nil && certified != held {
		return inputf("the root key in %s is not that of its root certificate: %s", c.dir, advice)
	}
	if latest != nil && latest.Era() >= heldEra && latest.Root != held {
		return inputf("the root key in %s is not that of era %d, which the survivors or its own records show: %s", c.dir, latest.Era(), advice)
	}
	return nil
}

// checkSeatsAreNew refuses a seat that one of the eras has. Its ticket may be gone, and too few nodes would then have a vote.
func (eras signedEras) checkSeatsAreNew(choice recovery.Choice) error {
	for _, r := range eras {
		for _, n := range choice.Nodes {
			if key := n.Enrolment.Key; slices.Contains(r.Signed.Matchmakers, ledger.Seat{Node: key, Incarnation: choice.Drawn[key]}) {
				return inputf("era %d has that seat of %s already: run `kestrel node draw-seat` again on each named node", r.Signed.Era(), n.Enrolment.Name)
			}
		}
	}
	return nil
}
