package scope

import (
	"slices"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// Visited returns a test of whether a key may have entries in a stretch that ends at or before a position. It never waits, and has the sets kept from now on.
//
// Every entry with a key is in a visit of its hospital. So the test is false only if the sets cover the stretch unbroken, and no visit overlaps it.
// A copy that nothing has checked covers no stretch. One of a copy's two sources can end a visit up to visitGapMillis early, so that is allowed for.
func (p *Patients) Visited(key pack.KeyHash, until ledger.Position) func(stretch.Stretch) bool {
	p.asked.Store(true)
	v := p.view.Load()
	var covered []extent // no two adjoin
	var visits []visit
	for _, r := range v.runs {
		e := r.extent()
		if e.From >= until || v.era != p.era() {
			break
		}
		more, err := everyVisit(r, key)
		if err != nil { // the run counts as a hole
			continue
		}
		visits = append(visits, more...)
		if last := len(covered) - 1; last >= 0 && covered[last].End == e.From {
			covered[last].End = e.End
		} else {
			covered = append(covered, e)
		}
	}
	return func(s stretch.Stretch) bool {
		return !slices.ContainsFunc(covered, func(e extent) bool { return e.From <= s.From && s.End <= e.End }) ||
			slices.ContainsFunc(visits, func(v visit) bool { return v.first < s.End && v.last+visitGapMillis >= s.Since })
	}
}

// everyVisit returns all hospitals' on a key.
func everyVisit(r run, key pack.KeyHash) (all []visit, _ error) {
	for _, hospital := range r.hospitals() {
		visits, err := r.visits(hospital, key)
		if err != nil {
			return nil, err
		}
		all = append(all, visits...)
	}
	return all, nil
}
