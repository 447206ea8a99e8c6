package textfile

import (
	"errors"
	"fmt"

	"github.com/BurntSushi/toml"
)

// DecodeTOML reads settings into v. An error of syntax gives only its place, since the text may be a file of secrets that was named by mistake.
func DecodeTOML(text []byte, v any) (toml.MetaData, error) {
	if bad, ok := errors.AsType[toml.ParseError](toml.Unmarshal(text, new(map[string]any))); ok {
		return toml.MetaData{}, fmt.Errorf("line %d is not valid TOML at column %d: put text in quotes, and give each setting and [section] once",
			bad.Position.Line, bad.Position.Col)
	}
	return toml.Decode(string(text), v)
}
