package chain

import (
	"errors"
	"maps"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// maxOpenings is more rounds than can be booked and left without a certificate, unless the node is merely behind.
const maxOpenings = 1024

// So much of one message is compared with what the node holds. Only the first yields can be by a leader whose blocks it has.
const (
	maxComparedYields    = 256
	maxComparedProposals = 2 * MaxPendingBlocks
)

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
//
// It stops at the first thing that is invalid or forged, so one message costs at most one signature check that fails.
func (ch *Chain) Learn(charters []*ledger.Charter, proposals ...*ledger.Proposal) (err error) {
	committed := ch.committed.Round
	wanted := slices.DeleteFunc(slices.Clone(charters), func(charter *ledger.Charter) bool {
		return charter.Anchor == nil && !committed.Less(charter.Round)
	})
	taken := map[ledger.Round]bool{}
	shown := slices.Clone(proposals[:min(len(proposals), maxComparedProposals)])
	for charter := range ch.lineage.EachNamed(wanted, proposals...) {
		if taken[charter.Round] && charter.Anchor == nil {
			break
		}
		taken[charter.Round] = true
		shown = append(shown, &charter.Base)
		if err = ch.Keep(charter); err != nil {
			break
		}
	}
	maps.DeleteFunc(ch.openings, func(round ledger.Round, _ ledger.Proposal) bool { return !committed.Less(round) })
	if ch.compareYields(charters) {
		ch.compareProposals(shown)
	}
	return err
}

// compareYields compares the first of the charters' yields. It reports false if one is forged.
func (ch *Chain) compareYields(charters []*ledger.Charter) bool {
	left := maxComparedYields
	for _, charter := range charters {
		for i := 0; i < len(charter.Yields) && left > 0; i, left = i+1, left-1 {
			if !ch.compare(&charter.Yields[i]) {
				return false
			}
		}
	}
	return true
}

// compareProposals compares proposals until one is forged, and remembers one from each round that is not yet certified.
func (ch *Chain) compareProposals(proposals []*ledger.Proposal) {
	for _, p := range proposals {
		if !ch.compare(new(p.Statement())) {
			return
		}
		if _, seen := ch.openings[p.Round]; seen || !ch.committed.Round.Less(p.Round) || len(ch.openings) >= maxOpenings {
			continue
		}
		if err := ch.lineage.CheckProposal(p); err == nil {
			ch.openings[p.Round] = *p
		} else if !errors.Is(err, ledger.ErrUnknownCharter) {
			return
		}
	}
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
	if before == 1 && ch.pinned[0] == ch.committed.Charter {
		return
	}
	used := map[ledger.Hash]bool{ch.committed.Charter: true}
	for _, l := range ch.pending {
		used[l.Charter] = true
	}
	ch.pinned = slices.DeleteFunc(ch.pinned, func(charter ledger.Hash) bool { return !used[charter] })
	if len(ch.pinned) < before {
		ch.lineage.Pin(ch.pinned)
	}
}

// A node does not search for lies. But a leader may show it a proposal or a yield that contradicts
// a block that it holds, and then it reports the proof. The lie need not have forked anything.

// compare checks a proposal or a yield against those at hand, all of which have been verified.
// It reports one lie at most for each leader's seat, and returns false if it finds that the statement is forged.
func (ch *Chain) compare(shown *ledger.Statement) bool {
	if shown.By == ch.accused || shown.Recalled {
		return true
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
	if lie == nil {
		return true
	}
	if shown.Verify(ch.lineage.ID()) != nil {
		return false
	}
	ch.accuse(ch.lineage.Charter(in), lie[0], lie[1])
	return true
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
