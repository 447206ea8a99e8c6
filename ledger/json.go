package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"unicode/utf8"
)

// unmarshalExactly accepts only what v would be written as, up to spacing, order
// and escapes. encoding/json alone would let a file show one "payload" to a
// person and have another, spelt "Payload", verified.
func unmarshalExactly(data []byte, v any) error {
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	written, err := json.Marshal(v)
	if err != nil {
		return err
	}
	switch {
	case bytes.Equal(data, written):
	case !utf8.Valid(data) || slices.ContainsFunc(escape.FindAll(data, -1), halfSurrogate):
		// encoding/json would read either as U+FFFD.
		return fmt.Errorf("%w: the text is not UTF-8, or escapes half a surrogate pair", ErrMalformed)
	case !reflect.DeepEqual(parse(data), parse(written)):
		return fmt.Errorf("%w: a field is missing, unknown or misspelt", ErrMalformed)
	}
	return nil
}

// escape matches a surrogate pair, half of one, or the first two bytes of any other escape.
var escape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]..|\\.`)

func halfSurrogate(escape []byte) bool { return len(escape) == len(`\ud800`) }

// parse returns the plain value of JSON that is known to be valid.
func parse(data []byte) (v any) {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	_ = d.Decode(&v)
	return v
}
