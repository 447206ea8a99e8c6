package server

import (
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// witnessNotes says when nothing but the nodes' own disks knows of a change of members. The log works without a witness, so it is no problem.
func witnessNotes(membership *state.Membership) (notes []string) {
	const risk = "so images of an earlier group's disks could fork the log: start no node from one"
	switch {
	case membership.Protocol < ledger.Protocol9:
		return []string{"there is no witness of the groups before protocol version 9, " + risk}
	case !membership.HasWitness():
		return []string{"there is no witness of the groups, since the log has no store, " + risk}
	}
	for i := range membership.Stores {
		if s := &membership.Stores[i]; s.Waived() {
			notes = append(notes, "the store "+s.Name+" is waived, and is no witness of the groups until it is back: start no node from an image")
		}
	}
	return notes
}
