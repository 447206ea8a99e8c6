package state

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"slices"

	"example.com/kestrel/ledger"
)

// The word of two hospitals is enough for a store to have a block, and each pair counts for one store only. The pairs are dealt
// anew when the stores or the hospitals change. The log does not record who has vouched, so it records when the deal began.
//
// Invariant: a pair's word counts for a block only under the deal that was in force at that block. The log remembers
// the last two, and package custody otherwise takes the word of three hospitals. So two corrupt hospitals can vouch for a block in one store at most.

const (
	// The replicas that archive are the first few in the membership, and few are of any one hospital.
	MaxArchivingReplicas  = 32
	maxReplicasOfHospital = 2

	// manyHospitals is how many there must be for each store, for a draw by hash to leave every majority a pair.
	manyHospitals = 6
)

// Archivers yields the members whose word on a store counts: the acceptors, the leavers, and some replicas. None is revoked.
func (r *Membership) Archivers() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		replicas, ofHospital := 0, map[string]int{}
		for i := range r.Members {
			m := &r.Members[i]
			mayArchive := m.Relayed() && !m.GatewayOnly && m.HasArchive && replicas < MaxArchivingReplicas
			switch hospital := m.Enrolment.Hospital; {
			case !m.Acceptor && !m.IsLeaver() && !mayArchive, r.IsRevoked(m.Key()), mayArchive && ofHospital[hospital] == maxReplicasOfHospital:
				continue
			case mayArchive:
				replicas++
				ofHospital[hospital]++
			}
			if !yield(m) {
				return
			}
		}
	}
}

// A Deal gives each pair of hospitals to one store.
// Any majority of the hospitals must still have a pair for every store, or an outage that the log survives would stop the trims.
type Deal struct {
	From      ledger.Height // the block at which it began
	Stores    []string      // in the log's order
	Hospitals []string      // of the archivers that are not leaving, sorted
	Sole      string        // the hospital of every acceptor, if there is one
}

// Deal returns the present one.
func (r *Membership) Deal() (d Deal) {
	d.From = r.DealtAt
	for _, s := range r.ListedStores() {
		d.Stores = append(d.Stores, s.Name)
	}
	for m := range r.Archivers() {
		if m.Acceptor || !m.IsLeaver() {
			d.Hospitals = append(d.Hospitals, m.Enrolment.Hospital)
		}
	}
	slices.Sort(d.Hospitals)
	d.Hospitals = slices.Compact(d.Hospitals)

	acceptors := r.Acceptors() // revoked ones too, so that no revocation weakens the rule
	if len(acceptors) > 0 && !slices.ContainsFunc(acceptors, func(m *Member) bool { return m.Enrolment.Hospital != acceptors[0].Enrolment.Hospital }) {
		d.Sole = acceptors[0].Enrolment.Hospital
	}
	return d
}

// noteDeal begins a deal if a block's changes have moved some pair.
func (r *Membership) noteDeal(before *Membership, membersChanged bool, at Place) {
	sameStores := slices.EqualFunc(r.Stores, before.Stores, func(a, b Store) bool { return a.Name == b.Name })
	switch {
	case r.ReadsBack():
	case before.ReadsBack(), at.beginsEra(): // some nodes make an era's first changes twice, so nothing may depend on what was before
		r.DealtAt, r.LastDeal = at.Height, Deal{}
	case !sameStores, membersChanged && !r.Deal().same(before.Deal()):
		r.DealtAt, r.LastDeal = at.Height, before.Deal()
	}
}

func (d Deal) same(other Deal) bool {
	return slices.Equal(d.Stores, other.Stores) && d.Sole == other.Sole && (d.byHash() && other.byHash() || slices.Equal(d.Hospitals, other.Hospitals))
}

func (d Deal) byHash() bool { return len(d.Hospitals) >= manyHospitals*len(d.Stores) }

// Shares returns into how many shares the pairs can be divided. If there are more stores than that, some have the same share.
func (d Deal) Shares() int { return max(1, min(len(d.Stores), len(d.Hospitals)/2)) }

// Separates reports whether the deal has a store, and gives it pairs of its own.
func (d Deal) Separates(store string) bool {
	return slices.Contains(d.Stores, store) && d.Shares() == len(d.Stores) && d.Sole == ""
}

// Gives reports whether two different hospitals are dealt to a store.
//
// Many hospitals are dealt by hash, which no change of members alters. Few stand in a ring,
// and the distance between two gives their store. No majority of a ring avoids any one distance.
func (d Deal) Gives(store, x, y string) bool {
	if d.Shares() == 1 {
		return true
	} else if d.byHash() {
		return store == d.draw(min(x, y), max(x, y))
	}
	i, hasX := slices.BinarySearch(d.Hospitals, x)
	j, hasY := slices.BinarySearch(d.Hospitals, y)
	distance := max(i, j) - min(i, j)
	distance = min(distance, len(d.Hospitals)-distance)
	return hasX && hasY && (distance-1)%d.Shares() == slices.Index(d.Stores, store)%d.Shares()
}

// draw returns the store with the highest hash, so that a store that comes or goes moves no pair between the others.
func (d Deal) draw(x, y string) (drawn string) {
	var highest [sha256.Size]byte
	for _, store := range d.Stores {
		if hash := sha256.Sum256([]byte(x + "\x00" + y + "\x00" + store)); bytes.Compare(hash[:], highest[:]) > 0 {
			drawn, highest = store, hash
		}
	}
	return drawn
}

func (d *Deal) Code(c *ledger.Codec) {
	ledger.Uint64(c, &d.From)
	ledger.Each(c, &d.Stores, c.String)
	ledger.Each(c, &d.Hospitals, c.String)
	c.String(&d.Sole)
}
