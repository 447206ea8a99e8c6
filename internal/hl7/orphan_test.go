package hl7

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A restoredLog is in its second era. Each of its entries was appended at noon.
type restoredLog struct{ lateLog }

var noon = time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC)

func (l *restoredLog) Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error) {
	h, err := l.lateLog.Lookup(ctx, key, options)
	if err == nil {
		h.AsOf.Era = 1
	}
	return h, err
}

func (l *restoredLog) bridge() *server {
	s := l.readingBridge()
	s.index = l
	s.restore.survived = func() ledger.Position { return 0 }
	s.restore.eraBegins = s.restore.survived
	s.restore.positionAt = func(_ context.Context, at time.Time) (ledger.Position, error) {
		switch {
		case l.archivedTo > 0:
			return 0, client.ErrUnavailable
		case at.After(noon):
			return ledger.Position(len(l.entries)), nil
		}
		return 0, nil
	}
	return s
}

// readingBridge returns a bridge that can read each entry that is not archived.
func (l *lateLog) readingBridge() *server {
	s := l.bridge()
	s.entryAt = func(_ context.Context, p ledger.Position) (*client.Entry, error) {
		if p < l.archivedTo {
			return nil, client.ErrUnavailable
		}
		e := l.entries[p]
		e.Key, e.Time = "ann", noon
		return &e, nil
	}
	return s
}

// writtenAt takes "TIME SEGMENT" or "TIME SEGMENT TYPE", where the time is of noon's day.
func writtenAt(id int, spec string) string {
	parts := append(strings.Fields(spec), "RDE")
	return fmt.Sprintf("MSH|^~\\&|CPOE|NORTH|||20270104%s||%s|%d|P|2.5\rPID|||ann\r%s\r", parts[0], parts[2], id, parts[1])
}

func TestAnOrphanDoesNotUndoALaterMessage(t *testing.T) {
	cancelled := []string{"1100 ORC|NW|7", "113000 ORC|CA|7"}
	for _, c := range []struct {
		log        []string
		sent, want string
	}{
		{cancelled, "0900 ORC|NW|7", "AE"},
		{cancelled, "0900 ORC|XO|7", "AE"},
		{cancelled, "0900 ORC|RL|7 ORM", "AE"},
		{cancelled, "113000 ORC|NW|7", "AE"}, // nothing shows that it is later
		{cancelled, "noon ORC|NW|7", "AE"},
		{cancelled, "113001 ORC|NW|7", "AA"},
		{cancelled, "0900 ORC|NW|8", "AA"},
		{cancelled, "0900 ORC|NW|7 RDS", "AE"},
		{[]string{"1100 ORC|NW|7"}, "0900 ORC|NW|7 RDS", "AA"},
		{cancelled, "0900 ORC|XO|7 RAS", "AA"},
		{[]string{"0800 ORC|NW|7", "1100 ORC|CA|7", "1130 ORC|NW|7"}, "0900 ORC|CA|7", "AE"},
		{[]string{"0150 ORC|NW|7"}, "0110 ORC|CA|7", "AA"}, // the clocks have gone back
		{cancelled[1:], "0900 ORC|CA|7", "AA"},
		{[]string{"1100 ORC|NW|7", "120000+0000 ORC|CA|7"}, "120000+0000 ORC|NW|7", "AA"}, // a change, in one second
		{[]string{"1100 ORC|NW|7", "120030+0000 ORC|CA|7"}, "1200+0000 ORC|NW|7", "AA"},
		{[]string{"0600 ORC|NW|7", "0659 ORC|CA|7"}, "0659 ORC|NW|7", "AA"}, // a change, from a sender in another zone than the bridge
		{[]string{"0600+0000 ORC|NW|7", "0659+0000 ORC|CA|7"}, "0659+0000 ORC|NW|7", "AE"},
		{[]string{"06 ORC|NW|7", "07 ORC|CA|7"}, "07 ORC|NW|7", "AE"},
		{[]string{"0600-0500 ORC|NW|7", "0630-0500 ORC|CA|7"}, "1000+0000 ORC|NW|7", "AE"},
		{[]string{"0600-0500 ORC|NW|7", "0630-0500 ORC|CA|7"}, "0700 ORC|NW|7", "AA"},
		{[]string{"1100 ORC|NW|7", "1130 ORC|CA|7|||||||202701041130"}, "2300+0000 ORC|NW|7|||||||202701040900", "AE"}, // stamped again
		{[]string{"1100 ORC|NW|7"}, "0900 ORC|NW|7", "AE"},
		{[]string{"1100 ORC|NW|7"}, "1100 ORC|XO|7", "AA"},
		{[]string{"1100 ORC|NW|7"}, "0900 ORC|NW|7 ORM", "AA"}, // the pharmacy's message is not the order entered again
		{[]string{"1100 ORC|CH|7|2"}, "0900 ORC|NW|7", "AA"},
		{[]string{"1100 ORC|XO|7", "0800 ORC|XO|8"}, "0900 ORC|XO|7", "AE"},
		{[]string{"1100 ORC|XO|7"}, "0900 ORC|NW|7", "AE"},
		{[]string{"1100 ORC|XO|7"}, "0900 ORC|CA|7", "AA"},
		{[]string{"0800 ORC|NW|7", "0830 ORC|XO|7"}, "0900 ORC|XO|7", "AA"}, // orphans, in their order
		{[]string{"1100 ORC|CA|7 RGV"}, "0900 ORC|XO|7", "AA"},
	} {
		for _, from := range []string{"entries", "digests", "digests of 55d34d04"} {
			l := new(restoredLog)
			s := l.bridge()
			for i, spec := range c.log {
				s.wants(t, writtenAt(i, spec), "AA")
			}
			if from != "entries" {
				l.digestedTo, l.earlierDigests = ledger.Position(len(c.log)), from != "digests"
			}
			if got := s.statuses(t, writtenAt(9, c.sent)); got != c.want {
				t.Errorf("by the %s of %q, %q gets %s", from, c.log, c.sent, got)
			}
		}
	}
}

