package server

import (
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/ledger"
)

// addTroubles keeps a status from being healthy while a member lacks the entries that it should hold, or cannot record whom it gives any.
func (s *statusServer) addTroubles(res *api.StatusResponse) {
	membership := s.node.Status().Membership
	for i := range membership.Members {
		if m := &membership.Members[i]; m.Standing == state.Serving {
			s.addTrouble(res, m.Key(), m.Name(), m.Replica && !m.Scoped)
		}
	}
}

// addOwnTrouble is addTroubles for this node alone, which may have no membership to go by.
func (s *statusServer) addOwnTrouble(res *api.StatusResponse) {
	s.addTrouble(res, s.credentials.Key, s.credentials.Name, s.relayed() && !s.credentials.Scoped)
}

func (s *statusServer) addTrouble(res *api.StatusResponse, node ledger.Key, name string, copiesAll bool) {
	trouble, age := s.disclosures.TroubleOf(node)
	if trouble == disclosure.LacksEntries && copiesAll {
		trouble = "cannot keep its copy of the log, or cannot use the archive"
	}
	if trouble != "" {
		res.AddTrouble(&api.MemberTrouble{Name: name, Text: trouble, AgeMs: uint64(age.Milliseconds())})
	}
}
