package r4

import (
	"strings"
	"testing"
)

const order = `{"resourceType":"MedicationRequest","status":"active","intent":"order","subject":{"reference":"Patient/1"}`
const drug = `,"medicationCodeableConcept":{"text":"warfarin"}`

func TestValidate(t *testing.T) {
	narrative := func(inner string) string {
		return drug + `,"text":{"status":"generated","div":"<div xmlns='http://www.w3.org/1999/xhtml'>` + inner + `</div>"}`
	}
	for _, c := range []struct{ more, want string }{
		{narrative(`<a href='https://example.org/javascript:'>x</a><!-- a note -->`), ""},
		{narrative(`<a href=' Java&#9;Script:go()'>x</a>`), "no script"},
		{narrative(`<![CDATA[><script>go()</script>]]>`), "no script"},
		{narrative(`<!--><script>go()</script>-->`), "no script"},
		{drug, ""},
		{drug + `,"authoredOn":"2027","_status":{"extension":[{"url":"u","valueDecimal":1.0}]}`, ""},
		{drug + `,"instantiatesUri":["a",null],"_instantiatesUri":[null,{"id":"b"}]`, ""},
		{`,"medicationReference":{"reference":"#m"},"contained":[{"resourceType":"Medication","id":"m"}]`, ""},
		{narrative("<p>5 &lt; 6</p>"), ""},
		{"", "MedicationRequest must have medication[x]"},
		{drug + `,"medicationReference":{"reference":"m"}`, "only one medication[x]"},
		{drug + `,"dose":5`, `has no element "dose"`},
		{drug + `,"priority":"now"`, "MedicationRequest.priority must be one of routine,"},
		{drug + `,"authoredOn":"2027-02-30"`, "authoredOn must be a date"},
		{drug + `,"authoredOn":"2027-02-03T10:00:00"`, "a zone"},
		{drug + `,"note":{"text":"x"}`, "note must be an array"},
		{drug + `,"note":[null]`, "note[0] must be an object"},
		{drug + `,"note":[{"text":""}]`, "note[0].text must be a string"},
		{drug + `,"dosageInstruction":[{"doseAndRate":[{"doseQuantity":{"value":"5"}}]}]`, "doseAndRate[0].doseQuantity.value must be a number"},
		{drug + `,"dosageInstruction":[{"timing":{"repeat":{"frequency":0}}}]`, "frequency must be a whole number from 1"},
		{drug + `,"extension":[{"url":"u"}]`, "either a value or extensions"},
		{drug + `,"contained":[{"resourceType":"Coding"}]`, "contained[0] has no resourceType"},
		{narrative("<script/>"), "no script"},
		{narrative("<p onclick='x'/>"), "no script"},
	} {
		resource, err := Parse([]byte(order + c.more + "}"))
		if err != nil {
			t.Fatal(c.more, err)
		}
		got := ""
		if fault := Validate(resource); fault != nil {
			got = fault.Path + " " + fault.Rule
		}
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: got %q, want %q", c.more, got, c.want)
		}
	}
}

func TestParseRefusesWhatReadersWouldDifferOn(t *testing.T) {
	deep := strings.Repeat(`{"a":`, maxDepth+1) + "1" + strings.Repeat("}", maxDepth+1)
	for _, text := range []string{``, `[]`, `{}{}`, `{"a":1,"a":2}`, `{"a":[1`, "{\"a\":\"\xe9\"}", `{"a":"\ud800"}`, deep} {
		if _, err := Parse([]byte(text)); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestJSONKeepsDigitsAndHasOneForm(t *testing.T) {
	object, err := Parse([]byte(`{ "b": [5.0, 12345678901234567890.10], "a": "\u00e9<" }`))
	if want := `{"a":"é<","b":[5.0,12345678901234567890.10]}`; err != nil || string(object.JSON()) != want {
		t.Errorf("got %s, %v", object.JSON(), err)
	}
}

func FuzzValidate(f *testing.F) {
	f.Add([]byte(order + drug + `,"contained":[{"resourceType":"Patient","name":[{"given":["a",null]}]}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		object, err := Parse(data)
		if err != nil {
			return
		}
		again, err := Parse(object.JSON())
		if err != nil || (Validate(object) == nil) != (Validate(again) == nil) {
			t.Fatalf("it changed when it was written: %v", err)
		}
	})
}
