package health

import (
	"slices"

	"example.com/kestrel/admin"
)

// Successors gives each of a hospital's members that has roles a spare of another hospital, and names those for which it finds none.
func Successors(s *admin.Status, hospital string) (swaps []admin.Swap, lacking []string) {
	p := newPlan(s)
	p.spares = slices.DeleteFunc(p.spares, func(m admin.Member) bool { return m.Hospital == hospital })
	for _, m := range s.Members {
		if m.Hospital != hospital || !m.Acceptor && !m.Matchmaker {
			continue
		} else if spare := p.replace(m); spare != "" {
			swaps = append(swaps, admin.Swap{Old: m.Name, New: spare})
		} else {
			lacking = append(lacking, m.Name)
		}
	}
	return swaps, lacking
}
