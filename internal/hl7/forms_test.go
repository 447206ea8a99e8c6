package hl7

import (
	"log/slog"
	"strings"
	"testing"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
)

// delivered returns an entry as it is sent, with the sender's control id put back.
func delivered(payload string) string {
	e := entryOf(payload)
	text, _ := new(delivery).choose(e)
	return strings.Replace(text, deliveryID(e), "17", 1)
}

func TestSegmentsAreDeliveredWithCarriageReturnsAndNotesKeepTheirLineFeeds(t *testing.T) {
	segments := append(split(anOrder), "PV1", "NTE|1||once\na WEEK\n\nBID with food", "ZXY|1", "RXE||methotrexate")
	want := strings.Join(segments, "\r") + "\r"
	for _, end := range []string{"\r", "\n", "\r\n", "\n\r", "\r\r\n", "\n\n"} {
		sent := strings.Join(segments, end)
		if _, refusal := (&server{Inbound: Inbound{RequireFinalCR: true}}).check([]byte(sent + end)); refusal != nil {
			t.Errorf("with %q it is refused: %s", end, refusal.text)
		}
		for _, stored := range []string{sent, sent + end, sent + "\n", byteOrderMark + sent + end} {
			if got := delivered(stored); got != want {
				t.Errorf("%q is delivered as %q", stored, got)
			}
		}
	}
}

// The bridge refuses these now, but the log may hold them.
func TestMixedLineEndsAreRefusedAndThoseStoredAreStillDelivered(t *testing.T) {
	for stored, want := range map[string]string{
		"ORC|NW\nRXE||warfarin\r":  "ORC|NW\rRXE||warfarin\r",
		"RXE||heparin|5\nBID|mg\r": "RXE||heparin|5\nBID|mg\r",
	} {
		if _, refusal := new(server).check([]byte(anOrder + stored)); refusal == nil || !strings.Contains(refusal.text, "line feed") {
			t.Errorf("%q is answered %v", stored, refusal)
		}
		if got := delivered(anOrder + stored); got != anOrder+want {
			t.Errorf("%q is delivered as %q", stored, got)
		}
	}
}

func TestAnIdentifierTypeChoosesAmongOneAuthoritysNumbers(t *testing.T) {
	const person, card = "80^^^NET^NI", "20^^^NET^MC"
	for _, c := range []struct{ field, authority, kind, key, why string }{
		{card + "~" + person, "NET", "NI", "80", ""},
		{card + "~" + person, "", "NI", "80", ""},
		{"7^^^NORTH^NI~" + person, "NET", "NI", "80", ""},
		{card, "NET", "NI", "", "whose type is NI"},
		{person + "~81^^^NET^NI", "NET", "NI", "", "more than one patient"},
		{card + "~" + person, "NET", "", "", "--identifier-type"},
		{card, "NET", "", "20", ""},
		{card + "~" + person, "", "", "20", ""},
	} {
		s := &server{Inbound: Inbound{Authority: c.authority, IdentifierType: c.kind}}
		o, refusal := s.check([]byte(strings.Replace(anOrder, "ann", c.field, 1)))
		if o.key != c.key || refusal != nil && !strings.Contains(refusal.text, c.why) {
			t.Errorf("%+v has the key %q: %v", c, o.key, refusal)
		}
	}
}

func encode(t *testing.T, charset encoding.Encoding, text string) string {
	t.Helper()
	encoded, err := charset.NewEncoder().String(text)
	check(t, err)
	return encoded
}

// awkwardName has a character for each delimiter whose byte the character set can use, and some that every set has.
func awkwardName(charset encoding.Encoding) string {
	name := ""
	for _, delimiter := range delimiters {
		for r := '\u4e00'; r < '\u9fa5'; r++ {
			if text, err := charset.NewEncoder().String(string(r)); err == nil && strings.ContainsRune(text, delimiter) {
				name += string(r)
				break
			}
		}
	}
	return name + "§x"
}

