package hl7

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

func expectKnown(t *testing.T, shows bool, symptom string) {
	t.Helper()
	var broken error
	if shows {
		broken = errors.New(symptom)
	}
	knownbug.Expect(t, broken, symptom)
}

func TestKnownBugADeliveredMarkNeedsTheArchiveForAnUndigestedEntry(t *testing.T) {
	l := &lateLog{fakeIndex: fakeIndex{archivedTo: 1}}
	l.add("south", anOrder)
	expectKnown(t, l.bridge().statuses(t, anOrder+"ZKC|H1\r") == "AR", "the order waits for the archive")
	l.bridge().wants(t, anOrder, "AA")
}

// answerToBytes sends bytes and no more, on a virtual clock.
func (s *server) answerToBytes(t *testing.T, sent string) string {
	s.Logger = slog.New(slog.DiscardHandler)
	ours, theirs := net.Pipe()
	defer ours.Close()
	go s.converse(t.Context(), theirs, new(senderConn))
	_, err := io.WriteString(ours, sent)
	check(t, err)
	ack, err := readFrame(bufio.NewReader(ours), nil)
	check(t, err)
	return string(ack)
}

func TestTextAfterAFrameIsAnsweredWhenItsTimeIsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(lateLog)
		if ack := l.bridge().answerToBytes(t, "\x0b"+anOrder+frameEnd+"\xff"); !strings.Contains(ack, "\rMSA|AR|17|") || len(l.entries) > 0 {
			t.Errorf("it is answered %q, and the log has %d entries", ack, len(l.entries))
		}
	})
}

func TestKnownBugAnExpiredNumberBesideThePresentOneIsRefused(t *testing.T) {
	s := new(lateLog).bridge()
	s.Authority = "NHS"
	expectKnown(t, s.statuses(t, strings.Replace(anOrder, "ann", "900^^^NHS^^^^2015~ann^^^NHS", 1)) == "AE", "the order is refused")
}

func TestKnownBugNoDeliveredMarkCoversAFHIRDocument(t *testing.T) {
	l := new(lateLog)
	l.add("south", aCancellation)
	var broken error
	if got := resend(t, l.bridge(), anOrder+"ZKC|H1\r", 1); !strings.Contains(got, "MSA|AA") {
		broken = errors.New(got)
	}
	knownbug.Expect(t, broken, "add its position to ZKC-2")
}

func TestKnownBugAChildOrderThatIsPlacedAgainCanBeRefused(t *testing.T) {
	s := new(lateLog).bridge()
	s.wants(t, numbered("1")+"ORC|CH|C\r", "AA")
	s.wants(t, numbered("2")+"ORC|CA|C|F\r", "AA")
	expectKnown(t, strings.Contains(resend(t, s, numbered("3")+"ORC|CH|C\r", 1), "cancellation came first"), "the order is refused")
}

func TestKnownBugAnInstanceWithoutTheCursorFailsOtherPatientsMarks(t *testing.T) {
	c, l := &consumption{delivery: delivery{Outbound: Outbound{Annotate: true}}}, new(lateLog)
	l.add("south", anOrder)
	lease := consumer.Lease{From: 2} // another patient's message at position 1 was moved away
	last := entryOf(anOrder)
	last.Position = 2
	l.others = 2
	mark := piece(split(c.textOf(lease, last)).segments("ZKR")[0], "|", 2)
	expectKnown(t, strings.Contains(resend(t, l.bridge(), anOrder+"ZKC|"+mark+"\r", 1), "position 0, from south, was never delivered"), "the order is refused")
}

func TestKnownBugBig5IsMisreadUnlessItIsNamed(t *testing.T) {
	sent := strings.Replace(anOrder, "NORTH", "\xb0|", 1) // one character
	new(lateLog).bridge().wants(t, strings.Replace(sent, "|2.5", "|2.5||||||BIG-5", 1), "AA")
	expectKnown(t, new(lateLog).bridge().statuses(t, sent) == "AE", "the order is refused")
}

func TestKnownBugAResendWhoseFirstCopyIsDiscardedNeedsAPerson(t *testing.T) {
	l := &lateLog{fakeIndex: fakeIndex{digestedTo: 1}}
	l.add("north", anOrder)
	s := l.bridge()
	s.entryAt = func(context.Context, ledger.Position) (*client.Entry, error) { return nil, &client.GoneError{First: 1} }
	expectKnown(t, strings.Contains(resend(t, s, anOrder, 1), "a person must settle it"), "the resend gets AR for good")
}

func TestKnownBugAnOldDigestHidesAnEndBesideAPlacing(t *testing.T) {
	got := answerByOldDigests(t, false, "RDE ORC|NW|7", "RDE ORC|SC|7|||RP / ORC|RO|8", "RDS ORC|RE|7")
	expectKnown(t, got == "AA", "the ended order's dispense is taken")
}
