package client

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// BenchmarkKeep is all that one commit costs a client at the peak: it is kept, written, asked about and confirmed.
func BenchmarkKeep(b *testing.B) {
	const aSecond = 250
	l := ledgertest.New(1, 7, 0)
	var commits []*ledger.Commit
	for range 4 * aSecond {
		height := l.Append().Height
		commits = append(commits, l.Commit(height, height))
	}
	w := openKeeper(newKept(), b.TempDir(), l.ID)
	for i := 0; b.Loop(); i++ {
		commit := commits[i%len(commits)]
		if i%len(commits) == 0 {
			w.kept = newKept()
		}
		w.near(commit)
		if err := w.add(l.Lineage, commit); err != nil {
			b.Fatal(err)
		}
		if w.write(); i%aSecond == aSecond-1 {
			s := w.sample(true)
			w.credit("north", s.headers.Ancestry(tipOf(commit).Hash), 2)
			w.credit("south", s.headers.Ancestry(tipOf(commit).Hash), 2)
		}
	}
	if _, err := w.close(); err != nil {
		b.Fatal(err)
	}
}
