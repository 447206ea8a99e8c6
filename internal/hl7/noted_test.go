package hl7

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bridge"
	"example.com/kestrel/ledger"
)

// A noteBook is the part of a log that is under other keys than the patient's.
type noteBook struct {
	mu      sync.Mutex
	entries []client.Entry
	take    func() ledger.Position // the next position
	goneTo  ledger.Position        // earlier notes are discarded
}

func (b *noteBook) notes() bridge.Notes { return bridge.Notes{Log: b, Window: DefaultResendWindow} }

func (*noteBook) Hospital() string { return "north" }

func (b *noteBook) Lookup(_ context.Context, key string, _ client.LookupOptions) (*client.History, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := new(client.History)
	for _, e := range b.entries {
		if e.Key == key && e.Position < b.goneTo {
			h.CompleteFrom = e.Position + 1
		} else if e.Key == key {
			h.Entries = append(h.Entries, e)
		}
	}
	return h, nil
}

func (b *noteBook) Append(_ context.Context, entries ...bridge.Entry) error {
	if b.take == nil {
		return client.ErrOutcomeUnknown
	}
	for _, e := range entries {
		position := b.take()
		b.mu.Lock()
		b.entries = append(b.entries, client.Entry{Position: position, Entry: ledger.Entry{Origin: "north", Key: e.Key, Payload: e.Payload}})
		b.mu.Unlock()
	}
	return nil
}

func TestAMessageOnAMarkBeyondTheLogStaysOutAfterItsAE(t *testing.T) {
	l, text := new(lateLog), anOrder+"ZKC|2\r"
	l.bridge().wants(t, text, "AE")
	l.bridge().wants(t, text, "AE")
	l.others += 2
	l.bridge().wants(t, text, "AE") // from a paused bridge
	if l.copies(text) > 0 || len(l.book.entries) != 1 {
		t.Errorf("the log has %d copies and %d notes", l.copies(text), len(l.book.entries))
	}
}

// A copy may be on its way already, so the note comes too late.
func TestAMarkThatTheLogReachesBeforeItsRefusalIsNotRefused(t *testing.T) {
	l := new(lateLog)
	s := l.bridge()
	take := l.book.take
	l.book.take = func() ledger.Position {
		l.others += 2
		return take()
	}
	s.wants(t, anOrder+"ZKC|2\r", "AA")
}

func TestAReplacementWaitsForItsCancellation(t *testing.T) {
	replacement := anOrder + "ORC|NW|8\r"
	for _, c := range []struct{ refused, mended string }{
		{numbered("18") + "ORC|CA|7\rZKC|0\r", numbered("18") + "ORC|CA|7\r"},
		{numbered("18") + "ORC|CA|7\rZKC|misspelt\r", numbered("19") + "ORC|DC|7\r"},
		{numbered("18") + "ORC|CA\rZKC|0\r", numbered("18") + "ORC|CA\r"},
	} {
		l := new(lateLog)
		s := l.bridge()
		l.add("south", anOrder)
		l.bridge().wants(t, batchOf(c.refused, replacement), "AE AR")
		s.wants(t, numbered("20")+"ORC|NW|9\r", "AA") // so that it has a chart
		s.wants(t, replacement, "AR")
		s.wants(t, numbered("21")+"ORC|CA|9\r", "AA")
		l.bridge().wants(t, batchOf(replacement), "AR")
		if l.copies(replacement) > 0 {
			t.Error("the replacement is in the log without its cancellation")
		}
		l.bridge().wants(t, batchOf(c.mended, replacement), "AA AA")
	}
}

func TestABatchWhoseHoldIsNotInTheLogGetsNoAnswer(t *testing.T) {
	l := new(lateLog)
	s := l.bridge()
	l.book.take = nil
	s.wants(t, batchOf(numbered("18")+"ORC|CA|7\rZKC|misspelt\r", anOrder+"ORC|NW|8\r"), "")
}

func TestOnlyItsOwnCancellationLiftsAHold(t *testing.T) {
	dose := func(id string) string { return strings.Replace(numbered(id), "RDE", "RGV", 1) + "ORC|CA|7\r" }
	child := func(id string) string { return numbered(id) + "ORC|CA|7|F1\r" }
	for _, other := range []func(string) string{dose, child} {
		l, replacement := new(lateLog), anOrder+"ORC|NW|8\r"
		l.bridge().wants(t, other("1"), "AA")
		l.bridge().wants(t, batchOf(numbered("2")+"ORC|DC|7\rZKC|0\r", replacement), "AE AR")
		l.bridge().wants(t, other("3"), "AA")
		l.bridge().wants(t, replacement, "AR")
	}
}

