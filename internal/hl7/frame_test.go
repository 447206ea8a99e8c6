package hl7

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func framed(text string) string { return "\x0b" + text + frameEnd }

// answersTo sends each piece after a pause, and returns MSA-1 and MSA-2 of all that the bridge says before it has read to the end.
func answersTo(l *lateLog, pieces ...string) (answers []string) {
	s := l.bridge()
	s.Logger, s.RequireFinalCR = slog.New(slog.DiscardHandler), true
	ours, theirs := net.Pipe()
	go s.converse(context.Background(), theirs, new(senderConn))
	go func() {
		defer ours.Close()
		for _, text := range pieces {
			_, _ = io.WriteString(ours, text)
			time.Sleep(time.Second)
		}
	}()
	for r := bufio.NewReader(ours); awaitFrame(r) == nil; {
		ack, _ := readFrame(r, nil)
		status, id, _ := acknowledgement(string(ack))
		answers = append(answers, status+" "+id)
	}
	return answers
}

// wantAnswers runs on a virtual clock, and also requires an entry for each AA and no other.
func wantAnswers(t *testing.T, want string, pieces ...string) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		l := new(lateLog)
		if got := strings.Join(answersTo(l, pieces...), ", "); got != want || len(l.entries) != strings.Count(want, "AA") {
			t.Errorf("%.100q is answered %q with %d entries, want %q", pieces, got, len(l.entries), want)
		}
	})
}

func TestPaddingBetweenFramesIsSkipped(t *testing.T) {
	first, second := framed(numbered("1")), framed(numbered("2"))
	for _, padding := range []string{"\x00", " \t\r\n", "\x1a", "\x03\x04", frameEnd, byteOrderMark, strings.Repeat("\x00", 10_000), framed(commitAck)} {
		wantAnswers(t, "AA 1, AA 2", padding+first+padding+second+padding)
		wantAnswers(t, "AA 1, AA 2", first, padding, second)
	}
}

func TestAByteOrderMarkIsNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(lateLog)
		got := answersTo(l, framed(byteOrderMark+anOrder), framed(byteOrderMark+batchOf(anOrder)))
		if !slices.Equal(got, []string{"AA 17", "AA 17"}) || len(l.entries) != 1 || string(l.entries[0].Payload) != anOrder {
			t.Errorf("the answers are %q, and the log has %v", got, l.entries)
		}
	})
}

// The sizes put the frame's end on each side of the limit, and of the end of a read.
func TestTheFrameAfterALargeOneIsServed(t *testing.T) {
	sized := func(size int) string {
		head := numbered("1") + "OBX|"
		return framed(head + strings.Repeat("x", size-len(head)-len("\r")) + "\r")
	}
	next := framed(numbered("2"))
	wantAnswers(t, "AA 1, AA 2", sized(maxMessageBytes), next)
	for _, over := range []int{1, 2, 3, 5000, 2 * maxMessageBytes} {
		wantAnswers(t, "AE 1, AA 2", sized(maxMessageBytes+over)+next)
	}
	head := numbered("1") + "OBX|"
	for shift := range 3 {
		wantAnswers(t, "AE 1, AA 2", framed(head+strings.Repeat("x", maxMessageBytes-len("OBX|")-shift))+next)
	}
}

func TestAStallAfterAStrayByteCutsNoMessageShort(t *testing.T) {
	for _, note := range []string{"NTE|once", "NTE|once\n"} {
		wantAnswers(t, "AE 17, AR ", framed(anOrder+note), "RXR|PO\r"+frameEnd)
	}
}

// sendTwo delivers two messages to a listener that answers each with the given bytes, and counts the messages that it gets.
func sendTwo(t *testing.T, reply func(id string) string) (got int, _ error) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	counted := make(chan int)
	go func() {
		n := 0
		defer func() { counted <- n }()
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		_ = listener.Close() // a second connection would be for a repeat
		for r := bufio.NewReader(conn); awaitFrame(r) == nil; {
			if text, _ := readFrame(r, nil); strings.HasPrefix(string(text), "MSH") {
				n++
				_, _ = io.WriteString(conn, reply(split(string(text)).header(mshControlID)))
			}
		}
	}()
	l := &listenerConn{dial: func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}}
	if err = l.send(t.Context(), numbered("1")); err == nil {
		err = l.send(t.Context(), numbered("2"))
	}
	l.hangUp()
	return <-counted, err
}

func TestAListenersAnswerIsUnderstoodInAnyUsualForm(t *testing.T) {
	const ack = "MSH|^~\\&|||||||ACK|9|P|2.5\rMSA|CODE|ID\r"
	replaced := func(old, with string) string { return framed(strings.ReplaceAll(ack, old, with)) }
	wide := func(text string) string { return encode(t, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), text) }
	forms := map[string]func(ack func(string) string) string{}
	for _, form := range []string{
		framed(ack) + "\x00", framed(commitAck) + framed(ack), framed("") + framed(ack), framed(ack) + framed(ack), framed(byteOrderMark + ack),
		"\x0b" + ack + "\x1c", "\x0b" + ack + "\x1c\n", ack + frameEnd, framed(batchOf(ack)), framed("MSA|CODE|ID"),
		replaced("&", ""), replaced("|", "#"), replaced("\r", "\n"), replaced("\r", "\r\n"), replaced("CODE|ID", "CODE |ID  |fine"),
		framed(ack + "NTE|" + strings.Repeat("x", 2*maxMessageBytes)),
	} {
		forms[form] = func(fill func(string) string) string { return fill(form) }
	}
	forms["UTF-16"] = func(fill func(string) string) string { return framed(wide(fill(ack))) }
	for name, form := range forms {
		for code, want := range map[string]error{"AA": nil, "AE": errRefused} {
			got, err := sendTwo(t, func(id string) string { return form(strings.NewReplacer("CODE", code, "ID", id).Replace) })
			if !errors.Is(err, want) || err == nil && got != 2 {
				t.Errorf("with %s as %.80q, the listener got %d messages: %v", code, name, got, err)
			}
		}
	}
}

func TestNothingElsePassesForAnAcknowledgement(t *testing.T) {
	for _, reply := range []string{commitNak, "MSA|AA|", "MSA|AA|7", "MSA|OK|1", "NTE|MSA|AA|1", "MSA|AE|1|it said\nMSA|AA|1"} {
		if got, err := sendTwo(t, func(string) string { return framed(reply) }); err == nil || got != 1 {
			t.Errorf("after %q the listener got %d messages: %v", reply, got, err)
		}
	}
}
