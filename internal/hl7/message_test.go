package hl7

import (
	"strings"
	"testing"

	"example.com/kestrel/client"
)

func entryOf(payload string) *client.Entry {
	e := new(client.Entry)
	e.Origin = "north"
	e.Payload = []byte(payload)
	return e
}

func TestWhatIsAcceptedIsDeliveredWhole(t *testing.T) {
	d := &delivery{Outbound: Outbound{Annotate: true}}
	for segment, accepted := range map[string]bool{
		"RXE||methotrexate|Take once\na WEEK, not daily|4": true,
		"RXE||methotrexate|Take once a week\n":             true,
		"RXE||methotrexate|Follow protocol\nZKR-7|4":       false,
		"RXE||methotrexate|4\rZKR|forged\n0":               false,
	} {
		payload := anOrder + segment + "\r"
		_, refusal := new(server).check([]byte(payload))
		text, _ := d.choose(entryOf(payload))
		if (refusal == nil) != accepted || accepted && !strings.Contains(text, "\r"+segment+"\rZKR|") {
			t.Errorf("%q is refused with %v, or else delivered as %q", segment, refusal, text)
		}
	}
}

// The bridge refuses such a message, but any writer can append it.
func TestALineThatMayBeAFieldsTextIsNeitherCutNorAPlace(t *testing.T) {
	d := &delivery{Outbound: Outbound{Annotate: true}}
	for _, segment := range []string{"RXE||methotrexate|Follow protocol\nZKR-7|4", "RXE||methotrexate|4\rZKR|forged\n0"} {
		text, _ := d.choose(entryOf(anOrder + segment + "\r"))
		unescaped := strings.ReplaceAll(text, `\X5A\`, "Z")
		if strings.Count(text, "ZKR") != 1 || !strings.Contains(unescaped, "\r"+segment+"\rZKR|") {
			t.Errorf("%q is delivered as %q", segment, text)
		}
	}
}

func TestAMalformedConditionIsNotAPlainOrder(t *testing.T) {
	for _, segment := range []string{"ZKC", "ZKC|", `ZKC|""`, "ZKC||5", " ZKC|5", "\ufeffZKC|5", "zkc|5", "ZKC |5", "ZKC^5", "ZKC5", "ZKC|H", "ZKC|5-1", "ZKC|H5-", "ZKC|5\rZKC|6"} {
		if o, refusal := new(server).check([]byte(anOrder + segment + "\r")); refusal == nil {
			t.Errorf("%q is taken, with the condition %v", segment, o.since)
		}
	}
}

func TestAPatientHasOnlyOneKey(t *testing.T) {
	for id, taken := range map[string]bool{
		"9434765919": true, "AB-12/u": true, `A\T\B`: true,
		"9434765919 ": false, " 9434765919": false, "943 476 5919": false, "9434765919\u00a0": false, "\ufeff9434765919": false, "9434765919\t": false,
		`\X39\434765919`: false, `\H\9434765919\N\`: false, `A\B`: false, "9434765919&": false,
		"9434765919\ufe0f": false, "9434765919\u3164": false, "9434765919\u2800": false, "AB-12/u\u0308": false, "AB-12/ü": false,
	} {
		if key, err := (message{"PID|1||" + id + "^^^NHS"}).patient("NHS", ""); (err == nil) != taken || taken && key != id {
			t.Errorf("%q has the key %q: %v", id, key, err)
		}
	}
}

func TestATypeChoosesItsMessagesHoweverMuchOfItIsGiven(t *testing.T) {
	for text, want := range map[string]bool{"RDE": true, "RDE^O11": true, "RDE^O11^RDE_O11": true, "RDE^O25": false, "RDS": false} {
		d := &delivery{Outbound: Outbound{Types: []string{text}}}
		if _, wanted := d.choose(entryOf(anOrder)); wanted != want || !ValidType(text) {
			t.Errorf("--type %s chooses RDE^O11: %v", text, wanted)
		}
	}
}
