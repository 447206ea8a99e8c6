package state

import (
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// A Room says which hospitals may write to a log. It is nil while any may, and then lists those that have.
type Room []string

// Room is exact even if the state is not settled, since Follow settles at each new hospital.
func (s *State) Room() Room {
	if s.Sessions.hasRoomFor("", s.Membership.Protocol) { // no hospital has that name
		return nil
	}
	return s.Sessions.Origins()
}

// Refusal says why a hospital may not write, or is empty.
func (r Room) Refusal(hospital string) string {
	if r == nil || slices.Contains(r, hospital) {
		return ""
	}
	text := fmt.Sprintf("%d hospitals have written to this log, so it has no room for %s", len(r), hospital)
	for _, later := range []ledger.Protocol{ledger.Protocol7, ledger.Protocol9} {
		if most := mostHospitals(later); len(r) < most {
			return text + fmt.Sprintf(": after kestrel upgrade %d it has room for %d", later, most)
		}
	}
	return text
}

// bringsHospital reports whether a block lists a pack of a hospital that is not in the table.
func (s *State) bringsHospital(b *Block) bool {
	return slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool { return s.Sessions.hospital(l.Signer.Hospital) == nil })
}
