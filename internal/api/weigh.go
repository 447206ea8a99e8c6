package api

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Two bytes of an answer can be an empty message in a list, which takes a hundred times as much once decoded.
// So an answer is weighed first, at about what each part takes besides its own bytes.
const (
	messageWeight = 256
	elementWeight = 32
	numberWeight  = 8 // for each byte of a packed list

	// maxAnswerWeight allows half a million messages, four times the entries of the longest span.
	maxAnswerWeight = 128 << 20
)

var errSwelling = errors.New("the answer has too many parts")

// WithWeighedAnswers has a client refuse an answer that would swell too much, before it makes room for it.
func WithWeighedAnswers() connect.ClientOption { return connect.WithCodec(weighingCodec{}) }

type weighingCodec struct{}

func (weighingCodec) Name() string { return "proto" }

func (c weighingCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets connect use its buffers again.
func (weighingCodec) MarshalAppend(to []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(to, message.(proto.Message))
}

func (weighingCodec) Unmarshal(data []byte, into any) error {
	message := into.(proto.Message)
	if _, err := weigh(data, message.ProtoReflect().Descriptor(), maxAnswerWeight); err != nil {
		return err
	}
	return proto.Unmarshal(data, message)
}

// weigh returns what is left of an allowance after a message. No message of the API contains its own kind.
func weigh(data []byte, kind protoreflect.MessageDescriptor, left int) (int, error) {
	for len(data) > 0 {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return 0, protowire.ParseError(size)
		}
		var value []byte
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			value, _ = protowire.ConsumeBytes(data[tagSize:])
		}
		data = data[size:]
		var err error
		switch field := kind.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil:
			left, err = weigh(value, field.Message(), left-messageWeight)
		case field.IsPacked():
			left -= numberWeight * max(len(value), 1)
		case field.IsList():
			left -= elementWeight
		}
		if err != nil {
			return 0, err
		} else if left < 0 {
			return 0, errSwelling
		}
	}
	return left, nil
}
