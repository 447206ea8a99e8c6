package fhir

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/fhir/r4"
)

const (
	hl7Warfarin  = hl7Order + "ORC|NW|7\rRXE||11289^warfarin^RXNORM|5.0||mg\r"
	annsOrders   = medicationRequest + "?patient=ann"
	unlessOrder7 = "If-None-Exist: identifier=urn:kestrel:hl7:south|7"
)

// matches returns a search's resources, which must be valid.
func (r reply) matches() (found []r4.Object) {
	r.t.Helper()
	for _, item := range r.is(200).json().Children("entry") {
		if resource := item.Child("resource"); item.Child("search").Text("mode") == "match" {
			if fault := r4.Validate(resource); fault != nil {
				r.t.Fatalf("%v in %s", fault, resource.JSON())
			}
			found = append(found, resource)
		}
	}
	return found
}

func dispenseOf(id, status string) string {
	return `{"resourceType":"MedicationDispense","status":"` + status + `","medicationCodeableConcept":{"text":"x"},"subject":` + ann +
		`,"authorizingPrescription":[{"reference":"MedicationRequest/` + id + `"}]}`
}

func TestAPlainSearchShowsHL7Orders(t *testing.T) {
	l := new(fakeLog)
	l.add("south", "ann", hl7Warfarin)
	b := l.bridge(t, "north")
	found := b.get(annsOrders+"&status=active&intent=order&code=http://www.nlm.nih.gov/research/umls/rxnorm|11289").
		is(200, `"total":1`, `"value":5.0`, `ORC|NW|7\rRXE|`, `"url":"position","valueString":"0"`, `"warning"`, "HL7v2 messages")
	id := found.matches()[0].Text("id")
	read := b.get(medicationRequest+"/"+id).is(200, `"status":"active"`)
	b.get(annsOrders+"&code=aspirin").is(200, `"total":0`, "HL7v2 messages")

	l.add("south", "ann", strings.Replace(hl7Order, "RDE", "RDS", 1)+"ORC|RE|7\rRXD|1|^warfarin||28|tablets\r")
	b.get(medicationDispense+"?prescription="+id).is(200, `"total":1`, `"unit":"tablets","value":28`).matches()
	l.add("east", "ann", hl7Order+"ORC|DC|7\r") // its own order 7
	b.get(annsOrders+"&status=active").is(200, `"total":1`)
	l.add("south", "ann", hl7Order+"ORC|DC|7\r")
	b.get(annsOrders+"&status=active").is(200, `"total":0`)
	l.bridge(t, "east").get(medicationRequest+"/"+id, "If-None-Match: "+read.Header().Get("ETag")).is(200, `"status":"stopped"`, "ORC|NW|7", "ORC|DC|7")
	b.create(order("1"), found.ifMatch()).is(412)
}

func TestAnUnreadEntryIsInEveryAnswer(t *testing.T) {
	for _, payload := range []string{"", "warfarin \x00\xff", hl7Order, hl7Order + "ORC|CA\r", strings.Repeat("é", 1<<19-1)} {
		l := new(fakeLog)
		l.add("south", "ann", payload)
		b := l.bridge(t, "north")
		for _, search := range []string{annsOrders, annsOrders + "&status=active&code=aspirin", medicationDispense + "?patient=ann&status=completed"} {
			found := b.get(search).is(200, `"total":1`, "UNREAD ENTRY", "cannot be read").matches()[0]
			b.get(found.Text("resourceType")+"/"+found.Text("id")).is(200, "UNREAD ENTRY")
		}
		for _, more := range []string{"&status=cancelled", "&identifier=1", "&partial=true"} {
			b.get(annsOrders+more).is(200, `"total":0`, "cannot be read", "position 0 from south")
		}
		if chart := ChartOf(&client.History{Entries: l.entries, AsOf: b.charts.get(chartName{key: "ann"}).asOf}); len(chart.Unread) != 1 {
			t.Errorf("the chart is %+v", chart)
		}
	}
}

func TestPagesPartOneMessagesOrders(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	b.create(order("1")).is(201)
	l.add("south", "ann", hl7Order+"ORC|NW|1\rORC|NW|2\rORC|NW|3\rORC|NW|4\rORC|NW|5\r")
	b.create(order("2")).is(201)
	for _, sort := range []string{"_lastUpdated", "-_lastUpdated"} {
		var ids []string
		page := b.get(annsOrders + "&_count=2&_sort=" + sort)
		for ; len(ids) < 20; page = l.bridge(t, "east").get(page.next()) {
			for _, resource := range page.is(200, "HL7v2 messages").matches() {
				ids = append(ids, resource.Text("id"))
			}
			if len(page.json().Children("link")) == 1 {
				break
			}
		}
		if slices.Sort(ids); len(ids) != 7 || len(slices.Compact(ids)) != 7 {
			t.Errorf("the pages have %q", ids)
		}
	}
}