func TestAnOrphanThatStillStandsIsTakenWithAMark(t *testing.T) {
	s := new(restoredLog).bridge()
	s.wants(t, writtenAt(1, "1100 ORC|NW|7"), "AA")
	s.wants(t, writtenAt(2, "1130 ORC|CA|7"), "AA")
	s.wants(t, writtenAt(3, "0900 ORC|NW|7")+"ZKC|1:2\r", "AA")
}

func TestOnARestoredLogOnlyAPossibleOrphanWaitsForTheArchive(t *testing.T) {
	l := new(restoredLog)
	l.bridge().wants(t, writtenAt(1, "1100 ORC|NW|7"), "AA")
	l.archivedTo, l.digestedTo = 1, 1
	l.bridge().wants(t, writtenAt(2, "0900 ORC|XO|7"), "AR")
	l.bridge().wants(t, writtenAt(3, "0900 ORC|NW|8"), "AA")
	l.bridge().wants(t, writtenAt(4, "1400+0000 ORC|XO|7"), "AA")
}

// It has the very bytes of an order that is placed again.
func TestLimitAnOrphanWithOnlyNewTimesIsTakenForANewMessage(t *testing.T) {
	s := new(restoredLog).bridge()
	s.wants(t, writtenAt(1, "1100 ORC|NW|7"), "AA")
	s.wants(t, writtenAt(2, "1130 ORC|CA|7"), "AA")
	var broken error
	if s.statuses(t, writtenAt(3, "1200 ORC|NW|7")) == "AA" {
		broken = errors.New("the order is after its cancellation")
	}
	knownbug.ExpectLimit(t, broken, "after its cancellation")
}

// Without some bound, a restored log would refuse for ever each change by CA and NW that has waited in a queue.
func TestKnownBugAnOrphanFromAWeekIntoTheNewEraIsTakenForANewMessage(t *testing.T) {
	s := new(restoredLog).bridge()
	late := func(id int, spec string) string {
		return strings.Replace(writtenAt(id, spec), "20270104", "20270113", 1)
	}
	s.wants(t, late(1, "1100 ORC|NW|7"), "AA")
	s.wants(t, late(2, "1130 ORC|CA|7"), "AA")
	var broken error
	if s.statuses(t, late(3, "0900 ORC|NW|7")) == "AA" {
		broken = errors.New("the order is after its cancellation")
	}
	knownbug.Expect(t, broken, "after its cancellation")
}

func TestOnARestoredLogAChangeDoesNotWaitForTheArchive(t *testing.T) {
	for _, change := range []string{"1101+0000 ORC|XO|7", "1101 ORC|XO|7", "1230+0000 ORC|XO|7|||||||202701041100"} {
		for _, year := range []string{"2027", "2028"} {
			l := new(restoredLog)
			l.bridge().wants(t, writtenAt(1, "1100+0000 ORC|NW|7|||||||202701041100"), "AA")
			l.archivedTo, l.digestedTo = 1, 1
			l.bridge().wants(t, strings.Replace(writtenAt(2, change), "2027", year, 1), "AA")
		}
	}
}

// The pair has waited in a queue, so its cancellation was not prompt. A bridge that takes it leaves its append on the way.
func TestOnARestoredLogEveryBridgeJudgesAMessageAlike(t *testing.T) {
	for day, want := range map[string]string{"20270104": "AE", "20270110": "AE", "20270112": "AA", "20280104": "AA"} {
		on := func(id int, spec string) string { return strings.Replace(writtenAt(id, spec), "20270104", day, 1) }
		l := new(restoredLog)
		first := l.bridge()
		first.wants(t, on(1, "1100+0000 ORC|NW|7"), "AA")
		first.wants(t, on(2, "1130+0000 ORC|CA|7"), "AA")
		placing := on(3, "1130+0000 ORC|NW|7")
		l.stalled = true
		first.statuses(t, placing)
		l.stalled = false
		if got, copies := l.bridge().statuses(t, placing), l.copies(placing); got != want || (copies == 1) != (got == "AA") {
			t.Errorf("on %s the order gets %s, and has %d copies", day, got, copies)
		}
	}
}

func TestAnOrphanGetsNoAEOnceTheErasStartIsDiscarded(t *testing.T) {
	for first, want := range map[ledger.Position]string{0: "AE", 1: "AR"} {
		s := new(restoredLog).bridge()
		s.wants(t, writtenAt(1, "1100 ORC|XO|7"), "AA")
		s.restore.positionAt = func(context.Context, time.Time) (ledger.Position, error) { return 0, &client.GoneError{First: first} }
		s.wants(t, writtenAt(2, "0900 ORC|XO|7"), want)
	}
}
