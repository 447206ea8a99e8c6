package mllp

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A lateLog is a fakeIndex that takes appends. While it is stalled it keeps them, to land later if their conditions hold.
type lateLog struct {
	fakeIndex
	stalled bool
	late    []func()
	others  ledger.Position // entries of other patients, which follow this one's
}

func (l *lateLog) Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error) {
	h, err := l.fakeIndex.Lookup(ctx, key, options)
	if err == nil && l.others > 0 {
		h.AsOf.Position += l.others
		h.CompleteFrom = max(options.From, l.completeFrom)
	}
	return h, err
}

func (l *lateLog) appendIf(_ context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
	land := func() (ledger.Position, error) {
		if int(mark.Position) < len(l.entries) {
			return 0, client.ErrConditionFailed
		}
		for ; l.others > 0; l.others-- {
			l.add("south", "stands for another patient's entry")
		}
		return l.add("north", string(o.payload)).Position, nil
	}
	if !l.stalled {
		return land()
	}
	l.late = append(l.late, func() { _, _ = land() })
	return 0, client.ErrOutcomeUnknown
}

// copies lets the late appends land, and counts a message in the log.
func (l *lateLog) copies(text string) (n int) {
	for _, land := range l.late {
		land()
	}
	for _, e := range l.entries {
		if split(string(e.Payload)).same(split(text)) {
			n++
		}
	}
	return n
}

func (l *lateLog) bridge() *server {
	s := &server{Inbound: Inbound{ResendWindow: DefaultResendWindow, Metrics: NewMetrics()}, index: l, appendIf: l.appendIf, seed: maphash.MakeSeed()}
	for i := range s.slots {
		s.slots[i].lock = make(chan struct{}, 1)
	}
	return s
}

// strand returns a bridge that has answered AR to a message, whose append is still on its way.
func (l *lateLog) strand(t *testing.T, text string) *server {
	t.Helper()
	s := l.bridge()
	l.stalled = true
	s.wants(t, text, "AR")
	l.stalled = false
	return s
}

func (s *server) statuses(t *testing.T, frame string) string {
	t.Helper()
	text, _ := s.answerFrame(t.Context(), slog.New(slog.DiscardHandler), []byte(frame))
	var statuses []string
	for _, msa := range split(text).segments("MSA") {
		statuses = append(statuses, piece(msa, "|", 1))
	}
	return strings.Join(statuses, " ")
}

func (s *server) wants(t *testing.T, frame, want string) {
	t.Helper()
	if got := s.statuses(t, frame); got != want {
		t.Errorf("%q gets %s, want %s", frame, got, want)
	}
}

func batchOf(messages ...string) string { return batchHeader + strings.Join(messages, "") + "BTS\r" }

var aMerge = numbered("18") + "MRG|9\r"

func TestAResendIsNotRefusedForALaterMessageOfItsBatch(t *testing.T) {
	for frame, want := range map[string]string{
		batchOf(anOrder, aMerge, numbered("19")):     "AA AE AE",
		batchHeader + anOrder + "MSH|$~\\&\rBTS|2\r": "AA AE",
	} {
		l := new(lateLog)
		l.strand(t, anOrder)
		l.bridge().wants(t, frame, want) // which knows nothing of the first copy
		if l.copies(anOrder) != 1 || len(l.entries) != 1 {
			t.Errorf("the log has %d entries, and the order %d times", len(l.entries), l.copies(anOrder))
		}
	}
}

func TestAMessageWithAStrayCopyIsNotRefusedForAnEarlierOne(t *testing.T) {
	for _, refused := range []string{aMerge, numbered("18") + "ZKC|9\r"} {
		l := new(lateLog)
		s := l.strand(t, anOrder)
		frame := batchOf(refused, strings.Replace(anOrder, "20270104", "20270105", 1), anOrder+"NTE|of the same id\r")
		l.stalled = true
		s.wants(t, frame, "AR AR AR")
		l.stalled = false
		s.wants(t, frame, "AE AA AE")
		if l.copies(anOrder) != 1 || len(l.entries) != 1 {
			t.Errorf("the log has %d entries, and the order %d times", len(l.entries), l.copies(anOrder))
		}
	}
}

func TestAStrayThatCannotLandLetsNothingPassARefusal(t *testing.T) {
	l := new(lateLog)
	s := l.strand(t, anOrder)
	s.wants(t, numbered("19"), "AA")
	s.wants(t, batchOf(aMerge, anOrder), "AE AE")
	if l.copies(anOrder) != 0 {
		t.Error("the order got AE, and is in the log")
	}
}

