package hl7

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// A fakeIndex has one patient's entries, at every position, and gives them in pages of one.
type fakeIndex struct {
	entries        []client.Entry
	completeFrom   ledger.Position
	archivedTo     ledger.Position // the entries before it are only in an archive that is away
	digestedTo     ledger.Position // the node has the digests of the entries before it
	earlierDigests bool            // they are as a node of 55d34d04 makes them
	alone          bool            // no other hospital has an index that is built
	given          atomic.Int64    // a batch makes its lookups at once
	afterLookup    func()
}

func (*fakeIndex) Hospital() string { return "north" }

func (x *fakeIndex) add(origin, payload string) *client.Entry {
	e := entryOf(payload)
	e.Origin = origin
	e.Position = ledger.Position(len(x.entries))
	x.entries = append(x.entries, *e)
	return e
}

func (x *fakeIndex) Lookup(_ context.Context, _ string, options client.LookupOptions) (*client.History, error) {
	if x.alone && !options.OwnWord {
		return nil, client.ErrUnavailable
	}
	end := ledger.Position(len(x.entries))
	h := &client.History{AsOf: ledger.Mark{Position: end}, CompleteFrom: min(max(options.From, x.completeFrom), end)}
	for _, e := range x.entries[h.CompleteFrom:] {
		if options.Before > 0 && e.Position >= options.Before {
			break
		}
		if e.Position < x.digestedTo && options.Briefs != 0 {
			b := briefOf(e, options.Briefs)
			if x.earlierDigests {
				b.Digest = earlierDigest(b.Digest)
			}
			if options.Origin == "" || options.Origin == e.Origin {
				h.Briefs = append(h.Briefs, b)
			}
			if options.UntilBrief != nil && options.UntilBrief(b) {
				h.AsOf.Position = e.Position + 1
				break
			}
			continue
		}
		if options.Origin == "" || options.Origin == e.Origin {
			if e.Position < x.archivedTo {
				return nil, client.ErrUnavailable
			}
			h.Entries = append(h.Entries, e)
			x.given.Add(1)
		}
		if options.Until != nil && options.Until(e) {
			h.AsOf.Position = e.Position + 1
			break
		}
	}
	if x.afterLookup != nil {
		x.afterLookup()
	}
	return h, nil
}

func briefOf(e client.Entry, wanted client.Briefs) client.Brief {
	b := client.Brief{Position: e.Position, Origin: e.Origin}
	if wanted == client.BriefDigests {
		b.Digest = Digest(e.Payload, e.Origin == "north")
	}
	return b
}

// try returns the answer to a message, or else the mark with which it would be appended.
func (x *fakeIndex) try(t *testing.T, payload string) string {
	t.Helper()
	s := &server{Inbound: Inbound{ResendWindow: DefaultResendWindow}}
	o, refusal := s.check([]byte(payload))
	if refusal != nil {
		return "unfit"
	}
	history, err := s.lookup(t.Context(), x, o)
	check(t, err)
	a, decided, err := s.decide(o, history)
	switch {
	case errors.Is(err, client.ErrIncomplete):
		return "AR"
	case decided:
		return a.status + " " + a.segment
	}
	return "append since " + history.asOf.String()
}

// wants requires the same answer from the entries and from their digests.
func (x *fakeIndex) wants(t *testing.T, payload, want string) {
	t.Helper()
	digested := &fakeIndex{entries: x.entries, completeFrom: x.completeFrom, digestedTo: ledger.Position(len(x.entries))}
	if got := digested.try(t, payload); got != want && x.afterLookup == nil {
		t.Errorf("by the digests %q gets %q, want %q", strings.TrimPrefix(payload, anOrder), got, want)
	}
	if got := x.try(t, payload); got != want {
		t.Errorf("%q gets %q, want %q", strings.TrimPrefix(payload, anOrder), got, want)
	}
}

// Acceptors are replaced daily, and a newcomer has no index.
func TestIntakeNeedsNoOtherHospitalsIndex(t *testing.T) {
	x := &fakeIndex{alone: true}
	x.add("south", anOrder)
	x.wants(t, anOrder, "append since 1")
	x.wants(t, anOrder+"ZKC|1", "append since 1")
}

