package packstream

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func frameOf(t testing.TB, message proto.Message, body []byte) []byte {
	var frame bytes.Buffer
	must(t, writeFrame(&frame, message, body))
	return frame.Bytes()
}

// rawFrame is a frame with any lengths.
func rawFrame(messageBytes, bodyBytes int, rest []byte) []byte {
	frame := binary.BigEndian.AppendUint32(nil, uint32(messageBytes))
	return append(binary.BigEndian.AppendUint32(frame, uint32(bodyBytes)), rest...)
}

func TestAFrameIsTwoLengthsAMessageAndABody(t *testing.T) {
	frame := frameOf(t, &api.PackStreamRequest{Header: []byte("h")}, []byte("body"))
	if got, want := hex.EncodeToString(frame), "00000003"+"00000004"+"0a0168"+"626f6479"; got != want {
		t.Errorf("the frame is %s, want %s", got, want)
	}
}

func TestAFrameThatIsCutShortIsNeverTaken(t *testing.T) {
	frame := frameOf(t, &api.PackStreamRequest{Header: []byte("header"), Offer: true}, []byte("body"))
	for length := range len(frame) {
		if _, err := readFrame(bytes.NewReader(frame[:length]), new(api.PackStreamRequest), 100, nil); err == nil {
			t.Errorf("%d bytes of %d made a frame", length, len(frame))
		}
	}
}

func TestMalformedFramesAreRefused(t *testing.T) {
	const limit = 1 << 20
	emptyFields := bytes.Repeat([]byte{0x0a, 0}, maxFields+1)
	for name, frame := range map[string][]byte{
		"a long message":         rawFrame(limit+1, 0, nil),
		"a long body":            rawFrame(0, limit+1, nil),
		"too long together":      rawFrame(limit/2+1, limit/2, nil),
		"lengths that wrap":      rawFrame(1<<31, 1<<31, nil),
		"a field that runs over": rawFrame(2, 0, []byte{0x0a, 9}),
		"too many fields":        rawFrame(len(emptyFields), 0, emptyFields),
	} {
		if _, err := readFrame(bytes.NewReader(frame), new(api.PackStreamRequest), limit, nil); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: got %v, want a malformed frame", name, err)
		}
	}
}

// serve returns a way to open streams to a handler.
func serve(t *testing.T, handler http.HandlerFunc) (open func(context.Context) (*Client, error)) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	transport := server.Client().Transport.(*http.Transport).Clone()
	transport.TLSClientConfig.ServerName = "example.com"
	return func(ctx context.Context) (*Client, error) {
		return Open(ctx, transport, server.Listener.Addr().String(), http.Header{"Caller": {"ward"}})
	}
}

// connected returns both ends of a stream.
func connected(ctx context.Context, t *testing.T, writeTimeout time.Duration) (*Client, *Server) {
	accepted := make(chan *Server, 1)
	client, err := serve(t, func(w http.ResponseWriter, r *http.Request) {
		server, err := Accept(w, r, writeTimeout)
		if err != nil || r.Header.Get("Caller") != "ward" {
			t.Errorf("the request has the header %v: %v", r.Header, err)
		}
		accepted <- server
	})(ctx)
	must(t, err)
	server := <-accepted
	t.Cleanup(server.Close)
	return client, server
}

func TestRequestsArriveWholeAndInOrder(t *testing.T) {
	client, server := connected(t.Context(), t, time.Minute)
	requests := []*api.PackStreamRequest{
		{Header: []byte("h"), Summary: []byte("s"), Body: bytes.Repeat([]byte("b"), 3*syscallBytes), Offer: true, Watch: true, Forward: true, Except: [][]byte{{1}, {2}}},
		{Probe: 7},
		{Header: []byte("h"), Summary: []byte("s"), Offer: true},
	}
	go func() {
		for _, request := range requests {
			_ = client.Send(request) // the other end would miss it
		}
	}()
	for i, want := range requests {
		got, err := server.Receive()
		must(t, err)
		if !proto.Equal(got, want) || (got.Body == nil) != (want.Body == nil) {
			t.Errorf("request %d has changed on its way", i)
		}
	}
}

