package recovery

import (
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/archive"
)

// Each store cuts its own segments. One has a hole, and the other ends early.
func TestWhatOneStoreLacksComesFromAnother(t *testing.T) {
	l, _ := sample()
	_, holed := newArchive(t, l, l.Span(1, 2), l.Span(3, 4), l.Span(5, 10))
	_, short := newArchive(t, l, l.Span(1, 3), l.Span(4, 6))
	check(t, os.Remove(object(t, holed, archive.Bodies, 4)))
	for _, stores := range []string{holed + " " + short, short + " " + holed} {
		draft := draftFrom(t, l, stores)
		if *draft.Base() != l.Head().Header || len(draft.Lost) > 0 || draft.Forked {
			t.Fatalf("the base is block %d, %v are lost, and forked is %v", draft.Base().Height, draft.Lost, draft.Forked)
		}
		wantWholeLog(t, l, signed(t, l, draft))
	}
}

func TestAForkBetweenStoresIsNoticed(t *testing.T) {
	l, _ := sample()
	other := l.Fork()
	other.Append("this")
	l.Append("that")
	l.Append("and more")
	_, longer := newArchive(t, l, l.Span(1, l.Head().Height))
	_, shorter := newArchive(t, other, other.Span(1, other.Head().Height))
	for _, stores := range []string{longer + " " + shorter, shorter + " " + longer} {
		if draft := draftFrom(t, l, stores); !draft.Forked {
			t.Errorf("it goes on from block %d, and knows of no fork", draft.Base().Height)
		}
	}
}

func TestAStoreWithNoMarkerIsNotPassedOver(t *testing.T) {
	l, _ := sample()
	_, whole := newArchive(t, l, l.Span(1, 10))
	if _, err := Open(t.Context(), l.Genesis, nil, []string{whole, "file://" + t.TempDir()}); err == nil || !strings.Contains(err.Error(), "store 2 of 2") {
		t.Errorf("got %v", err)
	}
}
