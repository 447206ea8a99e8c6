package fhir

import (
	"fmt"
	"slices"
	"strings"

	"example.com/kestrel/ledger"
)

// A resourceTag is a resource's ETag, and the versionId that a client sees.
//
// An HL7 message may change or cancel any of its patient's orders, and the bridge cannot tell which.
// So each entry that is not FHIR gives a new tag to every resource before it, and fails an If-Match that has the old one.
type resourceTag struct {
	versionID
	followedAt ledger.Mark // of the last such entry since the version, or zero; a restore can give its position to another
}

func (t resourceTag) String() string {
	if t.followedAt.Position == 0 {
		return t.versionID.String()
	}
	return fmt.Sprintf("%v-%s", t.versionID, dotted(t.followedAt))
}

// parseResourceTag reads exactly what String writes.
func parseResourceTag(text string) (_ resourceTag, ok bool) {
	first, second, _ := strings.Cut(text, "-")
	// A part that does not parse fails the comparison.
	number, _ := parseVersionID(first)
	followedAt, _ := parseChartTag(second)
	t := resourceTag{number, followedAt}
	return t, t.String() == text
}

// mayCome reports whether entries from the mark on could give the tag to a resource with the given current version.
func (t resourceTag) mayCome(current *entry, end ledger.Mark) bool {
	if t.versionID != current.versionID {
		return t.number > current.versionID.number && t.era == end.Era
	}
	return t.followedAt.Era == end.Era && t.followedAt.Position >= end.Position
}

func (e *entry) tag() resourceTag {
	if e.followedBy == nil {
		return resourceTag{versionID: e.versionID}
	}
	return resourceTag{e.versionID, ledger.Mark{Era: e.followedBy.era, Position: e.followedBy.position}}
}

// lastNotFHIR returns the last entry before end that is no version of a resource, or nil.
func (c *chart) lastNotFHIR(end ledger.Position) *entry {
	for _, e := range slices.Backward(c.entries) {
		if e.version == nil && e.position < end {
			return e
		}
	}
	return nil
}

// seenAfter returns a version with the tag that it has once the log holds notFHIR, which may be nil.
func (e *entry) seenAfter(notFHIR *entry) *entry {
	if notFHIR == nil || notFHIR.position < e.position {
		return e
	}
	seen := *e
	seen.followedBy = notFHIR
	return &seen
}

// current returns the last of a resource's versions, with the tag that it has now.
func (c *chart) current(versions []*entry) *entry {
	return versions[len(versions)-1].seenAfter(c.lastNotFHIR(c.asOf.Position))
}
