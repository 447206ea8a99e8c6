// Package knownbug marks a test as expected to fail. The test really runs, and must fail in the known way.
// A TestKnownBug shows a bug that is still open, and that docs/known-issues.md lists.
// A TestLimit shows a limit or an intended behaviour, which docs/design/threat-model.md lists.
package knownbug

import (
	"strings"
	"testing"
)

// Expect takes the result of checking a promise that an open bug breaks: nil if the promise held.
// The test passes only if broken is an error whose text includes symptom. So a fix fails the test
// until this mark is taken off, and a failure of another kind is never hidden.
func Expect(t testing.TB, broken error, symptom string) {
	t.Helper()
	expect(t, broken, symptom, "known bug", "if it is fixed, make this an ordinary test, and take it out of docs/known-issues.md")
}

// ExpectLimit takes the result of asking for more than Kestrel can give: nil if it was given.
// The test passes only if beyond is an error whose text includes symptom.
func ExpectLimit(t testing.TB, beyond error, symptom string) {
	t.Helper()
	expect(t, beyond, symptom, "limit", "either Kestrel now guesses where it cannot know, or docs/design/threat-model.md is out of date")
}

func expect(t testing.TB, err error, symptom, kind, advice string) {
	t.Helper()
	switch {
	case err == nil:
		t.Errorf("the %s (%s) did not show: %s", kind, symptom, advice)
	case !strings.Contains(err.Error(), symptom):
		t.Errorf("this is not the %s (%s): %v", kind, symptom, err)
	default:
		t.Logf("the %s shows: %v", kind, err)
	}
}
