package hl7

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
		batchHeader + anOrder + "BTS\r":                            "must give the number",
		"FHS|^~\\&\r" + full + "BTS|1000\rFTS\r":                   "",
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
	f.Add([]byte("FHS|^~\\&\r" + batchHeader + anOrder + "BTS|1\rFTS"))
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
			orders = append(orders, order{key: text[:3], patientNumber: int(text[0]), payload: []byte(text)})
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
		if !slices.Equal(tried["ann"], []string{"ann order", "ann fails"}) || answers[4].status != "AR" {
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
	s := &server{Inbound: Inbound{ResendWindow: DefaultResendWindow, Metrics: NewMetrics()}, index: x, notes: new(noteBook).notes(), seed: maphash.MakeSeed()}
	s.appendIf = func(context.Context, order, ledger.Mark) (ledger.Position, error) {
		t.Error("a message was appended")
		return 0, nil
	}
	for i := range s.slots {
		s.slots[i].lock = make(chan struct{}, 1)
	}
	text, _ := s.answerBatch(t.Context(), slog.New(slog.DiscardHandler), []byte(batchOf(messages...)))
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
		if got := statusesOf(t, x, refused, anOrder, numbered("19")); got != "AE AR AR" {
			t.Errorf("behind %q the answers are %s", refused, got)
		}
	}
	x := &fakeIndex{archivedTo: 1} // so that no lookup succeeds
	x.add("north", anOrder)
	if got := statusesOf(t, x, numbered("18")+"MRG|9\r", anOrder); got != "AE AR" {
		t.Errorf("while the log cannot be asked, the answers are %s", got)
	}
}

// Each batch has the sender's true count. It is stored as the sender meant it, or is refused whole with one acknowledgement.
func TestABatchIsTakenAsItWasMeantOrNotAtAll(t *testing.T) {
	notes := []string{"", "NTE|a\nb\r", "NTE|a\nMSH is low\r", "NTE|a\nBTS|1\r", "NTE|a\nBHS|^~\\&\r", "NTE|a\rMSH|a week\r"}
	for _, before := range []string{"\r", "\n", "\n\n", "\r\n", "\n ", " "} {
		notes = append(notes, "NTE|replaces:"+before+numbered("9"))
	}
	var forms []func(id string) string
	for _, note := range notes {
		for _, name := range []string{"MSH|", " MSH|", "\ufeffMSH|", "MSH |", "MSH ", "msh|"} {
			for _, end := range []string{"\r", "\n", ""} {
				forms = append(forms, func(id string) string {
					return strings.TrimSuffix(strings.Replace(numbered(id), "MSH|", name, 1)+note, "\r") + end
				})
			}
		}
	}
	taken := 0
	for _, first := range forms {
		for _, second := range forms {
			meant := []string{first("1"), second("2")}
			b, err := parseBatch([]byte(batchOf(meant...)))
			if err != nil {
				continue
			}
			taken++
			if len(b.payloads) != 2 || string(b.payloads[0]) != meant[0] || string(b.payloads[1]) != meant[1] {
				t.Fatalf("%q is taken as %q", meant, b.payloads)
			}
		}
	}
	if taken == 0 {
		t.Error("no batch was taken")
	}
}

func TestABatchWithNoCountIsRefusedWhole(t *testing.T) {
	feeds := strings.NewReplacer("\r", "\n").Replace
	for _, messages := range []string{
		numbered("1") + "NTE|replaces:\r" + numbered("2"),
		numbered("1") + "NTE|replaces:\n" + feeds(numbered("2")) + numbered("3"),
		feeds(numbered("1") + " " + numbered("2")),
	} {
		l := new(lateLog)
		l.bridge().wants(t, batchHeader+messages+"BTS\r", "AE")
		if len(l.entries) > 0 {
			t.Errorf("some of %q has landed", messages)
		}
	}
}

func TestAnIndentedHeaderSpoilsALoneMessageToo(t *testing.T) {
	new(lateLog).bridge().wants(t, numbered("1")+" "+numbered("2"), "AE")
}

// FHS are also the fetal heart sounds, and BTS writes guidelines.
func TestALineOfProseInANoteDoesNotSpoilItsBatch(t *testing.T) {
	for _, line := range []string{"FHS 140 bpm", "\nFHS: heard", "BTS/SIGN step 2", "BHS grown", "FTS normal", "MSH is low"} {
		noted := numbered("1") + "NTE|seen today\n" + line + "\rRXE||labetalol\r"
		if b, err := parseBatch([]byte(batchOf(noted, anOrder))); err != nil || string(b.payloads[0]) != noted {
			t.Errorf("with %q the batch is %v, %v", line, b, err)
		}
	}
	if _, err := parseBatch([]byte(batchHeader + anOrder + "NTE|see\nBTS guideline")); err == nil {
		t.Error("a line of a note passes for the trailer")
	}
}

func TestProseMayHaveAnyNumberOfBlanks(t *testing.T) {
	noted := numbered("1") + "NTE|seen today\nMSH" + strings.Repeat(" ", 40) + "low\r"
	if b, err := parseBatch([]byte(batchHeader + noted + "BTS|1\r")); err != nil || string(b.payloads[0]) != noted {
		t.Errorf("the batch is %v, %v", b, err)
	}
}

func TestASoundBatchLandsOnceWithAnyLineEnds(t *testing.T) {
	for _, end := range []string{"\r", "\n", "\r\n"} {
		ended := strings.NewReplacer("\r", end).Replace
		meant := []string{ended(numbered("1")), ended(numbered("2")), ended(numbered("3"))}
		l := new(lateLog)
		l.bridge().wants(t, ended(batchOf(numbered("1"), numbered("2"))), "AA AA")
		l.bridge().wants(t, batchOf(meant...), "AA AA AA")
		var stored []string
		for _, e := range l.entries {
			stored = append(stored, string(e.Payload))
		}
		if !slices.Equal(stored, meant) {
			t.Errorf("the log has %q, want %q", stored, meant)
		}
	}
}

func TestANotesLineThatIsAPartsNameDoesNotSpoilItsBatch(t *testing.T) {
	for _, name := range strings.Fields("MSH BHS FHS BTS FTS") {
		new(lateLog).bridge().wants(t, batchOf(numbered("1")+"NTE|from\n"+name+"\nlast week\r", anOrder), "AA AA")
	}
}
