package server

import (
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/disclosure"
)

// addTroubles keeps a status from being healthy while a member lacks the entries that it should hold, or cannot record whom it gives any.
func (s *statusServer) addTroubles(res *api.StatusResponse) {
	membership := s.node.Status().Membership
	for i := range membership.Members {
		m := &membership.Members[i]
		if trouble := s.disclosures.TroubleOf(m.Key()); trouble != "" && m.Standing == state.Serving {
			if trouble == disclosure.LacksEntries && m.Replica && !m.Scoped {
				trouble = "cannot keep its copy of the log, or cannot use the archive"
			}
			res.Problems = append(res.Problems, fmt.Sprintf("%s %s: kestrel status --node %[1]s says why", m.Name(), trouble))
			res.Healthy, res.Routine = false, false
		}
	}
}
