package hl7

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
)

func TestAnyMessageNamesAUserThatALookupTakes(t *testing.T) {
	for orc, want := range map[string]string{
		"ORC|NW":                                        "HL7 sender CPOE at NORTH",
		"ORC|NW|||||||||n204^NURSE||d7^DOCTOR":          "n204, by HL7 sender CPOE at NORTH",
		"ORC|NW|||||||||||d7^DOCTOR":                    "d7, by HL7 sender CPOE at NORTH",
		"ORC|NW|||||||||m\xfc\tller":                    "m\ufffd\ufffdller, by HL7 sender CPOE at NORTH",
		"ORC|NW|||||||||" + strings.Repeat("é", 10_000): strings.Repeat("é", 127),
	} {
		got := recordable(message{`MSH|^~\&|CPOE|NORTH`, orc}.user())
		if err := api.CheckPurpose(got, "a purpose"); got != want || err != nil {
			t.Errorf("the user is %q, want %q: %v", got, want, err)
		}
	}
}
