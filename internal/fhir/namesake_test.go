package fhir

import (
	"net/http"
	"strings"
	"testing"

	"example.com/kestrel/client"
)

func TestALinkEndsAndHidesNoOrder(t *testing.T) {
	const placed, stopped = "ORC|NW|7\rRXE||warfarin\r", "ORC|DC|7\r"
	for _, c := range []struct {
		steps          []string // a key, a blank and segments; or a link
		active, unread int
	}{
		{[]string{"bob " + placed, "ann " + placed, "bob " + stopped, "link"}, 1, 0},
		{[]string{"ann " + placed, "bob " + stopped, "link"}, 1, 1},
		{[]string{"ann " + placed, "bob ORC|XO|7\rRXE||aspirin\r", "link"}, 2, 0},
		{[]string{"bob " + placed, "link", "ann " + placed, "ann " + stopped}, 0, 0},
	} {
		l := new(fakeLog)
		for _, step := range c.steps {
			if key, segments, isMessage := strings.Cut(step, " "); isMessage {
				l.add("south", key, strings.Replace(hl7Order, "ann", key, 1)+segments)
			} else {
				l.link("ann", "bob")
				l.chart.Links = []client.ChartLink{{Keys: [2]client.KeyHash(l.chart.Keys), Position: l.chart.Changed - 2}}
			}
		}
		count := map[string]int{}
		for _, resource := range l.bridge(t, "north").get(annsOrders).matches() {
			count[resource.Text("status")]++
		}
		if count["active"] != c.active || count["unknown"] != c.unread {
			t.Errorf("%q gives %v", c.steps, count)
		}
	}
}

func TestALaterHL7OrderKeepsNoResourceFromBeingCancelled(t *testing.T) {
	l := new(fakeLog)
	b, path := l.bridge(t, "north"), medicationRequest+"?identifier=7"
	b.do(http.MethodPut, path, order("7")).is(201)
	l.add("south", "ann", hl7Warfarin)
	b.do(http.MethodPut, path, strings.Replace(order("7"), "active", "cancelled", 1)).is(200, "cancelled")
}

func TestADispenseGoesByItsReferenceBeforeItsIdentifier(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	for _, message := range []string{hl7Warfarin, hl7Order + "ORC|DC|7\r", hl7Warfarin} {
		l.add("south", "ann", message)
	}
	for id, want := range map[string]int{b.get(annsOrders + "&status=active").matches()[0].Text("id"): 201, "of-another-server": 409} {
		body := strings.Replace(dispenseOf(id, "completed"), `[{`, `[{"identifier":{"system":"urn:kestrel:hl7:south","value":"7"},`, 1)
		b.do(http.MethodPost, medicationDispense, body).is(want)
	}
}
