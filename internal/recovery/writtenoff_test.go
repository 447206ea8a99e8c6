package recovery

import (
	"context"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestOrphansNameJustWhatTheLogHasWrittenOff(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := signed(t, l, draftOfFolders(t, l, survivor{top: 7}.write(t, l, snapshot)), ledger.Key{1})
	end := plan.Base().End()
	for name, c := range map[string]struct {
		lost      []client.Positions
		receipted []ledger.Position
		failure   error
		says      string
	}{
		"nothing, though a key was revoked": {},
		"a run":                             {lost: []client.Positions{{From: 1, Before: 3}}, says: "positions 1 to 2"},
		"a run with some receipts":          {lost: []client.Positions{{From: 0, Before: 3}}, receipted: []ledger.Position{0, 2}, says: "positions 1 to 1"},
		"a run with every receipt":          {lost: []client.Positions{{From: 1, Before: 3}}, receipted: []ledger.Position{1, 2}},
		"a run of the new era":              {lost: []client.Positions{{From: end, Before: end + 5}}},
		"the log does not answer":           {failure: client.ErrUnavailable, says: "could not be asked"},
	} {
		o := orphansAfter(t, l, plan)
		o.askGaps = func(context.Context) (client.Gaps, error) { return client.Gaps{Lost: c.lost}, c.failure }
		for _, position := range c.receipted {
			o.keptReceipts = append(o.keptReceipts, &Orphan{Position: position})
		}
		check(t, o.noteDeclaredLosses(t.Context()))
		if said := strings.Join(o.gaps, "; "); !strings.Contains(said, c.says) || c.says == "" && said != "" {
			t.Errorf("%s: it says %q", name, said)
		}
	}
}
