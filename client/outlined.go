package client

import (
	"fmt"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// addPicked takes a block's entries for a filtered read. The outline says which they must be, so no node can leave one out.
// They are those given, unless they have come in their packs' bodies. What a scoped reader is not given is left to [reader.checkScope].
func (p *page) addPicked(asked pageRequest, b *ledger.Block, commit ledger.Commit, given []pack.Proved, inBodies bool) error {
	picked, err := pack.NewFilter(asked.origin, asked.key).Pick(b, asked.from, asked.stop)
	if err != nil {
		return err
	}
	var places []pack.Place
	if !inBodies {
		places, err = pack.CheckProved(b, given)
	} else if given, err = pack.Prove(b, pack.PositionsOf(picked)); err == nil {
		places, err = pack.Places(b, pack.Positions(given))
	}
	if err != nil {
		return err
	}
	unmatched := given
	for _, due := range picked {
		switch {
		case len(unmatched) > 0 && unmatched[0].Position == due.Position:
			unmatched = unmatched[1:]
		case asked.scoped:
			p.withheld = append(p.withheld, due)
		default:
			return fmt.Errorf("%w, such as position %d", errLeftOut, due.Position)
		}
	}
	if len(unmatched) > 0 {
		return fmt.Errorf("position %d was not asked for", unmatched[0].Position)
	}
	return p.addProved(asked, b, commit, given, places)
}

// addProved takes entries that a block is known to hold, each with its receipt.
func (p *page) addProved(asked pageRequest, b *ledger.Block, commit ledger.Commit, proved []pack.Proved, places []pack.Place) error {
	if len(proved) == 0 {
		return nil
	}
	e := entryIn(&b.Header)
	packs := ledger.NewPackTree(b.Packs)
	var placement *ledger.Placement // a pack's receipts share it
	for i, at := range places {
		e.Position = proved[i].Position
		if i == 0 || at.Listing != places[i-1].Listing {
			placement = packs.Place(at.Listing)
		}
		if err := e.Decode(proved[i].Entry); err != nil {
			return fmt.Errorf("position %d: %w", e.Position, err)
		} else if asked.key != "" && e.Key != asked.key { // only their hashes are the same
			continue
		}
		e.Receipt = &ledger.Receipt{Position: e.Position, Entry: e.Entry, Index: at.Index, Path: proved[i].Path, Pack: placement, Commit: commit}
		if err := p.add(asked, &placement.PackHeader, &e); err != nil {
			return err
		}
	}
	return nil
}
