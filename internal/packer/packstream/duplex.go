package packstream

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
)

// All of a hospital's entries reach its node by AppendStream. HTTP/2 passes each frame through four goroutines, and answers it
// with window updates. So the Go client first sends that call's request by HTTP/1.1, with no body, and with
//
//	Connection: Upgrade
//	Upgrade: kestrel-duplex/1
//
// After the answer 101, the connection carries the request's body one way and the response's the other, as the Connect protocol
// encodes them. The same handler answers, under the same limits. The call ends when either side hangs up.

const (
	duplexProtocol = "kestrel-duplex/1"
	// duplexContentType is the one encoding that needs no trailers.
	duplexContentType = "application/connect+proto"

	// A Connect message begins with a byte of flags, and its length in four.
	envelopeBytes = 5
	// recordBytes is the most that one TLS record holds.
	recordBytes = 16 << 10
)

// A DuplexTransport gives each append stream an upgraded connection. Other calls go by the
// transport itself, as does a stream that the node would not upgrade. So a refusal comes in the usual way.
type DuplexTransport struct{ Transport *http.Transport }

// RoundTrip implements [http.RoundTripper].
func (t DuplexTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != api.LogAppendStreamProcedure {
		return t.Transport.RoundTrip(request)
	}
	head := request.Clone(request.Context())
	head.Body = nil
	head.ContentLength = 0
	c, err := open(t.Transport, head, duplexProtocol)
	if _, answered := errors.AsType[notUpgradedError](err); answered {
		return t.Transport.RoundTrip(request)
	} else if err != nil {
		_ = request.Body.Close() // it is a pipe
		return nil, err
	}
	go c.sendMessages(request.Body)
	// Connect takes the version to say whether a response may begin before its request has ended.
	return &http.Response{
		StatusCode: http.StatusOK, ProtoMajor: 2, Request: request,
		Header: http.Header{"Content-Type": {duplexContentType}}, Body: body{c.reader, c.socket},
	}, nil
}

type body struct {
	io.Reader
	io.Closer
}

var messages = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// sendMessages goes on until the request ends or the connection fails. The response's reader learns why.
func (c *Client) sendMessages(request io.ReadCloser) {
	defer request.Close()
	envelope := make([]byte, envelopeBytes)
	for {
		if _, err := io.ReadFull(request, envelope); err != nil || c.sendMessage(envelope, request) != nil {
			return
		}
	}
}

// sendMessage gathers a whole message, so that it takes few system calls.
func (c *Client) sendMessage(envelope []byte, request io.Reader) error {
	buffer := messages.Get().(*bytes.Buffer)
	defer messages.Put(buffer)
	size := envelopeBytes + int(binary.BigEndian.Uint32(envelope[1:]))
	buffer.Grow(size)
	message := append(buffer.AvailableBuffer(), envelope...)[:size]
	if _, err := io.ReadFull(request, message[envelopeBytes:]); err != nil {
		return err
	}
	c.socket.cork()
	_, err := c.conn.Write(message)
	return errors.Join(err, c.socket.uncork())
}

// AsksForDuplex reports whether a request is for an append stream on an upgraded connection.
func AsksForDuplex(r *http.Request) bool {
	return asksFor(r, duplexProtocol) && r.URL.Path == api.LogAppendStreamProcedure && r.Header.Get("Content-Type") == duplexContentType
}

// A Duplex is the node's end of such a call: its request, and the writer of its response. The response's status and header are not sent.
type Duplex struct {
	Request *http.Request

	conn    net.Conn
	reading await.Mutex // the handler may leave a goroutine in a read
	writer  *bufio.Writer
	header  http.Header
}

// AcceptDuplex takes over a request's connection. End must cancel the request's context. It is called when the client hangs up.
func AcceptDuplex(w http.ResponseWriter, r *http.Request, end context.CancelCauseFunc) (*Duplex, error) {
	conn, reader, err := takeOver(w, duplexProtocol)
	if err != nil {
		return nil, err
	}
	request := r.Clone(r.Context())
	request.ProtoMajor = 2 // see RoundTrip
	request.ContentLength = -1
	d := &Duplex{Request: request, conn: conn, writer: bufio.NewWriterSize(conn, recordBytes), header: http.Header{}}
	request.Body = io.NopCloser(callReader{r.Context(), end, reader, &d.reading})
	return d, nil
}

// A callReader ends a call with its connection, and gives nothing once the call has ended.
type callReader struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	reader  io.Reader
	reading *await.Mutex
}

func (r callReader) Read(p []byte) (int, error) {
	r.reading.Lock()
	defer r.reading.Unlock()
	n, err := r.reader.Read(p)
	if err != nil {
		r.end(nil)
	}
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return n, nil
}

func (d *Duplex) Header() http.Header         { return d.header }
func (d *Duplex) WriteHeader(int)             {}
func (d *Duplex) Write(p []byte) (int, error) { return d.writer.Write(p) }

// FlushError is for [http.ResponseController].
func (d *Duplex) FlushError() error { return d.writer.Flush() }

// SetWriteDeadline is for [http.ResponseController].
func (d *Duplex) SetWriteDeadline(t time.Time) error { return d.conn.SetWriteDeadline(t) }

// Finish ends the response, once the request's context has ended. It returns when the client hangs up, or at Close.
// To close with entries unread would reset the connection, and the client might not learn why the call ended.
func (d *Duplex) Finish() {
	// If one of these fails, there is no one left to tell.
	_ = d.writer.Flush()
	if secure, ok := d.conn.(*tls.Conn); ok {
		_ = secure.CloseWrite()
	}
	d.reading.Lock()
	defer d.reading.Unlock()
	_, _ = io.Copy(io.Discard, d.conn)
}

// Close hangs up. It may be called from any goroutine.
func (d *Duplex) Close() { hangUp(d.conn) }
