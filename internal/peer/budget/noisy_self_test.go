package budget

import (
	"encoding/hex"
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

func TestShuttingOutANodeWithASeatIsNotAdvised(t *testing.T) {
	for _, seated := range []bool{false, true} {
		noisy, key := Noisy{Seated: func(ledger.Key) bool { return seated }}, ledger.Key{1}
		noisy.Note(key, "n2 of mercy", "calls a second")
		said := strings.Join(noisy.Problems(), "\n")
		if strings.Contains(said, "shut-out") == seated || !strings.Contains(said, hex.EncodeToString(key[:])) {
			t.Errorf("of a node that has a seat (%v), the status says %q", seated, said)
		}
	}
}
