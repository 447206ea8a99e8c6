package ledger_test

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// longLog has positions 0 to 2 in block 2, a new round at block 3, and positions 3 to 7 in block 4.
func longLog() *ledgertest.Log {
	l := sampleLog()
	l.Open(byYield(l))
	l.Append("d", "e", "f", "g", "h")
	return l
}

// A forgery is a receipt for position 3, in block 4, that a test is spoiling.
type forgery struct {
	*ledgertest.Log
	r *ledger.Receipt
}

// extend adds a certified block to the commit.
func (f forgery) extend(alter func(*ledger.Header)) {
	f.r.Commit.Proposals = append(f.r.Commit.Proposals, f.Fork().Append().Proposal)
	f.resign(alter)
}

// resign alters the commit's last block, with the help of its leader and acceptors.
func (f forgery) resign(alter func(*ledger.Header)) {
	last := &f.r.Commit.Proposals[len(f.r.Commit.Proposals)-1]
	alter(&last.Header)
	*last = f.Propose(last.Header)
	f.r.Commit.Certificate = f.Certify(last.Tip(), f.Seat(1), f.Seat(2))
}

func (f forgery) votes(by ...ledger.Seat) {
	f.r.Commit.Certificate = f.Certify(f.r.Commit.Certificate.Tip, by...)
}

var receiptRules = []struct {
	name, fault string
	alter       func(forgery)
}{
	{"plain", "", func(forgery) {}},
	{"last-of-odd-tree", "", func(f forgery) { *f.r = *f.Receipt(7) }},
	{"across-rounds", "", func(f forgery) { *f.r = *f.Receipt(1) }},
	{"certified-later", "", func(f forgery) { f.extend(func(*ledger.Header) {}) }},
	{"key-and-signature", "", func(f forgery) {
		f.r.Entry.Key, f.r.Entry.Signature, f.r.Path = "pätient <7>", []byte{1, 2}, nil
		f.resign(func(h *ledger.Header) { h.Count, h.Root = 1, ledger.LeafHash(ledger.Marshal(&f.r.Entry)) })
	}},
	{"empty-payload", "invalid entry", func(f forgery) {
		f.r.Entry.Payload, f.r.Path = []byte{}, nil
		f.resign(func(h *ledger.Header) { h.Count, h.Root = 1, ledger.LeafHash(ledger.Marshal(&f.r.Entry)) })
	}},
	{"other-payload", "does not hold", func(f forgery) { f.r.Entry.Payload = []byte("x") }},
	{"other-position", "does not hold", func(f forgery) { f.r.Position++ }},
	{"position-past-block", "does not hold", func(f forgery) { f.r.Position += 8 }},
	{"path-too-long", "does not hold", func(f forgery) { f.r.Path = append(f.r.Path, ledger.Hash{}) }},
	{"path-too-short", "does not hold", func(f forgery) { f.r.Path = f.r.Path[:2] }},
	{"no-block", "no block", func(f forgery) { f.r.Commit.Proposals = nil }},
	{"lineage-cut", "unknown charter", func(f forgery) { f.r.Lineage = f.r.Lineage[:1] }},
	{"lineage-reversed", "unknown charter", func(f forgery) { slices.Reverse(f.r.Lineage) }},
	{"proposal-forged", "bad signature", func(f forgery) { f.r.Commit.Proposals[0].Signature[0] ^= 1 }},
	{"middle-proposal-forged", "bad signature", func(f forgery) {
		*f.r = *f.Receipt(1)
		f.r.Commit.Proposals[1].Signature[0] ^= 1
	}},
	{"header-of-other-round", "not of its charter's round", func(f forgery) { f.resign(func(h *ledger.Header) { h.Round.Number++ }) }},
	{"header-under-genesis", "not of its charter's round", func(f forgery) { f.resign(func(h *ledger.Header) { h.Charter = f.ID }) }},
	{"header-at-base-height", "does not lie after", func(f forgery) { f.resign(func(h *ledger.Header) { h.Height = 2 }) }},
	{"header-before-base-end", "does not lie after", func(f forgery) {
		f.r.Position--
		f.resign(func(h *ledger.Header) { h.First-- })
	}},
	{"header-end-overflows", "does not lie after", func(f forgery) { f.extend(func(h *ledger.Header) { h.Count = math.MaxUint64 }) }},
	{"link-to-other-parent", "does not follow", func(f forgery) { f.extend(func(h *ledger.Header) { h.Parent[0]++ }) }},
	{"link-skips-a-height", "does not follow", func(f forgery) { f.extend(func(h *ledger.Header) { h.Height++ }) }},
	{"link-skips-a-position", "does not follow", func(f forgery) { f.extend(func(h *ledger.Header) { h.First++ }) }},
	{"link-joins-away-from-base", "away from its charter's base", func(f forgery) {
		*f.r = *f.Receipt(1)
		f.r.Commit.Proposals = f.r.Commit.Proposals[:2]
		rival := &f.r.Commit.Proposals[0]
		rival.Time++
		*rival = f.Propose(rival.Header)
		f.resign(func(h *ledger.Header) { h.Parent = rival.Hash() })
	}},
	{"certificate-of-other-block", "another block", func(f forgery) { f.r.Commit.Certificate = f.Certificate(3) }},
	{"votes-too-few", "no quorum", func(f forgery) { f.votes(f.Seat(1)) }},
	{"vote-repeated", "counted twice", func(f forgery) { f.votes(f.Seat(1), f.Seat(1)) }},
	{"vote-of-retired-acceptor", "not in the group", func(f forgery) { f.votes(f.Seat(0), f.Seat(1), f.Seat(2)) }},
	{"vote-forged", "bad signature", func(f forgery) { f.r.Commit.Certificate.Votes[0].Signature[63] ^= 1 }},
}

