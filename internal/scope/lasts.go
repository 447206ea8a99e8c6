package scope

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// Lasts reports whether a hospital's entry of the given time still grants it a block's entries on the same key.
func Lasts(since uint64, block *ledger.Header, scopes *state.Scopes) bool {
	return since >= horizon(block, scopes)
}

// Treats reports whether any key of a chart is a hospital's patient at the end of the log.
func (p *Patients) Treats(ctx context.Context, hospital string, key pack.KeyHash) (treats bool, _ error) {
	head, _ := p.config.Head()
	linked := chart.Sharing(p.links(), key, head.End())
	err := p.ask(ctx, head.Height, func(v *view) (err error) {
		j := p.judge(v, hospital, head)
		if _, treats, err = j.findInChart(&entryKey{key, true}, linked, head.End()); treats {
			return nil
		}
		return cmp.Or(err, j.doubt)
	})
	return treats, err
}

// A Scope is some of one hospital's entries on a key, between which it did not lose the patient.
type Scope struct {
	Hospital    string
	First       ledger.Position // of the first
	Began, Last uint64          // the times of the first one's block and of the latest's, in Unix milliseconds
}

// VisitGap, in milliseconds, is short enough that scopes which are joined across it grant what they did apart, whatever the period.
const VisitGap = visitGapMillis

// Grants reports whether the scope's hospital is owed another hospital's entry on the key.
func (s Scope) Grants(position ledger.Position, block *ledger.Header, scopes *state.Scopes) bool {
	return visit{s.First, s.Began, s.Last}.grants(position, block, scopes)
}

// Join makes one scope of those of a hospital that are at most so many milliseconds apart. It returns them in order of position.
func Join(scopes []Scope, gapMillis uint64) (joined []Scope) {
	latest := map[string]int{}
	for _, s := range slices.SortedFunc(slices.Values(scopes), func(a, b Scope) int { return cmp.Compare(a.First, b.First) }) {
		if i, ok := latest[s.Hospital]; ok && s.Began <= joined[i].Last+gapMillis {
			joined[i].Last = max(joined[i].Last, s.Last)
		} else {
			latest[s.Hospital] = len(joined)
			joined = append(joined, s)
		}
	}
	return joined
}

// Scopes returns one for each visit on a key, in order of position. With [ErrIncomplete] it returns those that it knows.
func (p *Patients) Scopes(ctx context.Context, key pack.KeyHash) (all []Scope, doubt error) {
	head, _ := p.config.Head()
	err := p.ask(ctx, head.Height, func(v *view) error {
		all, doubt = nil, nil
		for _, hospital := range hospitalsOf(v.runs) {
			for _, r := range v.runs {
				visits, err := r.visits(hospital, key)
				if err != nil {
					return err
				}
				for _, next := range visits {
					all = append(all, Scope{hospital, next.first, next.began, next.last})
				}
			}
		}
		if hole, ok := v.holeBelow(head.Height); ok {
			doubt = hole.explain()
		}
		if coming, _ := v.shortfall(v.holeBelow(v.high)); coming {
			return doubt
		}
		return nil
	})
	return Join(all, VisitGap), cmp.Or(err, doubt)
}
