package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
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
	if !bytes.Equal(data, written) && !reflect.DeepEqual(parse(data), parse(written)) {
		return fmt.Errorf("%w: a field is missing, unknown or misspelt", ErrMalformed)
	}
	return nil
}

// parse returns the plain value of JSON that is known to be valid.
func parse(data []byte) (v any) {
	d := json.NewDecoder(bytes.NewReader(data))
	d.UseNumber()
	_ = d.Decode(&v)
	return v
}
