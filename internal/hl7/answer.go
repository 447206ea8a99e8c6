package hl7

import (
	"bufio"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A listener's answer is read far more leniently than an order. An order that is misread does harm, and can be refused.
// An acknowledgement that is not understood has its order sent for ever. Only its code and the control id matter,
// and that id is too long to appear by chance.

// awaitAck returns MSA-1 of the answer to the message with the given control id.
func (l *listenerConn) awaitAck(controlID string) (status string, _ error) {
	commits := false
	for {
		reply, err := readReply(l.reader)
		if err != nil {
			return "", err
		}
		status, id, found := acknowledgement(reply)
		if found && commits {
			_ = writeFrame(l.conn, commitAck) // if it fails, so will the next message
		}
		switch {
		case found && id == controlID:
			return status, nil
		case found && id != "" && id == l.accepted: // a second answer to the message before
		case reply == commitAck: // the listener has the frame, and has yet to judge the message
			commits = true
		case reply == commitNak:
			return "", fmt.Errorf("%w with a negative commit block", errRefused)
		case reply != "":
			return "", errors.New("its answer is not an acknowledgement of this message: it needs one MSA segment, with the message's MSH-10 in MSA-2")
		}
	}
}

// readReply returns the text of the listener's next frame. It ends at 0x1C, whatever follows, and begins after the last 0x0B, if there is one.
// It drops zero bytes, which leaves the ASCII of a reply in UTF-16 or UTF-32.
func readReply(r *bufio.Reader) (string, error) {
	if _, err := skipPadding(r); err != nil {
		return "", fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	var frame strings.Builder
	for {
		part, err := r.ReadSlice(endByte)
		if frame.Len() < maxMessageBytes { // MSA comes early, and the rest may quote a whole message
			frame.Write(part)
		}
		if err == nil {
			break
		}
		if !errors.Is(err, bufio.ErrBufferFull) {
			return "", fmt.Errorf("its answer did not end with the byte 0x1C: %w", err)
		}
	}
	text := strings.ReplaceAll(frame.String(), "\x00", "")
	return strings.Trim(text[strings.LastIndexByte(text, startByte)+1:], "\x1c\r\n "), nil
}

// msaSegment matches a segment of that name, with any field separator, and gives the separator and the fields.
var msaSegment = regexp.MustCompile(`(?:^|[\r\n])[ \t\x{feff}]*MSA([[:punct:]])([^\r\n]*)`)

// acknowledgement returns MSA-1 and MSA-2, if a reply has one such segment.
func acknowledgement(reply string) (status, controlID string, found bool) {
	segments := msaSegment.FindAllStringSubmatch(reply, 2)
	if len(segments) != 1 {
		return "", "", false
	}
	field := func(i int) string { return strings.TrimSpace(piece(piece(segments[0][2], segments[0][1], i), "^", 0)) }
	return strings.ToUpper(field(0)), field(1), true
}