func TestAHoldStaysLiftedIfTheNumberIsPlacedAgain(t *testing.T) {
	l := new(lateLog)
	cancellation, again, other := numbered("2")+"ORC|CA|7\r", numbered("3")+"ORC|NW|7\r", numbered("4")+"ORC|NW|8\r"
	l.bridge().wants(t, numbered("1")+"ORC|NW|7\r", "AA")
	l.bridge().wants(t, batchOf(cancellation+"ZKC|0\r", again, other), "AE AR AR")
	l.bridge().wants(t, batchOf(cancellation, again, other), "AA AA AA")
}

func TestAReplacementWaitsForACancellationWhosePatientIsMisspelt(t *testing.T) {
	const hers = "PID|||ann^^^NHS~77^^^WARD||Smith^Ann"
	const inHistory, elsewhere = "ORC|CA|6", "ORC|CA|7"
	for _, c := range []struct{ pid, orc, want string }{
		{"PID|||ann ^^^NHS", elsewhere, "AR"},
		{`PID|||A\X4E\ n&1^^^NHS`, elsewhere, "AR"},
		{"PID|||77^^^WARD", elsewhere, "AR"},
		{"PID|||? ?^^^NHS||SMITH^ANN", inHistory, "AR"},
		{"PID|||ann", elsewhere, "AR"},
		{"PID|||\uff41nn^^^NHS", inHistory, "AR"},
		{"PID|||bob ^^^NHS||Smith^Ann", inHistory, "AA"},
		{"PID|||77^^^CLINIC||Smith^Ann", elsewhere, "AA"},
		{"PID|||78^^^WARD", inHistory, "AA"},
		{"PID|||NHS ann (verified)^^^NHS", inHistory, "AR"},
		{"PID|||jo anna^^^NHS", elsewhere, "AA"},
		{"NTE|no patient", inHistory, "AR"},
		{"PID|||bob ^^^NHS", elsewhere, "AA"},
		{"PID|||", elsewhere, "AA"},
	} {
		s := new(lateLog).bridge()
		s.Authority = "NHS"
		of := func(id, pid, orc string) string {
			return strings.Replace(numbered(id), "PID|||ann", pid, 1) + orc + "\r"
		}
		s.wants(t, of("0", hers, "ORC|NW|6"), "AA")
		replacement := of("2", hers, "ORC|NW|8")
		s.wants(t, batchOf(of("1", c.pid, c.orc), replacement), "AE AR")
		if got := s.statuses(t, replacement); got != c.want {
			t.Errorf("behind a cancellation with %q, the new order gets %s", c.pid, got)
		}
		s.wants(t, batchOf(of("1", hers, c.orc), replacement), "AA AA")
	}
}

func TestADiscardedNoteLetsNoMessageIn(t *testing.T) {
	l := new(lateLog)
	s := l.bridge()
	beyond, replacement := numbered("1")+"ZKC|3\r", numbered("2")+"ORC|NW|8\r"
	batch := batchOf(numbered("3")+"ORC|CA|7\rZKC|misspelt\r", replacement)
	s.wants(t, beyond, "AE")
	s.wants(t, batch, "AE AR")
	l.others += 3
	l.book.goneTo = 3
	s.wants(t, beyond, "AR")
	s.wants(t, numbered("4")+"ORC|NW|9\r", "AA")
	s.wants(t, replacement, "AR")
	s.wants(t, batch, "AE AR")
}

// A ward is a log with several patients.
type ward struct {
	*lateLog // of every patient but bob
	bob      lateLog
}

func (w *ward) of(key string) *lateLog {
	if key == "bob" {
		return &w.bob
	}
	return w.lateLog
}

func (w *ward) Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error) {
	return w.of(key).Lookup(ctx, key, options)
}

// End touches no patient's entries, since a batch takes several patients at once.
func (*ward) End(context.Context, bool) (ledger.Position, error) { return 0, nil }

func wardBridge() *server {
	w := &ward{lateLog: new(lateLog)}
	s := w.bridge()
	s.index = w
	s.appendIf = func(ctx context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
		return w.of(o.key).appendIf(ctx, o, mark)
	}
	return s
}

func onPatient(patient, id, segments string) string {
	return strings.Replace(numbered(id), "PID|||ann", "PID|||"+patient, 1) + segments + "\r"
}

