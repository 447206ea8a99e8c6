package state

// AnyHospital stands in a list of origins for those that are not known. No hospital has that name.
const AnyHospital = ""

// Origins lists the hospitals that may have written to the log. After [State.Forget] that is any, since one may have written only in the hole.
func (s *State) Origins() []string {
	if s.forgotAt > 0 {
		return []string{AnyHospital}
	}
	return s.Sessions.Origins()
}

// Origins lists the hospitals that have written since the table was begun. It never forgets one.
func (s *Sessions) Origins() []string {
	names := make([]string, len(s.hospitals))
	for i, h := range s.hospitals {
		names[i] = h.name
	}
	return names
}
