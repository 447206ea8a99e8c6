package health

import (
	"slices"

	"example.com/kestrel/admin"
)

// A plan is the cluster as it would be after the replacements that have been advised so far.
type plan struct {
	members []admin.Member
	spares  []admin.Member // that are up, and not yet used
	bySite  bool           // no site may gain a majority either
}

func newPlan(s *admin.Status) *plan {
	p := &plan{members: slices.Clone(s.Members), bySite: spansSites(s)}
	for _, m := range s.Members {
		if m.Heartbeat != nil && m.Heartbeat.Alive && slices.Contains(s.Spares, m.Name) {
			p.spares = append(p.spares, m)
		}
	}
	return p
}

// replace uses up the first spare that the log would let take a member's roles, and returns its name, or "".
func (p *plan) replace(old admin.Member) string {
	i := slices.IndexFunc(p.spares, func(spare admin.Member) bool {
		return !p.crowds(old, spare, func(m admin.Member) string { return m.Hospital }) && (!p.bySite || !p.crowds(old, spare, siteOf))
	})
	if i < 0 {
		return ""
	}
	spare := p.spares[i]
	p.spares = slices.Delete(p.spares, i, i+1)
	seat := &p.members[slices.IndexFunc(p.members, func(m admin.Member) bool { return m.Name == old.Name })]
	seat.Hospital, seat.Site = spare.Hospital, spare.Site
	return spare.Name
}

// crowds reports whether a spare's hospital or site would come to have most of a group of several seats, by getting a member's.
func (p *plan) crowds(old, spare admin.Member, placeOf func(admin.Member) string) bool {
	givesMajority := func(inGroup func(admin.Member) bool) bool {
		seats, held := 0, 1
		for _, m := range p.members {
			if inGroup(m) {
				seats++
				if placeOf(m) == placeOf(spare) {
					held++
				}
			}
		}
		return inGroup(old) && placeOf(old) != placeOf(spare) && seats > 1 && held > seats/2
	}
	return givesMajority(func(m admin.Member) bool { return m.Acceptor }) || givesMajority(func(m admin.Member) bool { return m.Matchmaker })
}