func TestAReplacementWaitsForARefusedCancellationWithAWrongPatient(t *testing.T) {
	for _, c := range []struct{ patient, segments, bobsOrder, want string }{
		{"bob ", "ORC|CA|6", "5", "AR"},
		{"bob", "ORC|CA|6\rZKC|misspelt", "5", "AR"},
		{"bob ", "ORC|CA|6", "6", "AA"}, // it is his, though she has an order with that number too
		{"bob", "ORC|CA|6\rZKC|misspelt", "6", "AA"},
		{"bob ", "ORC|CA|7", "5", "AA"},
	} {
		s := wardBridge()
		s.wants(t, onPatient("ann", "1", "ORC|NW|6"), "AA")
		s.wants(t, onPatient("bob", "2", "ORC|NW|"+c.bobsOrder), "AA")
		replacement := onPatient("ann", "4", "ORC|NW|8")
		s.wants(t, batchOf(onPatient(c.patient, "3", c.segments), replacement), "AE AR")
		if got := s.statuses(t, replacement); got != c.want {
			t.Errorf("in the case %q, the new order gets %s", c, got)
		}
		s.wants(t, batchOf(onPatient("ann", "3", "ORC|CA|6"), replacement), "AA AA")
	}
}

func TestAReplacementWaitsForACancellationThatTheLogDidNotSettle(t *testing.T) {
	cancellation, replacement := numbered("1")+"ORC|CA|7\r", numbered("2")+"ORC|NW|8\r"
	l := &lateLog{stalled: true}
	s := l.bridge()
	l.book.take = nil
	s.wants(t, batchOf(cancellation, replacement), "") // no wait can be recorded either
	s.wants(t, batchOf(replacement, cancellation), "AR AR")

	l = &lateLog{stalled: true}
	l.bridge().wants(t, batchOf(cancellation, replacement), "AR AR")
	l.stalled = false
	l.bridge().wants(t, replacement, "AR")
	l.bridge().wants(t, cancellation, "AA")
	l.bridge().wants(t, replacement, "AA")
}

func TestAnOutageDoesNotFreeTheOrderBehindAnUnfitCancellationWithAWrongPatient(t *testing.T) {
	s := wardBridge()
	s.wants(t, onPatient("ann", "1", "ORC|NW|6"), "AA")
	s.index = awayWard{s.index.(*ward)}
	s.wants(t, batchOf(onPatient("bob", "3", "ORC|CA|6\rZKC|misspelt"), onPatient("ann", "4", "ORC|NW|8")), "") // it cannot tell whether to record a wait
}

type awayWard struct{ *ward }

func (awayWard) Lookup(context.Context, string, client.LookupOptions) (*client.History, error) {
	return nil, client.ErrUnavailable
}

func TestOthersCancellationsCostAnOrderNoLookupOfThem(t *testing.T) {
	s := wardBridge()
	s.wants(t, onPatient("ann", "1", "ORC|NW|6"), "AA")
	s.wants(t, onPatient("bob", "2", "ORC|NW|5"), "AA")
	lookupsOfBob := func(messages ...string) int64 {
		counter := &countedWard{ward: s.index.(*ward)}
		s.index = counter
		defer func() { s.index = counter.ward }()
		s.statuses(t, batchOf(messages...))
		return counter.ofBob.Load()
	}
	alone := lookupsOfBob(onPatient("bob", "3", "ORC|CA|5\rZKC|misspelt"))
	if both := lookupsOfBob(onPatient("bob", "4", "ORC|CA|5\rZKC|misspelt"), onPatient("ann", "5", "ORC|NW|8")); both != alone {
		t.Errorf("he is looked up %d times with her order behind his cancellation, and %d times without", both, alone)
	}
}

type countedWard struct {
	*ward
	ofBob atomic.Int64
}

func (w *countedWard) Lookup(ctx context.Context, key string, options client.LookupOptions) (*client.History, error) {
	if key == "bob" {
		w.ofBob.Add(1)
	}
	return w.ward.Lookup(ctx, key, options)
}

func TestAChangeOfOrderThatIsRepeatedInABatchDoesNotWaitForItself(t *testing.T) {
	s := wardBridge()
	s.wants(t, onPatient("ann", "1", "ORC|NW|6"), "AA")
	change := onPatient("ann", "3", "ORC|CA|6\rORC|NW|8")
	s.wants(t, batchOf(onPatient("bob", "2", "ORC|NW|5\rZKC|misspelt"), change, change), "AE AR AR")
	s.wants(t, change, "AA")
}
