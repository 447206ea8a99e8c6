package server_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

// Nothing ties the answer to the call. So a liar can give the same bytes again after a later append, and the caller cannot tell.
func TestKnownBugAFreshAnswerInPlainJSONCanBeReplayed(t *testing.T) {
	n := start(t)
	ward := n.system("north")
	ward.post("Log/Append", order(1, "one"), 200)
	read := func() string { return n.curl().post("Log/ReadPage", `{"fresh":true}`, 200, `"next":"1"`).text }
	var broken error
	if earlier := read(); read() == earlier {
		broken = errors.New("an earlier answer passes for a later call's")
	}
	knownbug.Expect(t, broken, "an earlier answer passes")
}
