package ledger_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

func TestLimitTheRootKeyCanMakeAFalseReceipt(t *testing.T) {
	l := longLog()
	madeUp := *l.Charter()
	madeUp.Acceptors = l.Group(3, 4) // which never had seats
	anchored := l.Lineage.SignAnchor(madeUp, l.Root)
	receipt := receiptUnder(l, anchored)
	receipt.Lineage = []*ledger.Charter{anchored}
	var beyond error
	if ledger.NewLineage(l.Genesis).CheckReceipt(receipt) == nil {
		beyond = errors.New("a receipt that no acceptor has signed is valid")
	}
	knownbug.ExpectLimit(t, beyond, "is valid")
}
