package server

import (
	"bytes"
	"fmt"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// A jsonCodec differs from the usual one in three ways. It writes zeros, so that
// position 0 is there to be read. It refuses unknown fields, so that a misspelt
// "fresh" is not a stale read. And its errors never quote a value, which may be
// a payload.
type jsonCodec string

// jsonFault matches the place of a fault, and then its field if it names one.
var jsonFault = regexp.MustCompile(`\(line \d+:\d+\)(: unknown field "\w{1,32}"|: invalid value for \w+ field \w+)?`)

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	data, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message.(proto.Message))
	return append(data, '\n'), err
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if len(data) == 0 {
		return nil
	}
	if bytes.Count(data, []byte{','}) > maxFields {
		return errFields
	}
	if err := protojson.Unmarshal(data, message.(proto.Message)); err != nil {
		return fmt.Errorf("want a JSON object of the request's fields, with bytes in base64 %s", jsonFault.FindString(err.Error()))
	}
	return nil
}