func TestCriteriaMatchAnHL7Order(t *testing.T) {
	l := new(fakeLog)
	l.add("south", "ann", hl7Warfarin)
	b := l.bridge(t, "north")
	same := strings.Replace(order("7"), "urn:orders", "urn:kestrel:hl7:south", 1)
	found := b.create(same, unlessOrder7).is(200, "ORC|NW|7")
	b.get(found.Header().Get("Location")).is(200, "ORC|NW|7")
	b.create(same, unlessOrder7, `If-Match: W/"chart-0"`).is(412)
	b.do(http.MethodPut, medicationRequest+"?identifier=urn:kestrel:hl7:south|7", same).is(409, "by HL7")
	b.update(found.id(), "cancelled").is(409, "by HL7")
	b.create(order("7"), "If-None-Exist: identifier=7").is(412, "system")
	l.has(t, 1)
	b.create(order("7"), "If-None-Exist: identifier=urn:orders|7").is(201)

	l.scopedTo = "east"
	l.bridge(t, "east").create(same, unlessOrder7).is(403, userHeader)
	l.bridge(t, "east").create(same, unlessOrder7, userHeader+": nurse").is(200, "ORC|NW|7")
}

func TestADispenseOfAnEndedOrderIsRefused(t *testing.T) {
	l := new(fakeLog)
	b := l.bridge(t, "north")
	l.add("south", "ann", hl7Warfarin)
	translated, own := b.get(annsOrders).matches()[0].Text("id"), b.create(order("1")).id()
	post := func(body string, headers ...string) reply {
		return b.do(http.MethodPost, medicationDispense, body, headers...)
	}
	put := func(id, body string) reply { return b.do(http.MethodPut, medicationDispense+"/"+id, withID(id, body)) }
	handed, prepared := post(dispenseOf(own, "completed"), keyA).is(201).id(), post(dispenseOf(own, "preparation")).is(201).id()
	post(dispenseOf(translated, "completed")).is(201)

	b.update(own, "cancelled").is(200)
	l.add("south", "ann", hl7Order+"ORC|DC|7\r")
	for _, id := range []string{own, translated} {
		post(dispenseOf(id, "in-progress")).is(409, "cancelled or ended")
		post(dispenseOf(id, "declined")).is(201)
		post(dispenseOf(id, "in-progress"), b.get(annsOrders).ifMatch()).is(201)
	}
	byIdentifier := strings.Replace(dispenseOf("", "completed"), `"reference":"MedicationRequest/"`, `"identifier":{"system":"urn:orders","value":"1"}`, 1)
	post(byIdentifier).is(409, "cancelled or ended")
	post(dispenseOf(own, "completed"), keyA).is(200)
	put(prepared, dispenseOf(own, "completed")).is(409, "cancelled or ended")
	put(prepared, dispenseOf(own, "cancelled")).is(200)
	put(handed, strings.Replace(dispenseOf(own, "completed"), `"x"`, `"y"`, 1)).is(200)

	b.update(own, "active", b.get(annsOrders).ifMatch()).is(200)
	post(byIdentifier).is(409) // or a copy would land after its refusal
}

func BenchmarkSearchOfHL7Orders(b *testing.B) {
	for _, messages := range []int{10, 10_000} {
		b.Run(fmt.Sprint(messages), func(b *testing.B) {
			l := new(fakeLog)
			for i := range messages {
				l.add("south", "ann", strings.Replace(hl7Warfarin, "NW|7", fmt.Sprint([]string{"NW|", "DC|"}[i%2], i/2), 1))
			}
			bridge := l.bridge(new(testing.T), "north")
			for b.Loop() {
				if answer := bridge.get(annsOrders); answer.Code != http.StatusOK {
					b.Fatal(answer.Body)
				}
			}
		})
	}
}

func TestAChangeOfAnotherHospitalsOrderKeepsItsUser(t *testing.T) {
	l := new(fakeLog)
	north, south := l.bridge(t, "north"), l.bridge(t, "south")
	id := north.create(order("1")).id()
	const named = `{"display":"Dr  \"A\"","system":"urn:kestrel:user"}`
	south.update(id, "on-hold").is(403, userHeader)
	for range 2 {
		south.update(id, "on-hold", userHeader+`: Dr  "A"`).is(200, named)
	}
	l.has(t, 2)
	read := l.bridge(t, "east").get(medicationRequest+"/"+id).is(200, named)
	l.bridge(t, "east").get(annsOrders).matches()
	own := north.do(http.MethodPut, medicationRequest+"/"+id, strings.Replace(read.Body.String(), "on-hold", "active", 1), userHeader+": dr-b").is(200)
	if strings.Contains(own.Body.String(), userTag) {
		t.Errorf("the hospital's own change names a user: %s", own.Body)
	}
}
