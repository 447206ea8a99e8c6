package hl7

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"example.com/kestrel/ledger"
)

// A stamp is a time as a sender wrote it. It stands for the whole of its last unit, such as a minute. The zero stamp is unknown.
type stamp struct {
	start time.Time // in the bridge's own zone, unless zoned
	span  time.Duration
	zoned bool
	// digits and zone are the text, each as a number behind a leading digit. So a stored stamp does not depend on the node's zone.
	digits, zone uint64
}

// zoneSigns are indexed by the leading digit of a stamp's zone.
const zoneSigns = " +-"

func (s *stamp) Code(c *ledger.Codec) {
	ledger.Varint(c, &s.digits)
	ledger.Varint(c, &s.zone)
	if c.Decoding() {
		digits, zone := strconv.FormatUint(s.digits, 10), strconv.FormatUint(s.zone, 10)
		sign := min(int(zone[0]-'0'), len(zoneSigns)-1)
		*s = parseStamp(digits[1:] + zoneSigns[sign:sign+1] + zone[1:])
	}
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
	s := stamp{start: start, span: stampSpans[len(digits)], zoned: zone != ""}
	s.digits, _ = strconv.ParseUint("1"+digits, 10, 64) // the pattern has checked the digits
	if s.zoned {
		s.zone, _ = strconv.ParseUint(strconv.Itoa(strings.IndexByte(zoneSigns, zone[0]))+zone[1:], 10, 64)
	}
	return s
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

// earliest returns a time of the log's clock that is before the stamp, in whatever zone the sender is. It is zero if the stamp is unknown.
func (s stamp) earliest() time.Time {
	if !s.known() {
		return time.Time{}
	}
	return s.startIn(time.FixedZone("", int(maxZoneLead.Seconds()))).Add(-maxClockLead)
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