func TestADeliveredMarkCoversOnlyWhatWasDelivered(t *testing.T) {
	markOf := func(out Outbound, e *client.Entry) string {
		out.Annotate = true
		text, _ := (&delivery{Outbound: out}).choose(e)
		return piece(split(text).segments("ZKR")[0], "|", 2)
	}
	x := new(fakeIndex)
	first := x.add("south", anOrder)
	x.wants(t, anOrder+"ZKC|"+markOf(Outbound{}, first), "append since 1")
	x.wants(t, anOrder+"ZKC|"+markOf(Outbound{Origin: "south"}, first), "unfit")
	x.wants(t, anOrder+"ZKC|"+markOf(Outbound{Types: []string{"RDE"}}, first), "unfit")

	late := &delivery{cursor: cursor{From: 1}}
	x.wants(t, anOrder+"ZKC|"+piece(late.placeOf(nil, x.add("south", anOrder)), "|", 2), "AE ZKW|0|1|south")

	x.add("east", `{"order": "warfarin"}`)
	x.wants(t, anOrder+"ZKC|"+markOf(Outbound{}, x.add("south", anOrder)), "AE ZKW|2|3|east")
	x.wants(t, anOrder+"ZKC|4", "append since 4") // from a lookup, which shows every entry
}

func TestADeliveredMarkFailsOnAHistoryThatIsCutShort(t *testing.T) {
	x := &fakeIndex{completeFrom: 1}
	x.add("east", `{"order": "warfarin"}`)
	x.add("south", anOrder)
	x.add("south", anOrder)
	s := &server{Inbound: Inbound{ResendWindow: 1}}
	s.end.Store(3)
	for mark, want := range map[string]string{"H3": codeLocked, "3": ""} {
		o, _ := s.check([]byte(anOrder + "ZKC|" + mark))
		history, err := s.lookup(t.Context(), x, o)
		check(t, err)
		if a, _, err := s.decide(o, history); a.code != want || err != nil {
			t.Errorf("an order under the mark %s gets %+v, %v", mark, a, err)
		}
	}
}

func TestAResendThatIsOutOfSightIsNotToldThatItsConditionFailed(t *testing.T) {
	x := new(fakeIndex)
	x.add("north", anOrder+"ZKC|0")
	x.wants(t, anOrder+"ZKC|0", "AA ZKR|0|1|north")
	x.completeFrom = 1
	x.wants(t, anOrder+"ZKC|0", "AR")
	x.add("south", "a later entry")
	x.wants(t, anOrder+"ZKC|0", "AR")
}

func TestAnotherHospitalCannotBuryAPatient(t *testing.T) {
	x := new(fakeIndex)
	for range 1000 {
		x.add("south", "x")
	}
	x.wants(t, anOrder, "append since 1000")
	x.wants(t, anOrder+"ZKC|1000", "append since 1000")
	x.wants(t, anOrder+"ZKC|0", "AE ZKW|0|1|south")
	if x.given.Load() > 1 {
		t.Errorf("the bridge read %d of the other hospital's entries", x.given.Load())
	}
}

func TestAnEntryBetweenTheTwoLookupsIsNotMissed(t *testing.T) {
	for origin, want := range map[string]string{"north": "AA ZKR|0|1|north", "south": "append since 0"} {
		x := new(fakeIndex)
		x.afterLookup = func() {
			x.add(origin, anOrder+"ZKC|0")
			x.afterLookup = nil
		}
		x.wants(t, anOrder+"ZKC|0", want)
	}
}

// Only a hospital's own nodes keep its digests. Without one, the bridge must read a patient's earlier messages to know that this is no resend.
func TestKnownBugABridgeWithNoNodeOfItsOwnNeedsTheArchive(t *testing.T) {
	x := &fakeIndex{archivedTo: 1}
	x.add("north", anOrder)
	s := &server{Inbound: Inbound{ResendWindow: DefaultResendWindow}}
	cancellation, _ := s.check([]byte(strings.Replace(anOrder, "|17|", "|18|", 1)))
	_, err := s.lookup(t.Context(), x, cancellation)
	knownbug.Expect(t, err, client.ErrUnavailable.Error())
}

func (x *fakeIndex) End(context.Context, bool) (ledger.Position, error) {
	return ledger.Position(len(x.entries)), nil
}
