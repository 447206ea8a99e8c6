package hl7

import (
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/ledger"
)

// typed takes a message's type, a blank, and its segments with slashes between them.
func typed(id int, spec string) string {
	kind, segments, _ := strings.Cut(spec, " ")
	return fmt.Sprintf("MSH|^~\\&|CPOE|NORTH|||20270104||%s|%d|P|2.5\rPID|||ann^^^NHS\r%s\r", kind, id, strings.ReplaceAll(segments, " / ", "\r"))
}

func chartOf(payloads ...string) string {
	var book orders.Book
	for i, payload := range payloads {
		from := &orders.Source{Position: ledger.Position(i), Hospital: "north"}
		statements, unread := Read("ann", []byte(payload))
		book.Add(from, client.KeyHash{}, statements)
		if unread != "" {
			book.AddUnread(from, unread)
		}
	}
	var lines []string
	for _, o := range book.Orders {
		lines = append(lines, join(" ", string(o.Status), o.Drug.Text, o.Dosage.Text))
	}
	for _, u := range book.Unread {
		lines = append(lines, fmt.Sprint("unread ", u.Position))
	}
	return strings.Join(lines, "; ")
}

func TestMessagesMakeAChart(t *testing.T) {
	const warfarin = "RDE ORC|NW|7 / RXE||warfarin|5||mg"
	for _, c := range [][]string{
		{warfarin, "active warfarin 5 mg"},
		{warfarin, "RDE ORC|XO|7 / RXE||warfarin|2||mg", "active warfarin 2 mg"},
		{warfarin, "RDE ORC|XO|7 / TQ1|1||BID", "active warfarin BID"},
		{warfarin, "RDE ORC|HD|7", "RDE ORC|XO|7", "on-hold warfarin 5 mg"},
		{warfarin, "RDE ORC|HD|7", "RDE ORC|RL|7", "active warfarin 5 mg"},
		{warfarin, "ORM ORC|CA|7|||IP", "cancelled warfarin 5 mg"},
		{warfarin, "RDE ORC|SC|7|||CM", "completed warfarin 5 mg"},
		{warfarin, "RDE ORC|DC|7", "RDE ORC|UD|7", "active warfarin 5 mg"},
		{warfarin, "RDE ORC|RP|7 / ORC|RO|8 / RXE||apixaban", "stopped warfarin 5 mg; active apixaban"},
		{warfarin, "RDE ORC|CA|7", warfarin, "cancelled warfarin 5 mg; active warfarin 5 mg"},
		{warfarin, "RDE ORC|CA|7", warfarin, "RDE ORC|DC|7", "cancelled warfarin 5 mg; stopped warfarin 5 mg"},
		{warfarin, "RDE ORC|CA|7", "RDE ORC|XO|7 / RXE||warfarin|9||mg", "cancelled warfarin 5 mg; unread 2"},
		{warfarin, "RDS ORC|CA|7", "RGV ORC|CA|7", "RAS ORC|DC|7", "RDS ORC|RE|7|||CM", "active warfarin 5 mg"},
		{warfarin, "RDE ORC|CA", "RDE ORC|ZZ|7", "active warfarin 5 mg; unread 1; unread 2"},
		{"ORM ORC|NW|7 / RXO|anticoagulant", "RDE ORC|NW|7|91 / RXE||warfarin", "RDE ORC|DC||91", "stopped warfarin"},
		{warfarin, "RDE ORC|NW|7 / RXE||aspirin", "RDE ORC|CA|7", "active warfarin 5 mg; active aspirin; unread 2"},
		{warfarin, "RDE ORC|NW|7 / RXE||aspirin", "RDE ORC|CA|7 / RXE||aspirin", "active warfarin 5 mg; cancelled aspirin"},
		{warfarin, "RDE ORC|CH|7|1", "RDE ORC|CA|7|1", "RDE ORC|CA|7|1", "active warfarin 5 mg; cancelled"},
		{warfarin, "RDE ORC|CH|7|1", "RDE ORC|CA|7", "cancelled warfarin 5 mg; cancelled"},
		{"RDE ORC|NW|7^WARD / RXE||warfarin", "RDE ORC|CA|7^ICU", "active warfarin; cancelled"},
		{"RDE RXE||warfarin", "RAS RXA|0|1|||heparin", "RAS RXA|0|2|||heparin", "active warfarin; unknown heparin"},
		{"RDE ORC|NW|7 / RXE||warfarin / RXE||aspirin", "active warfarin; unread 0"},
		{"RDE NTE|1||stop the warfarin", "ADT ORC|CA|7", "RDE PID|||bob / ORC|NW|7", "unread 0; unread 1; unread 2"},
		{"RDE ORC|NW|7 / RXO|saline|1||L / RXR|PO / RXE||^saline|500||mL / TQ1|1|2|Q8H / RXR|IV / RXC|A|^heparin|25000|U",
			"active saline with heparin 25000 U 500 mL, IV, quantity 2 Q8H"},
		{"RDE ORC|NW|7 / RXE||saline / RXC|A|heparin", "RDE ORC|XO|7 / RXE||saline / RXC|A|insulin", "active saline with insulin"},
		{"ORM ORC|NW / OBR|1|7||^X-ray", "ORM ORC|HD|7", "on-hold the service X-ray"},
		{`RDE ORC|NW|7 / RXE|^BID^D3|1^salt \T\ water|1|2|g`, "active salt & water 1 to 2 g, BID for D3"},
	} {
		var payloads []string
		for i, spec := range c[:len(c)-1] {
			payloads = append(payloads, typed(i, spec))
		}
		if got := chartOf(payloads...); got != c[len(c)-1] {
			t.Errorf("%q gives %q", c, got)
		}
	}
}

