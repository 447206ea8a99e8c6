package hl7

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/ledger"
)

// A slowIndex takes as long over each entry, of any hospital, as a bucket does that answers in 80 ms.
type slowIndex struct{ fakeIndex }

func (x *slowIndex) Lookup(ctx context.Context, _ string, options client.LookupOptions) (*client.History, error) {
	from := min(max(options.From, x.completeFrom), ledger.Position(len(x.entries)))
	h := client.History{AsOf: ledger.Mark{Position: from}, CompleteFrom: from}
	for _, e := range x.entries[from:] {
		if !await.Sleep(ctx, 90*time.Millisecond) {
			return nil, client.ErrUnavailable
		}
		if options.Origin == "" || options.Origin == e.Origin {
			h.Entries = append(h.Entries, e)
		}
		h.AsOf.Position++
		if options.Progress != nil {
			options.Progress(h)
		}
		if options.Until != nil && options.Until(e) {
			break
		}
	}
	return &h, nil
}

func withID(id int) string { return strings.Replace(anOrder, "|17|", fmt.Sprintf("|%d|", id), 1) }

// longStay returns a new bridge, and a patient whose messages have control ids from 0.
func longStay(origin string, messages int) (*server, *slowIndex) {
	x := new(slowIndex)
	for id := range messages {
		x.add(origin, withID(id))
	}
	in := Inbound{ResendWindow: DefaultResendWindow, Timeout: 10 * time.Second, Metrics: NewMetrics()}
	s := &server{Inbound: in, index: x, notes: new(noteBook).notes(), seed: maphash.MakeSeed()}
	s.appendIf = func(_ context.Context, o order, mark ledger.Mark) (ledger.Position, error) {
		if int(mark.Position) != len(x.entries) {
			return 0, client.ErrConditionFailed
		}
		return x.add("north", string(o.payload)).Position, nil
	}
	o, _ := s.check([]byte(anOrder))
	s.slots[maphash.String(s.seed, o.key)%patientSlots].lock = make(chan struct{}, 1)
	return s, x
}

// resend sends a frame until it is settled, or for so many tries, and returns the last answer.
func resend(t *testing.T, s *server, frame string, tries int) (text string) {
	for settled := false; !settled && tries > 0; tries-- {
		text, settled = s.answerFrame(t.Context(), slog.New(slog.DiscardHandler), []byte(frame))
	}
	return text
}

func TestResendsGetThroughALongArchivedHistory(t *testing.T) {
	const messages = 190
	for _, c := range []struct {
		name, origin, frame, want string
		appended                  int
	}{
		{"a new order", "north", withID(500), "|appended at position 190", 1},
		{"another hospital's patient", "south", withID(500), "|appended at position 190", 1},
		{"a delivered mark", "north", withID(500) + "ZKC|H190", "|appended at position 190", 1},
		{"a stale mark", "north", withID(500) + "ZKC|H189", "the entry at position 189", 0},
		{"a resend of the first", "north", withID(0), "already appended at position 0", 0},
		{"a batch", "north", batchOf(withID(1), withID(2), withID(500)), "|appended at position 190", 1},
		{"a refused batch", "north", batchOf(withID(1), withID(500)+"ZKC|x\r"), "already appended at position 1", 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, x := longStay(c.origin, messages)
				if got := resend(t, s, c.frame, 4); !strings.Contains(got, c.want) {
					t.Errorf("the last answer is %q, want %q", got, c.want)
				}
				resend(t, s, c.frame, 4)
				if len(x.entries) != messages+c.appended {
					t.Errorf("%d messages were appended, want %d", len(x.entries)-messages, c.appended)
				}
			})
		})
	}
}

func TestAResumedLookupFindsACopyThatLandedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, x := longStay("north", 190)
		if got := resend(t, s, withID(500), 1); !strings.Contains(got, "not all read in time") {
			t.Errorf("the first answer is %q", got)
		}
		x.add("north", withID(500))
		if got := resend(t, s, withID(500), 1); !strings.Contains(got, "already appended at position 190") {
			t.Errorf("the second answer is %q", got)
		}
	})
}

func TestAHistoryThatIsCutShortIsNeitherBelievedNorKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, x := longStay("north", 190)
		x.completeFrom = 1
		resend(t, s, withID(0), 1)
		x.completeFrom = 0
		if got := resend(t, s, withID(0), 1); !strings.Contains(got, "MSA|AR") {
			t.Errorf("with its first copy out of sight, a resend gets %q", got)
		}
		if got := resend(t, s, withID(0), 2); !strings.Contains(got, "already appended at position 0") {
			t.Errorf("with the whole history in sight, a resend gets %q", got)
		}
	})
}

