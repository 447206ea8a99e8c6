package mllp

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"example.com/kestrel/ledger"
)

const (
	batchHeader = "BHS|^~\\&|CPOE|NORTH\r"
	anOrder     = "MSH|^~\\&|CPOE|NORTH|||20270104||RDE^O11|17|P|2.5\rPID|||ann\r"
)

func TestABatchThatIsCutShortAnywhereIsRefused(t *testing.T) {
	whole := "FHS|^~\\&\r" + batchHeader + anOrder + anOrder + "BTS|2\rFTS"
	for end := range len(whole) + 1 {
		_, err := parseBatch([]byte(whole[:end]))
		if (err == nil) != (end == len(whole)) {
			t.Errorf("with %d of %d bytes, the error is %v", end, len(whole), err)
		}
	}
}

func TestABatchsEnvelope(t *testing.T) {
	full := batchHeader + strings.Repeat(anOrder, maxBatchMessages)
	for frame, why := range map[string]string{
		batchHeader + "BTS|0\r":                                    "",
		batchHeader + anOrder + "BTS\r":                            "",
		"FHS|^~\\&\r" + full + "BTS\rFTS\r":                        "",
		full + anOrder + "BTS\r":                                   "at most 1000 messages",
		batchHeader + anOrder + "BTS|2\r":                          "it has 1 messages",
		batchHeader + "RXE||warfarin\r" + anOrder + "BTS\r":        "belongs to no message",
		batchHeader + anOrder + "BTS\rRXE||warfarin\r":             "belongs to no message",
		batchHeader + anOrder + "BTS\r" + anOrder:                  "one to a frame",
		strings.Repeat(batchHeader+anOrder+"BTS\r", 2):             "one to a frame",
		"BHSX\r" + batchHeader + anOrder + "BTS\r":                 "one to a frame",
		batchHeader + anOrder + "NTE|\x1c\r" + anOrder + "BTS|2\r": "framing byte",
		"BHS|$~\\&\r" + anOrder + "BTS\r":                          "standard delimiters",
	} {
		_, err := parseBatch([]byte(frame))
		if (err == nil) != (why == "") || !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("for %.200q the error is %v, want %q", frame, err, why)
		}
	}
}

// Every byte of a batch that is taken is in its envelope, or unchanged in one of its messages.
func FuzzParseBatch(f *testing.F) {
	f.Add([]byte(batchHeader + anOrder + strings.ReplaceAll(anOrder, "\r", "\r\n") + "BTS|2\r"))
	f.Add([]byte("FHS|^~\\&\r" + batchHeader + anOrder + "BTS\rFTS"))
	f.Fuzz(func(t *testing.T, frame []byte) {
		b, err := parseBatch(frame)
		if err != nil {
			return
		}
		messages := bytes.Join(b.payloads, nil)
		envelope := split(string(bytes.Replace(frame, messages, nil, 1)))
		if !bytes.Contains(frame, messages) || len(envelope) != 2+2*len(b.fileHeader) {
			t.Errorf("%q is taken as %q", frame, b.payloads)
		}
	})
}

func TestNoOrderOfABatchPassesOneThatWasNotAccepted(t *testing.T) {
	for _, failure := range []string{"AE", "AR"} {
		var orders []order
		for _, text := range []string{"ann order", "bob order", "ann fails", "bob dispense", "ann dispense"} {
			orders = append(orders, order{key: text[:3], payload: []byte(text)})
		}
		var mu sync.Mutex
		tried := map[string][]string{}
		answers := settleBatch(orders, func(o order) answer {
			mu.Lock()
			defer mu.Unlock()
			tried[o.key] = append(tried[o.key], string(o.payload))
			if string(o.payload) == "ann fails" {
				return answer{status: failure}
			}
			return answer{status: "AA"}
		})
		if !slices.Equal(tried["ann"], []string{"ann order", "ann fails"}) || answers[4].status != failure {
			t.Errorf("after %s, it tried %q and answered %+v", failure, tried["ann"], answers[4])
		}
		if failure == "AE" && !slices.Equal(tried["bob"], []string{"bob order", "bob dispense"}) {
			t.Errorf("of another patient's orders it tried %q", tried["bob"])
		}
	}
}

