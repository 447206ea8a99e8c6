package server

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"weak"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

func encodedRequest(t testing.TB, entries, entryBytes int) []byte {
	request := new(api.AppendStreamRequest)
	for i := range entries {
		request.Entries = append(request.Entries, bytes.Repeat([]byte{byte(i)}, entryBytes))
		request.Links = append(request.Links, uint64(i))
	}
	data, err := proto.Marshal(request)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func FuzzAStreamsRequestDecodesAsUsual(f *testing.F) {
	small := encodedRequest(f, 3, 5)
	for _, data := range [][]byte{
		nil, small, small[:4], slices.Concat(small, small), slices.Concat([]byte{8, 1}, small),
		encodedRequest(f, 3, 0), encodedRequest(f, 40, 1100), encodedRequest(f, 2, sharedBytes+1),
	} {
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want api.AppendStreamRequest
		buffer := bytes.Clone(data)
		err, usual := protoCodec{}.Unmarshal(buffer, &got), proto.Unmarshal(data, &want)
		clear(buffer) // connect uses it again
		if (err == nil) != (usual == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Errorf("decoded %v (%v), and not %v (%v)", &got, err, &want, usual)
		}
	})
}

func TestAnEntrySharesItsMemoryOnlyWithItsNeighbours(t *testing.T) {
	const entries, entryBytes = 400, 1100
	request := new(api.AppendStreamRequest)
	if err := (protoCodec{}).Unmarshal(encodedRequest(t, entries, entryBytes), request); err != nil {
		t.Fatal(err)
	}
	var all []weak.Pointer[byte]
	for _, entry := range request.GetEntries() {
		all = append(all, weak.Make(&entry[0]))
	}
	unanswered := request.GetEntries()[entries/2]
	runtime.GC()
	alive := slices.DeleteFunc(all, func(p weak.Pointer[byte]) bool { return p.Value() == nil })
	if want := sharedBytes / entryBytes; len(alive) != want {
		t.Errorf("one entry keeps %d alive, and not %d", len(alive), want)
	}
	runtime.KeepAlive(unanswered)
}

// BenchmarkDecodingARequest decodes 300 entries of 1,100 bytes, with the usual decoder and with the server's.
func BenchmarkDecodingARequest(b *testing.B) {
	data := encodedRequest(b, 300, 1100)
	for name, decode := range map[string]func([]byte, any) error{
		"usual":  func(data []byte, m any) error { return proto.Unmarshal(data, m.(proto.Message)) },
		"shared": protoCodec{}.Unmarshal,
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := decode(data, new(api.AppendStreamRequest)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
