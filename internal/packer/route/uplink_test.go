package route

import (
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

const (
	testPackBytes = 128 << 10
	testBudget    = 100 * testPackBytes // a second
)

// A sender is a router with seven acceptors, which list each pack at once.
type sender struct {
	*Router
	links []*Link
	now   time.Duration
}

func newSender() *sender {
	s := &sender{Router: New(Uplink{BytesPerSecond: testBudget})}
	for i := range 7 {
		standing := Standing{Key: ledger.Key{byte(i)}, Group: 7, Leads: i == 0}
		s.links = append(s.links, s.Connect(standing, uint64(i), func() {}))
	}
	return s
}

// send adds so many packs in a second. It returns how many copies left, and how many packs each acceptor was to forward.
func (s *sender) send(packs int) (copies int, forwarded map[*Link]int) {
	forwarded = map[*Link]int{}
	for range packs {
		s.now += time.Second / time.Duration(packs)
		s.SetTime(s.now)
		p := &ledger.Pack{PackHeader: ledger.PackHeader{Bytes: testPackBytes}, Body: make([]byte, testPackBytes)}
		s.Add(p)
		for _, l := range s.links {
			for request, ok := l.Next(); ok; request, ok = l.Next() {
				if request.Body {
					copies++
				}
				if request.Forward {
					forwarded[l]++
				}
			}
		}
		s.Listed(p, nil)
	}
	return copies, forwarded
}

func TestFiveCopiesAreSentWhileTheyFit(t *testing.T) {
	copies, forwarded := newSender().send(19)
	if copies != 5*19 || len(forwarded) > 0 {
		t.Errorf("19 packs made %d copies, and %d acceptors forwarded", copies, len(forwarded))
	}
}

func TestCopiesKeepToTheBudget(t *testing.T) {
	for _, packs := range []int{30, 50, 90} {
		copies, forwarded := newSender().send(packs)
		if copies > 110 || copies < packs {
			t.Errorf("%d packs made %d copies, where the budget is 100", packs, copies)
		}
		if len(forwarded) < 5 {
			t.Errorf("of %d packs, only %d acceptors forwarded any", packs, len(forwarded))
		}
	}
}

func TestALongOverdraftIsNotPaidForAfterwards(t *testing.T) {
	s := newSender()
	for range 10 {
		s.send(300)
	}
	if copies, _ := s.send(10); copies != 5*10 {
		t.Errorf("10 packs made %d copies", copies)
	}
}

func TestABurstThatTheLinkCanCarryKeepsItsFiveCopies(t *testing.T) {
	s := newSender()
	s.uplink.LinkBytesPerSecond = 2 * testBudget
	s.send(10)
	s.send(10)
	if copies, _ := s.send(28); copies != 5*28 {
		t.Errorf("a burst of 28 packs made %d copies", copies)
	}
	s.send(28)
	if copies, _ := s.send(28); copies > 110 {
		t.Errorf("in their third second they made %d copies, where the budget is 100", copies)
	}
}

func TestASingleCopyGoesToAnAcceptorThatKeepsUp(t *testing.T) {
	s := newSender()
	s.uplink.OneCopy = true
	s.links[2].missed = true
	s.links[4].missed = true
	if _, forwarded := s.send(30); forwarded[s.links[2]]+forwarded[s.links[4]] > 0 || len(forwarded) != 3 {
		t.Errorf("%d acceptors forwarded, and those that lag had %d and %d packs", len(forwarded), forwarded[s.links[2]], forwarded[s.links[4]])
	}
}

// add adds a pack that is not listed, and returns how many bodies have left since the last call.
func (s *sender) add(bytes int) int {
	s.Add(&ledger.Pack{PackHeader: ledger.PackHeader{Bytes: uint64(bytes)}, Body: make([]byte, bytes)})
	return s.pass(0)
}

// pass lets time go by, in which the log goes on, and returns how many bodies have left since the last call.
func (s *sender) pass(d time.Duration) (copies int) {
	for end := s.now + d; ; s.now += 10 * time.Millisecond {
		s.SetTime(s.now)
		s.Tick()
		for _, l := range s.links {
			for request, ok := l.Next(); ok; request, ok = l.Next() {
				if request.Body {
					copies++
				}
				s.Hear(l, l.standing, request.Probe)
			}
		}
		if s.now >= end {
			return copies
		}
	}
}

func TestPacksThatWaitForTheUplinkAreNotSentAgain(t *testing.T) {
	s := newSender()
	s.send(1)
	for range 100 {
		s.add(testPackBytes)
	}
	if again := s.pass(900 * time.Millisecond); again > 0 {
		t.Errorf("%d copies were sent behind a queue of a second", again)
	}
	if again := s.pass(time.Second); again == 0 {
		t.Error("the packs have left, and none is listed, yet none is sent again")
	}
}

func TestAQueueEndsABurst(t *testing.T) {
	s := newSender()
	s.uplink.LinkBytesPerSecond = 2 * testBudget
	s.send(10)
	s.send(10)
	s.add(7 * testPackBytes) // its copies take the link 175 ms, and the budget has saved 500
	s.add(testPackBytes)
	for len(s.flights) > 0 {
		s.Listed(s.flights[0].pack, nil)
	}
	s.add(testPackBytes)
	if copies := s.add(testPackBytes); copies != 1 {
		t.Errorf("once the queue had gone, the second pack had %d copies", copies)
	}
}

func TestCopiesThatAreSentAgainComeOutOfTheBudget(t *testing.T) {
	s := newSender()
	s.uplink.LinkBytesPerSecond = 100 * testBudget
	s.send(1)
	s.add(12 * testPackBytes) // its five copies take 600 ms of the budget, of which 500 are saved
	if again := s.pass(2*StallAfter + 20*time.Millisecond); again != 2 {
		t.Fatalf("%d copies were sent again", again)
	}
	s.add(testPackBytes)
	if copies := s.add(testPackBytes); copies != 1 {
		t.Errorf("the second pack after them had %d copies", copies)
	}
}

func TestManyUnansweredCopiesLeaveRoomForOnlyOne(t *testing.T) {
	s := newSender()
	s.send(1)
	s.add(4 * testPackBytes) // its copies take 200 ms, if they have the link to themselves
	s.pass(250 * time.Millisecond)
	if copies := s.add(testPackBytes); copies != 1 {
		t.Errorf("the next pack had %d copies", copies)
	}
}
