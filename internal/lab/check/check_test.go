package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/historyfile"
)

// named turns "a2" into writer a's second entry, and "a2'" into other bytes under that number.
func named(name string) historyfile.Entry {
	return historyfile.Entry{Origin: "north", Writer: name[:1], Sequence: uint64(name[1] - '0'), Key: keyOf(name), Hash: name}
}

func acked(name string, start, end int64, position uint64) Line {
	return Line{Op: "append", Entry: named(name), Start: start, End: end, Position: &position}
}

func failed(name string, start, end int64, err string) Line {
	return Line{Op: "append", Entry: named(name), Start: start, End: end, Error: err}
}

func after(line Line, name string) Line {
	line.After = new(named(name))
	return line
}

func fresh(start, end int64, next uint64) Line {
	return Line{Op: "fresh", Start: start, End: end, Next: next}
}

func ranged(from uint64, names string) Line {
	line := Line{Op: "range", Start: 900, End: 901, From: from, Next: from}
	for name := range strings.FieldsSeq(names) {
		line.Sum += Term(named(name), line.Next)
		line.Next++
	}
	return line
}

func spell(op string, start, end int64) Line { return Line{Op: op, Start: start, End: end} }

// file returns a whole history in which the live reader, late in the day, saw the named entries.
func file(log string, lines ...Line) []byte {
	lines = append([]Line{{Op: "begin", Format: historyfile.Format, Sole: true}}, lines...)
	for i, name := range strings.Fields(log) {
		position := uint64(i)
		lines = append(lines, Line{Op: "read", Entry: named(name), Position: &position, Time: 1000})
	}
	var buf bytes.Buffer
	for _, line := range append(lines, Line{Op: "end", Whole: true, Start: 1000}) {
		_ = json.NewEncoder(&buf).Encode(line)
	}
	return buf.Bytes()
}

func shared(file []byte) []byte { return bytes.Replace(file, []byte(`,"sole":true`), nil, 1) }

func judged(t *testing.T, files ...[]byte) *Report {
	t.Helper()
	var record Record
	for i, file := range files {
		if err := record.Add(fmt.Sprint("file ", i), bytes.NewReader(file)); err != nil {
			t.Fatal(err)
		}
	}
	return record.Judge()
}