func receiptCases() (cases []receiptCase) {
	l := longLog()
	for _, rule := range receiptRules {
		f := forgery{l, l.Receipt(3)}
		rule.alter(f)
		cases = append(cases, receiptCase{rule.name, rule.fault, l.Genesis, f.r})
	}
	return append(cases, receiptCase{"of-another-log", "unknown charter", ledgertest.New(1, 3, 2).Genesis, l.Receipt(3)})
}

func TestEachReceiptRuleIsEnforced(t *testing.T) { checkCases(t, receiptCases()) }

func toJSON(t testing.TB, v any) []byte {
	t.Helper()
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func verifyReceipt(genesis *ledger.Genesis, file []byte) error {
	var r ledger.Receipt
	if err := json.Unmarshal(file, &r); err != nil {
		return err
	}
	return ledger.NewLineage(genesis).CheckReceipt(&r)
}

func rejectsEveryFlippedBit(t *testing.T, good []byte, verify func([]byte) error) {
	t.Helper()
	if err := verify(good); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(good) {
		bad := bytes.Clone(good)
		if bad[bit/8] ^= 1 << (bit % 8); verify(bad) == nil {
			t.Errorf("still valid with bit %d flipped, near %q", bit, bad[max(0, bit/8-10):bit/8+1])
		}
	}
}

func TestReceiptRejectsEveryFlippedBit(t *testing.T) {
	t.Parallel()
	l := ledgertest.New(1, 1, 0)
	l.Append("a", "b", "c")
	l.Append()
	rejectsEveryFlippedBit(t, toJSON(t, l.Receipt(1)), func(file []byte) error { return verifyReceipt(l.Genesis, file) })
}

func TestReceiptCannotShowOnePayloadAndProveAnother(t *testing.T) {
	l := sampleLog()
	good := toJSON(t, l.Receipt(0))
	twoFaced := bytes.Replace(good, []byte(`"payload":`), []byte(`"payload":"eA==","Payload":`), 1)
	wantFault(t, "two payloads", verifyReceipt(l.Genesis, twoFaced), "misspelt")

	var plain any
	wantFault(t, "parsing", json.Unmarshal(good, &plain), "")
	reordered, _ := json.MarshalIndent(plain, "", "\t")
	wantFault(t, "reordered", verifyReceipt(l.Genesis, reordered), "")
}

func TestSpanNeedsTheBodiesThatItsHeadersName(t *testing.T) {
	l := longLog()
	for name, c := range map[string]struct {
		fault string
		alter func(*ledger.Block)
	}{
		"whole":         {"", func(*ledger.Block) {}},
		"entry dropped": {"count", func(b *ledger.Block) { b.Entries = b.Entries[1:] }},
		"entries moved": {"entries differ", func(b *ledger.Block) { slices.Reverse(b.Entries) }},
		"records":       {"control records", func(b *ledger.Block) { b.Records[0] ^= 1 }},
		"header":        {"bad signature", func(b *ledger.Block) { b.Time++ }},
	} {
		var span ledger.Span
		wantFault(t, name, ledger.Unmarshal(ledger.Marshal(l.Span(1, 4)), &span), "")
		c.alter(span.Blocks[1])
		wantFault(t, name, l.Lineage.CheckSpan(&span), c.fault)
	}
}

func FuzzReceipt(f *testing.F) {
	l := longLog()
	f.Add(toJSON(f, l.Receipt(1)))
	f.Fuzz(func(t *testing.T, file []byte) {
		var r ledger.Receipt
		if json.Unmarshal(file, &r) != nil || ledger.NewLineage(l.Genesis).CheckReceipt(&r) != nil {
			return
		}
		if want := l.Receipt(r.Position); !bytes.Equal(ledger.Marshal(&r.Entry), ledger.Marshal(&want.Entry)) {
			t.Errorf("a false entry verifies at position %d", r.Position)
		}
	})
}
