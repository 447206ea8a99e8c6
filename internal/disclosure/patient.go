package disclosure

import (
	"cmp"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A Patient is what the log says of a key.
type Patient struct {
	Key          pack.KeyHash
	Entries      []Entry         // in order
	CompleteFrom ledger.Position // any entries before this are not known
	Membership   *state.Membership
}

// An Entry is what an outline says of one.
type Entry struct {
	Position ledger.Position
	Height   ledger.Height
	Time     uint64
	Origin   string
}

// lasts reports whether a scope that an entry has begun or renewed still holds for a block.
func (p *Patient) lasts(since *Entry, height ledger.Height, at uint64) bool {
	return at <= since.Time+p.Membership.Scopes.DaysAt(height)*uint64(24*time.Hour/time.Millisecond)
}

// IsOf reports whether the patient is a hospital's at a time.
func (p *Patient) IsOf(hospital string, at uint64) bool {
	return slices.ContainsFunc(p.Entries, func(e Entry) bool { return e.Origin == hospital && p.lasts(&e, ^ledger.Height(0), at) })
}

// owed returns the entries that each hospital is owed.
func (p *Patient) owed() map[string][]*Entry {
	owed, latest := map[string][]*Entry{}, map[string]*Entry{}
	for i := range p.Entries {
		e := &p.Entries[i]
		latest[e.Origin] = e
		for hospital, since := range latest {
			if p.lasts(since, e.Height, e.Time) {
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