func TestEachRuleCatchesItsBreach(t *testing.T) {
	a1, a2, b1 := acked("a1", 1, 9, 0), acked("a2", 2, 9, 1), acked("b1", 3, 9, 2)
	short := ranged(0, "a1")
	short.Least = 2
	for name, c := range map[string]struct {
		history []byte
		want    []Rule
	}{
		"right":                    {file("a1 a2 b1", a1, a2, b1, fresh(5, 6, 1), fresh(10, 11, 3), ranged(1, "a2 b1"), acked("a1", 20, 21, 0)), nil},
		"unknown, and there":       {file("a1", failed("a1", 1, 2, "unknown"), fresh(3, 4, 0)), nil},
		"unknown, and not there":   {file("", failed("a1", 1, 2, "unknown")), nil},
		"refused, then taken":      {file("a1", failed("a1", 1, 2, "gap"), acked("a1", 3, 4, 0)), nil},
		"a true conflict":          {file("a1", a1, failed("a1'", 10, 11, "conflict")), nil},
		"at the same moment":       {file("b1 a1", acked("a1", 1, 2, 1), acked("b1", 2, 3, 0)), nil},
		"overwritten":              {file("b1", a1, failed("b1", 1, 2, "unknown")), []Rule{OnePosition}},
		"altered":                  {file("a1'", a1), []Rule{OnePosition}},
		"lost from the end":        {file("a1", a1, a2), []Rule{Kept}},
		"read, then lost":          {file("a1", a1, failed("a2", 2, 3, "unknown"), ranged(0, "a1 a2")), []Rule{Kept}},
		"applied twice":            {file("a1 a1", failed("a1", 1, 2, "unknown"), acked("a1", 3, 4, 1)), []Rule{Once}},
		"reordered":                {file("a2 a1", acked("a1", 1, 9, 1), acked("a2", 2, 9, 0)), []Rule{WriterOrder}},
		"one dropped":              {file("a1 a3", a1, failed("a2", 2, 9, "unknown"), acked("a3", 3, 9, 1)), []Rule{WriterOrder}},
		"spliced":                  {file("a1 a2", a1, after(a2, "a1'")), []Rule{Predecessor}},
		"behind its own":           {file("a1 a2", a1, after(a2, "a1")), nil},
		"truly unlinked":           {file("a1", a1, after(failed("a2", 2, 9, "unlinked"), "a1'")), nil},
		"falsely unlinked":         {file("a1", a1, after(failed("a2", 2, 9, "unlinked"), "a1")), []Rule{Errors}},
		"unlinked further back":    {file("a1", a1, after(failed("a2", 2, 9, "unlinked"), "a1'"), after(failed("a3", 2, 9, "unlinked"), "a2")), nil},
		"falsely, further back":    {file("a1", a1, after(failed("a2", 2, 9, "gap"), "a1"), after(failed("a3", 2, 9, "unlinked"), "a2")), []Rule{Errors}},
		"invented":                 {file("a1 a2", a1), []Rule{Sent}},
		"from nobody":              {file("a1 b1", a1), []Rule{Sent}},
		"refused, but there":       {file("a1", failed("a1", 1, 2, "unavailable")), []Rule{Sent}},
		"overtaken":                {file("b1 a1", acked("a1", 1, 2, 1), acked("b1", 3, 4, 0)), []Rule{Linearizable, RealTime}},
		"seen before it was sent":  {file("a1", fresh(1, 2, 1), acked("a1", 3, 4, 0)), []Rule{Linearizable, RealTime}},
		"stale":                    {file("a1", a1, fresh(10, 11, 0)), []Rule{Fresh, Linearizable}},
		"fresh reads that go back": {file("a1", a1, fresh(2, 3, 1), fresh(4, 5, 0)), []Rule{Fresh, Linearizable}},
		"a range that skips":       {file("a1 a2 b1", a1, a2, b1, ranged(0, "a1 b1")), []Rule{Prefix}},
		"a range that swaps":       {file("a1 a2 b1", a1, a2, b1, ranged(0, "a2 a1")), []Rule{Prefix}},
		"a range that stops short": {file("a1 a2", a1, a2, short), []Rule{Prefix}},
		"a reader that skips":      {bytes.Replace(file("a1", acked("a1", 1, 2, 1)), []byte(`"position":0`), []byte(`"position":1`), 1), []Rule{Prefix}},
		"a false conflict":         {file("a1", a1, failed("a1", 10, 11, "conflict")), []Rule{Errors}},
		"forgotten too soon":       {file("a1", a1, failed("a1", 10, 11, "already_applied")), []Rule{Errors}},
		"a final error":            {file("", failed("a1", 1, 2, "invalid")), []Rule{Errors}},
		"discarded":                {file("", Line{Op: "range", Error: "gone"}), []Rule{Errors}},
		"progress":                 {file("a1", a1, fresh(2, 3, 0), spell("progress", 0, 10), spell("standstill", 2, 20)), nil},
		"too late":                 {file("a1", a1, fresh(2, 3, 0), spell("progress", 0, 8)), []Rule{Progress}},
		"only a resend":            {file("a1", a1, acked("a1", 11, 12, 0), fresh(11, 12, 1), spell("progress", 10, 20)), []Rule{Progress}},
		"no fresh read":            {file("a1", a1, spell("progress", 0, 10)), []Rule{Progress}},
		"a receipt with no quorum": {file("a1", a1, spell("standstill", 0, 10)), []Rule{Standstill}},
		"a read with no quorum":    {file("", fresh(1, 2, 0), spell("standstill", 0, 10)), []Rule{Standstill}},
		"seen by the lab":          {file("", Line{Op: "breach", Rule: Blame}), []Rule{Blame}},
	} {
		t.Run(name, func(t *testing.T) {
			report := judged(t, c.history)
			if got := slices.Sorted(maps.Keys(report.Broken)); !slices.Equal(got, c.want) || (report.Err() == nil) != (c.want == nil) {
				t.Errorf("broke %v, not %v: %v", got, c.want, report.Err())
			}
		})
	}
}

func TestHistoriesSharePositionsButNotClocks(t *testing.T) {
	north := shared(file("a1 b1", acked("a1", 500, 501, 0)))
	if report := judged(t, north, shared(file("a1 b1", acked("b1", 1, 2, 1)))); report.Err() != nil || report.Acked != 2 {
		t.Errorf("%d acknowledged: %v", report.Acked, report.Err())
	}
	if report := judged(t, north, shared(file("b1", acked("b1", 1, 2, 0)))); report.Broken[OnePosition] == 0 {
		t.Errorf("a fork passed: %+v", report)
	}
}

func TestAHistoryThatWasCutOffCountsUpToThere(t *testing.T) {
	whole := file("a1 a2", acked("a1", 1, 2, 0), acked("a2", 3, 4, 1))
	cut := whole[:bytes.LastIndex(whole, []byte(`"read"`))]
	if report := judged(t, cut); report.Violations != 0 || report.Unchecked != 1 || report.Err() == nil {
		t.Errorf("%+v", report)
	}
	if report := judged(t, cut, shared(file("a1 a2"))); report.Err() != nil {
		t.Errorf("with a later reader's history: %v", report.Err())
	}
}

func TestRejectsWhatIsNoHistory(t *testing.T) {
	good := string(file(""))
	for _, bad := range []string{"", "{}\n", strings.Replace(good, "\n", "\nrubbish\n", 1), good + `{"op":"append"}`,
		strings.Replace(good, `"sole"`, `"log":"other","sole"`, 1)} {
		var record Record
		if err := record.Add("good", strings.NewReader(good)); err != nil || record.Add("bad", strings.NewReader(bad)) == nil {
			t.Errorf("took %q (%v)", bad, err)
		}
	}
}

func FuzzJudge(f *testing.F) {
	f.Add(file("a1 a2", acked("a1", 1, 2, 0), failed("a2", 3, 4, "unknown"), fresh(5, 6, 1), ranged(0, "a1"), spell("progress", 0, 9)))
	f.Fuzz(func(_ *testing.T, file []byte) {
		if record := new(Record); record.Add("fuzz", bytes.NewReader(file)) == nil {
			record.Judge()
		}
	})
}
