package route

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// stuck returns a sender with an ample budget, whose one pack has been on its way for 40 ms, and has not reached the given acceptors.
func stuck(roundTrip time.Duration, unacknowledged int, acceptors ...int) *sender {
	s := newSender()
	s.uplink.BytesPerSecond = 1000 * testBudget
	s.send(1)
	s.add(testPackBytes)
	s.pass(40 * time.Millisecond)
	for _, i := range acceptors {
		s.links[i].SetRoundTrip(roundTrip)
		s.links[i].SetUnacknowledged(unacknowledged)
	}
	return s
}

func TestOnlyAQueueAtTwoHoldersLeavesRoomForOneCopy(t *testing.T) {
	for name, c := range map[string]struct {
		*sender
		copies int
	}{
		"a slow log":                {stuck(0, 0), 5},
		"one slow holder":           {stuck(0, testPackBytes, 1), 5},
		"far holders":               {stuck(35*time.Millisecond, testPackBytes, 1, 2, 3, 4, 5), 5},
		"delayed acknowledgements":  {stuck(0, queueSlackBytes, 1, 2, 3, 4, 5), 5},
		"a queue at two holders":    {stuck(0, testPackBytes, 1, 2), 1},
		"a queue at all the others": {stuck(0, testPackBytes, 1, 2, 3, 4, 5), 1},
	} {
		if copies := c.add(testPackBytes); copies != c.copies {
			t.Errorf("with %s the next pack had %d copies", name, copies)
		}
	}
}

func TestASingleCopyAvoidsTheQueues(t *testing.T) {
	s := stuck(0, 100*testPackBytes, 1, 2)
	for range 10 {
		s.Add(&ledger.Pack{Body: make([]byte, testPackBytes)})
	}
	for _, l := range s.links[1:3] {
		for request, ok := l.Next(); ok; request, ok = l.Next() {
			if request.Body {
				t.Fatal("a pack's only copy was put behind a queue")
			}
		}
	}
	s.links[1].SetUnacknowledged(0)
	s.pass(0)
	if copies := s.add(testPackBytes); copies != 5 {
		t.Errorf("once one queue had gone, the next pack had %d copies", copies)
	}
}

func TestAHolderThatLaggedIsTriedAgainBeforeItIsTrustedWithAnOnlyCopy(t *testing.T) {
	s := newSender()
	s.send(1)
	s.add(testPackBytes)
	s.Listed(s.flights[0].pack, keysOf(s.links[2:]))
	s.uplink.OneCopy = true
	laggard := s.links[1]
	laggard.missed = false
	for s.now < suspectFor {
		s.sortLinks()
		if _, forwarded := s.send(20); forwarded[laggard] > 0 {
			t.Fatalf("at %v it forwarded %d packs", s.now, forwarded[laggard])
		}
	}
	s.send(20)
	if _, forwarded := s.send(20); forwarded[laggard] == 0 {
		t.Error("it is never trusted again")
	}
}
