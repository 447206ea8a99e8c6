package custody

import (
	"slices"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// sealBlocks is the step in which EvidenceFrom rises, so that the log has one such finding in half a minute of the peak.
const sealBlocks = 8192

// findings returns what this node would witness. The leader proposes the first few that are news, so those that a trim waits for come first.
//
// Invariant: none is of the blocks that findings themselves make, so an idle log comes to rest.
func (m *Machine) findings(listed []*store) (found state.Findings) {
	membership := m.log.Membership
	if self := membership.Member(m.config.Self); self == nil || !self.Acceptor && !self.IsLeaver() {
		return nil
	}
	if membership.ReadsBack() && len(m.config.Stores) > 0 {
		found = append(found, state.Finding{Fact: state.Configured, Settings: state.NewStoreSettings(m.config.Stores, m.config.Copies)})
	}
	if !m.log.Following {
		return append(found, m.declarations()...)
	}
	found = append(found, m.keyFindings(listed)...)
	for _, s := range listed {
		found = append(found, s.markerFindings(without(listed, s))...)
		found = append(found, s.rounds.findings()...)
		if m.opens(s) {
			found = append(found, s.uploadFindings()...)
		}
	}
	found = append(found, m.sealFindings(listed)...)
	var mended state.Findings
	for _, s := range listed {
		found = append(found, s.damageFindings()...)
		found = append(found, m.leavingFindings(s)...)
		if m.opens(s) {
			mended = append(mended, s.vouchers.findings()...)
		}
	}
	return slices.Concat(found, m.declarations(), mended)
}

// finding returns one of the store, with the earliest date that the log accepts. Such a date ends no damage.
func (s *store) finding(fact state.Fact, blocks ranges.Range) state.Finding {
	return state.Finding{Fact: fact, Blocks: blocks, At: s.record.MarkedAt, Store: s.name, Marker: s.record.Marker}
}

func (s *store) markerFindings(others []*store) state.Findings {
	if s.log.Membership.ReadsBack() || s.sight.marker == (ledger.Hash{}) || !s.mayMark(others) {
		return nil
	}
	f := s.finding(state.Marked, ranges.Range{})
	f.Marker = s.sight.marker
	return state.Findings{f}
}

func (s *store) uploadFindings() (found state.Findings) {
	if s.log.Membership.ReadsBack() || s.attested.Marker != s.record.Marker || !s.present() {
		return nil
	}
	runs := s.attested.Blocks.Minus(s.record.Has).Minus(s.record.Damaged)
	if s.leads() { // the runs above a hole soon join those below it. Blocks that KeepFrom has passed may never find witnesses
		passed := runs.Within(below(s.log.Membership.KeepFrom))
		runs = runs.Minus(passed)
		runs = slices.Concat(runs[:min(len(runs), 2)], s.fewOf(passed))
	}
	for _, run := range runs {
		found = append(found, s.finding(state.Stored, run))
	}
	return found
}

func (s *store) damageFindings() (found state.Findings) {
	if !s.present() {
		return nil
	}
	runs, at := s.missing, s.log.Height // a witness keeps reading what it finds missing, so its word is of the present
	if s.leads() {
		runs, at = s.fewOf(runs), s.chores.missingAt
	}
	for _, run := range runs {
		if s.log.Membership.ReadsBack() {
			found = append(found, state.Finding{Fact: state.Damaged, Blocks: run, At: at})
		} else {
			found = append(found, s.finding(state.Wanting, run))
		}
	}
	return found
}

// leavingFindings lets a store go, counting only the heirs that this node finds present and protected now, and what it does not doubt there.
func (m *Machine) leavingFindings(s *store) state.Findings {
	if !s.record.Leaving() {
		return nil
	}
	var heirs []state.Store
	for _, record := range m.log.Membership.Heirs() {
		if heir := m.store(record.Name); heir.reliable() && m.opens(heir) {
			record.Has = heir.has().Minus(heir.unlisted)
			heirs = append(heirs, record)
		}
	}
	if !m.log.Membership.MayLeave(&s.record, heirs) {
		return nil
	}
	f := s.finding(state.Inherited, ranges.Range{})
	f.At = s.record.LeavingSince
	return state.Findings{f}
}

// sealFindings lets the members drop the headers that enough protected stores have.
func (m *Machine) sealFindings(listed []*store) state.Findings {
	membership := m.log.Membership
	if membership.ReadsBack() || m.config.Discard {
		return nil
	}
	var sets []ranges.Ranges
	gone := membership.Custody.Lost.Minus(m.holding.Proven) // a header that is written off and is still here goes to the stores first
	for _, s := range listed {
		protected := s.sight.flaw == nil || s.trusted()
		if s.present() && protected && !s.record.Leaving() {
			sets = append(sets, s.has().Union(s.sight.evidenced).Union(gone))
		}
	}
	from := membership.Custody.EvidenceFrom
	run, ok := ranges.InAtLeast(membership.CopiesNeeded(), sets).Within(below(membership.KeepFrom)).Around(from)
	if end := (run.High + 1) / sealBlocks * sealBlocks; ok && end > from {
		return state.Findings{{Fact: state.Sealed, Blocks: ranges.Range{Low: from, High: end - 1}}}
	}
	return nil
}

// declarations returns this node's settings as findings.
func (m *Machine) declarations() (found state.Findings) {
	for _, run := range m.declared.Lost.Within(below(m.log.Membership.KeepFrom)) {
		found = append(found, state.Finding{Fact: state.Lost, Blocks: run})
	}
	for _, h := range slices.Compact([]ledger.Height{m.expiry.latest, m.expiry.pending}) {
		if h > 1 && h <= m.expiry.allowed(&m.node) {
			found = append(found, state.Finding{Fact: state.Expired, Blocks: below(h)})
		}
	}
	return found
}

// expiry is the heights below which this node would witness that entries have expired.
type expiry struct {
	latest ledger.Height
	// pending is the first such height that the log has yet to record. A leader whose clock is fast would never find witnesses for its latest.
	pending ledger.Height
}

func (e *expiry) allowed(n *node) ledger.Height {
	if n.config.Discard {
		return n.log.Membership.KeepFrom
	}
	return min(n.declared.ExpiredBelow, n.log.Membership.KeepFrom)
}

func (e *expiry) follow(n *node) {
	e.latest = e.allowed(n)
	if e.pending <= n.log.Membership.Custody.ExpiredBelow || e.pending > e.latest {
		e.pending = e.latest
	}
}
