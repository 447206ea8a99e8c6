// Package knownbug marks a test as expected to fail. Each such test shows a bug that is still open,
// and that the README lists under "Known issues". The test really runs, and must fail in the known way.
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
	switch {
	case broken == nil:
		t.Errorf("the known bug (%s) did not show: if it is fixed, make this an ordinary test, and take it out of the README", symptom)
	case !strings.Contains(broken.Error(), symptom):
		t.Errorf("this is not the known bug (%s): %v", symptom, broken)
	default:
		t.Logf("expected failure: %v", broken)
	}
}
