package server

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/internal/api"
)

func BenchmarkAPageInJSON(b *testing.B) {
	page := new(api.ReadResponse)
	for i := range uint64(1000) {
		e := &api.Entry{Position: i, Origin: "mercy", System: "ward", Writer: "w@1", Sequence: i, Payload: make([]byte, 1024)}
		rand.Read(e.Payload)
		page.Entries = append(page.Entries, e)
	}
	for b.Loop() {
		if _, err := jsonCodec("json").Marshal(page); err != nil {
			b.Fatal(err)
		}
	}
}

// fillScalars gives every plain field a value of its own, so that a field which is added later is tested too.
func fillScalars(message proto.Message) {
	m := message.ProtoReflect()
	for i := range m.Descriptor().Fields().Len() {
		switch f := m.Descriptor().Fields().Get(i); f.Kind() { //nolint:exhaustive // any other kind panics
		case protoreflect.MessageKind:
		case protoreflect.BoolKind:
			m.Set(f, protoreflect.ValueOf(true))
		case protoreflect.StringKind:
			m.Set(f, protoreflect.ValueOf(string(f.Name())+"<\"\n\x00é"))
		case protoreflect.BytesKind:
			m.Set(f, protoreflect.ValueOf([]byte(f.Name()+"\xff\xfe")))
		default:
			m.Set(f, protoreflect.ValueOf(uint64(1<<63)+uint64(i)))
		}
	}
}

func TestAPageInJSONIsWhatProtojsonWouldWrite(t *testing.T) {
	full := &api.ReadResponse{Entries: []*api.Entry{{}, {}}}
	full.Fresh = new(api.NonceProof)
	fillScalars(full)
	fillScalars(full.Fresh)
	fillScalars(full.Entries[0])
	for _, page := range []*api.ReadResponse{full, {Entries: []*api.Entry{{}}}} {
		var got, want any
		quick, err := jsonCodec("json").Marshal(page)
		usual, _ := protoJSON.Marshal(page)
		if err = errors.Join(err, json.Unmarshal(quick, &got), json.Unmarshal(usual, &want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %s, want %s: %v", quick, usual, err)
		}
	}
}