// statusesOf returns the answers to a batch's messages, none of which may be appended.
func statusesOf(t *testing.T, x *fakeIndex, messages ...string) (statuses string) {
	t.Helper()
	s := &server{Inbound: Inbound{ResendWindow: DefaultResendWindow, Metrics: NewMetrics()}, index: x, seed: maphash.MakeSeed()}
	s.appendIf = func(context.Context, order, ledger.Mark) (ledger.Position, error) {
		t.Error("a message was appended")
		return 0, nil
	}
	for i := range s.slots {
		s.slots[i].lock = make(chan struct{}, 1)
	}
	text, _ := s.answerBatch(t.Context(), slog.New(slog.DiscardHandler), []byte(batchHeader+strings.Join(messages, "")+"BTS\r"))
	for _, msa := range split(text).segments("MSA") {
		statuses += piece(msa, "|", 1) + " "
	}
	return strings.TrimSpace(statuses)
}

func numbered(id string) string { return strings.Replace(anOrder, "|17|", "|"+id+"|", 1) }

func TestAResendThatABatchLeavesUntriedIsNotToldThatItFailed(t *testing.T) {
	for _, refused := range []string{numbered("18") + "MRG|9\r", numbered("18") + "ZKC|0\r"} {
		x := new(fakeIndex)
		x.add("north", anOrder)
		if got := statusesOf(t, x, refused, anOrder, numbered("19")); got != "AE AA AE" {
			t.Errorf("behind %q the answers are %s", refused, got)
		}
	}
	x := &fakeIndex{archivedTo: 1} // so that no lookup succeeds
	x.add("north", anOrder)
	if got := statusesOf(t, x, numbered("18")+"MRG|9\r", anOrder); got != "AR AR" {
		t.Errorf("while the log cannot be asked, the answers are %s", got)
	}
}

// A line of a note that begins with MSH passes for a second message, which is unfit.
func TestNoMessageOfABatchIsTakenWithoutItsRest(t *testing.T) {
	for _, rest := range []string{"NTE|once\nMSH-10 says: a week\r", "NTE|once\rMSH a week\r", "NTE|see\n\nMSH|^~\\&|CPOE\r", "NTE|see\nMSH|^~\\&|CPOE, and give it once a week\r"} {
		if got := statusesOf(t, new(fakeIndex), anOrder+rest); got != "AE AE" {
			t.Errorf("with %q the answers are %s", rest, got)
		}
	}
}

// With no count, a line of a note that quotes a whole order passes for a second message, which is fit.
func TestAnOrderThatANoteQuotesIsNotTakenForAMessage(t *testing.T) {
	feeds := strings.NewReplacer("\r", "\n").Replace
	quoting := numbered("1") + "NTE|replaces:\n" + feeds(numbered("2"))
	for _, c := range []struct {
		frame, want string
		inLog       []string
	}{
		{batchOf(quoting + "\rRXE||apixaban\r"), "AE AE", nil},
		{batchOf(strings.TrimSuffix(quoting, "\n") + "\r"), "AE AE", nil},
		{batchOf(feeds(quoting)), "AE AE", nil},
		{batchOf(numbered("3"), quoting, numbered("4")), "AA AE AE AE", []string{numbered("3")}},
		{batchOf(quoting+"\r", numbered("3")+"MRG|9\r"), "AE AE AE", nil},
		{"BHS|^~\\&|||||||replaces:\n" + feeds(numbered("2")) + "\rBTS\r", "AE", nil},
		{batchOf(numbered("1")+"\n", numbered("2")), "AA AA", []string{numbered("1") + "\n", numbered("2")}},
		{batchOf(numbered("1") + "NTE|a\nb\r"), "AA", []string{numbered("1") + "NTE|a\nb\r"}},
		{feeds(batchHeader + numbered("1") + numbered("2") + "BTS|2\r"), "AA AA", []string{feeds(numbered("1")), feeds(numbered("2"))}},
		{batchHeader + quoting + "\rBTS|1\r", "AE", nil},
		{batchOf(numbered("1") + "NTE|see\nBTS|1\r"), "AE", nil},
		{batchOf(numbered("1") + "NTE|see\nBHS|^~\\&\r"), "AE", nil},
		{quoting, "AE", nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, x := longStay("north", 0)
			var statuses, inLog []string
			for _, msa := range split(resend(t, s, c.frame, 1)).segments("MSA") {
				statuses = append(statuses, piece(msa, "|", 1))
			}
			for _, e := range x.entries {
				inLog = append(inLog, string(e.Payload))
			}
			if strings.Join(statuses, " ") != c.want || !slices.Equal(inLog, c.inLog) {
				t.Errorf("%q gets %v, want %s, and the log has %q", c.frame, statuses, c.want, inLog)
			}
		})
	}
}

