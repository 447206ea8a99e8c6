package access

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func open(t *testing.T, maxBytes int64) *Record {
	r := New("n1", filepath.Join(t.TempDir(), "access.jsonl"), maxBytes)
	r.patience = time.Hour // the machine may be busy
	return r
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
	all := allFiles(r)
	if len(all) > maxBytes || len(all) < maxBytes/2 || !strings.Contains(all, `"key":"99"`) {
		t.Errorf("the files hold %d bytes:\n%s", len(all), all)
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

func allFiles(r *Record) string {
	return contents(r.path+".2") + contents(r.path+".1") + contents(r.path)
}

func findAnn(r *Record) error {
	if !strings.Contains(allFiles(r), `"key":"ann"`) {
		return errors.New("no file has the lookup")
	}
	return nil
}

func flood(r *Record) {
	for i := range 100 {
		r.Note(lookup("flood", strconv.Itoa(i)), 0, 1)
		r.write()
	}
}

func TestAFloodPushesOutNoQuietCallersLines(t *testing.T) {
	r := open(t, 4<<10)
	r.Note(lookup("ward", "ann"), 0, 1)
	flood(r)
	if count := strings.Count(allFiles(r), `"key":"ann"`); count != 1 {
		t.Errorf("the files have the lookup %d times", count)
	}
}

func TestTheLastSecondOutlastsTheProcess(t *testing.T) {
	for writes := range 2 {
		r := open(t, 1<<20)
		for range writes {
			r.Note(lookup("ward", "bob"), 0, 1)
			r.write()
		}
		r.Note(lookup("ward", "ann"), 5, 1)
		r.Note(lookup("ward", "ann"), 9, 1)
		for range 2 {
			r = New(r.node, r.path, r.maxBytes)
		}
		r.write()
		got := allFiles(r)
		if !strings.Contains(got, `"key":"ann","from":0,"next":9,"count":2}`) || strings.Count(got, "\n") != writes+1 {
			t.Errorf("after a crash the record is:\n%s", got)
		}
	}
}

func TestADraftThatHangsStopsNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := open(t, 1<<20)
		r.patience = draftPatience
		r.draft.writing = true
		began := time.Now()
		for i := range 100 {
			r.Note(lookup("ward", strconv.Itoa(i)), 0, 1)
		}
		if took := time.Since(began); took != draftPatience {
			t.Errorf("the calls waited for %v", took)
		}
	})
}
