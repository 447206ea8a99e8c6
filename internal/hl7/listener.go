package hl7

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
)

// controlIDLetters is the most that MSH-10 holds before version 2.7.
const controlIDLetters = 20

// deliveryID is the control id under which an entry is delivered. Senders' ids can clash, by chance or on purpose,
// and a listener would take the second message for a repeat. This id is the entry's position, which no
// sender chooses, and then a hash that tells it from what another log or era had there.
func deliveryID(e *client.Entry) string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d %s", e.Origin, e.System, e.Writer, e.Sequence, e.Payload))
	return fmt.Sprintf("%d-%s", e.Position, base32.StdEncoding.EncodeToString(hash[:]))[:controlIDLetters]
}

// forDelivery returns an entry's message with the bridge's own control id and standard line ends. It empties the other fields of MSH that
// govern the exchange and not the order, so that no sender can tell the listener not to answer.
func forDelivery(m message, payload []byte, controlID string) string {
	fields := strings.Split(m[0], "|")
	for len(fields) < mshControlID {
		fields = append(fields, "")
	}
	fields[mshControlID-1] = controlID
	for _, field := range []int{mshSequence, mshAcceptAck, mshApplicationAck} {
		if field <= len(fields) {
			fields[field-1] = ""
		}
	}
	body := payload[len(unmask(m[0])):]
	return strings.TrimSuffix(withCarriageReturns(unmask(strings.Join(fields, "|"))+string(body)), "\r") + "\r"
}

var (
	// forgedPlace takes a line feed for the end of a segment too, as some listeners do.
	forgedPlace = regexp.MustCompile(`[\r\n]+ZKR\b[^\r\n]*`)
	loneFeed    = regexp.MustCompile(`[^\r\n]\n`)
)

// placeInDoubt reports whether removing a ZKR segment might cut a field: where carriage returns end the segments, a lone line feed is a field's text.
func placeInDoubt(payload []byte) bool {
	if !bytes.Contains(payload, []byte("ZKR")) || !bytes.Contains(payload, []byte("\r")) {
		return false
	}
	return forgedPlace.Match(payload) && loneFeed.Match(payload)
}

// annotate ends the text that forDelivery returns with the given ZKR segment, and removes any that its sender wrote.
// If that might cut a field, it writes the Z as an escape: a field's text stays the same, and no segment has that name.
func annotate(text, place string) string {
	if placeInDoubt([]byte(text)) {
		text = forgedPlace.ReplaceAllStringFunc(text, func(line string) string { return strings.Replace(line, "Z", `\X5A\`, 1) })
	}
	return forgedPlace.ReplaceAllString(text, "") + place + "\r"
}

// errNoConnection is a failure that no message can have caused.
var errNoConnection = errors.New("no connection")

var errNoAnswer = errors.New("no answer")

// errRefused is an answer that names the message.
var errRefused = errors.New("it answered")

// A listenerConn is the connection to the listener, which is made when it is needed.
type listenerConn struct {
	dial       func(context.Context) (net.Conn, error)
	reconnect  bool
	conn       net.Conn
	reader     *bufio.Reader
	accepted   string        // the control id of the last message that the listener took
	answerTime time.Duration // how long it took over that one
	// doubted is the last message to have had a try that said nothing. It gets no more of those:
	// if it takes the listener down, no connection would ever be left to decide.
	doubted string
}

// send returns nil once the listener has accepted the message.
// The listener may have closed the connection since the last one. That says nothing of this message, so it then goes on a new one.
func (l *listenerConn) send(ctx context.Context, text string) error {
	reused := l.conn != nil
	err := l.sendOnce(ctx, text)
	if !reused || !errors.Is(err, errNoAnswer) || errors.Is(err, os.ErrDeadlineExceeded) || ctx.Err() != nil {
		return err
	}
	return l.sendOnce(ctx, text)
}

// redials, one each redialEvery, outlast a listener that shuts its port for a moment after each connection.
const redials, redialEvery = 20, 100 * time.Millisecond

// resend returns a failure that is either this message's own, or errNoConnection.
// A connection that ends, or has another answer on it, may have been stale, or have come too soon after the last one.
// That says nothing of the message, so a new connection decides, once the listener has had a pause to clear up the old one.
func (l *listenerConn) resend(ctx context.Context, text string, pause time.Duration) (result error) {
	if text != l.doubted {
		err := l.sendOnce(ctx, text)
		if err == nil || errors.Is(err, errRefused) || errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if !errors.Is(err, errNoConnection) {
			l.doubted = text
			defer func() {
				if !errors.Is(result, errNoConnection) { // a new connection has decided, so it did not take the listener down
					l.doubted = ""
				}
			}()
		}
	}
	l.hangUp()
	if !await.Sleep(ctx, pause) {
		return ctx.Err()
	}
	for tries := 0; ; tries++ {
		began := time.Now()
		err := l.sendOnce(ctx, text)
		if !errors.Is(err, errNoConnection) || tries == redials || time.Since(began) > redials*redialEvery || !await.Sleep(ctx, redialEvery) {
			return err
		}
	}
}

func (l *listenerConn) sendOnce(ctx context.Context, text string) error {
	if l.conn == nil {
		dialling, cancel := context.WithTimeout(ctx, frameTimeout)
		defer cancel()
		conn, err := l.dial(dialling)
		if err != nil {
			return fmt.Errorf("%w: %w", errNoConnection, err)
		}
		l.conn = conn
		l.reader = bufio.NewReader(conn)
	}
	status, err := l.exchange(ctx, text)
	if err != nil || status == "CA" || l.reconnect { // an AA may follow a CA
		l.hangUp() // so that a late answer is not taken for the next one
	}
	return err
}

func (l *listenerConn) exchange(ctx context.Context, text string) (string, error) {
	conn := l.conn
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	began := time.Now()
	_ = conn.SetDeadline(began.Add(frameTimeout))
	if err := writeFrame(conn, text); err != nil {
		return "", fmt.Errorf("%w: %w", errNoAnswer, err)
	}
	controlID := split(text).header(mshControlID)
	status, err := l.awaitAck(controlID)
	if err != nil {
		return "", err
	}
	switch status {
	case "AA", "CA":
		l.accepted, l.answerTime = controlID, time.Since(began)
		return status, nil
	case "AE", "AR", "CE", "CR":
		return "", fmt.Errorf("%w %s", errRefused, status) // its reason may name the patient
	}
	return "", errors.New("its answer has an unknown acknowledgement code")
}

func (l *listenerConn) hangUp() {
	if l.conn != nil {
		_ = l.conn.Close()
		l.conn = nil
	}
}
