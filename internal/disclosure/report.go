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
	t := tally{lines: map[cursor]*api.Disclosure{}, after: cursor(req.GetAfter()), key: p.Key}
	histories, whole, err := r.search(ctx, p.Key, p.matcher(), t.add)
	if err != nil {
		return nil, err
	}
	t.cut()
	t.markRefused()
	gaps := g.gaps(histories)
	self := r.config.Credentials
	if !whole {
		gaps = append(gaps, gap{node: self.Name, hospital: self.Hospital, cause: unread})
	}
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
	report := slices.Concat(slices.Collect(maps.Values(t.lines)), p.gains(), p.linkLines(), holders(p.Membership, histories))
	for _, gap := range gaps {
		report = append(report, &api.Disclosure{
			Kind: "missing", Hospital: gap.hospital, Node: gap.node, UnixMs: gap.from, LastUnixMs: gap.until, Detail: gap.cause,
		})
	}
	return &api.DisclosuresResponse{Disclosures: report, Next: []byte(t.last)}, nil
}

// gains has a line for each scope: from the entry that began it to the last that renewed it.
func (p *Patient) gains() (lines []*api.Disclosure) {
	for _, s := range p.scopes() {
		lines = append(lines, &api.Disclosure{Kind: "gained", Hospital: s.Hospital, UnixMs: s.Began, LastUnixMs: s.Last})
	}
	return lines
}

// holders lists the nodes that hold every patient's entries, or may have. Their records outlast what the membership says of them.
func holders(membership *state.Membership, histories map[seriesID]*history) (lines []*api.Disclosure) {
	const former = "former member"
	for id, h := range histories {
		if h.unscoped && membership.Member(id.node) == nil {
			lines = append(lines, &api.Disclosure{Kind: "holds", Hospital: h.hospital, Node: h.node, Detail: former})
		}
	}
	for i := range membership.Members {
		m := &membership.Members[i]
		var role string
		switch h := histories[seriesID{node: m.Key()}]; {
		case (m.Scoped || m.GatewayOnly) && (h == nil || !h.unscoped):
			continue
		case m.Standing != state.Serving:
			role = former
		case m.Scoped:
			role = "scoped node, whose key once was not"
		case m.GatewayOnly:
			role = "gateway, whose key is or was not scoped"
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
