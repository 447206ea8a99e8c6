package client

import (
	"bytes"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestTheCallersEvidenceIsAskedAboutThoughHigherCommitsAreKept(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	seen, higher := l.Append("5 mg").Height, l.Append("later").Height
	v := &verifier{lineage: ledger.NewLineage(l.Genesis), kept: newKept()}
	v.kept.inherit(audit.Record{Commit: l.Commit(higher, higher)})
	if err := v.startFrom(bytes.NewReader(audit.Exhibit(l.Lineage, l.Commit(seen, seen)))); err != nil {
		t.Fatal(err)
	}
	if v.kept.sample(false).headers[l.Block(seen).Hash()] == nil {
		t.Error("a read would begin with no node having judged the evidence")
	}
}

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
