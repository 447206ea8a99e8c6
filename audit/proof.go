package audit

import "example.com/kestrel/ledger"

// ForkRecords returns the two commits that a proof holds, after their charters. A proof of a lie has none.
func ForkRecords(p *ledger.Proof) (records []Record) {
	if p.Fork == nil {
		return nil
	}
	for _, c := range p.Fork.Lineage {
		records = append(records, Record{Charter: c})
	}
	return append(records, Record{Commit: &p.Fork.Dropped}, Record{Commit: &p.Fork.Kept})
}
