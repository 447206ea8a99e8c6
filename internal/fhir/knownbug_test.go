package fhir

import (
	"errors"
	"net/http"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugALocalCallerCancelsAnyOrderUnderAnyName(t *testing.T) {
	l := new(fakeLog)
	id := l.bridge(t, "north").create(order("1")).id()
	var broken error
	if l.bridge(t, "south").update(id, "cancelled", userHeader+": anyone").Code == http.StatusOK {
		broken = errors.New("a caller with no credentials has cancelled another hospital's order")
	}
	knownbug.Expect(t, broken, "no credentials")
}
