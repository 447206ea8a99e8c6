package fhir

import (
	"strings"
	"testing"
)

func TestEachNameOfAPatientGivesTheHL7BridgesKey(t *testing.T) {
	const nhs, local = `{"system":"urn:nhs","value":"943"}`, `{"system":"urn:north","value":"77"}`
	shared := Patients{Systems: []string{"urn:oid:2.16", "urn:nhs"}}
	for _, c := range []struct {
		patients          Patients
		subject, key, why string
	}{
		{subject: `{"reference":"Patient/943"}`, key: "943"},
		{subject: `{"reference":"https://ehr.example/r4/Patient/943/_history/2"}`, key: "943"},
		{subject: `{"reference":"Patient/943","identifier":` + nhs + `}`, key: "943"},
		{subject: `{"identifier":{"value":"A&B.1/_%"}}`, key: `A\T\B.1/_%`},
		{subject: `{"reference":"Patient/` + strings.Repeat("x", maxKeyLetters) + `"}`, key: strings.Repeat("x", maxKeyLetters)},
		{subject: `{"reference":"Patient/` + strings.Repeat("x", maxKeyLetters+1) + `"}`, why: "must fit"},
		{subject: `{"reference":"Patient/77","identifier":` + nhs + `}`, why: "--system"},
		{subject: `{"identifier":{"value":"943 476"}}`, why: "no blank"},
		{subject: `{"display":"Ann"}`, why: "needs an identifier"},
		{subject: `{"reference":"Group/943"}`, why: "Patient/ID"},
		{subject: `{"type":"Group","identifier":` + nhs + `}`, why: "must be a Patient"},
		{shared, `{"reference":"Patient/77","identifier":` + nhs + `}`, "943", ""},
		{shared, `{"reference":"Patient?identifier=urn:oid:2.16|943"}`, "943", ""},
		{shared, `{"reference":"#p"},"contained":[{"resourceType":"Patient","id":"p","identifier":[` + local + "," + nhs + `]}]`, "943", ""},
		{shared, `{"reference":"Patient?identifier=urn:nhs|944","identifier":` + nhs + `}`, "", "more than one"},
		{shared, `{"identifier":` + local + `}`, "", "urn:nhs"},
		{shared, `{"reference":"Patient/77"}`, "", "--patient-ids"},
		{Patients{shared.Systems, true}, `{"reference":"Patient/943","identifier":` + local + `}`, "943", ""},
	} {
		l := new(fakeLog)
		b := l.bridge(t, "north")
		b.Patients = c.patients
		created := b.create(orderFor(c.subject))
		if c.key == "" {
			created.is(422, c.why, `"expression":["MedicationRequest.subject"]`)
			continue
		}
		b.get("MedicationRequest/"+created.is(201).id()).is(200, created.Body.String())
		if l.entries[0].Key != c.key {
			t.Errorf("%s has the key %q, want %q", c.subject, l.entries[0].Key, c.key)
		}
	}
}

func TestAContainedOrderMustShareANameWithItsResource(t *testing.T) {
	const south, bundled = "https://south.example/fhir/Patient/77", "urn:uuid:7f1b6c1e-0c1d-4b5e-9a57-3f6f0d2f9b11"
	for _, c := range []struct {
		reference, inner string
		status           int
	}{
		{south, `{"reference":"` + south + `"}`, 201},
		{south, `{"reference":"` + south + `/_history/2"}`, 201},
		{bundled, `{"reference":"` + bundled + `"}`, 201},
		{south, `{"reference":"https://north.example/fhir/Patient/5012","identifier":{"system":"urn:nhs","value":"ann"}}`, 201},
		{south, `{"reference":"` + south + `","identifier":{"system":"urn:nhs","value":"bob"}}`, 422},
		{south, `{"reference":"https://south.example/fhir/Patient/5012"}`, 422},
		{south, `{"reference":"https://north.example/fhir/Patient/5012"}`, 422},
		{south, `{"reference":"https://north.example/fhir/Patient/77"}`, 422},
		{south, `{"reference":"Patient/5012"}`, 422},
		{south, `{"identifier":{"system":"urn:north","value":"ann"}}`, 422},
	} {
		b := new(fakeLog).bridge(t, "south")
		b.Patients.Systems = []string{"urn:nhs"}
		b.create(orderFor(`{"reference":"` + c.reference + `","identifier":{"system":"urn:nhs","value":"ann"}},"contained":[` + orderFor(c.inner) + "]")).is(c.status)
	}
}
