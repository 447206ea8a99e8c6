package audit

import "example.com/kestrel/ledger"

// CommittedAt returns the blocks of one height that the last report found to be committed, as far as the auditor still holds them.
func (a *Auditor) CommittedAt(height ledger.Height) (headers []ledger.Header) {
	for _, b := range a.blocks {
		if b.committed && b.Height == height {
			headers = append(headers, b.Header)
		}
	}
	return headers
}
