package main

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/admin"
)

// describeSites says what the loss of each site would cost, with one line for sites that would cost the same.
// A site with no seat that serves only the hospital of its name is left out: that cost goes without saying.
func describeSites(s *admin.Status) (text string) {
	var costs []string
	sites := map[string][]string{}
	for _, site := range s.Sites {
		others := slices.DeleteFunc(slices.Clone(site.Unserved), func(hospital string) bool { return hospital == site.Name })
		if site.Acceptors+site.Matchmakers+len(others) == 0 || !s.Fresh {
			continue
		}
		cost := fmt.Sprintf("the log could take %d more %s", site.ToleratesAfter, "failure"+only(site.ToleratesAfter != 1, "s"))
		if site.LossStopsLog {
			cost = "the log would stop"
		}
		if len(others) > 0 {
			cost += ", and " + someOf(site.Unserved) + " would have no node"
		}
		if sites[cost] == nil {
			costs = append(costs, cost)
		}
		sites[cost] = append(sites[cost], site.Name)
	}
	for _, cost := range costs {
		text += fmt.Sprintf("Without the site %s, %s.\n", strings.Join(sites[cost], " or "), cost)
	}
	return text
}