func TestDelimitersAreSoughtInCharacters(t *testing.T) {
	for declared, charset := range map[string]encoding.Encoding{
		"BIG-5": traditionalchinese.Big5, "GB 18030-2000": simplifiedchinese.GB18030, "GBK": simplifiedchinese.GBK,
		"Shift_JIS": japanese.ShiftJIS, "~ISO IR87||ISO 2022-1994": japanese.ISO2022JP, "UNICODE UTF-8": unicode.UTF8, "8859/1": charmap.ISO8859_1,
	} {
		name := encode(t, charset, awkwardName(charset))
		sent := strings.NewReplacer("NORTH", name, "|2.5", "|2.5||||||"+declared, "PID||", "PID|1|"+name, "|ann", "|7^^^"+name+"~ann^^^NET").Replace(anOrder)
		l := new(lateLog)
		s := l.bridge()
		s.Authority = "NET"
		ack, _ := s.answerFrame(t.Context(), slog.New(slog.DiscardHandler), []byte(sent))
		if !strings.Contains(ack, "|CPOE|"+name+"|") || !strings.Contains(ack, "|P|2.5||||||"+declared+"\rMSA|AA|17|") {
			t.Errorf("%s is answered %q", declared, ack)
		}
		if o, _ := s.check([]byte(sent)); o.key != "ann" || l.copies(sent) != 1 || delivered(sent) != sent {
			t.Errorf("%s has the key %q, and is delivered as %q", declared, o.key, delivered(sent))
		}
		batch := "BHS|^~\\&|CPOE|" + name + "|||||||night\r" + sent + "BTS|1\r"
		ack, _ = s.answerFrame(t.Context(), slog.New(slog.DiscardHandler), []byte(batch))
		if envelope := piece(ack, "\r", 0); !strings.Contains(envelope, "|CPOE|"+name+"|") || !strings.HasSuffix(envelope, "|night") {
			t.Errorf("a batch in %s is answered %q", declared, ack)
		}
	}
}

// Hospitals define characters of their own, which no decoder knows.
func TestTwoUnknownCharactersDoNotPassForAResend(t *testing.T) {
	sent := strings.Replace(anOrder, "|2.5", "|2.5||||||Shift_JIS", 1)
	s := new(lateLog).bridge()
	s.wants(t, sent+"NTE|\xf0\x7c\r", "AA")
	s.wants(t, sent+"NTE|\xf1\x7c\r", "AE")
}

func TestACharacterSetThatCannotBeReadIsNamed(t *testing.T) {
	unreadable := map[string]string{
		strings.Replace(anOrder, "NORTH", "\xb0|", 1): "MSH-18",
		anOrder + "NTE|\x1b$)C\x0e0|\x0f\r":           "|17|ISO 2022",
	}
	for _, charset := range wideCharsets {
		marked := encode(t, charset, strings.Replace(anOrder, "NORTH", "\u7c7c", 1))
		unreadable[marked] = "|17|the message is in UTF-16 or UTF-32"
		markBytes := len(encode(t, charset, "M")) / 2
		unreadable[marked[markBytes:]] = "|17|the message is in UTF-16 or UTF-32"
	}
	s := new(lateLog).bridge()
	for sent, why := range unreadable {
		ack, _ := s.answerFrame(t.Context(), slog.New(slog.DiscardHandler), []byte(sent))
		if !strings.Contains(ack, "\rMSA|AE|") || !strings.Contains(ack, why) {
			t.Errorf("%q is answered %q", sent, ack)
		}
	}
}

func FuzzMasksChangeNoByte(f *testing.F) {
	f.Add("\xb0||\x81\x30\x81|\x1b$BF|\x1b(B|\x1b||")
	f.Fuzz(func(t *testing.T, segment string) {
		for _, charset := range overlapping {
			if got := unmask(masked(segment, charset)); got != segment && !strings.Contains(segment, "\x1c") {
				t.Errorf("%v turns %q into %q", charset, segment, got)
			}
		}
	})
}