func TestAResendBehindALineFeedIsNotToldThatItFailed(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", numbered("1"))
	x.add("north", numbered("2"))
	if got := statusesOf(t, x, strings.ReplaceAll(numbered("1")+numbered("2")+numbered("3"), "\r", "\n")); got != "AA AA AE" {
		t.Errorf("the answers are %s", got)
	}
}

// FHS are also the fetal heart sounds, and BTS writes guidelines.
func TestALineOfProseInANoteDoesNotSpoilItsBatch(t *testing.T) {
	for _, line := range []string{"FHS 140 bpm", "\nFHS: heard", "BTS/SIGN step 2", "BHS grown", "FTS normal", "MSH is low"} {
		noted := numbered("1") + "NTE|seen today\n" + line + "\rRXE||labetalol\r"
		for _, trailer := range []string{"BTS|2\r", "BTS\r"} {
			b, err := parseBatch([]byte(batchHeader + noted + anOrder + trailer))
			if err != nil || len(b.payloads) != 2 || string(b.payloads[0]) != noted || b.mayContinue(1) {
				t.Errorf("with %q and %q the batch is %v, %v", line, trailer, b, err)
			}
		}
	}
	if _, err := parseBatch([]byte(batchHeader + anOrder + "NTE|see\nBTS guideline")); err == nil {
		t.Error("a line of a note passes for the trailer")
	}
}

func TestAPaddedHeaderIsNotTakenForProse(t *testing.T) {
	for _, name := range []string{"MSH |", "MSH   |"} {
		two := strings.ReplaceAll(numbered("1")+strings.Replace(numbered("2"), "MSH|", name, 1), "\r", "\n")
		if b, err := parseBatch([]byte(batchHeader + two + "BTS\r")); err != nil || len(b.payloads) != 2 || !b.mayContinue(1) {
			t.Errorf("with %q the batch is %v, %v", name, b, err)
		}
	}
}

func TestALineWithTheEncodingCharactersIsNotTakenForProse(t *testing.T) {
	for _, name := range []string{"MSH ", "MSH #", "MSH \t|", "MSH \u00a0|", "MSH \x00|"} {
		two := strings.ReplaceAll(numbered("1")+strings.Replace(numbered("2"), "MSH|", name, 1), "\r", "\n")
		if b, err := parseBatch([]byte(batchHeader + two + "BTS\r")); err != nil || len(b.payloads) != 2 || !b.mayContinue(1) {
			t.Errorf("with %q the batch is %v, %v", name, b, err)
		}
	}
}

func TestProseMayHaveAnyNumberOfBlanks(t *testing.T) {
	noted := numbered("1") + "NTE|seen today\nMSH" + strings.Repeat(" ", 40) + "low\r"
	if b, err := parseBatch([]byte(batchHeader + noted + "BTS|1\r")); err != nil || string(b.payloads[0]) != noted {
		t.Errorf("the batch is %v, %v", b, err)
	}
}
