package chain

import (
	"maps"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// maxOpenings is more rounds than can be booked and left without a certificate, unless the node is merely behind.
const maxOpenings = 1024

// Keep adds the node's own charters to the lineage and to the disk.
func (ch *Chain) Keep(charters ...*ledger.Charter) error {
	for _, charter := range charters {
		if ch.lineage.Has(charter.Link()) {
			continue
		}
		if err := ch.lineage.Add(charter); err != nil {
			return err
		}
		ch.out.Writes = append(ch.out.Writes, Write{Charter: charter})
	}
	return nil
}

// Learn keeps those of a peer's charters that the proposals lead to, and reports any lie among them all.
//
// A charter is kept for ever, and its leader could sign endless variants. So a node takes none for a round
// that is over, and one for each round from any message. A second variant convicts its leader.
func (ch *Chain) Learn(charters []*ledger.Charter, proposals ...*ledger.Proposal) error {
	committed := ch.committed.Round
	taken := map[ledger.Round]bool{}
	named := slices.DeleteFunc(ch.lineage.Named(charters, proposals...), func(charter *ledger.Charter) bool {
		needless := charter.Anchor == nil && (!committed.Less(charter.Round) || taken[charter.Round])
		taken[charter.Round] = true
		return needless
	})
	err := ch.Keep(named...)

	maps.DeleteFunc(ch.openings, func(round ledger.Round, _ ledger.Proposal) bool { return !committed.Less(round) })
	for _, charter := range charters {
		for i := range charter.Yields {
			ch.compare(&charter.Yields[i])
		}
	}
	for _, charter := range named {
		proposals = append(proposals, &charter.Base)
	}
	for _, p := range proposals {
		ch.compare(new(p.Statement()))
		if _, seen := ch.openings[p.Round]; !seen && committed.Less(p.Round) && len(ch.openings) < maxOpenings && ch.lineage.CheckProposal(p) == nil {
			ch.openings[p.Round] = *p
		}
	}
	return err
}

// pin has the lineage keep a charter in memory until unpin, and reports whether it has that charter.
func (ch *Chain) pin(charter ledger.Hash) bool {
	if !slices.Contains(ch.pinned, charter) {
		ch.pinned = append(ch.pinned, charter)
		ch.lineage.Pin(ch.pinned)
	}
	return ch.lineage.Charter(charter) != nil
}

// unpin lets go of the charters that neither the committed block nor a pending one names.
func (ch *Chain) unpin() {
	before := len(ch.pinned)
	ch.pinned = slices.DeleteFunc(ch.pinned, func(charter ledger.Hash) bool { return !ch.uses(charter) })
	if len(ch.pinned) < before {
		ch.lineage.Pin(ch.pinned)
	}
}

func (ch *Chain) uses(charter ledger.Hash) bool {
	if charter == ch.committed.Charter {
		return true
	}
	for _, l := range ch.pending {
		if l.Charter == charter {
			return true
		}
	}
	return false
}

// A node does not search for lies. But a leader may show it a proposal or a yield that contradicts
// a block that it holds, and then it reports the proof. The lie need not have forked anything.

// compare checks a proposal or a yield against those at hand, all of which have been verified.
// It reports one lie at most for each leader's seat.
func (ch *Chain) compare(shown *ledger.Statement) {
	if shown.By == ch.accused || shown.Recalled {
		return
	}
	var lie []*ledger.Statement
	var in ledger.Hash // a charter that enrols the liar
	try := func(held ledger.Statement, charter ledger.Hash) {
		for _, pair := range [][2]*ledger.Statement{{&held, shown}, {shown, &held}} {
			if lie == nil && ledger.Contradiction(pair[0], pair[1]) != "" {
				lie = pair[:]
				in = charter
			}
		}
	}
	tip := ch.signer.Tip()
	proposals := []ledger.Proposal{ch.committed, tip}
	if shown.Kind == ledger.KindProposal {
		proposals = append(proposals, ch.openings[shown.Header.Round])
	}
	for _, l := range ch.pending {
		proposals = append(proposals, l.Proposal)
	}
	for i := range proposals {
		if p := &proposals[i]; p.Round.Leader == shown.By {
			try(p.Statement(), p.Charter)
		}
	}
	if charter := ch.lineage.Charter(tip.Charter); charter != nil {
		for _, yield := range charter.Yields {
			try(yield, tip.Charter)
		}
	}
	if lie != nil && shown.Verify(ch.lineage.ID()) == nil {
		ch.accuse(ch.lineage.Charter(in), lie[0], lie[1])
	}
}

func (ch *Chain) accuse(charter *ledger.Charter, a, b *ledger.Statement) {
	if charter == nil {
		return
	}
	if i := slices.IndexFunc(charter.Enrolments, func(e ledger.Enrolment) bool { return e.Key == a.By.Node }); i >= 0 {
		ch.accused = a.By
		ch.out.Proofs = append(ch.out.Proofs, ledger.ProveLie(charter.Enrolments[i], a, b))
	}
}

// auditTip looks for the liar when a commit leaves the node's tip behind on a later round. That round's charter said that
// nothing more could be committed in the earlier one. The tip may be certified too, so the node cannot go on as if it were not.
func (ch *Chain) auditTip(commit *Commit) {
	tip := ch.signer.Tip()
	later := ch.lineage.Path(tip.Charter, ch.committed.Round)
	if len(later) == 0 || later[0].Base.Height >= ch.committed.Height || ch.audited == tip.Round {
		return
	}
	ch.audited = tip.Round
	auditor := audit.New(ch.lineage)
	auditor.AddCommit(new(commit.Span().Commit(0)))
	for _, charter := range append(later, ch.Charter()) {
		auditor.AddCharter(charter)
	}
	ch.out.Proofs = append(ch.out.Proofs, auditor.Report().Verdict...)
}
