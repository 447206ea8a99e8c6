package stage

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestAReaderGetsEachKeptMarkOnce(t *testing.T) {
	var r Recorder
	const marks = 5 * keptMarks
	for i := range uint64(marks) {
		r.Mark(Voted, i, time.Now())
	}
	late := r.From(0)
	if n := len(late.Marks); n < keptMarks || n > 2*keptMarks || late.Marks[n-1].ID != marks-1 || late.Next != marks {
		t.Errorf("a late reader got %d marks, and is to go on from %d", n, late.Next)
	}
	if page := r.From(marks - 2); len(page.Marks) != 2 || page.Marks[0].ID != marks-2 {
		t.Errorf("the last two marks are %v", page.Marks)
	}
	if page := r.From(2 * marks); len(page.Marks) != 0 || page.Next != marks {
		t.Errorf("a reader that knew an earlier process got %v", page)
	}
}

func TestEveryPackerIsSampledAlike(t *testing.T) {
	for _, run := range []uint64{0, 7, 1<<64 - 5} {
		var r Recorder
		for number := range uint64(10 * sampleOneIn) {
			r.MarkPack(Signed, &ledger.PackHeader{Run: run, Number: number}, time.Now())
		}
		if got := r.From(0).Next; got != 10 {
			t.Errorf("run %d has %d marks", run, got)
		}
	}
}

func TestBucketsAreCumulative(t *testing.T) {
	var h Histogram
	h.Add(time.Millisecond, 2)
	h.Add(40*time.Millisecond, 1)
	h.Add(time.Minute, 1)
	if b := h.Buckets(); b[.001] != 2 || b[.03] != 2 || b[.05] != 3 || b[10] != 3 || h.Count != 4 || h.Seconds < 60.04 || h.Seconds > 60.05 {
		t.Errorf("%d waits of %v s in all are counted as %v", h.Count, h.Seconds, b)
	}
}
