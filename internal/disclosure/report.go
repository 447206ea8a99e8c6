package disclosure

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
)

const (
	dayMillis = 24 * 60 * 60 * 1000
	// maxLines bounds the lookups, reads and receipts in one page of a report.
	maxLines = 1 << 14
)

// Report says who was given a patient's entries, who has gained the patient, who holds everything, and what is not known.
func (r *Recorder) Report(ctx context.Context, g *Gathering, p *Patient, req *api.DisclosuresRequest) (*api.DisclosuresResponse, error) {
	t := tally{lines: map[cursor]*api.Disclosure{}, after: cursor(req.GetAfter())}
	gaps, err := r.search(ctx, g, p.matcher(), t.add)
	if err != nil {
		return nil, err
	}
	t.cut()
	self := r.config.Credentials
	if t.last != "" && !req.GetPaged() {
		gaps = append(gaps, gap{node: self.Name, hospital: self.Hospital, cause: crowded})
	}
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
	return &api.DisclosuresResponse{Disclosures: report, Next: []byte(t.last)}, nil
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
