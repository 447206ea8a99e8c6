package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// No block can be verified without every charter before it, back to genesis or an anchor. A segment holds only
// the charters that begin in it, and segments get lost or written off. So each charter is an object of its own too.
// A charter that is anchored later gets a second object.

const (
	// A charter is looked for by its hash. So where other names have a height, a charter's has one of this many places.
	charterPlaces = 1_000_000
	// maxChartersTried bounds the false objects that a node reads before it stores a charter again.
	maxChartersTried = 4
)

func charterPlace(hash ledger.Hash) ledger.Height {
	return ledger.Height(binary.BigEndian.Uint64(hash[:])%charterPlaces + 1)
}

// eachCharter visits the names that may be of the charter with the given hash, until visit returns false.
func (a *Archive) eachCharter(ctx context.Context, hash ledger.Hash, visit func(Name) bool) error {
	place := charterPlace(hash)
	return a.each(ctx, charters, place, func(n Name) bool { return n.High == place && visit(n) })
}

// hasCharter reports whether it has read a copy of a verified charter from the archive. If the charter is anchored, so must the copy be.
func (a *Archive) hasCharter(ctx context.Context, lineage *ledger.Lineage, c *ledger.Charter) (found bool, err error) {
	link := c.Link()
	try := func(n Name) {
		stored := new(ledger.Charter)
		if err = a.get(ctx, charters, n, stored); err == nil && stored.Hash() == link.Hash {
			found = stored.Anchor == nil && !link.Anchored || stored.Anchor != nil && lineage.Branch().CheckAnchor(stored) == nil
		} else if Unusable(err) {
			err = nil
		}
		if found {
			a.charterNames.Store(link.Hash, n)
		}
	}
	if n, ok := a.charterNames.Load(link.Hash); ok {
		try(n.(Name))
		if found || err != nil {
			return found, err
		}
	}
	tried := 0
	listErr := a.eachCharter(ctx, link.Hash, func(n Name) bool {
		if n.Bytes >= uint64(ledger.Size(c)) { //nolint:gosec // not negative
			try(n)
			tried++
		}
		return !found && err == nil && tried < maxChartersTried
	})
	return found, cmp.Or(err, listErr)
}

func (a *Archive) putCharter(ctx context.Context, c *ledger.Charter) error {
	hash := c.Hash()
	n, err := a.put(ctx, charters, nameAt(charterPlace(hash), c.Round.Generation.Era()), c)
	if err == nil {
		a.charterNames.Store(hash, n)
	}
	return err
}

// KeepCharter reads a charter back from the archive that has the given marker, or else stores it there. It reports whether it was there.
func (a *Archive) KeepCharter(ctx context.Context, marker ledger.Hash, lineage *ledger.Lineage, c *ledger.Charter) (had bool, err error) {
	if had, err = a.hasCharter(ctx, lineage, c); had || err != nil {
		return had, err
	}
	if err := a.CheckMarker(ctx, marker); err != nil {
		return false, err
	}
	return false, a.putCharter(ctx, c)
}

