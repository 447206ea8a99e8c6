package state

import (
	"slices"

	"example.com/kestrel/ledger"
)

// A site's nodes may all fail at once. So from protocol version 9 no change gives a site a majority of a group, once the
// members that may have seats are in three sites or more. With fewer sites no placement would outlive the loss of each.
//
// A member's site is the Location of its node info. Where a machine stands is a fact that the log records and cannot refuse,
// so a group can still come to break the rule. A change may then keep that site's lead or lessen it, and never add to it.

// leastSites is how many sites it takes for the rule to apply.
const leastSites = 3

// A crowding is one site's majority of a group. The zero value means that no site has one.
type crowding struct {
	site string
	lead int // of its seats over all the others together
}

// crowdingOf finds none in a group of one seat, which no placement can help.
func (r *Membership) crowdingOf(nodes []ledger.Key) crowding {
	seats := map[string]int{}
	var found crowding
	for _, node := range nodes {
		if m := r.Member(node); m != nil {
			site := m.Location()
			seats[site]++
			if lead := 2*seats[site] - len(nodes); lead > 0 && len(nodes) > 1 {
				found = crowding{site, lead}
			}
		}
	}
	return found
}

// within reports whether a crowding is no worse than another.
func (c crowding) within(other crowding) bool {
	return c.lead == 0 || c.site == other.site && c.lead <= other.lead
}

// spansSites reports whether the rule applies. A revoked member's site does not count, so neither a site that is gone for good nor a made-up one holds changes up.
func (r *Membership) spansSites() bool {
	var sites []string
	for i := 0; i < len(r.Members) && len(sites) < leastSites; i++ {
		if m := &r.Members[i]; (m.Seated() || m.Spare()) && !slices.Contains(sites, m.Location()) && !r.IsRevoked(m.Key()) {
			sites = append(sites, m.Location())
		}
	}
	return r.Protocol >= ledger.Protocol9 && len(sites) == leastSites
}

// CrowdedSite returns a site that breaks the rule in a wanted group, or "".
func (r *Membership) CrowdedSite() string {
	for _, role := range roles {
		if c := r.crowdingOf(r.Keys(role)); c.lead > 0 && r.spansSites() {
			return c.site
		}
	}
	return ""
}

// A placement is what a change is judged against: how crowded each role's wanted and certified groups were before it.
// To go back to a certified group gives no site anything, so a mending replacement can be cancelled, and can lapse.
type placement struct {
	binds             bool
	wanted, certified [2]crowding // by the order of roles
}

func (r *Membership) placement(certified *ledger.Charter) placement {
	p := placement{binds: r.spansSites()}
	for i, group := range []ledger.Group{certified.Acceptors, certified.Matchmakers()} {
		p.wanted[i], p.certified[i] = r.crowdingOf(r.Keys(roles[i])), r.crowdingOf(group.Nodes())
	}
	return p
}

// gainingSite returns the site that has gained a majority of a role's group, or a larger one, or "".
func (r *Membership) gainingSite(role int, before placement) string {
	if now := r.crowdingOf(r.Keys(roles[role])); before.binds && !now.within(before.wanted[role]) && !now.within(before.certified[role]) {
		return now.site
	}
	return ""
}

func (r *Membership) checkSites(before placement) Refusal {
	for role := range roles {
		if site := r.gainingSite(role, before); site != "" {
			return refuse(siteMajority, site)
		}
	}
	return Refusal{}
}

// keepsSites reports whether the rule lets a spare take a member's roles.
func (r *Membership) keepsSites(old, spare *Member) bool {
	return !r.spansSites() || !slices.ContainsFunc(roles, func(has Role) bool {
		after := r.Keys(func(m *Member) bool { return has(m) && m != old || m == spare && has(old) })
		return !r.crowdingOf(after).within(r.crowdingOf(r.Keys(has)))
	})
}
