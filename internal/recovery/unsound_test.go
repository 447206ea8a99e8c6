package recovery

import (
	"context"
	"errors"
	"iter"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// operatorsDoubts returns the gaps that a key which may not read is told of, if a folder lacks an entry.
func operatorsDoubts(t *testing.T, lost blockstore.Ranges, revoked ...ledger.Key) []string {
	useFaultyDisks(t)
	l, snapshot := sample()
	draft := draftOfFolders(t, l, survivor{top: 7}.write(t, l, snapshot))
	draft.Lost = lost
	o := orphansAfter(t, l, signed(t, l, draft, revoked...))
	o.unsound = []client.Query{{From: 1, Before: 2}}
	o.read = func(context.Context, client.Query) iter.Seq2[client.Entry, error] {
		return func(yield func(client.Entry, error) bool) { yield(client.Entry{}, client.ErrDenied) }
	}
	check(t, o.noteDeclaredLosses(t.Context()))
	return o.gaps
}

func TestAnOperatorDoubtsWhatAFolderLacksOnlyAfterADeclaredLoss(t *testing.T) {
	if doubts := operatorsDoubts(t, nil); len(doubts) > 0 {
		t.Errorf("nothing was lost, and it says %q", doubts)
	}
	if len(operatorsDoubts(t, blockstore.Ranges{{Low: 2, High: 2}})) == 0 {
		t.Error("it says nothing of a declared loss")
	}
}

// So it is after an archive's lost=, which no recovery has signed.
func TestNoKeyIsSilentOnWhatAFolderLacksAndTheLogHasGivenUp(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := signed(t, l, draftOfFolders(t, l, survivor{top: 7}.write(t, l, snapshot)))
	for name, c := range map[string]struct {
		scopedTo        string
		answer          error
		gaps, unchecked int
	}{
		"a scoped key is told that they are gone": {"north", &client.GoneError{First: 2}, 1, 0},
		"a scoped key passes over them":           {"north", nil, 0, 1},
		"a scoped key's read fails":               {"north", client.ErrDenied, 0, 1},
		"a key may not read":                      {"", client.ErrDenied, 0, 1},
		"a key for the whole log reads them":      {"", nil, 0, 0},
	} {
		o := orphansAfter(t, l, plan)
		o.scopedTo, o.unsound = c.scopedTo, []client.Query{{From: 1, Before: 2}}
		o.read = func(context.Context, client.Query) iter.Seq2[client.Entry, error] {
			return func(yield func(client.Entry, error) bool) { yield(client.Entry{Position: 1}, c.answer) }
		}
		if check(t, o.noteDeclaredLosses(t.Context())); len(o.gaps) != c.gaps || len(o.Unchecked()) != c.unchecked {
			t.Errorf("%s: the gaps are %q, and it has not checked %q", name, o.gaps, o.Unchecked())
		}
	}
}

func TestKnownBugOrphansDoubtsALosslessRecoveryThatChangedKeys(t *testing.T) {
	var broken error
	if doubts := operatorsDoubts(t, nil, ledger.Key{1}); len(doubts) > 0 {
		broken = errors.New(doubts[0])
	}
	knownbug.Expect(t, broken, "a folder lacks position 1")
}
