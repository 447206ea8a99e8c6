package custody

import (
	"encoding/hex"
	"reflect"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
)

var markerHex = "01" + strings.Repeat("00", 31)

func TestReportsKeepTheirFormats(t *testing.T) {
	for want, report := range map[string]Report{
		"030401" + "046d61696e" + markerHex + "0000000000000005" + "0000000000000009" + "0000000000000032" + "00000001" + "0000000000000005" + "0000000000000007" + "01": {
			Kind: Finished, Job: job(Copy, "main", 5, 9, 50), Blocks: blocks(5, 7), Wrote: true,
		},
		// As 55d34d04 tells of damage.
		"0200" + markerHex + "02" + "0000000000000005" + "0000000000000007" + "0000000000000000": {Kind: SuspectedOld, Job: job(0, "main", 0, 0, 0), Blocks: blocks(5, 7)},
	} {
		frame := report.Frame()
		if got := hex.EncodeToString(frame); got != want {
			t.Errorf("%+v is\n%s, want\n%s", report, got, want)
		}
		if parsed, err := ParseReport(frame); err != nil || !reflect.DeepEqual(parsed, report) {
			t.Errorf("%+v comes back as %+v: %v", report, parsed, err)
		}
	}
}

func TestTheOtherWordsOfVersion8GetSilence(t *testing.T) {
	for _, word := range []string{"0201" + markerHex + "01", "0201" + markerHex + "02", "0200" + markerHex + "03", "0200" + markerHex + "04"} {
		frame, _ := hex.DecodeString(word + strings.Repeat("00", 24))
		if report, err := ParseReport(frame); err != nil || report.Kind != 0 {
			t.Errorf("%s gives %+v: %v", word, report, err)
		}
	}
}

func TestAReportWhoseRunsAreNoSetIsMalformed(t *testing.T) {
	for _, runs := range []ranges.Ranges{{{Low: 0, High: 3}}, {{Low: 5, High: 4}}, {{Low: 5, High: 9}, {Low: 1, High: 2}}, {{Low: 1, High: 2}, {Low: 3, High: 4}}} {
		if _, err := ParseReport(Report{Kind: Waiting, Blocks: runs}.Frame()); err == nil {
			t.Errorf("%v is taken", runs)
		}
	}
}

func FuzzReport(f *testing.F) {
	for kind := range SuspectedOld + 1 {
		f.Add(Report{Kind: kind, Job: job(Copy, "main", 100, 200, 50), Blocks: blocks(100, 150)}.Frame())
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		report, err := ParseReport(frame)
		if err != nil {
			return
		}
		for _, self := range []int{0, 1} {
			r := newRig(t, self, "main", "second")
			r.damage("main", blocks(100, 200))
			r.give(Heard{key(1 - self), report})
			r.tick()
			if !slices.Equal(r.kept(true), blocks(100, 200)) || len(r.witnessed(state.Stored)) > 0 {
				t.Errorf("one node's word has changed the verdict to %+v", r.verdict())
			}
		}
	})
}
