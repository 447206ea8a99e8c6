package state

// Origins lists the hospitals that have ever written to the log. The table never forgets one.
func (s *Sessions) Origins() []string {
	names := make([]string, len(s.hospitals))
	for i, h := range s.hospitals {
		names[i] = h.name
	}
	return names
}
