package recovery

import (
	"encoding/json"
	"errors"
	"io"
	"slices"

	"example.com/kestrel/ledger"
)

// An orphan that was on the list of an earlier recovery may have been sent again under another writer, which only its hospital can know.

// AddList takes a list that was made after an earlier recovery. It only marks entries, and adds none.
func (o *Orphans) AddList(list io.Reader) error {
	if o.listed == nil {
		o.listed = map[ledger.Hash]uint64{}
	}
	for lines := json.NewDecoder(list); ; {
		var orphan Orphan
		if err := lines.Decode(&orphan); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if orphan.Fate == "" {
			return errors.New("it is no list of orphans")
		}
		leaf := ledger.LeafHash(ledger.Marshal(&orphan.Entry))
		o.listed[leaf] = max(o.listed[leaf], orphan.Era)
	}
}

// noteEras goes by an entry's last copy, since one that was sent again and given up again has yet to be dealt with.
func (o *Orphans) noteEras() {
	last := o.lastCopies()
	recoveries := o.lineage.AllRecoveries()
	for at, orphan := range o.found {
		orphan.Era = last[at.leaf].round.Generation.Era()
		listedEra, listed := o.listed[at.leaf]
		orphan.Earlier = listed && listedEra >= orphan.Era ||
			o.givenUpEarlier(recoveries, orphan.Era, last[at.leaf].Position) ||
			o.listed == nil && o.inDoubt(orphan.Era)
	}
}

// givenUpEarlier reports whether a recovery before the latest gave up an orphan. The latest may have gone back behind that one's era.
func (o *Orphans) givenUpEarlier(recoveries []*ledger.Recovery, era uint64, position ledger.Position) bool {
	return era < o.base.Round.Generation.Era() || slices.ContainsFunc(recoveries, func(r *ledger.Recovery) bool {
		return era < r.Era() && r.Era() < o.era && (position >= r.End || r.Base == o.base.Tip())
	})
}

// inDoubt reports whether only the earlier lists can tell what a recovery before the latest gave up of an era.
// That is so if it followed a fork, which may part at any position, or if no source shows it.
func (o *Orphans) inDoubt(era uint64) bool {
	for later := era + 1; later < o.era; later++ {
		if r := o.lineage.Recovery(later); r == nil || len(r.Proof) > 0 {
			return true
		}
	}
	return false
}
