package health

import (
	"slices"

	"example.com/kestrel/admin"
)

// A plan is the cluster as it would be after the replacements that have been advised so far.
type plan struct {
	members []admin.Member
	spares  []admin.Member // that are up, and not yet used
}

func newPlan(s *admin.Status) *plan {
	p := &plan{members: slices.Clone(s.Members)}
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
		return !p.givesMajority(old, spare.Hospital, func(m admin.Member) bool { return m.Acceptor }) &&
			!p.givesMajority(old, spare.Hospital, func(m admin.Member) bool { return m.Matchmaker })
	})
	if i < 0 {
		return ""
	}
	spare := p.spares[i]
	p.spares = slices.Delete(p.spares, i, i+1)
	p.members[slices.IndexFunc(p.members, func(m admin.Member) bool { return m.Name == old.Name })].Hospital = spare.Hospital
	return spare.Name
}

// givesMajority reports whether a hospital would come to have most of a group of several seats, by getting a member's.
func (p *plan) givesMajority(old admin.Member, hospital string, inGroup func(admin.Member) bool) bool {
	seats, held := 0, 1
	for _, m := range p.members {
		if inGroup(m) {
			seats++
			if m.Hospital == hospital {
				held++
			}
		}
	}
	return inGroup(old) && old.Hospital != hospital && seats > 1 && held > seats/2
}
