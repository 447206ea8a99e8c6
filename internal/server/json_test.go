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
