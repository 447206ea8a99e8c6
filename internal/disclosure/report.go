package disclosure

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
)

const (
	dayMillis = 24 * 60 * 60 * 1000
	// maxLines bounds the lines that one series adds to a report, so that no node can crowd out another.
	maxLines = 4096
)

// Report says who was given a patient's entries, who has gained the patient, who holds everything, and what is not known.
func (r *Recorder) Report(ctx context.Context, g *Gathering, p *Patient) ([]*api.Disclosure, error) {
	t := tally{lines: map[like]*api.Disclosure{}, counts: map[source]int{}}
	gaps, err := r.search(ctx, g, p.matcher(), t.add)
	if err != nil {
		return nil, err
	}
	for from, count := range t.counts {
		if count > maxLines {
			gaps = append(gaps, gap{node: from.node, hospital: from.hospital, cause: crowded})
		}
	}
	self := r.config.Credentials
	if p.Membership.Generation.Era() > 0 { // a chain shows no break if every copy of it is lost
		gaps = append(gaps, gap{node: self.Name, hospital: self.Hospital, cause: restored})
	}
	if p.CompleteFrom > 0 {
		cause := fmt.Sprintf("cannot tell which entries before position %d are this patient's, so reads and gains of those may be left out", p.CompleteFrom)
		gaps = append(gaps, gap{node: self.Name, hospital: self.Hospital, cause: cause})
	}
	report := slices.Concat(slices.Collect(maps.Values(t.lines)), p.gains(), holders(p.Membership))
	for _, gap := range gaps {
		report = append(report, &api.Disclosure{
			Kind: "missing", Hospital: gap.hospital, Node: gap.node, UnixMs: gap.from, LastUnixMs: gap.until, Detail: gap.cause,
		})
	}
	return report, nil
}

// A tally adds up events into lines.
type tally struct {
	lines  map[like]*api.Disclosure
	counts map[source]int
}

type source struct {
	node, hospital string
	outOfScope     bool
}

// Like events share a line: those of one day, or for lookups out of scope those of one moment.
type like struct {
	source
	Request
	when uint64
}

func (t *tally) add(b *batch, e *Event) {
	key := like{source{b.Node.Name, b.Node.Hospital, b.OutOfScope}, e.Request, e.Time / dayMillis}
	key.Origin = ""
	if b.OutOfScope {
		key.when = e.Time
	}
	line := t.lines[key]
	if line == nil {
		t.counts[key.source]++
		if t.counts[key.source] > maxLines {
			return
		}
		text := func(s string) string { return strings.ToValidUTF8(s, "\uFFFD") } // or no answer could be encoded
		line = &api.Disclosure{
			Kind: e.Kind.String(), Hospital: text(e.Hospital), System: text(e.System), User: text(e.User), Purpose: text(e.Purpose),
			Node: b.Node.Name, Via: text(e.Via), OutOfScope: b.OutOfScope, UnixMs: e.Time,
		}
		t.lines[key] = line
	}
	line.UnixMs = min(line.UnixMs, e.Time)
	line.LastUnixMs = max(line.LastUnixMs, e.Time)
	line.Count++
}

// gains has a line for each scope: from the entry that began it to the last that renewed it.
func (p *Patient) gains() (lines []*api.Disclosure) {
	for _, s := range p.scopes {
		lines = append(lines, &api.Disclosure{Kind: "gained", Hospital: s.Hospital, UnixMs: s.Began, LastUnixMs: s.Last})
	}
	return lines
}

// holders lists the members that hold every patient's entries, or may have.
func holders(membership *state.Membership) (lines []*api.Disclosure) {
	for i := range membership.Members {
		m := &membership.Members[i]
		var role string
		switch {
		case m.Scoped, m.GatewayOnly:
			continue
		case m.Standing != state.Serving:
			role = "former member"
		case m.Acceptor:
			role = "acceptor"
		case m.Matchmaker:
			role = "matchmaker"
		case m.Replica:
			role = "full replica"
		default:
			role = "spare"
		}
		lines = append(lines, &api.Disclosure{Kind: "holds", Hospital: m.Enrolment.Hospital, Node: m.Name(), Detail: role})
	}
	return lines
}
