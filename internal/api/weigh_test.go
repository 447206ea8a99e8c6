package api

import (
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/ledger"
)

func TestAnAnswerThatWouldSwellIsNotDecoded(t *testing.T) {
	marshal := func(m proto.Message) []byte {
		data, err := proto.Marshal(m)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	within := func(outer proto.Message, inner []byte) []byte { // outer has one empty message
		number, _, _ := protowire.ConsumeTag(marshal(outer))
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), inner)
	}
	members := slices.Repeat(marshal(&MembersResponse{Members: []*Member{{}}}), 1<<20)
	packs := slices.Repeat(marshal(&Selection{Packs: []*SelectedPack{{}}}), 1<<20)
	page := slices.Repeat(marshal(&ReadResponse{Entries: []*Entry{{Payload: []byte{1}}}}), ledger.MaxSpanEntries)
	for name, c := range map[string]struct {
		data []byte
		into proto.Message
		want error
	}{
		"a list of empty members": {members, new(MembersResponse), errSwelling},
		"a list within a list":    {within(&LookupResponse{Selections: []*Selection{{}}}, packs), new(LookupResponse), errSwelling},
		"the longest honest page": {page, new(ReadResponse), nil},
	} {
		if err := (weighingCodec{}).Unmarshal(c.data, c.into); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
