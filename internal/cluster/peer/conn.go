package peer

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"example.com/kestrel/internal/cluster/handshake"
	"example.com/kestrel/internal/enrol"
)

const (
	lengthBytes = 4
	// recordBytes is the most that one TLS record holds.
	recordBytes = 16 << 10
	// maxUnseenBytes is how much is allocated on the strength of a length alone.
	maxUnseenBytes = 8 << 20
)

var errFrameTooLarge = errors.New("frame too large")

// A conn is frames, over TLS, over a socket.
type conn struct {
	socket  *socket
	tls     *tls.Conn
	records *bufio.Writer // packs small frames into few records
	peer    enrol.Identity
}

func (n *Network) newConn(raw net.Conn, dialled bool) *conn {
	c := &conn{socket: &socket{Conn: raw, reads: handshake.Limit(raw)}}
	if dialled {
		c.tls = tls.Client(c.socket, n.clientTLS)
	} else {
		c.tls = tls.Server(c.socket, n.serverTLS)
	}
	c.records = bufio.NewWriterSize(c.tls, recordBytes)
	return c
}

// close skips the farewell of TLS, which could block. Lengths show a frame that is cut short.
func (c *conn) close() { _ = c.socket.Close() }

// awaitHangUp returns when the listening end closes, or writes anything, which it should not.
// It reads beneath TLS, which might answer, and so hold up a writer.
func (c *conn) awaitHangUp() { _, _ = c.socket.Read(make([]byte, 1)) }

func (c *conn) write(frames []waiting) error {
	if err := c.seal(frames...); err != nil {
		return err
	}
	return c.socket.uncork()
}

// offer is write for one frame of at most maxDirectBytes, but never blocks. If it
// reports that it has not finished, write must be called next.
func (c *conn) offer(frame []byte) bool {
	return c.seal(waiting{frame: frame}) == nil && c.socket.tryUncork()
}

// seal encrypts frames into the corked socket.
func (c *conn) seal(frames ...waiting) error {
	c.socket.cork()
	for _, w := range frames {
		// A bufio.Writer keeps its first error for Flush.
		_, _ = c.records.Write(binary.BigEndian.AppendUint32(c.records.AvailableBuffer(), uint32(len(w.frame))))
		_, _ = c.records.Write(w.frame)
	}
	return c.records.Flush()
}

func readFrame(r io.Reader, maxBytes int) ([]byte, error) {
	length, err := readLength(r, maxBytes)
	if err != nil {
		return nil, err
	}
	return readBody(r, length)
}

func readLength(r io.Reader, maxBytes int) (int, error) {
	var header [lengthBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	length := int64(binary.BigEndian.Uint32(header[:]))
	if length > int64(maxBytes) {
		return 0, fmt.Errorf("%w: it claims %d bytes, and the limit is %d", errFrameTooLarge, length, maxBytes)
	}
	return int(length), nil
}

func readBody(r io.Reader, length int) ([]byte, error) {
	var frame []byte
	for have := 0; have < length; have = len(frame) {
		grown := make([]byte, min(length, max(maxUnseenBytes, 4*have)))
		copy(grown, frame)
		frame = grown
		if _, err := io.ReadFull(r, frame[have:]); err != nil {
			return nil, err
		}
	}
	return frame, nil
}
