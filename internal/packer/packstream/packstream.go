// Package packstream carries packs from a packer to an acceptor, and proofs back.
//
// Nearly all of an acceptor's bytes come this way, so it is plain frames over TLS and not HTTP/2. The packer
// sends an HTTP/1.1 request to the client port, where its rights are checked as for any call:
//
//	GET /packs
//	Connection: Upgrade
//	Upgrade: kestrel-packs/1
//
// After the answer 101, each side sends frames. The lengths are four bytes, big-endian:
//
//	message length | body length | message | body
//
// The message is a PackStreamRequest without its body, or a PackStreamResponse. So a body is never copied to be encoded.
//
// A client's append stream can have such a connection too (duplex.go).
package packstream

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
)

const (
	// Path is where a pack stream is asked for.
	Path     = "/packs"
	protocol = "kestrel-packs/1"

	// A packer hangs up on an acceptor that has missed three heartbeats.
	silentAfter = 3 * api.Heartbeat

	lengthsBytes = 8
	// maxResponseBytes holds a proof for each of a packer's packs, and those of long commits.
	maxResponseBytes = 8 << 20
)

func writeFrame(w io.Writer, message proto.Message, body []byte) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, lengthsBytes), message)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthsBytes))
	binary.BigEndian.PutUint32(frame[lengthsBytes/2:], uint32(len(body)))
	if _, err := w.Write(frame); err != nil || len(body) == 0 {
		return err
	}
	_, err = w.Write(body)
	return err
}

// readFrame decodes a frame's message, and returns its body, which is nil if there is none. Admit, unless it is nil, comes before any allocation.
func readFrame(r io.Reader, message proto.Message, maxBytes int64, admit func(bytes int64) error) (body []byte, _ error) {
	var lengths [lengthsBytes]byte
	if _, err := io.ReadFull(r, lengths[:]); err != nil {
		return nil, err
	}
	messageBytes := int64(binary.BigEndian.Uint32(lengths[:]))
	bodyBytes := int64(binary.BigEndian.Uint32(lengths[lengthsBytes/2:]))
	if messageBytes+bodyBytes > maxBytes {
		return nil, fmt.Errorf("%w: a frame claims %d bytes, and may have %d", ErrMalformed, messageBytes+bodyBytes, maxBytes)
	}
	if admit != nil {
		if err := admit(messageBytes + bodyBytes); err != nil {
			return nil, err
		}
	}
	encoded := make([]byte, messageBytes)
	if _, err := io.ReadFull(r, encoded); err != nil {
		return nil, err
	}
	if err := checkFields(encoded); err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(encoded, message); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if bodyBytes == 0 {
		return nil, nil
	}
	body = make([]byte, bodyBytes)
	_, err := io.ReadFull(r, body)
	return body, err
}

// maxFields bounds a message's fields, since two bytes of a repeated one take many more once decoded.
const maxFields = 4096

func checkFields(encoded []byte) error {
	for range maxFields {
		if len(encoded) == 0 {
			return nil
		}
		_, _, n := protowire.ConsumeField(encoded)
		if n < 0 {
			break
		}
		encoded = encoded[n:]
	}
	return fmt.Errorf("%w: a message is cut short, or has over %d fields", ErrMalformed, maxFields)
}

// ErrMalformed reports a frame that no honest sender makes.
var ErrMalformed = errors.New("malformed frame")

// A Server is the acceptor's end of a stream. One goroutine may send while another receives.
type Server struct {
	// Admit, if set, is given each frame's size before the frame is read. It may block. Its error ends the stream.
	Admit func(bytes int64) error

	conn         net.Conn
	reader       io.Reader
	stallTimeout time.Duration
}

// Accept takes over a request's connection. The stream fails if a frame, in either direction, takes longer than stallTimeout.
func Accept(w http.ResponseWriter, r *http.Request, stallTimeout time.Duration) (*Server, error) {
	if !asksFor(r, protocol) {
		return nil, fmt.Errorf("%w: %s needs HTTP/1.1, with the header Upgrade: %s", ErrMalformed, Path, protocol)
	}
	conn, reader, err := takeOver(w, protocol)
	if err != nil {
		return nil, err
	}
	return &Server{conn: conn, reader: reader, stallTimeout: stallTimeout}, nil
}

func asksFor(r *http.Request, protocol string) bool {
	return r.ProtoMajor == 1 && r.Header.Get("Upgrade") == protocol
}

// takeOver upgrades a request's connection. The reader begins with what the web server had read ahead.
func takeOver(w http.ResponseWriter, protocol string) (net.Conn, io.Reader, error) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, nil, err
	}
	_ = conn.SetDeadline(time.Time{}) // if the connection has failed, the first frame will show it
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+protocol+"\r\n\r\n")
	early := io.LimitReader(buffered, int64(buffered.Reader.Buffered()))
	return conn, io.MultiReader(early, conn), nil
}

// Receive returns io.EOF once the packer has hung up.
func (s *Server) Receive() (*api.PackStreamRequest, error) {
	request := new(api.PackStreamRequest)
	body, err := readFrame(s.reader, request, api.MaxRequestBytes, s.beginFrame)
	_ = s.conn.SetReadDeadline(time.Time{}) // if the connection has failed, the next frame will show it
	request.Body = body
	return request, err
}

func (s *Server) beginFrame(bytes int64) error {
	if s.Admit != nil {
		if err := s.Admit(bytes); err != nil {
			return err
		}
	}
	_ = s.conn.SetReadDeadline(time.Now().Add(s.stallTimeout)) // if it fails, so will the read
	return nil
}

// Send sends a response.
func (s *Server) Send(response *api.PackStreamResponse) error {
	if err := s.conn.SetWriteDeadline(time.Now().Add(s.stallTimeout)); err != nil {
		return err
	}
	return writeFrame(s.conn, response, nil)
}

// Close ends the stream.
func (s *Server) Close() { hangUp(s.conn) }

// hangUp skips the farewell of TLS, which could block.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	_ = conn.Close() // nothing is waiting to be written
}
