package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

// A jsonCodec differs from the usual one in four ways. It writes zeros, so that
// position 0 is there to be read. It refuses unknown fields, so that a misspelt
// "fresh" is not a stale read. It refuses a null mark, so that a missing value
// is not a plain append. And its errors never quote a value, which may be a payload.
type jsonCodec string

// jsonFault matches the place of a fault, and then its field if it names one.
var jsonFault = regexp.MustCompile(`\(line \d+:\d+\)(: unknown field "\w{1,32}"|: invalid value for \w+ field \w+)?`)

var protoJSON = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	if page, ok := message.(*api.ReadResponse); ok && len(page.GetEntries()) > 0 {
		return marshalPage(page)
	}
	data, err := protoJSON.Marshal(message.(proto.Message))
	return append(data, '\n'), err
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if len(data) == 0 {
		return nil
	}
	if most := maxFields(message); bytes.Count(data, []byte{','}) >= most && countElements(data) > most {
		return errFields
	}
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return fmt.Errorf("want a JSON object of the request's fields, with bytes in base64 %s", jsonFault.FindString(err.Error()))
	}
	switch request := message.(type) {
	case *api.AppendRequest:
		return emptyNullMarks(data, request)
	case *api.AppendBatchRequest:
		return emptyNullMarks(data, request.Entries...)
	}
	return nil
}

// countElements counts the elements of a text's lists, and one for each empty list. A request's lists are all at its top level.
func countElements(text []byte) (elements int) {
	const listDepth = 2
	depth := 0
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"':
			i = endOfString(text, i)
		case c == '{':
			depth++
		case c == '[':
			depth++
			elements++
		case c == '}', c == ']':
			depth--
		case c == ',' && depth == listDepth:
			elements++
		}
	}
	return elements
}

// endOfString returns the index of the quote that closes the one at start, or else the text's length.
func endOfString(text []byte, start int) int {
	for at := start + 1; ; at++ {
		n := bytes.IndexByte(text[at:], '"')
		if n < 0 {
			return len(text)
		}
		backslashes := n - len(bytes.TrimRight(text[at:at+n], `\`))
		at += n
		if backslashes%2 == 0 {
			return at
		}
	}
}

// mayHaveNull reports whether the word follows a colon anywhere. By itself it is in one megabyte of base64 in sixteen.
func mayHaveNull(text []byte) bool {
	for before := range bytes.SplitSeq(text, []byte(null)) {
		if bytes.HasSuffix(bytes.TrimSpace(before), []byte(":")) {
			return true
		}
	}
	return false
}

const null = "null"

// jsonMarks is the marks of an append or a batch, under both names that protojson takes.
type jsonMarks struct {
	Snake   json.RawMessage `json:"unchanged_since"`
	Camel   json.RawMessage `json:"unchangedSince"`
	Entries []jsonMarks     `json:"entries"`
}

// emptyNullMarks makes each mark of null an empty one, which is refused. It looks at the text, because protojson reads null as a field that was left out.
func emptyNullMarks(data []byte, entries ...*api.AppendRequest) error {
	if !mayHaveNull(data) {
		return nil
	}
	var request jsonMarks
	if json.Unmarshal(data, &request) != nil {
		return errors.New("want a JSON object of the request's fields")
	}
	for i, marks := range append(request.Entries, request)[:len(entries)] {
		if string(marks.Snake) == null || string(marks.Camel) == null {
			entries[i].UnchangedSince = new(string)
		}
	}
	return nil
}
