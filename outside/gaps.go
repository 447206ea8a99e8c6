package main

import (
	"cmp"
	"slices"
)

// A period runs from one event `period` to the next, or to the end.
type period struct {
	name string
	from int64
}

// logGaps gives each period's longest gap, for the whole log and for the worst hospital, and its longest wait.
// Each counts in the period in which it ends. It judges nothing.
func (r *run) logGaps() {
	var waits [hospitals][]span
	for _, it := range r.items {
		waits[it.Hospital] = append(waits[it.Hospital], span{it.Scheduled, cmp.Or(it.Acked, r.Ended)})
	}
	all := slices.Concat(waits[:]...)
	for i, p := range r.periods {
		during := span{p.from, never}
		if i+1 < len(r.periods) {
			during.To = r.periods[i+1].from
		}
		var worstHospital int64
		for _, own := range waits {
			gap, _ := longestGap(own, during)
			worstHospital = max(worstHospital, gap)
		}
		gap, wait := longestGap(all, during)
		r.logf("longest gap: log %.2f s, hospital %.2f s; longest wait %.2f s: %s", seconds(gap), seconds(worstHospital), seconds(wait), p.name)
	}
}

// longestGap returns the longest time in which an append was waiting and none was acknowledged, and the longest wait.
func longestGap(waits []span, during span) (gap, wait int64) {
	slices.SortFunc(waits, func(a, b span) int { return cmp.Compare(a.To, b.To) })
	waitingSince := int64(never)
	for i, w := range slices.Backward(waits) {
		waitingSince = min(waitingSince, w.From)
		began := waitingSince
		if i > 0 {
			began = max(began, waits[i-1].To)
		}
		if during.covers(w.To, w.To) {
			gap, wait = max(gap, w.To-began), max(wait, w.To-w.From)
		}
	}
	return gap, wait
}
