package access

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

func open(t *testing.T, maxBytes int64) *Record {
	return New("n1", filepath.Join(t.TempDir(), "access.jsonl"), maxBytes)
}

func lookup(name, key string) Event {
	return Event{Caller: Caller{Hospital: "north", Name: name}, Action: "read", Target: Target{Key: key}}
}

func contents(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

func TestTheFilesAreBounded(t *testing.T) {
	const maxBytes = 4 << 10
	r := open(t, maxBytes)
	for i := range 100 {
		r.Note(lookup("ward", strconv.Itoa(i)), 0, 1)
		r.write()
	}
	both := contents(r.path+".1") + contents(r.path)
	if len(both) > maxBytes || len(both) < maxBytes/2 || !strings.Contains(both, `"key":"99"`) {
		t.Errorf("the files hold %d bytes:\n%s", len(both), both)
	}
}

func TestAFailedDiskLosesNoCountAndAFloodHidesNoOtherCaller(t *testing.T) {
	r := open(t, 1<<30)
	good := r.path
	r.path = filepath.Join(good, "not a folder")
	for i := range maxDetailed + 7 {
		r.Note(lookup("flood", strconv.Itoa(i)), 0, 1)
	}
	r.write()
	r.Note(lookup("flood", "more"), 0, 1)
	r.Note(lookup("ward", "ann"), 0, 1)
	r.Note(lookup("ward", "ann"), 9, 1)
	if len(r.Problems()) != 1 || len(r.lines) != maxDetailed+2 {
		t.Fatalf("%d lines wait, and the problems are %q", len(r.lines), r.Problems())
	}
	r.path = good
	r.write()
	for _, want := range []string{`"summed":true,"next":0,"count":8}`, `"key":"ann","from":0,"next":9,"count":2}`} {
		if !strings.Contains(contents(good), want) || len(r.Problems()) > 0 {
			t.Errorf("the record lacks %s, and the problems are %q", want, r.Problems())
		}
	}
}
