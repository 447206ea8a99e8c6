package server

import (
	"fmt"

	"example.com/kestrel/internal/consensus/paxos"
)

// restockingNotes names the acceptors that are copying old blocks at leisure. Other nodes have them too, so it is no problem.
func restockingNotes(status *paxos.Status) (notes []string) {
	for _, m := range status.Membership.Acceptors() {
		if p := status.Peers[m.Key()]; p.Alive && p.Holding.Restocking > 0 && p.Holding.Lacking == 0 {
			notes = append(notes, fmt.Sprintf("%s is restocking old blocks that the archive has", m.Name()))
		}
	}
	return notes
}
