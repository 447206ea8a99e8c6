package server_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

func (w *wards) turnOutlinesOff() {
	w.lead(func(l *holdertest.Leader) {
		membership := *l.State.Membership
		membership.OutlinesOff = true
		l.State.Membership = &membership
	})
}

// holedScopes cannot judge bob's first entry.
type holedScopes struct {
	*wards
	holed *atomic.Bool
}

func (s holedScopes) Owed(ctx context.Context, hospital string, b *ledger.Block, among []ledger.Position) ([]ledger.Position, error) {
	if s.holed.Load() && slices.Contains(among, 1) {
		return nil, errors.New("the sets have a hole")
	}
	return s.wards.Owed(ctx, hospital, b, among)
}

func TestANodeThatCannotJudgeAnEntryDoesNotShowWhoseItIs(t *testing.T) {
	w, holed := new(wards), new(atomic.Bool)
	w.node = start(t, w.equip, func(c *server.Config) { c.Scopes = holedScopes{w, holed} })
	w.first = w.add(wardOrders...)
	w.turnOutlinesOff()
	north := w.keyAt(w.url, "north", "reader,scoped")
	for _, hole := range []bool{false, true} {
		holed.Store(hole)
		for _, key := range []string{"bob", "no one"} {
			page, err := north.log.ReadPage(t.Context(), &api.ReadRequest{Key: key, From: 1})
			if hole != (err != nil) || len(page.GetEntries()) > 0 {
				t.Errorf("with a hole: %v, a read of %s gives %v: %v", hole, key, page, err)
			}
		}
	}
}

// North has never treated bob.
func TestAWholeReadOfAStrangerIsRecordedAndHidesTheOrigin(t *testing.T) {
	w := startRecordingWards(t)
	w.turnOutlinesOff()
	north := w.keyAt(w.url, "north", "reader,scoped")
	for _, origin := range []string{"", "south", "east"} {
		_, err := patiently(north, api.LogClient.ReadPage, &api.ReadRequest{Key: "bob", Origin: origin, Whole: true, From: 1, Limit: 1})
		if refusal := api.FailureOf(err); refusal.GetReason() != api.Reason_REASON_OUT_OF_SCOPE || refusal.GetFirstPosition() != 1 {
			t.Errorf("from the origin %q it gives %v", origin, err)
		}
	}
	if len(w.linesOf("ward", "bob")) == 0 {
		t.Error("the refusals left no record")
	}
}