func TestTheLastResponseSaysWhyAStreamFailed(t *testing.T) {
	client, server := connected(t.Context(), t, time.Minute)
	must(t, server.Send(&api.PackStreamResponse{Height: 9}))
	must(t, server.Send(&api.PackStreamResponse{Failure: &api.Failure{Message: "revoked"}, FailureCode: uint32(connect.CodePermissionDenied)}))
	if response, err := client.Receive(); response.GetHeight() != 9 {
		t.Fatalf("got %v, %v", response, err)
	}
	_, err := client.Receive()
	if connect.CodeOf(err) != connect.CodePermissionDenied || api.FailureOf(err).GetMessage() != "revoked" {
		t.Errorf("got %v", err)
	}
}

func TestAStreamEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, server := connected(ctx, t, time.Minute)
	cancel()
	if _, err := server.Receive(); !errors.Is(err, io.EOF) {
		t.Errorf("got %v, want the end of the stream", err)
	}
}

func TestAPackerHangsUpOnASilentAcceptor(t *testing.T) {
	t.Parallel()
	client, _ := connected(t.Context(), t, time.Minute)
	_, err := client.Receive()
	if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() {
		t.Errorf("got %v, want a timeout", err)
	}
}

func TestAnAcceptorGivesUpOnAPackerThatReadsNothing(t *testing.T) {
	_, server := connected(t.Context(), t, 50*time.Millisecond)
	response := &api.PackStreamResponse{Head: make([]byte, 1<<20)}
	for range 1000 {
		if server.Send(response) != nil {
			return
		}
	}
	t.Error("a gigabyte was sent to no one")
}

func TestARefusalKeepsItsCodeAndWords(t *testing.T) {
	_, err := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodePermissionDenied, errors.New("no writer")))
	})(t.Context())
	if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "no writer") {
		t.Errorf("got %v", err)
	}
}

func TestAnEndlessRefusalIsNotReadToItsEnd(t *testing.T) {
	_, err := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		for _, err := io.WriteString(w, `{"message":"`); err == nil; {
			_, err = w.Write(bytes.Repeat([]byte("x"), 1<<10))
		}
	})(t.Context())
	if err == nil {
		t.Error("the stream was opened")
	}
}

func TestARequestWithoutTheUpgradeIsRefused(t *testing.T) {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path, nil)
	if _, err := Accept(httptest.NewRecorder(), request, time.Minute); !errors.Is(err, ErrMalformed) {
		t.Errorf("got %v", err)
	}
}

// A frame that is taken is within its limit, is read to its end and no further, and survives being sent on.
func FuzzReadFrame(f *testing.F) {
	const limit = 1 << 16
	f.Add(frameOf(f, &api.PackStreamRequest{Header: []byte("h"), Summary: []byte("s"), Except: [][]byte{{1}}, Probe: 1}, []byte("body")))
	f.Add(frameOf(f, &api.PackStreamResponse{Expired: []uint64{1, 2}, Listed: []*api.Listed{{Placements: [][]byte{{1}}}}}, nil))
	f.Add(rawFrame(limit, 1, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []proto.Message{new(api.PackStreamRequest), new(api.PackStreamResponse)} {
			reader := bytes.NewReader(data)
			body, err := readFrame(reader, message, limit, nil)
			if err != nil {
				continue
			}
			claimed := int(binary.BigEndian.Uint32(data)) + len(body)
			if read := len(data) - reader.Len(); read != lengthsBytes+claimed || claimed > limit {
				t.Fatalf("%d bytes were read for a frame of %d", read, claimed)
			}
			again := message.ProtoReflect().New().Interface()
			bodyAgain, err := readFrame(bytes.NewReader(frameOf(t, message, body)), again, 4*limit, nil)
			if err != nil || !proto.Equal(message, again) || !bytes.Equal(body, bodyAgain) {
				t.Fatalf("%v came back as %v: %v", message, again, err)
			}
		}
	})
}