func TestADrugIsReadInItsCharacterSet(t *testing.T) {
	for charset, c := range map[string][2]string{
		"": {"µg", "µg"}, "8859/1": {"\xb5g", "µg"}, "ASCII": {"\xb5g", "\ufffdg"}, "BIG-5": {"\xb0|", "院"}, "UNICODE UTF-8": {"µg", "µg"},
	} {
		payload := strings.Replace(typed(1, "RDE ORC|NW|7 / RXE||x|5||"+c[0]), "|2.5", "|2.5||||||"+charset, 1)
		for _, payload := range []string{payload, strings.ReplaceAll(payload, "\r", "\n"), strings.ReplaceAll(payload, "\r", " \r\n")} {
			if got := chartOf(payload); got != "active x 5 "+c[1] || !strings.Contains(Text([]byte(payload)), c[1]) {
				t.Errorf("%q gives %q", payload, got)
			}
		}
	}
}

func TestADispenseOrChangeOfAnEndedOrderIsRefused(t *testing.T) {
	const placed, cancelled, dispensed = "RDE ORC|NW|7", "RDE ORC|CA|7", "RDS ORC|RE|7"
	for _, c := range [][]string{
		{placed, dispensed, "AA"},
		{placed, cancelled, dispensed, "AE"},
		{placed, cancelled, "RDE ORC|XO|7", "AE"},
		{placed, cancelled, "ORM ORC|RL|7", "AE"},
		{placed, cancelled, "RDE ORC|XO|7 / ZKC|2", "AE"},
		{placed, cancelled, dispensed + " / ZKC|2", "AA"},
		{placed, cancelled, "RDS ORC|CA|7", "AA"},
		{placed, cancelled, "RAS ORC|RE|7", "AA"},
		{placed, cancelled, "RDS ORC|RE|8", "AA"},
		{placed, cancelled, "RDE ORC|XO|7|||DC", "AA"},
		{placed, cancelled, placed, dispensed, "AA"},
		{placed, cancelled, "RDE ORC|UC|7", dispensed, "AA"},
		{placed, "RDE ORC|SC|7|||DC", dispensed, "AE"},
		{placed, "RGV ORC|CA|7", "RDS ORC|CA|7", dispensed, "AA"},
		{placed, "RDE ORC|CH|7|1", "RDE ORC|CA|7|1", dispensed, "AA"},
		{placed, "RDE ORC|CH|7|1", "RDE ORC|CA|7|1", "RDS ORC|RE|7|1", "AE"},
		{placed, "RDE ORC|XO|7|91", "RDE ORC|DC||91", dispensed, "AE"},
	} {
		for _, byDigests := range []bool{false, true} {
			l := new(lateLog)
			s, last := l.bridge(), len(c)-2
			for i, spec := range c[:last] {
				s.wants(t, typed(i, spec), "AA")
			}
			if byDigests {
				l.digestedTo, l.archivedTo, s = ledger.Position(last), ledger.Position(last), l.bridge()
			}
			if got := s.statuses(t, typed(last, c[last])); got != c[last+1] {
				t.Errorf("%q gets %s; by digests: %v", c, got, byDigests)
			}
		}
	}
}

func TestARefusedDispenseStaysOutOnceItsNumberIsPlacedAgain(t *testing.T) {
	l := new(lateLog)
	s, refused := l.bridge(), typed(3, "RDS ORC|RE|7")
	s.wants(t, typed(1, "RDE ORC|NW|7"), "AA")
	s.wants(t, typed(2, "RDE ORC|CA|7"), "AA")
	s.wants(t, refused, "AE")
	l.bridge().wants(t, refused, "AE")
	s.wants(t, typed(4, "RDE ORC|NW|7"), "AA")
	s.wants(t, refused, "AR")
	l.bridge().wants(t, refused, "AR")
	s.wants(t, typed(5, "RDS ORC|RE|7"), "AA")
}

func FuzzEveryMessageShowsInItsChart(f *testing.F) {
	f.Add("RDE ORC|NW|7 / RXE|1^BID|a^b|1|2|mg / TQ1|1|2^x|a~b", "RDS ORC|CA|7 / RXD|1|a")
	f.Add("ORM ORC / OBR|1|7", "RAS ORC|")
	f.Fuzz(func(t *testing.T, first, second string) {
		a, b := typed(1, first), typed(2, second)
		if IsMessage([]byte(a)) && IsMessage([]byte(b)) && (chartOf(a) == "" || chartOf(a, b) == "") {
			t.Error("the chart is empty")
		}
	})
}
