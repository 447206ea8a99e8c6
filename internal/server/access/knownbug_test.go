package access

import (
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func TestKnownBugAKeyCanPushItsOwnLinesOutOfThePlainRecord(t *testing.T) {
	r := open(t, 4<<10)
	r.Note(lookup("flood", "ann"), 0, 1)
	flood(r)
	knownbug.Expect(t, findAnn(r), "no file")
}
