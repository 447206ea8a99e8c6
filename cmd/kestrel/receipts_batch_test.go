package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func asItIs(r *ledger.Receipt) (*ledger.Receipt, error) { return r, nil }

func TestReceiptsThatAreSavedTogetherEachGetTheirOwnLineage(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("a", "b", `"lineage":`)
	l.Open(l.ByYield(l.Charter().Acceptors[1], l.Charter().Acceptors))
	l.Append("d", "e")
	var receipts []*ledger.Receipt
	for position := range ledger.Position(5) {
		r := l.Receipt(position)
		r.Lineage = nil
		receipts = append(receipts, r)
	}
	dir, errLost := t.TempDir(), errors.New("a charter is lost")
	failures := saveReceipts(dir, append(receipts, nil), func(r *ledger.Receipt) (*ledger.Receipt, error) {
		if r.Position == 0 {
			return r, errLost
		}
		return l.Receipt(r.Position), nil
	})

	if _, err := os.Stat(dir + "/0.json"); !errors.Is(failures[0], errLost) || !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the receipt with no lineage: %v; its file: %v", failures[0], err)
	}
	check(t, errors.Join(failures[1:]...))
	for _, r := range receipts[1:] {
		want, err := json.Marshal(l.Receipt(r.Position))
		check(t, err)
		if got, err := os.ReadFile(fmt.Sprintf("%s/%d.json", dir, r.Position)); string(got) != string(want)+"\n" {
			t.Errorf("position %d: saved %s, want %s: %v", r.Position, got, want, err)
		}
	}
}
