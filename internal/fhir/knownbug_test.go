package fhir

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

// unless returns an error that quotes the answer, unless it has the status.
func (r reply) unless(status int) error {
	if r.Code == status {
		return nil
	}
	return fmt.Errorf("the answer is %d %.500s", r.Code, r.Body)
}

func TestKnownBugAResourcesIDHoldsItsPatientsIdentifier(t *testing.T) {
	var broken error
	location := new(fakeLog).bridge(t, "north").create(orderFor(`{"reference":"Patient/9434765919"}`)).is(201).Header().Get("Location")
	if strings.Contains(location, "9434765919") {
		broken = errors.New("the URL has the patient's identifier")
	}
	knownbug.Expect(t, broken, "the URL has")
}

func TestKnownBugOneWriterCanMakeAChartTooLarge(t *testing.T) {
	const room = 1000 // entries
	l := new(fakeLog)
	b := l.bridge(t, "north")
	// The cached size stands for the start of the flood, which would take the test over a gigabyte.
	b.charts.put(chartName{key: "ann", toJudge: true}, &chart{bytes: maxChartBytes - room*new(entry).size()})
	b.create(order("1")).is(201)
	for range room {
		l.add("south", "ann", "x")
	}
	knownbug.Expect(t, b.create(order("2")).unless(201), "MiB of entries")
}

func TestKnownBugAFHIROrderWaitsForTheArchive(t *testing.T) {
	l := new(fakeLog)
	l.bridge(t, "north").create(order("1")).is(201)
	l.awayTo = 1
	b := l.bridge(t, "north")
	b.create(orderFor(bob)).is(201)
	knownbug.Expect(t, b.create(order("2")).unless(201), "the answer is 503")
}

func TestKnownBugAnySystemRefusesASubjectWithTwoNames(t *testing.T) {
	subject := `{"reference":"Patient/77","identifier":{"system":"urn:nhs","value":"943"}}`
	knownbug.Expect(t, new(fakeLog).bridge(t, "north").create(orderFor(subject)).unless(201), "--system")
}

func TestKnownBugAScopedReadOfOnesOwnResourceCanNeedAUser(t *testing.T) {
	l := &fakeLog{scopedTo: "north"}
	l.add("south", "ann", hl7Order)
	b := l.bridge(t, "north")
	path := medicationRequest + "/" + b.create(order("1")).is(201).id()
	b.get(path, userHeader+": nurse").is(200)
	knownbug.Expect(t, b.get(path).unless(200), "the answer is 403")
}
