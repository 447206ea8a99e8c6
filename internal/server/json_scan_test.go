package server

import "testing"

func TestAStringEndsAtItsFirstUnescapedQuote(t *testing.T) {
	for text, want := range map[string]int{`"",""`: 1, `"a\"b",""`: 5, `"\\",""`: 3, `"\\\"\"",""`: 7, `"a\"`: 4, `"`: 1} {
		if got := endOfString([]byte(text), 0); got != want {
			t.Errorf("%s ends at %d, want %d", text, got, want)
		}
	}
}

func TestOnlyANullAfterAColonCostsASecondParse(t *testing.T) {
	for text, want := range map[string]bool{`{"payload":"null"}`: false, `{"key":"null","a":null}`: true, "{\"a\":\r\n\t null}": true} {
		if got := mayHaveNull([]byte(text)); got != want {
			t.Errorf("%s: got %t", text, got)
		}
	}
}
