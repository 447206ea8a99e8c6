package budget

import (
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

func TestANodeDoesNotAdviseShuttingOutItsOwnKey(t *testing.T) {
	noisy := Noisy{Self: ledger.Key{1}}
	noisy.Note(ledger.Key{1}, "itself", "calls at once")
	noisy.Note(ledger.Key{2}, "another", "calls at once")
	if got := noisy.Problems(); len(got) != 1 || !strings.HasPrefix(got[0], "another") {
		t.Errorf("the problems are %q", got)
	}
}
