package disclosure

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/chart"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/ledger"
)

// While keys are linked, the hospitals of each are owed the new entries of all. So a report needs the visits of every key that was ever in the chart.

// NewPatient returns a patient whose entries are yet to be found, as are those of the other keys in [Patient.EverInChart].
func NewPatient(key pack.KeyHash, membership *state.Membership, links *state.Links) *Patient {
	p := &Patient{Key: key, Membership: membership, links: links, changes: chart.Changes(links, key), linked: map[pack.KeyHash]*Patient{}}
	for _, change := range p.changes {
		for _, other := range chart.Sharing(links, key, change.Position) {
			if p.linked[other] == nil {
				p.linked[other] = &Patient{Key: other, Membership: membership}
			}
		}
	}
	return p
}

// EverInChart returns the patient, and then each key that has been linked to it.
func (p *Patient) EverInChart() []*Patient {
	return slices.AppendSeq([]*Patient{p}, maps.Values(p.linked))
}

// visitsAt returns the visits that may grant the patient's entry at a position: those on any key that was then in its chart.
func (p *Patient) visitsAt(position ledger.Position) []scope.Scope {
	visits := slices.Clip(p.visits)
	for _, other := range chart.Sharing(p.links, p.Key, position) {
		visits = append(visits, p.linked[other].visits...)
	}
	return visits
}

// entryOf returns the first entry of a link or an undo, which is zero if its outline is discarded.
func (p *Patient) entryOf(change state.Link) Entry {
	entries := cmp.Or(p.linked[change.Keys[0]], p).Entries
	if i := slices.IndexFunc(entries, func(e Entry) bool { return e.Position == change.Position }); i >= 0 {
		return entries[i]
	}
	return Entry{}
}

// linkLines has a line for each link and undo, and one for each hospital that was owed the patient's entries through another key.
// The table has only the keys' hashes, so a line names the entries that have the keys, and who linked them and why.
func (p *Patient) linkLines() (lines []*api.Disclosure) {
	joined := map[pack.KeyHash]state.Link{} // by which each key that is in the chart came into it
	for _, change := range p.changes {
		kind, e := "linked", p.entryOf(change)
		if change.Undo {
			kind = "unlinked"
		}
		lines = append(lines, &api.Disclosure{
			Kind: kind, Hospital: e.Origin, UnixMs: e.Time, LastUnixMs: e.Time,
			Detail: fmt.Sprintf("the keys of the entries at positions %d and %d", change.Position, change.Position+1),
		})
		keys := chart.Of(p.links, p.Key, change.Position+1).Keys
		for other := range p.linked {
			if link, was := joined[other]; was && !slices.Contains(keys, other) {
				lines = append(lines, p.gainsThrough(other, link, change.Position+2, e.Time)...)
				delete(joined, other)
			} else if !was && slices.Contains(keys, other) {
				joined[other] = change
			}
		}
	}
	for other, link := range joined {
		lines = append(lines, p.gainsThrough(other, link, state.Latest, 0)...)
	}
	return lines
}

// gainsThrough lists the hospitals that had another key as their patient, at any time from a link up to a position. Until is that position's time, or 0.
func (p *Patient) gainsThrough(other pack.KeyHash, link state.Link, end ledger.Position, until uint64) (lines []*api.Disclosure) {
	since := p.entryOf(link).Time
	for _, s := range p.linked[other].scopes() {
		if s.First < end && p.lasts(s.Last, max(since, s.Last)) {
			lines = append(lines, &api.Disclosure{
				Kind: "gained", Hospital: s.Hospital, UnixMs: max(since, s.Began), LastUnixMs: until,
				Detail: fmt.Sprintf("through the link at position %d", link.Position),
			})
		}
	}
	return lines
}
