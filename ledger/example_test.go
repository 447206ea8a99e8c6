package ledger_test

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// Check a receipt with nothing but genesis.
func Example() {
	data, err := os.ReadFile("../testdata/vectors/genesis.json")
	if err != nil {
		log.Panic(err)
	}
	genesis, err := ledger.ParseGenesis(data)
	if err != nil {
		log.Panic(err)
	}
	if data, err = os.ReadFile("../testdata/vectors/receipts/across-rounds.json"); err != nil {
		log.Panic(err)
	}
	var receipt ledger.Receipt
	if err := json.Unmarshal(data, &receipt); err != nil {
		log.Panic(err)
	}

	lineage := ledger.NewLineage(genesis)
	fmt.Println("as it came:", lineage.CheckReceipt(&receipt) == nil)
	receipt.Entry.Payload = []byte("take 50 mg")
	fmt.Println("with another payload:", lineage.CheckReceipt(&receipt) == nil)
	// Output:
	// as it came: true
	// with another payload: false
}

// This is the first receipt of a block. A client checks the block's signatures once for all of them.
func BenchmarkCheckReceipt(b *testing.B) {
	l := ledgertest.New(1, 7, 0)
	l.Append(slices.Repeat([]string{"order"}, 1000)...)
	receipt, lineage := l.Receipt(500), ledger.NewLineage(l.Genesis)
	for b.Loop() {
		if err := lineage.CheckReceipt(receipt); err != nil {
			b.Fatal(err)
		}
	}
}
