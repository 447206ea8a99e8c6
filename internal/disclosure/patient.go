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

	scopes []scope.Scope // see FindScopes
}

// An Entry is what an outline says of one.
type Entry struct {
	Position ledger.Position
	Height   ledger.Height
	Time     uint64
	Origin   string
}

// lasts reports whether a scope that was last renewed at a time still holds for a block.
func (p *Patient) lasts(since uint64, height ledger.Height, at uint64) bool {
	return scope.Lasts(since, &ledger.Header{Height: height, Time: at}, &p.Membership.Scopes)
}

// IsOf reports whether the patient is a hospital's at a time.
func (p *Patient) IsOf(hospital string, at uint64) bool {
	return slices.ContainsFunc(p.scopes, func(s scope.Scope) bool { return s.Hospital == hospital && p.lasts(s.Last, ^ledger.Height(0), at) })
}

// FindScopes works out who has gained the patient. The hospitals' sets of patients outlast the index, but a node
// that is asked about them must keep them. So they are asked only if some of the entries are not known.
func (r *Recorder) FindScopes(ctx context.Context, p *Patient) {
	if p.CompleteFrom > 0 {
		if scopes, err := r.config.Scopes(ctx, p.Key); err == nil {
			p.scopes = scopes
			return
		}
	}
	open := map[string]int{}
	for _, e := range p.Entries {
		if i, ok := open[e.Origin]; !ok || !p.lasts(p.scopes[i].Last, e.Height, e.Time) {
			open[e.Origin] = len(p.scopes)
			p.scopes = append(p.scopes, scope.Scope{Hospital: e.Origin, First: e.Position, Began: e.Time})
		}
		p.scopes[open[e.Origin]].Last = e.Time
	}
}

// owed returns the entries that each hospital is owed.
func (p *Patient) owed() map[string][]*Entry {
	owed, latest := map[string][]*Entry{}, map[string]*Entry{}
	for i := range p.Entries {
		e := &p.Entries[i]
		latest[e.Origin] = e
		for hospital, since := range latest {
			if p.lasts(since.Time, e.Height, e.Time) {
				owed[hospital] = append(owed[hospital], e)
			}
		}
	}
	return owed
}

// matcher returns a test of whether an event gave any of the patient's entries. A lookup counts even if it found none.
func (p *Patient) matcher() func(*Event) bool {
	owed := p.owed()
	all := make([]*Entry, len(p.Entries))
	for i := range all {
		all[i] = &p.Entries[i]
	}
	return func(e *Event) bool {
		switch named := slices.Contains(e.Keys, p.Key); {
		case e.Kind == Lookup:
			return named
		case len(e.Keys) > 0 && !named:
			return false
		case e.Kind == Read && e.Scoped:
			return e.covers(owed[e.Hospital])
		default:
			return e.covers(all)
		}
	}
}

func (e *Event) covers(entries []*Entry) bool {
	first, _ := slices.BinarySearchFunc(entries, e.From, func(entry *Entry, p ledger.Position) int { return cmp.Compare(entry.Position, p) })
	for _, entry := range entries[first:] {
		if entry.Position >= e.Next {
			break
		} else if e.Origin == "" || e.Origin == entry.Origin {
			return true
		}
	}
	return false
}
