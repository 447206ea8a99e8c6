// Package r4 reads FHIR R4 resources in JSON, and checks them against the standard's definitions.
package r4

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth bounds the nesting of objects and arrays.
const maxDepth = 64

// An Object is a JSON object. Its values are Objects, []any, strings, bools, nil, and numbers as a [jsontext.Value]:
// in FHIR 5.0 is a more precise dose than 5, so a number keeps its digits.
type Object map[string]any

// Text returns a member that is a string, or "".
func (o Object) Text(name string) string {
	text, _ := o[name].(string)
	return text
}

// Child returns a member that is an object, or nil.
func (o Object) Child(name string) Object {
	child, _ := o[name].(Object)
	return child
}

// Children returns the objects in a member, whether or not it repeats.
func (o Object) Children(name string) (children []Object) {
	items, repeats := o[name].([]any)
	if !repeats {
		items = []any{o[name]}
	}
	for _, item := range items {
		if child, ok := item.(Object); ok {
			children = append(children, child)
		}
	}
	return children
}

// JSON returns the same bytes for equal objects. Besides what Parse makes, a value may be an int, a []string or a []Object.
func (o Object) JSON() []byte { return appendValue(nil, o) }

func appendValue(text []byte, value any) []byte {
	switch value := value.(type) {
	case string:
		text, _ = jsontext.AppendQuote(text, value) // it replaces invalid UTF-8
		return text
	case jsontext.Value:
		return append(text, value...)
	case bool, int:
		return fmt.Append(text, value)
	case nil:
		return append(text, "null"...)
	case Object:
		return appendMembers(text, value)
	case []any:
		return appendItems(text, value)
	case []string:
		return appendItems(text, value)
	case []Object:
		return appendItems(text, value)
	}
	panic(fmt.Sprintf("r4: an Object holds a %T", value))
}

func appendMembers(text []byte, object Object) []byte {
	names := slices.AppendSeq(make([]string, 0, len(object)), maps.Keys(object))
	slices.Sort(names)
	text = append(text, '{')
	for i, name := range names {
		if i > 0 {
			text = append(text, ',')
		}
		text, _ = jsontext.AppendQuote(text, name)
		text = appendValue(append(text, ':'), object[name])
	}
	return append(text, '}')
}

func appendItems[T any](text []byte, items []T) []byte {
	text = append(text, '[')
	for i, item := range items {
		if i > 0 {
			text = append(text, ',')
		}
		text = appendValue(text, item)
	}
	return append(text, ']')
}

// Parse reads one JSON object. It refuses invalid UTF-8, and a name that an object has twice.
func Parse(data []byte) (Object, error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data))
	value, err := parseValue(decoder)
	if errors.Is(err, io.EOF) {
		return nil, errors.New("it is empty")
	} else if err != nil {
		return nil, err
	}
	object, ok := value.(Object)
	if _, err := decoder.ReadToken(); !ok || !errors.Is(err, io.EOF) {
		return nil, errors.New("it must be one object, with nothing after it")
	}
	return object, nil
}

func parseValue(decoder *jsontext.Decoder) (any, error) {
	token, err := decoder.ReadToken()
	if err != nil {
		return nil, err
	} else if decoder.StackDepth() > maxDepth {
		return nil, fmt.Errorf("it is nested more than %d deep", maxDepth)
	}
	switch token.Kind() {
	case '"':
		return token.String(), nil
	case '0':
		return jsontext.Value(token.String()), nil
	case 't', 'f':
		return token.Bool(), nil
	case '{':
		return parseMembers(decoder)
	case '[':
		return parseItems(decoder)
	}
	return nil, nil
}

func parseMembers(decoder *jsontext.Decoder) (Object, error) {
	object := Object{}
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return object, err
		}
		name := token.String()
		if object[name], err = parseValue(decoder); err != nil {
			return nil, err
		}
	}
}

func parseItems(decoder *jsontext.Decoder) ([]any, error) {
	var items []any
	for decoder.PeekKind() != ']' {
		item, err := parseValue(decoder)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	_, err := decoder.ReadToken()
	return items, err
}
