package sim

import (
	"bytes"
	"errors"
	"fmt"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// A sighting is one entry in a reading.
type sighting struct {
	*reading
	block    int
	position ledger.Position
}

func (r *record) entry(s sighting) []byte { return r.entryAt(s.Blocks[s.block].Block, s.position) }

// receipt returns all that the entry's reader need have kept.
func (r *record) receipt(s sighting) (*ledger.Receipt, error) {
	b := s.Blocks[s.block]
	listing, index := b.Find(s.position)
	receipt := &ledger.Receipt{
		Position: s.position, Index: index, Path: r.made[b.Packs[listing].ID()].tree.Path(int(index)), Pack: ledger.NewPackTree(b.Packs).Place(listing),
		Commit: s.Span().Commit(s.block), Lineage: s.lineage.Path(s.Blocks[len(s.Blocks)-1].Charter, ledger.Round{}),
	}
	return receipt, ledger.Unmarshal(r.entry(s), &receipt.Entry)
}

// disputes returns the pairs of sightings that have different entries at one position.
func (r *record) disputes() (pairs [][2]sighting) {
	seen := map[ledger.Position][]sighting{}
	for i := range r.readings {
		for j, b := range r.readings[i].Blocks {
			for position := b.First; position < b.End(); position++ {
				s := sighting{&r.readings[i], j, position}
				for _, earlier := range seen[position] {
					if !bytes.Equal(r.entry(earlier), r.entry(s)) {
						pairs = append(pairs, [2]sighting{earlier, s})
					}
				}
				seen[position] = append(seen[position], s)
			}
		}
	}
	return pairs
}

// judge audits everything that was signed, and then the first dispute, the last
// and one other, each on its own. A history counts as one fork at most.
func (f *fork) judge() (map[string]int, error) {
	w, counts := f.worlds[0], map[string]int{"history": 1}
	if err := errors.Join(f.checkNamed(w.auditor.Report().Verdict), w.checkRecalled(), w.checkProofs(w.lineage)); err != nil {
		return counts, err
	}
	disputes := w.disputes()
	if len(disputes) == 0 {
		return counts, nil
	}
	counts["fork"] = 1
	for _, dispute := range [][2]sighting{disputes[0], disputes[f.rng.IntN(len(disputes))], disputes[len(disputes)-1]} {
		verdict, err := f.attribute(dispute)
		if err != nil {
			return counts, err
		}
		for _, proof := range verdict {
			counts[string(proof.Offence)] = 1
		}
	}
	return counts, nil
}

// attribute requires a verdict from two receipts and genesis alone.
func (f *fork) attribute(dispute [2]sighting) (ledger.Verdict, error) {
	genesis := f.worlds[0].genesis
	lineage := ledger.NewLineage(genesis)
	auditor := audit.New(lineage)
	for _, s := range dispute {
		receipt, err := f.worlds[0].receipt(s)
		if err = errors.Join(err, lineage.CheckReceipt(receipt)); err != nil {
			return nil, fmt.Errorf("an honest node committed what a reader would refuse: %w", err)
		}
		auditor.AddReceipt(receipt)
	}
	report := auditor.Report()
	if err := ledger.NewLineage(genesis).CheckVerdict(report.Verdict); err != nil || report.Fork == nil {
		return nil, errors.Join(fmt.Errorf("the fork between %v and %v is not attributed", dispute[0].Certificate.Tip, dispute[1].Certificate.Tip), err)
	}
	return report.Verdict, f.checkNamed(report.Verdict)
}

// checkNamed allows only liars, old disks for lost state or a wrong vouch, and an operator who vouched.
func (f *fork) checkNamed(verdict ledger.Verdict) error {
	r := f.worlds[0].record
	for _, found := range audit.Findings(verdict) {
		switch {
		case r.liars[found.Key]:
		case r.oldDisks[found.Key] && !found.Offence.Lie():
		case f.vouches && found.Offence == ledger.WrongVouch && found.Role == ledger.RoleOperator:
		default:
			return fmt.Errorf("an honest node is named for %s: %s", found.Offence, found.Sentence)
		}
	}
	return nil
}
