package hl7

import (
	"strings"
	"testing"

	"example.com/kestrel/client"
)

func typedAll(specs ...string) (payloads []string) {
	for i, spec := range specs {
		payloads = append(payloads, typed(i, spec))
	}
	return payloads
}

func TestNoMessageEndsOrHidesItsOrdersNamesake(t *testing.T) {
	const (
		warfarin, aspirin = "RDE ORC|NW|7 / RXE||warfarin", "RDE ORC|NW|7 / RXE||aspirin"
		noAspirin         = "RDE ORC|CA|7 / RXE||aspirin"
		prescribed        = "ORM ORC|NW|7 / RXO|anticoagulant"
	)
	for _, c := range [][]string{
		{warfarin, aspirin, noAspirin, "RDE ORC|SC|7|||CA / RXE||aspirin", "active warfarin; cancelled aspirin"},
		{warfarin, aspirin, noAspirin, "RDE ORC|UC|7 / RXE||aspirin", "active warfarin; active aspirin"},
		{warfarin, aspirin, noAspirin, "RDE ORC|XO|7 / RXE||aspirin", "active warfarin; cancelled aspirin; unread 3"},
		{warfarin, aspirin, noAspirin, aspirin, "active warfarin; cancelled aspirin; active aspirin"},
		{warfarin, noAspirin, "active warfarin; unread 1"},
		{"RDE ORC|RE|7|||IP / RXE||warfarin / ORC|RE|7|||IP / RXE||aspirin", "active warfarin; active aspirin"},
		{prescribed, warfarin, "ORM ORC|DC|7 / RXO|anticoagulant", "stopped warfarin"},
		{prescribed, "RDE ORC|DC|7 / RXE||warfarin", "stopped anticoagulant"},
		{prescribed, "ORM ORC|DC|7", prescribed, warfarin, "ORM ORC|HD|7", "ORM ORC|DC|7 / RXO|anticoagulant", "stopped anticoagulant; stopped warfarin"},
		{prescribed, warfarin, "ORM ORC|DC|7", prescribed, "RDE ORC|RE|7 / RXE||warfarin|2", "stopped warfarin; active warfarin 2"},

		// The pharmacy repeats the end of an order whose number has been placed again.
		{prescribed, warfarin, "ORM ORC|DC|7", prescribed, "RDE ORC|DC|7", "stopped warfarin; active anticoagulant; unread 4"},
		{prescribed, warfarin, "ORM ORC|DC|7", prescribed, "RDE ORC|DC|7 / RXE||warfarin", "stopped warfarin; active anticoagulant; unread 4"},
		{prescribed, warfarin, "ORM ORC|DC|7", "ORM ORC|NW|7 / RXO|aspirin", "RDE ORC|DC|7 / RXE||warfarin", "stopped warfarin; active aspirin"},
		{prescribed, warfarin, "ORM ORC|DC|7", "ORM ORC|NW|7 / RXO|aspirin", "RDE ORC|DC|7 / RXE||aspirin", "stopped warfarin; stopped aspirin"},
		{prescribed, "RDE ORC|NW|7|90", "ORM ORC|DC|7", prescribed, "RDE ORC|DC|7|90", "stopped anticoagulant; active anticoagulant"},
		{prescribed, "RDE ORC|NW|7|90", "ORM ORC|DC|7", prescribed, "RDE ORC|DC|7|91", "stopped anticoagulant; stopped anticoagulant"},
		{prescribed, warfarin, "ORM ORC|DC|7", prescribed, "RDE ORC|RE|7|91", "RDE ORC|DC|7|91", "stopped warfarin; stopped anticoagulant"},
		{prescribed, warfarin, "ORM ORC|DC|7", prescribed, "RDE ORC|DC|7", "RDE ORC|DC|7", "stopped warfarin; stopped anticoagulant; unread 4"},
		{prescribed, warfarin, "ORM ORC|DC|7", prescribed, warfarin, "RDE ORC|DC|7", "stopped warfarin; stopped warfarin"},

		{warfarin, "RDE ORC|CH|7|1", "RDE ORC|DC|7", "RDE ORC|UD|7", "active warfarin; active"},
		{warfarin, "RDE ORC|CH|7|1", "RDE ORC|CA|7|1", "RDE ORC|DC|7", "RDE ORC|UD|7", "active warfarin; cancelled"},
		{warfarin, "RDE ORC|CH|7||||||7", "RDE ORC|SC|7|||CM|||7", "active warfarin; completed"},
	} {
		if got := chartOf(typedAll(c[:len(c)-1]...)...); got != c[len(c)-1] {
			t.Errorf("%q gives %q", c, got)
		}
	}
}

// answerToLast sends a bridge messages, of which it must take all but the last.
func answerToLast(t *testing.T, specs ...string) string {
	s, payloads := new(lateLog).bridge(), typedAll(specs...)
	for _, payload := range payloads[:len(payloads)-1] {
		s.wants(t, payload, "AA")
	}
	return s.statuses(t, payloads[len(payloads)-1])
}

func TestADigestKeepsTheTurnOfItsMessagesEnds(t *testing.T) {
	const placed, dispensed = "RDE ORC|NW|7", "RDS ORC|RE|7"
	for _, c := range [][]string{
		{placed, "RDE ORC|SC|7|||RP / ORC|RO|7", dispensed, "AA"},
		{placed, "RDE ORC|UC|7 / ORC|DC|7", dispensed, "AE"},
	} {
		if got := answerToLast(t, c[:len(c)-1]...); got != c[len(c)-1] {
			t.Errorf("%q gets %s", c, got)
		}
	}
}

func TestAnOldDigestMayHideThatAnOrderWasRevived(t *testing.T) {
	change, _ := new(server).check([]byte(strings.Replace(typed(3, "RDE ORC|XO|7"), "^^^NHS", "", 1)))
	for third, isEnded := range map[string]bool{"RDE ORC|UC|7": false, "RDE ORC|NW|8": true, "RAS ORC|RE|7": true} {
		var h history
		for i, payload := range typedAll("RDE ORC|NW|7", "RDE ORC|CA|7", third) {
			d := digestOf(split(payload))
			d.word = nil
			h.entries = append(h.entries, earlier{position: h.asOf.Position, origin: "north", digest: readDigest(d.stored())})
			h.asOf.Position = h.entries[i].position + 1
		}
		if end := h.endOf(change); (end != nil) != isEnded {
			t.Errorf("after %s the end is %v", third, end)
		}
	}
}

func TestALinkEndsNoOrderThatWasMovedToTheSurvivor(t *testing.T) {
	l := new(linkedLog)
	add := func(key, payload string) {
		l.entries[l.add("north", strings.Replace(payload, "ann", key, 1)).Position].Key = key
	}
	add("bob", typed(1, "RDE ORC|NW|7"))
	add("ann", typed(2, "RDE ORC|NW|7"))
	add("bob", typed(3, "RDE ORC|CA|7"))
	l.change("ann", "bob")
	l.chart.Links = []client.ChartLink{{Keys: [2]client.KeyHash(l.chart.Keys), Position: l.chart.Changed - 1}}
	l.bridge().wants(t, typed(4, "RDS ORC|RE|7"), "AA")
	add("bob", typed(5, "RDE ORC|DC|7"))
	l.bridge().wants(t, typed(6, "RDS ORC|RE|7"), "AE")
}
