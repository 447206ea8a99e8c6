package api

import (
	"fmt"
	"slices"
)

// AddTrouble makes a status unhealthy for a member's trouble, unless it has one of that member already.
func (x *StatusResponse) AddTrouble(t *MemberTrouble) {
	if slices.ContainsFunc(x.GetTroubles(), func(other *MemberTrouble) bool { return other.GetName() == t.GetName() }) {
		return
	}
	x.Troubles = append(x.Troubles, t)
	x.Problems = append(x.Problems, fmt.Sprintf("%s %s, as it said %.1f s ago: kestrel status --node %[1]s says why", t.GetName(), t.GetText(), float64(t.GetAgeMs())/1000))
	x.Healthy, x.Routine = false, false
}
