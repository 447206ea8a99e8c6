package server_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/ledger"
)

// pair has south link two keys, or undo that. It returns the log's new length.
func (w *wards) pair(flags ledger.MarkFlags, one, other string) (end ledger.Position) {
	w.lead(func(l *holdertest.Leader) {
		membership := *l.State.Membership
		membership.Linkers = []state.Linker{{Name: state.LinkerName("south", "ward"), PerDay: state.MaxLinks}}
		l.State.Membership = &membership
		end = new(l.Head().Header).End()
	})
	mark := ledger.Mark{Position: end}.With(ledger.WholeChart | flags)
	w.add([]ledger.Entry{{Origin: "south", Key: one, Condition: &mark}, {Origin: "south", Key: other, Condition: &mark}})
	return end + 2
}

// A caller chooses the mark, so it can ask for the chart as it was while a wrong link stood.
func TestAnUndoneLinkGivesAScopedKeyNoPositionsOfAStranger(t *testing.T) {
	w := startWards(t)
	w.treats.Store(true)
	linked := w.pair(ledger.Joins, "bob", "ann")
	undone := w.pair(ledger.Parts, "bob", "ann")
	c := w.keyAt(w.url, "north", "reader,scoped")
	positions := func(key string, asOf ledger.Position) (*api.LookupResponse, error) {
		return patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: key, AsOf: fmt.Sprint(asOf), Links: true, Selections: true, Positions: true})
	}
	if page, err := positions("ann", undone); !slices.Equal(page.GetPositions(), []uint64{0, 2, 4, 8, 10}) {
		t.Errorf("of its own patient it gets %v, %v", page.GetPositions(), err)
	}
	for key, asOf := range map[string]ledger.Position{"bob": undone, "ann": linked} {
		page, err := positions(key, asOf)
		if api.FailureOf(err).GetReason() != api.Reason_REASON_OUT_OF_SCOPE {
			t.Errorf("for %s as of %d it gets the positions %v, %v", key, asOf, page.GetPositions(), err)
		}
	}
}

// Once the allowance is used up, a stranger with no link is busy too, or "busy" would tell who has one.
func TestStrangersChartsCountAgainstTheLimitEvenInLookupsOfOwnEntries(t *testing.T) {
	w := startWards(t)
	w.treats.Store(true)
	const charts = 400
	var end ledger.Position
	for i := range charts {
		end = w.pair(ledger.Joins, fmt.Sprint("old ", i), fmt.Sprint("new ", i))
	}
	c := w.keyAt(w.url, "north", "reader,scoped")
	isBusy := func(key string) bool {
		_, err := c.log.Lookup(t.Context(), &api.LookupRequest{Key: key, Origin: "north", AsOf: fmt.Sprint(end), Links: true})
		return api.FailureOf(err).GetReason() == api.Reason_REASON_BUSY
	}
	for i := range 250 {
		if isBusy(fmt.Sprint("new patient ", i)) {
			t.Fatalf("it was stopped at new patient %d, who has no link", i)
		}
	}
	told := 0
	for told < charts && (!isBusy(fmt.Sprint("old ", told)) || !isBusy("no one")) {
		told++
	}
	if told < 200 || told == charts {
		t.Errorf("it was told %d strangers' charts", told)
	}
	if isBusy("ann") {
		t.Error("its own patient is busy")
	}
}