func TestKeptLookupsAreBounded(t *testing.T) {
	var k keptLookups
	for i := range maxKeptLookups + 1 {
		k.keep(keptLookup{id: lookupID{key: fmt.Sprint(i)}})
	}
	if len(k.lookups) != maxKeptLookups || k.find(lookupID{key: "0"}, 0) != nil {
		t.Errorf("%d lookups are kept", len(k.lookups))
	}
	large := history{entries: make([]earlier, maxKeptBytes/keptEntryBytes/2+1)}
	k.keep(keptLookup{id: lookupID{key: "ann"}, history: large})
	k.keep(keptLookup{id: lookupID{key: "bob"}, history: large})
	if k.bytes > maxKeptBytes || k.find(lookupID{key: "ann"}, 0) != nil || k.find(lookupID{key: "bob"}, 0) == nil {
		t.Errorf("%d bytes are kept, in %d lookups", k.bytes, len(k.lookups))
	}
}

// A bridge with no digests from its node keeps no payloads, so their size does not matter.
func TestResendsGetThroughAHistoryOfLargeMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, x := longStay("north", 300)
		large := make([]byte, 1<<20)
		for i := range x.entries {
			x.entries[i].Payload = large
		}
		if got := resend(t, s, withID(5000), 4); !strings.Contains(got, "|appended at position 300") {
			t.Errorf("the last answer is %q", got)
		}
	})
}

func TestASecondTryDoesNotReadAFloodAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := longStay("south", 5)
		o, _ := s.check([]byte(anOrder))
		began := time.Now()
		for range 3 {
			_, err := s.lookup(t.Context(), s.index, o)
			check(t, err)
		}
		if took := time.Since(began); took != 5*90*time.Millisecond {
			t.Errorf("three lookups of five entries took %v", took)
		}
	})
}

// One order reads from the window's start, and another, which has an old mark, from 0.
func TestTwoLookupsOfOnePatientKeepEachOthersProgress(t *testing.T) {
	var kept keptLookups
	id := lookupID{key: "ann", origin: "north"}
	keep := func(from, to ledger.Position) {
		kept.keep(keptLookup{id: id, from: from, history: history{asOf: ledger.Mark{Position: to}}})
	}
	want := func(from, to ledger.Position) {
		t.Helper()
		if l := kept.find(id, from); l == nil || l.history.asOf.Position != to {
			t.Errorf("a lookup from %d goes on from %+v, want %d", from, l, to)
		}
	}
	keep(100, 150)
	keep(0, 120)
	want(100, 150)
	want(0, 120)
	keep(0, 160)
	if want(100, 160); len(kept.lookups) != 1 {
		t.Errorf("%d lookups are kept, of which one covers the rest", len(kept.lookups))
	}
}

func TestAKeptLookupAnswersOnlyForWhatItCovers(t *testing.T) {
	x := new(fakeIndex)
	x.add("south", "a")
	x.add("north", "b")
	x.add("north", "c")
	kept := func(origin string, from, to ledger.Position, entries ...client.Entry) *server {
		s := new(server)
		history, err := summarize(&client.History{Entries: entries, AsOf: ledger.Mark{Position: to}, CompleteFrom: from}, "north")
		check(t, err)
		s.kept.keep(keptLookup{id: lookupID{key: "ann", origin: origin}, from: from, history: history})
		return s
	}
	for name, s := range map[string]*server{"from later": kept("", 1, 2, x.entries[1]), "of one hospital": kept("north", 0, 2, x.entries[1])} {
		if h, err := s.resume(t.Context(), x, "ann", client.LookupOptions{}, 0); err != nil || len(h.entries) != 3 {
			t.Errorf("after a lookup %s, the whole history is %+v, %v", name, h, err)
		}
	}
	x.completeFrom = 2 // so neither lookup has position 1
	if h, err := kept("", 0, 1, x.entries[0]).resume(t.Context(), x, "ann", client.LookupOptions{}, 0); err != nil || h.completeFrom != 2 {
		t.Errorf("a history with a gap is %+v, %v", h, err)
	}
}

func TestAnOrderThatWaitsForTheArchiveDoesNotBlameTheQuorumAlone(t *testing.T) {
	s, _ := longStay("north", 0)
	x := &fakeIndex{archivedTo: 1}
	x.add("north", anOrder)
	s.index = x
	if got := resend(t, s, withID(500), 1); !strings.Contains(got, "MSA|AR") || !strings.Contains(got, "the archive") {
		t.Errorf("while the archive is away, the answer is %q", got)
	}
	x.archivedTo = 0
	s.appendIf = func(context.Context, order, ledger.Mark) (ledger.Position, error) { return 0, client.ErrUnavailable }
	if got := resend(t, s, withID(500), 1); !strings.Contains(got, "quorum") || strings.Contains(got, "archive") {
		t.Errorf("when the append is not answered, the answer is %q", got)
	}
}
