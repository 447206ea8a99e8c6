package hl7

import (
	"strings"
	"testing"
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
			s.wants(t, strings.Replace(echo, "RDE", "RDS", 1), "AA")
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
