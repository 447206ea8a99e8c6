package hl7

import (
	"strings"
	"testing"
)

// agedBridge returns a new bridge, whose resend window begins long after the given messages.
func agedBridge(messages ...string) (*lateLog, *server) {
	l := &lateLog{others: 100}
	for _, text := range messages {
		l.add("north", text)
	}
	s := l.bridge()
	s.ResendWindow = 10
	s.end.Store(100)
	return l, s
}

func TestAResendIsSoughtAsFarAsTheIndexGoes(t *testing.T) {
	placing := anOrder + "ORC|NW|7\r"
	l, s := agedBridge(placing, numbered("18")+"ORC|CA|7\r")
	if got := resend(t, s, placing, 1); !strings.Contains(got, "already appended at position 0") || l.copies(placing) != 1 {
		t.Errorf("the answer is %q", got)
	}
	s.wants(t, anOrder+"ORC|NW|8\r", "AA") // its control id is free again
}

func TestACancellationKeepsItsOrderOutAsFarAsTheIndexGoes(t *testing.T) {
	placing := anOrder + "ORC|NW|7\r"
	l, s := agedBridge(numbered("18") + "ORC|CA|7\r")
	if got := resend(t, s, placing, 1); !strings.Contains(got, "MSA|AR") || !strings.Contains(got, "ZKW|0|") || l.copies(placing) > 0 {
		t.Errorf("the answer is %q", got)
	}
	s.wants(t, placing+"ZKC|1\r", "AA")

	_, s = agedBridge(numbered("16")+"ORC|NW|7\r", numbered("18")+"ORC|CA|7\r")
	s.wants(t, placing, "AA") // that cancellation is spent
}

func TestKnownBugAResendThatIsOlderThanTheIndexIsStoredAgain(t *testing.T) {
	l, s := agedBridge(anOrder)
	l.completeFrom = 1
	s.statuses(t, anOrder)
	expectKnown(t, l.copies(anOrder) == 2, "the order is in the log twice")
}
