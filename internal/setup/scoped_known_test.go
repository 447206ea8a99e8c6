package setup

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugEnrollingByHandGivesANewReaderTheWholeLog(t *testing.T) {
	var broken error
	if newWorld(t).CheckScope(&enrol.Request{Name: "ward"}, []string{"reader"}, false) == nil {
		broken = errors.New("it needs no --whole-log")
	}
	knownbug.Expect(t, broken, "needs no --whole-log")
}
