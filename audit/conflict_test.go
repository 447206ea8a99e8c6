package audit_test

import (
	"bytes"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
)

func TestAConflictsBundleNeedsOnlyGenesisHoweverLongItsLineage(t *testing.T) {
	left := ledgertest.New(1, 1, 0)
	for range 210 {
		left.Open(left.ByYield(left.Seat(0), left.Group(0)))
	}
	right := left.Fork()
	left.Append("5 mg")
	top := right.Append("50 mg").Height
	conflict, a := &audit.Conflict{left.Commit(top, top), right.Commit(top, top)}, auditor(left)
	_, err := audit.ReadBundle(bytes.NewReader(conflict.Bundle(left.Lineage)), a.AddRecord)
	if r := a.Report(); err != nil || r.Fork == nil || len(r.Verdict) == 0 {
		t.Errorf("found the fork %+v, and %d proofs: %v", r.Fork, len(r.Verdict), err)
	}
}
