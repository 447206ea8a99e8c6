// Package hl7 bridges HL7v2 over MLLP, which hospitals' integration engines speak, and the log.
//
// [Inbound] appends each message once, and acknowledges it only when it holds a verified proof that the message is in the log.
// It keeps nothing on disk. [Outbound] delivers the log's messages to a listener, at least once, in the log's order or in each patient's.
// No log line or error holds any part of a message. docs/use/hl7.md specifies the fields and the acknowledgements.
//
// An MLLP frame is the byte 0x0B, one message or batch, and the bytes 0x1C 0x0D.
package hl7

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"example.com/kestrel/ledger"
)

const (
	startByte, endByte = 0x0b, 0x1c
	frameEnd           = "\x1c\r"

	maxMessageBytes = ledger.MaxPayloadBytes
	// frameTimeout bounds a TLS handshake, and the reading or writing of a frame that has begun.
	frameTimeout = 30 * time.Second
	// A stray 0x1C at the end of a segment reads as the end of the frame, and only what follows shows that it was not.
	// So a sender must then be quiet: for long enough to see what has arrived or, if its last segment is
	// not terminated, as after a stray byte, for long enough that the next packets of the same write would arrive.
	quietAfterSegment, quietInSegment = time.Millisecond, 50 * time.Millisecond
)

// MLLP release 2 confirms or refuses each frame with a frame of one byte.
const commitAck, commitNak = "\x06", "\x15"

var (
	errFraming  = errors.New("bad MLLP frame")
	errNoStart  = fmt.Errorf("%w: it must begin with the byte 0x0B", errFraming)
	errTooLarge = fmt.Errorf("%w: a message may have at most %d bytes", errFraming, maxMessageBytes)
)

// isPadding reports whether a byte between frames means nothing: a blank, a control character, or part of a byte order mark.
func isPadding(b byte) bool {
	return b <= ' ' && b != startByte || b == 0x7f || strings.IndexByte(byteOrderMark, b) >= 0
}

// skipPadding returns the first byte that is not padding, and leaves it unread.
func skipPadding(r *bufio.Reader) (byte, error) {
	for {
		b, err := r.ReadByte()
		if err != nil {
			return 0, err
		}
		if !isPadding(b) {
			return b, r.UnreadByte()
		}
	}
}

// awaitFrame reads through the start of the next frame. It skips no text,
// or a web page could have a browser post an order to a bridge on loopback.
func awaitFrame(r *bufio.Reader) error {
	next, err := skipPadding(r)
	if err != nil {
		return err
	}
	if next != startByte {
		return errNoStart
	}
	_, err = r.Discard(1)
	return err
}

// readFrame adds to a frame's text, through the next 0x1C 0x0D. With an error, it returns what it has read.
// With errTooLarge, the frame's end is still to be read. A frame that it has read to its end may be a little too large as well.
func readFrame(r *bufio.Reader, text []byte) ([]byte, error) {
	for len(text) < maxMessageBytes+len(frameEnd) {
		part, err := r.ReadSlice('\r')
		text = append(text, part...)
		message, ended := bytes.CutSuffix(text, []byte(frameEnd))
		switch {
		case ended:
			return message, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return message, fmt.Errorf("%w: it did not end with the bytes 0x1C 0x0D in time: %w", errFraming, os.ErrDeadlineExceeded)
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return message, err
		}
	}
	if text[len(text)-1] == endByte {
		_ = r.UnreadByte() // the last call was a read
	}
	return text, errTooLarge
}

// readMessage reads the rest of a sender's frame. It reads on past an end that more text follows, so the
// message that it returns has the stray bytes, and is refused.
func readMessage(conn net.Conn, r *bufio.Reader) ([]byte, error) {
	deadline := time.Now().Add(frameTimeout)
	var text []byte
	for {
		_ = conn.SetReadDeadline(deadline)
		message, err := readFrame(r, text)
		if err != nil {
			return message, err
		}
		quiet := quietInSegment
		if terminated(message) {
			quiet = quietAfterSegment
		}
		if !textFollows(conn, r, quiet) {
			return message, nil
		}
		text = append(message, frameEnd...)
	}
}

// skipMessage reads to the end of a frame that is too large, however long that is.
func skipMessage(conn net.Conn, r *bufio.Reader) error {
	for {
		if _, err := readMessage(conn, r); !errors.Is(err, errTooLarge) {
			return err
		}
	}
}

// textFollows reports whether anything but padding or another frame arrives within the given time.
func textFollows(conn net.Conn, r *bufio.Reader, quiet time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(quiet))
	next, err := skipPadding(r)
	return err == nil && next != startByte
}

func writeFrame(w io.Writer, message string) error {
	_, err := io.WriteString(w, "\x0b"+message+frameEnd)
	return err
}
