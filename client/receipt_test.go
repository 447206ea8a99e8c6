package client_test

import (
	"encoding/json"
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestAReceiptThatCannotStandAloneIsAnError(t *testing.T) {
	f := newFakeCluster(t, 2)
	connected, cutOff := f.dial(client.Options{}), f.dial(client.Options{})
	check(t, cutOff.Close())
	var receipt *ledger.Receipt
	f.do(func() {
		f.openRounds(3)
		f.log.Append("order")
		receipt = f.log.Receipt(0)
	})
	if _, err := cutOff.StandAlone(receipt); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with no charters and no node: %v", err)
	}
	_, err := connected.End(t.Context(), false)
	check(t, err)
	whole, err := connected.StandAlone(receipt)
	check(t, err)
	check(t, ledger.NewLineage(f.log.Genesis).CheckReceipt(whole))
}

func TestAReceiptThatLacksChartersCannotBeSaved(t *testing.T) {
	f := newFakeCluster(t, 2)
	connected, cutOff := f.dial(client.Options{}), f.dial(client.Options{})
	check(t, cutOff.Close())
	var receipt *ledger.Receipt
	f.do(func() {
		f.openRounds(3)
		f.log.Append("order")
		receipt = f.log.Receipt(0)
	})
	lacking := cutOff.WithLineage(receipt)
	for _, document := range []any{lacking, cutOff.RefusalWithLineage(&ledger.Refusal{Listing: *receipt})} {
		if _, err := json.Marshal(document); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a %T with no charters and no node: %v", document, err)
		}
	}
	_, err := connected.End(t.Context(), false)
	check(t, err)
	_, err = json.Marshal(connected.WithLineage(lacking))
	check(t, err)
}
