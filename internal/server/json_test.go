package server

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
)

func FuzzJSONErrorsNeverQuoteAPayload(f *testing.F) {
	f.Add(`"`, `"}`)
	f.Add(``, `}`)
	f.Add(`["`, `"]}`)
	f.Fuzz(func(t *testing.T, before, after string) {
		const secret = "warfarin 5 mg"
		err := jsonCodec("json").Unmarshal([]byte(`{"payload":`+before+secret+after), new(api.AppendRequest))
		if err != nil && strings.Contains(err.Error(), secret) {
			t.Error(err)
		}
	})
}

func TestAFailuresMessageIsCutBetweenCharacters(t *testing.T) {
	failure := api.FailureOf(wire(invalid("%s", strings.Repeat("é", 1<<20))))
	if n := len(failure.GetMessage()); n == 0 || n > 2*maxMessageBytes {
		t.Errorf("the message has %d bytes", n)
	}
}
