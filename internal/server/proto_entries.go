package server

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

const (
	entriesField protowire.Number = 1 // of an AppendStreamRequest

	// Neighbouring entries share an allocation of up to sharedBytes. That is all that an unanswered entry can
	// keep alive of its request's bytes beyond its own, and the packer's quota counts only its own.
	sharedBytes = 16 << 10
)

// unmarshalEntries decodes a request that has the given number of fields, all well formed, as proto.Unmarshal
// would. The request keeps nothing of data.
func unmarshalEntries(data []byte, fields int, request *api.AppendStreamRequest) error {
	entries := make([][]byte, 0, fields)
	for n := sharedPrefix(data); n > 0; n = sharedPrefix(data) {
		for shared := bytes.Clone(data[:n]); len(shared) > 0; {
			entry, size := leadingEntry(shared)
			entries = append(entries, entry)
			shared = shared[size:]
		}
		data = data[n:]
	}
	err := proto.Unmarshal(data, request) // the links, and whatever follows them
	request.Entries = append(entries, request.Entries...)
	return err
}

// sharedPrefix returns the length of the leading entries that fit in sharedBytes, or else of the first entry.
func sharedPrefix(data []byte) (n int) {
	for {
		_, size := leadingEntry(data[n:])
		if size == 0 || n > 0 && n+size > sharedBytes {
			return n
		}
		n += size
	}
}

// leadingEntry returns the entry that data begins with, and the size of its field. The size is 0 if there is no such entry.
func leadingEntry(data []byte) (entry []byte, size int) {
	number, kind, tagSize := protowire.ConsumeTag(data)
	if tagSize < 0 || number != entriesField || kind != protowire.BytesType {
		return nil, 0
	}
	entry, size = protowire.ConsumeBytes(data[tagSize:])
	return entry[:len(entry):len(entry)], tagSize + size
}
