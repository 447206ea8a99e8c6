package health

import (
	"cmp"
	"maps"
	"slices"

	"example.com/kestrel/admin"
)

func siteOf(m admin.Member) string { return cmp.Or(m.Site, m.Hospital) }

// serves reports whether a member is one that its hospital's clients use.
func serves(m admin.Member) bool {
	return m.Standing == "serving" && !m.Barred && (m.Acceptor || m.Replica || m.GatewayOnly)
}

// describeSites works out what the loss of each site would cost. Members that the leader knows to be down count as lost already.
func describeSites(s *admin.Status) []admin.Site {
	sites := map[string]bool{}
	homes := map[string]map[string]bool{} // the sites at which each hospital is served
	for _, m := range s.Members {
		if serves(m) || slices.Contains(s.Acceptors, m.Name) || slices.Contains(s.Matchmakers, m.Name) {
			sites[siteOf(m)] = true
		}
		if serves(m) && !slices.Contains(s.SilentReplicas, m.Name) && (!m.Acceptor || !knownDown(s, m)) {
			if homes[m.Hospital] == nil {
				homes[m.Hospital] = map[string]bool{}
			}
			homes[m.Hospital][siteOf(m)] = true
		}
	}
	described := []admin.Site{}
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		there := func(_ *admin.Status, m admin.Member) bool { return siteOf(m) == name }
		left := func(s *admin.Status, m admin.Member) bool { return siteOf(m) != name && !knownDown(s, m) }
		slack := func(group []string) int { return count(s, group, left) - (len(group)/2 + 1) }
		rest := min(slack(s.Acceptors), slack(s.Matchmakers))
		site := admin.Site{
			Name: name, Acceptors: count(s, s.Acceptors, there), Matchmakers: count(s, s.Matchmakers, there),
			LossStopsLog: rest < 0, ToleratesAfter: max(rest, 0), Unserved: []string{},
		}
		for hospital, at := range homes {
			if len(at) == 1 && at[name] {
				site.Unserved = append(site.Unserved, hospital)
			}
		}
		slices.Sort(site.Unserved)
		described = append(described, site)
	}
	return described
}

// knownDown reports whether a member with a role cannot vote. Only a leader's status can tell.
func knownDown(s *admin.Status, m admin.Member) bool { return s.Tolerates >= 0 && !votes(s, m) }

// spansSites reports whether the log keeps a site from gaining a majority, as package state does.
func spansSites(s *admin.Status) bool {
	sites := map[string]bool{}
	for _, m := range s.Members {
		seated := m.Acceptor || m.Matchmaker || m.Standing == "leaving" || m.Standing == "withdrawing"
		if !m.Barred && (seated || slices.Contains(s.Spares, m.Name)) {
			sites[siteOf(m)] = true
		}
	}
	return len(sites) >= 3
}
