package audit_test

import (
	"fmt"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Two readers hold receipts for different entries at one position. Those two receipts name the liar.
func Example() {
	fork := ledgertest.Attacks(1)[0] // stands in for the two readers
	genesis, receipts := fork.Left.Genesis, fork.Receipts

	auditor := audit.New(ledger.NewLineage(genesis))
	auditor.AddReceipt(receipts[0])
	auditor.AddReceipt(receipts[1])
	for _, proof := range auditor.Report().Verdict {
		valid := ledger.NewLineage(genesis).CheckProof(proof) == nil
		fmt.Printf("%s: %v; an outsider agrees: %v\n", proof.Accused[0].Name, proof.Offence, valid)
	}
	// Output:
	// n1: double proposal; an outsider agrees: true
}
