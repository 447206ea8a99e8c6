package ledger_test

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

// samples has a value of each type that arrives from outside.
func samples() []ledger.Coder {
	l := longLog()
	vouch, c := l.Vouch(l.Seat(0), l.Head().Round), court{l}
	return []ledger.Coder{
		l.Genesis, &l.Receipt(0).Entry, l.Span(2, 4), l.Commit(2, 4), &vouch, &l.Charters[1].Matches.Statements[0],
		byStops(l), byRecovery(l), c.accuse(ledger.HiddenRound, c.match(5, 0), c.match(9, 0, 4, 6)), court{sampleLog()}.lostVotes(),
	}
}

func zero(like ledger.Coder) ledger.Coder {
	return reflect.New(reflect.TypeOf(like).Elem()).Interface().(ledger.Coder)
}

func TestEncodingsRoundTripAndHaveOneLength(t *testing.T) {
	for _, v := range samples() {
		data, back := ledger.Marshal(v), zero(v)
		if err := ledger.Unmarshal(data, back); err != nil || !bytes.Equal(ledger.Marshal(back), data) || ledger.Size(v) != len(data) {
			t.Errorf("%T does not round-trip: %v", v, err)
		}
		for n := range len(data) {
			if err := ledger.Unmarshal(data[:n], zero(v)); !errors.Is(err, ledger.ErrMalformed) {
				t.Fatalf("%T cut to %d bytes: %v", v, n, err)
			}
		}
		if err := ledger.Unmarshal(append(data, 0), zero(v)); !errors.Is(err, ledger.ErrMalformed) {
			t.Errorf("%T with a byte left over: %v", v, err)
		}
	}
}

func TestFalseLengthAllocatesLittle(t *testing.T) {
	var group ledger.Group
	if err := ledger.Unmarshal([]byte{0xff, 0xff, 0xff, 0xff, 1}, &group); err == nil || len(group) > 1 {
		t.Errorf("decoded %d seats, with error %v", len(group), err)
	}
}

func TestStatementThatCannotBeEncodedIsAnError(t *testing.T) {
	for _, s := range []ledger.Statement{{}, {Kind: ledger.KindProposal}, {Kind: 16}} {
		if err := s.Verify(ledger.Hash{}); !errors.Is(err, ledger.ErrMalformed) {
			t.Errorf("%v: %v", s.Kind, err)
		}
	}
}

func TestEntryBounds(t *testing.T) {
	long := strings.Repeat("x", ledger.MaxStringBytes+1)
	for i, alter := range []func(*ledger.Entry){
		func(e *ledger.Entry) { e.Payload, e.Key = make([]byte, ledger.MaxPayloadBytes), long[1:] }, // the one that is valid
		func(e *ledger.Entry) { e.Payload = make([]byte, ledger.MaxPayloadBytes+1) },
		func(e *ledger.Entry) { e.Payload = nil },
		func(e *ledger.Entry) { e.Origin = "" },
		func(e *ledger.Entry) { e.Writer = long },
		func(e *ledger.Entry) { e.Key = "\xff" },
		func(e *ledger.Entry) { e.System = "" },
		func(e *ledger.Entry) { e.Condition = &ledger.Mark{} },
		func(e *ledger.Entry) { e.Sequence = 0 },
	} {
		e := ledger.Entry{Origin: "o", System: "s", Writer: "w", Sequence: 1, Payload: []byte{0}}
		if alter(&e); errors.Is(e.Check(), ledger.ErrEntry) != (i > 0) {
			t.Errorf("case %d: got %v", i, e.Check())
		}
	}
}

func TestGenesisRules(t *testing.T) {
	for fault, alter := range map[string]func(*ledger.Genesis){
		"":              func(*ledger.Genesis) {},
		"bad signature": func(g *ledger.Genesis) { g.Root = g.Founders[0].Enrolment.Key },
		"repeats":       func(g *ledger.Genesis) { g.Founders = append(g.Founders, g.Founders[4]) },
		"want 4 to":     func(g *ledger.Genesis) { g.Policy.LeastAcceptors = 4 },
		"want 5 to":     func(g *ledger.Genesis) { g.Policy.LeastMatchmakers = 5 },
		"address over":  func(g *ledger.Genesis) { g.Founders[0].PeerAddress = strings.Repeat("x", 256) },
	} {
		g := sampleLog().Genesis
		alter(g)
		parsed, err := ledger.ParseGenesis(toJSON(t, g))
		if wantFault(t, fault, err, fault); err == nil && parsed.ID() != g.ID() {
			t.Error("the id changes on the way through JSON")
		}
	}
}

// FuzzDecoders shows that each value has one encoding, and that checking it never panics.
func FuzzDecoders(f *testing.F) {
	kinds, lineage := samples(), longLog().Lineage
	for i, v := range kinds {
		f.Add(uint8(i), ledger.Marshal(v))
	}
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		v := zero(kinds[int(kind)%len(kinds)])
		if ledger.Unmarshal(data, v) != nil {
			return
		}
		if !bytes.Equal(ledger.Marshal(v), data) {
			t.Errorf("%T has two encodings", v)
		}
		switch v := v.(type) {
		case *ledger.Charter:
			_ = lineage.Add(v)
		case *ledger.Span:
			_ = lineage.CheckSpan(v)
		case *ledger.Proof:
			_ = lineage.CheckProof(v)
		}
	})
}

func FuzzGenesis(f *testing.F) {
	f.Add(toJSON(f, sampleLog().Genesis))
	f.Fuzz(func(_ *testing.T, file []byte) {
		if g, err := ledger.ParseGenesis(file); err == nil {
			ledger.NewLineage(g)
		}
	})
}

type swelling struct{ list [][1 << 20]byte }

func (s *swelling) Code(c *ledger.Codec) {
	ledger.Each(c, &s.list, func(e *[1 << 20]byte) { c.Fixed(e[:1]) })
}

func TestAnEncodingThatWouldSwellTooFarIsRefused(t *testing.T) {
	if err := ledger.Unmarshal([]byte{0, 0, 0, 2, 7, 7}, new(swelling)); err != nil {
		t.Error(err)
	}
	const count = 300 // of a megabyte each
	if err := ledger.Unmarshal(append([]byte{0, 0, count >> 8, count & 255}, make([]byte, count)...), new(swelling)); err == nil {
		t.Error("300 bytes decoded to 300 MiB")
	}
}
