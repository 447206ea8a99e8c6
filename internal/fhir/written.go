package fhir

import (
	"context"
	"time"

	"example.com/kestrel/internal/fhir/r4"
)

// writtenBy returns the latest time at which a resource says that it was written, prepared or handed over, or the zero time.
// A date stands for its end, in the bridge's zone.
func writtenBy(resource r4.Object) (latest time.Time) {
	for _, name := range []string{"authoredOn", "whenPrepared", "whenHandedOver"} {
		if end := endOf(resource.Text(name)); end.After(latest) {
			latest = end
		}
	}
	return latest
}

// endOf returns the end of a dateTime's last unit, or the zero time if the text is none.
func endOf(text string) time.Time {
	if t, err := time.Parse(time.RFC3339, text); err == nil {
		return t.Truncate(time.Second).Add(time.Second)
	}
	for layout, span := range map[string][3]int{"2006": {1, 0, 0}, "2006-01": {0, 1, 0}, time.DateOnly: {0, 0, 1}} {
		if t, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return t.AddDate(span[0], span[1], span[2])
		}
	}
	return time.Time{}
}

// checkIsWithinReach keeps out a new resource whose first copy could lie before the chart's start.
// No copy precedes a search's ETag, and the chart is known to cover that.
func (s *server) checkIsWithinReach(ctx context.Context, ch *change, c *chart, v verdict) error {
	if v.replaced != nil || ch.ifChart != nil {
		return nil
	}
	covered, err := s.reach.Covers(ctx, c.completeFrom, ch.writtenBy)
	if err != nil || covered {
		return err
	}
	return c.incomplete("the resource's own times are older than that, so it may be in the log already: " +
		"read the patient's entries of that time and, if it is not among them, send it with a search's ETag in If-Match")
}
