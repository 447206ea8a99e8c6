package fhir

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// checkIsCurrent asks a second hospital whether the chart lacks anything after the entry that answers a change.
// Such an answer is a read of the current version, and a chart to judge by is only one node's word.
func (s *server) checkIsCurrent(ctx context.Context, ch *change, by reader, c *chart, answer *entry) error {
	if ch.isUpdate && (ch.idempotencyKey != "" || ch.ifVersion != nil || ch.ifChart != nil) { // it is given the version that it made
		return nil
	}
	for from := answer.position + 1; from < c.asOf.Position; {
		found, err := s.ask(ctx, chartName{key: ch.key}, by, from, func(client.Entry) bool { return true })
		if err != nil {
			return err
		} else if found.Chart.Changed != c.links.Changed {
			return errJudgeAgain
		}
		for _, e := range found.Entries {
			if e.Position < c.asOf.Position && !c.has(e.Position) {
				return problemf(http.StatusServiceUnavailable, codeIncomplete,
					"this hospital's node has left out position %d of the patient's entries: stop that node, whose index is wrong", e.Position)
			}
		}
		from = found.AsOf.Position
	}
	return nil
}

func (c *chart) has(position ledger.Position) bool {
	_, found := slices.BinarySearchFunc(c.entries, position, func(e *entry, p ledger.Position) int { return cmp.Compare(e.position, p) })
	return found
}
