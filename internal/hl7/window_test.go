package hl7

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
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

// beyondTheIndex returns a bridge whose index has lost the first copy of anOrder. Every later entry is of the next week.
func beyondTheIndex(t *testing.T) (_ *lateLog, _ *server, seeks *int) {
	t.Helper()
	l, s := agedBridge(anOrder)
	l.completeFrom, seeks = 1, new(int)
	s.reach.PositionAt = func(_ context.Context, at time.Time) (ledger.Position, error) {
		if *seeks++; at.Day() < 10 {
			return 0, nil
		}
		return 1, nil
	}
	return l, s, seeks
}

var stampedLater = strings.NewReplacer("20270104", "20270111").Replace

func TestAMessageThatIsOlderThanTheIndexIsNotTried(t *testing.T) {
	l, s, seeks := beyondTheIndex(t)
	if got := resend(t, s, anOrder, 1); !strings.Contains(got, "MSA|AR") || !strings.Contains(got, "earlier than the index") {
		t.Errorf("the answer is %q", got)
	}
	for _, id := range []string{"1", "2", "3"} {
		s.wants(t, stampedLater(numbered(id)), "AA")
	}
	if *seeks != 2 {
		t.Errorf("the log was asked %d times for a position", *seeks)
	}
	s.wants(t, anOrder, "AR") // though the bridge now has her chart
	if l.copies(anOrder) != 1 {
		t.Errorf("the order is in the log %d times", l.copies(anOrder))
	}
	s.wants(t, fmt.Sprintf("%sZKC|%d\r", anOrder, len(l.entries)), "AA")
}

// Only a log that discards, or that outgrew its index before protocol version 9, has a short index.
func TestKnownBugAResendWithNoOldTimeIsStoredAgainBeyondAShortIndex(t *testing.T) {
	l, s, _ := beyondTheIndex(t)
	s.statuses(t, stampedLater(anOrder))
	var broken error
	if n := l.copies(anOrder); n != 1 {
		broken = fmt.Errorf("the order is in the log %d times", n)
	}
	knownbug.Expect(t, broken, "2 times")
}

// Some senders change an order by cancelling it and placing its number again.
// The index then nearly always begins between a placing and its cancellation.
func TestAnOrderThatHasOutlivedTheIndexCanStillBeChanged(t *testing.T) {
	l := new(lateLog)
	s := l.bridge()
	s.ResendWindow = 10
	for i := range 41 {
		l.completeFrom = ledger.Position(max(0, i-21))
		s.wants(t, fmt.Sprintf("%sORC|%s|7\r", numbered(fmt.Sprint(i)), []string{"NW", "CA"}[i%2]), "AA")
	}

	l, s = agedBridge(numbered("1")+"ORC|NW|8\r", numbered("2")+"ORC|CA|7\r")
	l.completeFrom = 1
	s.wants(t, numbered("3")+"ORC|NW|7\r", "AR") // nothing shows that this cancellation is spent
}
