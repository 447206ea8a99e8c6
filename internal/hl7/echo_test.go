package hl7

import (
	"context"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

func TestADeliveredMessageThatIsPassedOnIsNotStoredAgain(t *testing.T) {
	for _, origin := range []string{"north", "south"} {
		for _, annotate := range []bool{false, true} {
			l := new(lateLog)
			s := l.readingBridge()
			e := l.add(origin, anOrder+"ORC|NW|7\rRXE||morphine\r")
			echo, _ := (&delivery{Outbound: Outbound{Annotate: annotate}}).choose(e)
			s.wants(t, numbered("18")+"ORC|CA|7\r", "AA")
			echoes := []string{echo, strings.Replace(echo, "CPOE", "ENGINE", 1)}
			if annotate {
				echoes = append(echoes, strings.Replace(echo, deliveryID(e), "19", 1))
			}
			for _, text := range echoes {
				if got := resend(t, s, text, 1); !strings.Contains(got, "MSA|AA") || !strings.Contains(got, "ZKR|0|1|"+origin) {
					t.Errorf("%q gets %q", text, got)
				}
			}
			s.wants(t, strings.Replace(echo, "morphine", "MORPHINE", 1), "AE")
			l.archivedTo, l.digestedTo = 1, 1
			s.wants(t, echo, "AR")
			if l.archivedTo = 0; len(l.entries) != 2 {
				t.Errorf("the log has %d entries", len(l.entries))
			}
			s.wants(t, strings.NewReplacer("RDE", "RDS", "ORC|NW|7", "ORC|NW|8").Replace(echo), "AA") // order 7 has ended
			if len(l.entries) != 3 {
				t.Error("a dispense under the order's control id is not stored")
			}
		}
	}
}

func TestAControlIDThatOnlyLooksDeliveredIsTheSenders(t *testing.T) {
	l := new(lateLog)
	l.add("north", anOrder)
	for _, id := range []string{"0-AAAAAAAAAAAAAAAAAA", "9-AAAAAAAAAAAAAAAAAA"} {
		l.readingBridge().wants(t, numbered(id)+"ORC|NW|7\r", "AA")
	}
	if len(l.entries) != 3 {
		t.Errorf("the log has %d entries", len(l.entries))
	}
}

// unreadingBridge returns a bridge that has the digests of the log's entries, and fails to read any of them.
func (l *lateLog) unreadingBridge(failure error) *server {
	l.archivedTo, l.digestedTo = ledger.Position(len(l.entries)), ledger.Position(len(l.entries))
	s := l.bridge()
	s.entryAt = func(context.Context, ledger.Position) (*client.Entry, error) { return nil, failure }
	return s
}

func deliveredWithPlace(e *client.Entry) string {
	text, _ := (&delivery{Outbound: Outbound{Annotate: true}}).choose(e)
	return text
}

func TestAMessageThatTheIndexTellsFromAnEchoNeedsNoEntry(t *testing.T) {
	for _, failure := range []error{client.ErrUnavailable, &client.GoneError{First: 100}} {
		l := &lateLog{others: 100}
		e := l.add("north", anOrder+"ORC|NW|7\r")
		echo, s := deliveredWithPlace(e), l.unreadingBridge(failure)
		s.wants(t, numbered("50-PHARMACYWARDNORTH")+"ORC|NW|8\r", "AA") // that position is another patient's
		s.wants(t, echo, "AR")
		s.wants(t, strings.Replace(echo, "RDE", "RDS", 1), "AA")
		s.wants(t, strings.NewReplacer(deliveryID(e), "18", "NW", "CA").Replace(echo), "AA")
	}
}

func TestAReplyThatNamesAnotherHospitalsOrderNeedsNoEntry(t *testing.T) {
	for _, failure := range []error{client.ErrUnavailable, &client.GoneError{First: 100}} {
		l := new(lateLog)
		e := l.add("south", anOrder+"ORC|NW|7\r")
		echo, s := deliveredWithPlace(e), l.unreadingBridge(failure)
		s.wants(t, echo, "AR")
		s.wants(t, strings.Replace(echo, "RDE", "RDS", 1), "AA")
		s.wants(t, strings.NewReplacer(deliveryID(e), "18", "NW", "CA").Replace(echo), "AA")
		l.earlierDigests = true // which have no class, so any message may be an echo
		s.wants(t, strings.Replace(echo, "RDE", "RAS", 1), "AR")
	}
}
