package disclosure

import (
	"cmp"
	"context"
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/ledger"
)

// A Patient is what the log says of a key.
type Patient struct {
	Key          pack.KeyHash
	Entries      []Entry         // in order
	CompleteFrom ledger.Position // any entries before this are not known
	Membership   *state.Membership

	visits []scope.Scope // see FindScopes

	// See patient_links.go.
	links   *state.Links
	changes []state.Link
	linked  map[pack.KeyHash]*Patient
}

// An Entry is what an outline says of one.
type Entry struct {
	Position ledger.Position
	Height   ledger.Height
	Time     uint64
	Origin   string
	Era      uint64
}

// lasts reports whether a scope that was last renewed at a time still holds at another, by the present period.
func (p *Patient) lasts(since, at uint64) bool {
	return scope.Lasts(since, &ledger.Header{Height: ^ledger.Height(0), Time: at}, &p.Membership.Scopes)
}

// IsOf reports whether the patient is known to be a hospital's at a time.
func (p *Patient) IsOf(hospital string, at uint64) bool {
	return slices.ContainsFunc(p.visitsAt(state.Latest-1), func(v scope.Scope) bool { return v.Hospital == hospital && p.lasts(v.Last, at) })
}

// FindScopes works out who has gained the patient, and reports whether it knows of all. The hospitals' sets of patients outlast the index,
// but a node that is asked about them must keep them. So they are asked only if some of the entries are not known.
func (r *Recorder) FindScopes(ctx context.Context, p *Patient) (whole bool) {
	var err error
	if p.CompleteFrom > 0 {
		p.visits, err = r.config.Scopes(ctx, p.Key)
	}
	for _, e := range p.Entries {
		p.visits = append(p.visits, scope.Scope{Hospital: e.Origin, First: e.Position, Began: e.Time, Last: e.Time})
	}
	p.visits = scope.Join(p.visits, scope.VisitGap)
	return err == nil
}

// scopes joins the visits between which a hospital did not lose the patient.
func (p *Patient) scopes() []scope.Scope {
	return scope.Join(p.visits, p.Membership.Scopes.Days()*dayMillis)
}

// owed returns the entries that a hospital is owed.
func (p *Patient) owed(hospital string) (owed []Entry) {
	for _, e := range p.Entries {
		block := &ledger.Header{Height: e.Height, Time: e.Time}
		grants := func(v scope.Scope) bool {
			return v.Hospital == hospital && v.Grants(e.Position, block, &p.Membership.Scopes)
		}
		if e.Origin == hospital || slices.ContainsFunc(p.visitsAt(e.Position), grants) {
			owed = append(owed, e)
		}
	}
	return owed
}

// matcher returns a test of whether a batch's event gave any of the patient's entries. A lookup counts even if it found none.
func (p *Patient) matcher() func(*batch, *Event) bool {
	owed := map[string][]Entry{}
	for _, key := range p.EverInChart() {
		for _, v := range key.visits {
			if _, known := owed[v.Hospital]; !known {
				owed[v.Hospital] = p.owed(v.Hospital)
			}
		}
	}
	return func(b *batch, e *Event) bool {
		switch named := slices.Contains(e.Keys, p.Key); {
		case e.Kind == Lookup, e.isRefusal(), e.isOfSkipped():
			return named
		case len(e.Keys) > 0 && !named:
			return false
		case e.Kind == Read && e.Scoped:
			return b.gave(e, owed[e.Hospital])
		default:
			return b.gave(e, p.Entries)
		}
	}
}

// gave reports whether one of the batch's reads or receipts gave any of some entries.
func (b *batch) gave(e *Event, entries []Entry) bool {
	first, _ := slices.BinarySearchFunc(entries, e.From, func(entry Entry, p ledger.Position) int { return cmp.Compare(entry.Position, p) })
	for i := first; i < len(entries) && entries[i].Position < e.Next; i++ {
		if (e.Origin == "" || e.Origin == entries[i].Origin) && b.mayHaveGiven(&entries[i]) {
			return true
		}
	}
	return false
}
