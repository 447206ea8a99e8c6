package hl7

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A lateLog is a fakeIndex that takes appends. While it is stalled it keeps them, to land later if their conditions hold.
type lateLog struct {
	fakeIndex
	book    noteBook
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
	s.notes = l.book.notes()
	s.reach.PositionAt = func(context.Context, time.Time) (ledger.Position, error) { return math.MaxUint64, nil } // no message is old
	l.book.take = func() ledger.Position {
		l.others++
		return ledger.Position(len(l.entries)) + l.others - 1
	}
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

func batchOf(messages ...string) string {
	return fmt.Sprintf("%s%sBTS|%d\r", batchHeader, strings.Join(messages, ""), len(messages))
}

var aMerge = numbered("18") + "MRG|9\r"

func TestAResendIsNotRefusedForALaterMessageOfItsBatch(t *testing.T) {
	for frame, want := range map[string]string{
		batchOf(anOrder, aMerge, numbered("19")):     "AA AE AR",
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
		l.bridge().wants(t, conditional, "AR")
		s.wants(t, conditional, "AR")
		if n := l.copies(conditional); n != 1 {
			t.Errorf("the order is in the log %d times", n)
		}
	}
}

// The sender has seen the refusal before anything behind it is tried, as it would have with no batch.
func TestAMessageBehindARefusedOneLandsOnlyIfItIsSentWithoutIt(t *testing.T) {
	l := new(lateLog)
	cancellation, replacement := numbered("18")+"ORC|CA|7\rZKC|misspelt\r", anOrder+"ORC|NW|8\r"
	for range 3 {
		l.bridge().wants(t, batchOf(cancellation, replacement), "AE AR")
	}
	if l.copies(replacement) > 0 {
		t.Error("the replacement is in the log without its cancellation")
	}
	l.bridge().wants(t, replacement, "AR")
	l.bridge().wants(t, numbered("19")+"ORC|NW|8\r", "AA")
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
func TestAResendBehindARefusedMessageIsNotRefused(t *testing.T) {
	l := new(lateLog)
	l.strand(t, anOrder)
	l.bridge().wants(t, batchOf(aMerge, anOrder), "AE AR")
	l.copies(anOrder)
	l.bridge().wants(t, anOrder, "AA")
	if n := l.copies(anOrder); n != 1 {
		t.Errorf("the order is in the log %d times", n)
	}
}

// A sparseLog has one patient's entries among other patients'. Its index has a reach, and any append may land late.
type sparseLog struct {
	entries    []client.Entry
	end, reach ledger.Position
	late       []func()
	stalled    bool
	digested   bool
}

func (l *sparseLog) entryAt(_ context.Context, p ledger.Position) (*client.Entry, error) {
	e := l.entries[slices.IndexFunc(l.entries, func(e client.Entry) bool { return e.Position == p })]
	e.Key = "ann"
	return &e, nil
}

func (*sparseLog) Hospital() string { return "north" }

func (l *sparseLog) End(context.Context, bool) (ledger.Position, error) { return l.end, nil }

func (l *sparseLog) Lookup(_ context.Context, _ string, options client.LookupOptions) (*client.History, error) {
	h := &client.History{AsOf: ledger.Mark{Position: l.end}, CompleteFrom: min(l.end, max(options.From, l.end-min(l.end, l.reach)))}
	for _, e := range l.entries {
		if e.Position >= h.CompleteFrom && l.digested {
			h.Briefs = append(h.Briefs, briefOf(e, options.Briefs))
		} else if e.Position >= h.CompleteFrom {
			h.Entries = append(h.Entries, e)
		}
	}
	return h, nil
}

func (l *sparseLog) appendIf(_ context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
	land := func() (ledger.Position, error) {
		if n := len(l.entries); n > 0 && l.entries[n-1].Position >= mark.Position {
			return 0, client.ErrConditionFailed
		}
		e := entryOf(string(o.payload))
		e.Origin, e.Position = "north", l.end
		l.entries = append(l.entries, *e)
		l.end++
		return e.Position, nil
	}
	if !l.stalled {
		return land()
	}
	l.late = append(l.late, func() { _, _ = land() })
	return 0, client.ErrOutcomeUnknown
}

// The sender breaks every rule of order: it sends what has no final answer in any order, in any batch, and to either bridge.
func TestNoMessageLandsAfterItsAE(t *testing.T) {
	t.Run("entries", func(t *testing.T) { noMessageLandsAfterItsAE(t, false) })
	t.Run("digests", func(t *testing.T) { noMessageLandsAfterItsAE(t, true) })
}

func noMessageLandsAfterItsAE(t *testing.T, digested bool) {
	const window = 12
	bridges := []*server{new(lateLog).bridge(), new(lateLog).bridge()}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		l := &sparseLog{digested: digested}
		book := &noteBook{take: func() ledger.Position {
			l.end++
			return l.end - 1
		}}
		for _, s := range bridges {
			s.notes = book.notes()
			s.index, s.appendIf, s.entryAt, s.ResendWindow = l, l.appendIf, l.entryAt, window
			s.end.Store(0)
			s.slots[maphash.String(s.seed, "ann")%patientSlots].last = nil
		}
		var open []string
		refusedAt := map[string]ledger.Position{}
		for n := range 30 {
			if len(open) < 2 {
				condition := pick("", "", "", fmt.Sprintf("ZKC|%d\r", l.end), fmt.Sprintf("ZKC|H%d\r", l.end), "MRG|9\r")
				open = append(open, numbered(pick("1", fmt.Sprint(n+2), fmt.Sprint(n+2)))+pick("ORC|NW|7\r", "ORC|CA|7\r")+fmt.Sprintf("NTE|%d\r", n)+condition)
			}
			random.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
			sent := slices.Clone(open[:1+random.IntN(len(open))])
			l.stalled, l.reach = random.IntN(2) == 0, ledger.Position(window+random.IntN(window))
			for i, status := range strings.Fields(bridges[random.IntN(2)].statuses(t, batchOf(sent...))) {
				if status == "AE" {
					refusedAt[sent[i]] = l.end
				}
				if status != "AR" {
					open = slices.DeleteFunc(open, func(m string) bool { return m == sent[i] })
				}
			}
			l.end += ledger.Position(random.IntN(4))
			for len(l.late) > 0 && random.IntN(3) == 0 {
				l.late[0]()
				l.late = l.late[1:]
			}
		}
		for _, e := range l.entries {
			if at, refused := refusedAt[string(e.Payload)]; refused && e.Position+window >= at { // an older copy is beyond the promise
				t.Fatalf("seed %d: %q got AE at position %d, and is at position %d", seed, e.Payload, at, e.Position)
			}
		}
	}
}
