// Package mllp bridges HL7v2 over MLLP, which hospitals' integration engines speak, and the log.
//
// [Inbound] appends each message once, and acknowledges it only when it holds a verified proof that the message is in the log.
// It keeps nothing on disk. [Outbound] delivers the log's messages to a listener, in order and at least once.
// No log line or error holds any part of a message. docs/hl7.md specifies the fields and the acknowledgements.
//
// An MLLP frame is the byte 0x0B, one message, and the bytes 0x1C 0x0D.
package mllp

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"example.com/kestrel/ledger"
)

const (
	startByte, endByte = 0x0b, 0x1c

	maxMessageBytes = ledger.MaxPayloadBytes
	// frameTimeout bounds a TLS handshake, and the reading or writing of a frame that has begun.
	frameTimeout = 30 * time.Second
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

// readFrame reads the rest of a frame. With an error, it returns what it has read.
func readFrame(r *bufio.Reader) (message []byte, _ error) {
	for {
		part, err := r.ReadSlice(endByte)
		message = append(message, bytes.TrimSuffix(part, []byte{endByte})...)
		switch {
		case len(message) > maxMessageBytes:
			return message, fmt.Errorf("%w: a message may have at most %d bytes", errFraming, maxMessageBytes)
		case !errors.Is(err, bufio.ErrBufferFull):
			return message, err
		}
	}
}

func writeFrame(w io.Writer, message string) error {
	_, err := io.WriteString(w, "\x0b"+message+"\x1c\r")
	return err
}