// putLine stores what the archive lacks of the line that ends in the given charter, back to an anchor or to a charter that it has.
// The oldest goes first, so that a failure leaves no charter above a hole.
func (a *Archive) putLine(ctx context.Context, lineage *ledger.Lineage, hash ledger.Hash) error {
	var lacking []ledger.Hash
	for c := lineage.Charter(hash); c != nil && hash != lineage.ID(); c = lineage.Charter(hash) {
		had, err := a.hasCharter(ctx, lineage, c)
		if err != nil {
			return err
		} else if had {
			break
		}
		lacking = append(lacking, hash)
		if c.Anchor != nil {
			break
		}
		hash = c.Base.Charter
	}
	for _, hash := range slices.Backward(lacking) {
		c := lineage.Charter(hash)
		if c == nil {
			return ledger.ErrUnknownCharter
		} else if err := a.putCharter(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

// Charter returns the charter with the given hash, which is that of the block at height. The hash is all that is trusted.
// It is anchored if the archive has a sound anchor for it. It is not added to the lineage.
func (r *Reader) Charter(ctx context.Context, hash ledger.Hash, height ledger.Height) (*ledger.Charter, error) {
	c, err := r.storedCharter(ctx, hash)
	if c != nil {
		return c, nil
	}
	c, evidenceErr := r.charterInEvidence(ctx, hash, height)
	switch {
	case c != nil:
		return c, nil
	case Lacks(err), Unusable(err) && !Unusable(evidenceErr):
		err = evidenceErr
	}
	return nil, fmt.Errorf("the charter of block %d: %w", height, err)
}

// soundAnchor reports whether a charter has a true anchor, or none. Its hash does not cover that, so a false one must not hide the true copy.
func (r *Reader) soundAnchor(c *ledger.Charter) bool {
	return c.Anchor == nil || r.lineage.Branch().Add(c) == nil
}

// storedCharter returns a charter from an object of its own, or else the failure that leaves the most doubt.
func (r *Reader) storedCharter(ctx context.Context, hash ledger.Hash) (found *ledger.Charter, _ error) {
	failure := ErrNotArchived
	listErr := r.archive.eachCharter(ctx, hash, func(n Name) bool {
		c := new(ledger.Charter)
		switch err := r.archive.get(ctx, charters, n, c); {
		case err == nil && c.Hash() == hash && r.soundAnchor(c):
			found = c
		case err != nil && (Lacks(failure) || Unusable(failure) && !Unusable(err)):
			failure = err
		}
		return (found == nil || found.Anchor == nil) && ctx.Err() == nil
	})
	if found != nil {
		return found, nil
	}
	return nil, cmp.Or(listErr, ctx.Err(), failure)
}

// charterInEvidence returns a charter from the segment in which its round began.
func (r *Reader) charterInEvidence(ctx context.Context, hash ledger.Hash, height ledger.Height) (*ledger.Charter, error) {
	var search func(h ledger.Height, hop bool) (*Segment, error)
	search = func(h ledger.Height, hop bool) (*Segment, error) {
		return r.first(ctx, h, func(n Name) (*Segment, error) {
			if n.ofOutlines { // they hold no charter
				return nil, ErrNotArchived
			}
			p, err := r.archive.getEvidence(ctx, n)
			if err != nil {
				return nil, err
			}
			if c := p.charter(hash); c != nil && r.soundAnchor(c) {
				return p, nil
			} else if hop && p.began < n.Low {
				return search(p.began, false)
			}
			return nil, damaged(Evidence, n, ledger.ErrUnknownCharter)
		})
	}
	p, err := search(height, true)
	if err != nil {
		return nil, err
	}
	return p.charter(hash), nil
}

func (p *Segment) charter(hash ledger.Hash) *ledger.Charter {
	if i := slices.IndexFunc(p.Evidence.Charters, func(c *ledger.Charter) bool { return c.Hash() == hash }); i >= 0 {
		return p.Evidence.Charters[i]
	}
	return nil
}

// learnAncestors adds to the lineage the charters that come before those in the segment, back to one that is known or anchored.
func (r *Reader) learnAncestors(ctx context.Context, p *Segment) error {
	var missing []*ledger.Charter
	hash := p.Evidence.Proposals[0].Charter
	height := p.Name.Low
	for !r.lineage.Has(ledger.Link{Hash: hash}) {
		charter := p.charter(hash)
		if charter == nil {
			var err error
			if charter, err = r.Charter(ctx, hash, height); err != nil {
				return err
			}
			missing = append(missing, charter)
		} else if stored, _ := r.storedCharter(ctx, hash); stored != nil && stored.Anchor != nil { // without it, the segment's own will do
			charter = stored
			missing = append(missing, charter)
		}
		if charter.Anchor != nil || charter.Base.Height >= height {
			break
		}
		hash = charter.Base.Charter
		height = charter.Base.Height
	}
	slices.Reverse(missing)
	return damaged(Evidence, p.Name, r.lineage.Add(missing...))
}

// LearnLine adds to the lineage the charters of a verified block's ancestors down to a height, past any anchor.
// It stops without an error at a charter that the archive lacks. Each answer has its own timeout, since an old log has thousands.
func (r *Reader) LearnLine(ctx context.Context, block *ledger.Header, downTo ledger.Height) error {
	var missing []*ledger.Charter
	hash := block.Charter
	height := block.Height
	// A charter can be added only after the one before it, so it goes on until it meets one that needs no other.
	for rooted := true; height > 0 && (height >= downTo || !rooted); {
		c := r.lineage.Charter(hash)
		rooted = true
		if c == nil {
			bounded, cancel := context.WithTimeout(ctx, ReadTimeout)
			var err error
			c, err = r.Charter(bounded, hash, height)
			cancel()
			if Lacks(err) {
				break
			} else if err != nil {
				return err
			}
			missing = append(missing, c)
			rooted = c.Anchor != nil
		}
		hash = c.Base.Charter
		height = c.Base.Height
	}
	for _, c := range slices.Backward(missing) {
		if err := r.lineage.Add(c); err != nil && !errors.Is(err, ledger.ErrUnknownCharter) {
			return err
		}
	}
	return nil
}

// visitChartersBefore hands visit, oldest first, the charters that a segment needs and that no earlier segment had.
// Nothing is verified but their hashes. It leaves out any that it cannot get, which whoever verifies the segment will notice.
func (a *Archive) visitChartersBefore(ctx context.Context, p *Segment, seen map[ledger.Hash]bool, visit func(*blockstore.Evidence) error) error {
	hash := p.Evidence.Proposals[0].Charter
	if p.Name.ofOutlines { // they hold no charter
		hash = p.Last().Charter
	} else if c := p.charter(hash); c != nil {
		hash = c.Base.Charter
	}
	var names []Name
	for !seen[hash] {
		seen[hash] = true
		wanted := hash
		_ = a.eachCharter(ctx, wanted, func(n Name) bool { // an auditor may have no right to this folder
			if c := new(ledger.Charter); a.get(ctx, charters, n, c) == nil && c.Hash() == wanted {
				names = append(names, n) // every copy, since one may have a false anchor
				hash = c.Base.Charter
			}
			return ctx.Err() == nil
		})
	}
	for _, c := range p.Evidence.Charters {
		if c.Anchor == nil {
			seen[c.Hash()] = true
		}
	}
	for _, n := range slices.Backward(names) {
		c := new(ledger.Charter)
		if a.get(ctx, charters, n, c) != nil {
			continue
		}
		if err := visit(&blockstore.Evidence{Charters: []*ledger.Charter{c}}); err != nil {
			return err
		}
	}
	return nil
}
