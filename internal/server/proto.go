package server

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

// maxFields is more than a request of the smallest valid entries can have.
// Empty ones would take twelve times their size to hold.
const maxFields = api.MaxRequestBytes / 16

var errFields = errors.New("the request has too many fields")

// A protoCodec is the usual one, but counts a request's fields before it makes room for them.
type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (c protoCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets connect use its buffers again.
func (protoCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

func (protoCodec) Unmarshal(data []byte, message any) error {
	for rest, fields := data, 0; len(rest) > 0; fields++ {
		_, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			return protowire.ParseError(n)
		} else if fields == maxFields {
			return errFields
		}
		rest = rest[n:]
	}
	return proto.Unmarshal(data, message.(proto.Message))
}
