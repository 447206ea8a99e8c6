package main

import (
	"io"
	"testing"
)

func TestASkipFailsTheRunUnlessAnotherJobRanTheTest(t *testing.T) {
	raced, long := &job{name: "race", dir: "pkg"}, &job{name: "stories", dir: "pkg"}
	r := newReport(io.Discard)
	r.ended(raced, result{verdicts: []verdict{{test: "TestNeedsATool", action: "skip"}, {test: notRun[0], action: "skip"}}})
	if r.conclude([]*job{raced}) == nil {
		t.Error("the run passed without that test")
	}
	r.ended(long, result{verdicts: []verdict{{test: "TestNeedsATool", action: "pass"}}})
	if err := r.conclude([]*job{raced, long}); err != nil {
		t.Error(err)
	}
}
