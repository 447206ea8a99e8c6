package hl7

import (
	"regexp"
	"strings"
	"time"
)

// A stamp is a time as a sender wrote it. It stands for the whole of its last unit, such as a minute. The zero stamp is unknown.
type stamp struct {
	start time.Time // in the bridge's own zone, unless zoned
	span  time.Duration
	zoned bool
}

const (
	// maxClockLead is how far a sender's clock may be ahead of the log's.
	maxClockLead = time.Hour
	// maxZoneLead is the largest offset of any time zone from UTC.
	maxZoneLead = 14 * time.Hour
)

var (
	stampForm = regexp.MustCompile(`^(\d{8}(?:\d\d){0,3})(?:\.\d+)?([+-]\d{4})?$`)
	// stampSpans is indexed by the number of digits.
	stampSpans = map[int]time.Duration{8: 24 * time.Hour, 10: time.Hour, 12: time.Minute, 14: time.Second}
)

func parseStamp(field string) stamp {
	parts := stampForm.FindStringSubmatch(strings.TrimSpace(piece(field, "^", 0)))
	if parts == nil {
		return stamp{}
	}
	digits, zone := parts[1], parts[2]
	layout := timeLayout[:len(digits)]
	if zone != "" {
		layout += "-0700"
	}
	start, err := time.ParseInLocation(layout, digits+zone, time.Local)
	if err != nil {
		return stamp{}
	}
	return stamp{start, stampSpans[len(digits)], zone != ""}
}

func (s stamp) known() bool { return s.span > 0 }

// startIn reads a stamp that has no zone in the given one.
func (s stamp) startIn(zone *time.Location) time.Time {
	if s.zoned {
		return s.start
	}
	hour, minute, second := s.start.Clock()
	return time.Date(s.start.Year(), s.start.Month(), s.start.Day(), hour, minute, second, 0, zone)
}

// before reports whether the stamp ends before another of the same hospital begins. A stamp with no zone has the other's.
func (s stamp) before(other stamp) bool {
	return s.known() && other.known() && !s.startIn(other.start.Location()).Add(s.span).After(other.startIn(s.start.Location()))
}

// surelyAfter compares the stamp with a time of the log's or the bridge's clock. It holds in whatever zone the sender is.
func (s stamp) surelyAfter(t time.Time) bool {
	return s.known() && s.startIn(time.FixedZone("", int(maxZoneLead.Seconds()))).Add(-maxClockLead).After(t)
}

// mayBeWithin reports whether the stamp is near a time of the log's clock. If it gives minutes and no zone,
// its sender may be any whole number of hours from the bridge.
func (s stamp) mayBeWithin(margin time.Duration, t time.Time) bool {
	gap := t.Sub(s.start)
	if hours := gap.Round(time.Hour); !s.zoned && s.span <= time.Minute && hours.Abs() <= maxZoneLead {
		gap -= hours
	}
	return s.known() && gap.Abs() <= margin
}
