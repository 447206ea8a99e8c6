package access

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

func findAnn(r *Record) error {
	if !strings.Contains(contents(r.path+".1")+contents(r.path), `"key":"ann"`) {
		return errors.New("neither file has the lookup")
	}
	return nil
}

func TestKnownBugThePlainRecordLosesLinesToACrashOrAFlood(t *testing.T) {
	r := open(t, 4<<10)
	r.Note(lookup("ward", "ann"), 0, 1)
	knownbug.Expect(t, findAnn(r), "neither file")
	r.write()
	if err := findAnn(r); err != nil {
		t.Fatal(err)
	}
	for i := range 100 {
		r.Note(lookup("flood", strconv.Itoa(i)), 0, 1)
		r.write()
	}
	knownbug.Expect(t, findAnn(r), "neither file")
}
