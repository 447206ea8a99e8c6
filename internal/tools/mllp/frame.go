// Package mllp bridges HL7v2 over MLLP, which hospitals' integration engines speak, and the log.
//
// [Inbound] appends each message once, and acknowledges it only when it holds a verified proof that the message is in the log.
// It keeps nothing on disk. [Outbound] delivers the log's messages to a listener, at least once, and each patient's in order.
// No log line or error holds any part of a message. docs/hl7.md specifies the fields and the acknowledgements.
//
// An MLLP frame is the byte 0x0B, one message or batch, and the bytes 0x1C 0x0D.
package mllp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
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

var errFraming = errors.New("bad MLLP frame")

// awaitFrame reads through the start of the next frame. It skips only line ends,
// or a web page could have a browser post an order to a bridge on loopback.
func awaitFrame(r *bufio.Reader) error {
	for {
		switch b, err := r.ReadByte(); {
		case err != nil || b == startByte:
			return err
		case b != '\r' && b != '\n':
			return fmt.Errorf("%w: it must begin with the byte 0x0B", errFraming)
		}
	}
}

// readFrame adds to a frame's text, through the next 0x1C 0x0D. With an error, it returns what it has read.
func readFrame(r *bufio.Reader, text []byte) ([]byte, error) {
	for {
		part, err := r.ReadSlice('\r')
		text = append(text, part...)
		message, ended := bytes.CutSuffix(text, []byte(frameEnd))
		switch {
		case len(message) > maxMessageBytes:
			return message, fmt.Errorf("%w: a message may have at most %d bytes", errFraming, maxMessageBytes)
		case ended:
			return message, nil
		case errors.Is(err, os.ErrDeadlineExceeded):
			return message, fmt.Errorf("%w: it did not end with the bytes 0x1C 0x0D in time: %w", errFraming, os.ErrDeadlineExceeded)
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return message, err
		}
	}
}

// readMessage reads the rest of a sender's frame. It reads on past an end that more text follows, so the
// message that it returns is all that was sent, stray bytes included.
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

// terminated reports whether a message's last segment has its line end.
func terminated(message []byte) bool {
	return bytes.HasSuffix(message, []byte("\r")) || bytes.HasSuffix(message, []byte("\n"))
}

// textFollows reports whether anything but line ends or another frame arrives within the given time.
func textFollows(conn net.Conn, r *bufio.Reader, quiet time.Duration) bool {
	_ = conn.SetReadDeadline(time.Now().Add(quiet))
	for n := 1; n <= r.Size(); n++ {
		next, err := r.Peek(n)
		if err != nil {
			return false
		}
		if b := next[n-1]; b != '\r' && b != '\n' {
			return b != startByte
		}
	}
	return true
}

func writeFrame(w io.Writer, message string) error {
	_, err := io.WriteString(w, "\x0b"+message+frameEnd)
	return err
}
