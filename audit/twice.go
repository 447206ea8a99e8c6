package audit

import (
	"slices"

	"example.com/kestrel/ledger"
)

// The recovery key may sign one era twice, as when the registrar's folder comes from an old backup. If the two recoveries name
// different root keys, no one lineage can hold the charters of both. So the second is judged in a lineage of its own.

// noteRival keeps the recovery of a charter that the lineage has refused, if that is only because it names a second root key for its era.
func (a *Auditor) noteRival(c *ledger.Charter) {
	r := recoveryIn(c)
	if r == nil {
		return
	}
	if known := a.lineage.Recovery(r.Era()); known != nil && known.Root != r.Root && a.lineage.CheckRecovery(r) == nil {
		a.rivals = append(a.rivals, c)
	}
}

func recoveryIn(c *ledger.Charter) *ledger.Recovery {
	if c.Anchor != nil {
		return c.Anchor.Recovery
	}
	return c.Recovery
}

// certifiedRivals returns the second recoveries of an era under which a block has been certified too.
func (a *Auditor) certifiedRivals(era uint64) (recoveries []*ledger.Recovery) {
	tried := map[ledger.Key]bool{}
	for _, rival := range a.rivals {
		r := recoveryIn(rival)
		if r.Era() != era || tried[r.Root] {
			continue
		}
		tried[r.Root] = true
		lineage := a.lineageUnder(r)
		if slices.ContainsFunc(a.certificates, func(c *ledger.Certificate) bool {
			b := a.byHash[c.Tip.Hash]
			return b != nil && !b.committed && b.Round.Generation.Era() == era && lineage.CheckPlace(&b.Header) == nil && lineage.CheckCertificate(c, &b.Header) == nil
		}) {
			recoveries = append(recoveries, r)
		}
	}
	return recoveries
}

// lineageUnder returns the lineage of someone who met a rival recovery first.
func (a *Auditor) lineageUnder(r *ledger.Recovery) *ledger.Lineage {
	charters := slices.Concat(a.valid, a.rivals)
	for _, waiting := range a.waiting {
		charters = append(charters, waiting...)
	}
	slices.SortFunc(charters, func(x, y *ledger.Charter) int { return x.Round.Compare(y.Round) })
	lineage := ledger.NewLineage(a.lineage.Genesis())
	_ = lineage.AddRecovery(r) // it has been checked
	for _, c := range charters {
		if anchored := a.lineage.Charter(c.Hash()); anchored != nil {
			c = anchored
		}
		_ = lineage.Add(c) // those of the other recovery fail
	}
	return lineage
}
