package knownbug

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestOnlyTheKnownFailurePasses(t *testing.T) {
	for name, c := range map[string]struct {
		broken error
		fails  bool
	}{
		"the known failure": {errors.New("the read gave 3 entries of 8"), false},
		"another failure":   {errors.New("no such host"), true},
		"no failure":        {nil, true},
	} {
		for mark, expect := range map[string]func(testing.TB, error, string){"Expect": Expect, "ExpectLimit": ExpectLimit} {
			r := &recorder{TB: t}
			expect(r, c.broken, "entries of 8")
			if r.failed != c.fails {
				t.Errorf("%s, %s: the test failed: %t, want %t", mark, name, r.failed, c.fails)
			}
		}
	}
}
