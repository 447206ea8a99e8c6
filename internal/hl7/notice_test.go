package hl7

import (
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

const aCancellation = "{\"resourceType\":\"MedicationRequest\",\r\n\"status\":\"cancelled\",\"id\":\"a\\r|\\u001c\",\"note\":[{\"text\":\"5 µg|^~&\"}]}"

func noticeOf(out Outbound, payload string) string {
	e := entryOf(payload)
	e.Key = "ann"
	text, _ := (&delivery{Outbound: out}).choose(e)
	return text
}

func TestAFeedTellsOfAFHIRCancellation(t *testing.T) {
	large := strings.Replace(aCancellation, "5", strings.Repeat("|", maxQuotedBytes-200), 1)
	for _, payload := range []string{aCancellation, large, strings.Replace(large, "|", strings.Repeat("|", maxQuotedBytes), 1)} {
		text := noticeOf(Outbound{Authority: "NHS"}, payload)
		m, err := parse([]byte(text))
		check(t, err)
		key, _ := m.patient("NHS", "")
		if key != "ann" || !m.isOfType("MDM^T02") || len(m) != 7 || hidesHeader([]byte(text)) || len(text) > maxMessageBytes ||
			!strings.Contains(piece(m[5], "|", 5), `"cancelled"`) || piece(m[6], "|", 11) != "F" {
			t.Errorf("the notice is %.1000q", text)
		}
	}
}

func TestFiltersChooseNoticesAsOtherMessages(t *testing.T) {
	for _, out := range []Outbound{{WithoutFHIR: true}, {Types: []string{"RDE"}}, {Addressees: []string{"SOUTH"}}, {Key: "bob"}} {
		if text := noticeOf(out, aCancellation); text != "" {
			t.Errorf("%+v delivers %q", out, text)
		}
	}
	if noticeOf(Outbound{Types: []string{"RDE", "MDM"}}, aCancellation) == "" || noticeOf(Outbound{}, `{"drug":"resourceType"}`) != "" {
		t.Error("a resource is left out, or other JSON is delivered")
	}
}

func TestAMarkThatFailsOnAResourceDoesNotCallItUndelivered(t *testing.T) {
	l := new(lateLog)
	l.add("south", aCancellation)
	got := resend(t, l.bridge(), anOrder+"ZKC|H1\r", 1)
	if !strings.Contains(got, "MSA|AE") || !strings.Contains(got, "is no HL7 message") || strings.Contains(got, "never delivered") {
		t.Errorf("the answer is %q", got)
	}
}

func TestADeliveredMarkCoversTheDocumentsThatItsSenderNames(t *testing.T) {
	for condition, want := range map[string]string{
		"H3|0~2": "AA", "H3|2~0": "AA", "H3|0": "AE", "H3|10~2": "AE", "H3|": "AE", "H2|0~2": "AE", "H3-1|0~2": "AE", "2|0~2": "AE",
	} {
		for _, digested := range []ledger.Position{0, 3} {
			l := &lateLog{fakeIndex: fakeIndex{digestedTo: digested}}
			for _, payload := range []string{aCancellation, anOrder, aCancellation} {
				l.add("south", payload)
			}
			l.bridge().wants(t, anOrder+"ZKC|"+condition+"\r", want)
		}
	}
}
