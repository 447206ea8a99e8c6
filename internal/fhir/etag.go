package fhir

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/kestrel/ledger"
)

// A resourceTag is a resource's ETag, and the versionId that a client sees.
//
// An HL7 message may change or cancel any of its patient's orders, and the bridge cannot tell which.
// So each entry that is not FHIR gives a new tag to every resource before it, and fails an If-Match that has the old one.
type resourceTag struct {
	versionID
	followedAt ledger.Position // of the last such entry since the version, or 0
}

func (t resourceTag) String() string {
	if t.followedAt == 0 {
		return t.versionID.String()
	}
	return fmt.Sprintf("%v-%d", t.versionID, t.followedAt)
}

// parseResourceTag reads exactly what String writes.
func parseResourceTag(text string) (_ resourceTag, ok bool) {
	first, second, _ := strings.Cut(text, "-")
	// A part that does not parse fails the comparison.
	number, _ := parseVersionID(first)
	position, _ := strconv.ParseUint(second, 10, 64)
	t := resourceTag{number, ledger.Position(position)}
	return t, t.String() == text
}

func (e *entry) tag() resourceTag {
	if e.followedBy == nil {
		return resourceTag{versionID: e.versionID}
	}
	return resourceTag{e.versionID, e.followedBy.position}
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
