package server

import "fmt"

// anchorDue is how many charters since the last anchor earn a note. A receipt then has about half a megabyte of them.
const anchorDue = 100

// anchorNotes asks for an anchor. Everything works without one, so it is no problem.
func anchorNotes(unanchored int) []string {
	if unanchored < anchorDue {
		return nil
	}
	return []string{fmt.Sprintf("%d charters have no anchor, and every receipt carries them: have the registrar run `kestrel consortium anchor`, and check its timer", unanchored)}
}
