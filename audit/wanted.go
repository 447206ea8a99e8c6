package audit

import "example.com/kestrel/ledger"

// Wanted returns the heights at which the log's own evidence could change the latest report, which the caller gives.
// Of headers it needs only what is signed at that height. Of commits it needs the headers from there to the next certificate.
// The caller adds what it finds with [Auditor.AddWanted], and asks again until no height is new.
func (a *Auditor) Wanted(r *Report) (headers, commits []ledger.Height) {
	for _, b := range r.Breaks {
		// Blocks that were fetched from two branches leave breaks that nothing can join.
		if r.Fork == nil || !a.byHash[b.Low.Hash()].fetched {
			headers = append(headers, ledger.Descent(b.High.Height, b.Low.Height)...)
		}
	}
	for i, b := range a.blocks {
		isTop := i+1 == len(a.blocks) || a.blocks[i+1].Parent != b.hash
		if !b.fetched && !b.base && (b.given || isTop || !b.committed) {
			headers = append(headers, b.Height)
		}
		if i == 0 || !excludes(a.blocks[i-1], b) {
			continue
		}
		// If the rival of a committed block is committed too, the lie is a fork.
		if low := a.blocks[i-1]; low.committed != b.committed && (!low.fetched || !b.fetched) {
			commits = append(commits, low.Height, b.Height)
		}
	}
	for _, c := range a.certificates {
		if a.byHash[c.Tip.Hash] == nil && a.lastVotes[c] == nil {
			headers = append(headers, c.Tip.Height)
		}
	}
	return headers, commits
}
