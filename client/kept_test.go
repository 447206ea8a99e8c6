package client

import (
	"bytes"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestTheCallersEvidenceIsAskedAboutThoughHigherCommitsAreKept(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	seen, higher := l.Append("5 mg").Height, l.Append("later").Height
	v := &verifier{lineage: ledger.NewLineage(l.Genesis), kept: kept.New()}
	v.kept.Inherit(audit.Record{Commit: l.Commit(higher, higher)})
	if err := v.startFrom(bytes.NewReader(audit.Exhibit(l.Lineage, l.Commit(seen, seen)))); err != nil {
		t.Fatal(err)
	}
	if v.kept.Sample(kept.Question{}).Headers[l.Block(seen).Hash()] == nil {
		t.Error("a read would begin with no node having judged the evidence")
	}
}
