package config

import (
	"regexp"
	"testing"
)

// A log can go back to the release of protocol version 6 until it is switched, and that refuses a setting which it does not know.
func TestANewFileSetsNothingThatTheEarlierReleaseRefuses(t *testing.T) {
	later := regexp.MustCompile(`(?m)^(patients_gained_per_hour|memory_bytes|deletable_archive|\[health\])`)
	f := Defaults()
	if set := later.FindAll(f.Encode(), -1); len(set) > 0 {
		t.Errorf("it sets %q", set)
	}
	f.Limits.GainsPerHour, f.Limits.MemoryBytes = 1, 8<<30
	if set := later.FindAll(f.Encode(), -1); len(set) != 2 {
		t.Errorf("of two settings that an operator chose, it sets %q", set)
	}
}