// The order is still waiting for its turn in a batch, behind another patient's, when its sender gives up and sends it again.
func TestARefusalWaitsForACopyThatIsQueuedInABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(lateLog).bridge()
		quorum := make(chan struct{})
		s.appendIf = func(context.Context, order, ledger.Mark) (ledger.Position, error) {
			<-quorum
			return 0, nil
		}
		var first []string
		for i := range batchPatientsAtOnce {
			first = append(first, strings.Replace(anOrder, "ann", fmt.Sprint("patient-", i), 1))
		}
		go s.statuses(t, batchOf(append(first, anOrder)...))
		synctest.Wait()
		var answered atomic.Bool
		go func() { answered.Store(s.statuses(t, batchOf(aMerge, anOrder)) != "") }()
		synctest.Wait()
		if answered.Load() {
			t.Error("it is answered while its first copy may still land")
		}
		close(quorum)
		synctest.Wait()
		if !answered.Load() {
			t.Error("it is never answered")
		}
	})
}

// The sender's own timeout is the shorter, so it hangs up and sends again.
func TestARefusalWaitsForACopyThatIsStillBeingTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(lateLog)
		s := l.bridge()
		quorum := make(chan struct{})
		s.appendIf = func(ctx context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
			<-quorum
			return l.appendIf(ctx, o, mark)
		}
		go s.wants(t, anOrder, "AA")
		synctest.Wait()
		go s.wants(t, batchOf(aMerge, anOrder), "AE AA")
		synctest.Wait()
		close(quorum)
		synctest.Wait()
	})
}

// The index loses its oldest entries between the two tries.
func TestAMessageWithAStrayCopyIsNotRefusedForItsMarksAge(t *testing.T) {
	for _, mark := range []string{"H2", "2"} {
		l := new(lateLog)
		l.add("south", anOrder)
		l.add("south", anOrder)
		conditional := anOrder + "ZKC|" + mark
		l.others = 2
		s := l.strand(t, conditional)
		s.ResendWindow = 1
		l.others = 4
		l.completeFrom = 5
		s.wants(t, conditional, "AE") // nobody has read position 4, and the first copy is now before the window
		l.completeFrom = 4
		s.wants(t, conditional, "AA")
		if n := l.copies(conditional); n != 1 {
			t.Errorf("the order is in the log %d times", n)
		}
	}
}

// The next three tests have no fault. Each cure for the known bug below has failed at least one of them.

// The sender does as the guide says, and sends again all that has no AA or AE.
func TestAMessageBehindARefusedOneIsNotAskedForAgain(t *testing.T) {
	l := new(lateLog)
	messages := []string{numbered("18") + "ORC|CA|7\rZKC|misspelt\r", anOrder + "ORC|NW|8\r"}
	for tries := 0; len(messages) > 0; tries++ {
		if tries == 10 {
			t.Fatal("the sender never gets past the batch")
		}
		var again []string
		for i, status := range strings.Fields(l.bridge().statuses(t, batchOf(messages...))) {
			if status == "AR" {
				again = append(again, messages[i])
			}
		}
		messages = again
	}
	if l.copies(anOrder+"ORC|NW|8\r") > 0 {
		t.Error("the replacement is in the log without its cancellation")
	}
}

func TestARefusedBatchFailsNobodysCondition(t *testing.T) {
	l := new(lateLog)
	l.add("south", anOrder)
	l.bridge().statuses(t, batchOf(aMerge, anOrder))
	l.bridge().wants(t, numbered("19")+"ZKC|H1\r", "AA")
}

func TestAMessageThatWasNotTriedMayBeSentAgain(t *testing.T) {
	l := new(lateLog)
	l.bridge().statuses(t, batchOf(aMerge, anOrder))
	l.bridge().wants(t, batchOf(anOrder), "AA")
}

// Nothing tells this bridge that the order was sent before, and a new one must not pass the refused message.
func TestKnownBugAResendBehindARefusedMessageCanLandAfterItsRefusal(t *testing.T) {
	l := new(lateLog)
	l.strand(t, anOrder)
	var broken error
	if l.bridge().statuses(t, batchOf(aMerge, anOrder)) == "AE AE" && l.copies(anOrder) > 0 {
		broken = errors.New("the order got AE, and is in the log")
	}
	knownbug.Expect(t, broken, "is in the log")
}
