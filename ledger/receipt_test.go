package ledger_test

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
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

// repack puts the entry in a pack of its own, which the given signer has signed.
func (f forgery) repack(role ledger.Role, name, hospital string) {
	key := f.Operator.Private
	h := ledger.PackHeader{Count: 1, Root: ledger.LeafHash(ledger.Marshal(&f.r.Entry))}
	h.Signer = ledger.Enrolment{Role: role, Name: name, Hospital: hospital, Key: ledger.KeyOf(key)}.Sign(f.Root)
	f.r.Pack, f.r.Path = &ledger.Placement{PackHeader: h.Sign(f.ID, key)}, nil
	f.relist()
}

// relist makes the block list just the receipt's pack, as it now is.
func (f forgery) relist() {
	root := ledger.NewPackTree([]ledger.Listing{{Pack: ledger.Pack{PackHeader: f.r.Pack.PackHeader}, Skips: f.r.Pack.Skips}}).Root()
	f.resign(func(h *ledger.Header) { h.Root, h.Count = root.Hash, root.Count })
}

// mix makes the receipt one for an entry that follows a skipped one, in the second pack of three.
func (f forgery) mix() { *f.r = *mixedLog().Receipt(9) }

// mixedLog is longLog with a block 5. Its second pack holds a resend, position 9, and an entry whose condition fails.
func mixedLog() *ledgertest.Log {
	l := longLog()
	first, loser := ledgertest.Entry(9, "i"), ledgertest.Entry(11, "k")
	first.Key, loser.Key, loser.Condition = "p7", "p7", &ledger.Mark{Position: 8}
	l.List(state.Controls{}, l.Pack(first), l.Pack(ledgertest.Entry(8, "h"), ledgertest.Entry(10, "j"), loser), l.Pack(ledgertest.Entry(12, "l")))
	return l
}

type refusalCase struct {
	name, fault string
	refusal     ledger.Refusal
}

func refusalCases() []refusalCase {
	l := mixedLog()
	return []refusalCase{
		{"conflict", "", ledger.Refusal{Reason: ledger.Conflict, Detail: 8, Listing: *l.Listed(5, 1, 2)}},
		{"other-winner", "did not refuse", ledger.Refusal{Reason: ledger.Conflict, Detail: 7, Listing: *l.Listed(5, 1, 2)}},
		{"other-reason", "did not refuse", ledger.Refusal{Reason: ledger.TooOld, Detail: 8, Listing: *l.Listed(5, 1, 2)}},
		{"of-an-entry-with-a-position", "did not refuse", ledger.Refusal{Reason: ledger.Conflict, Detail: 8, Listing: *l.Listed(5, 1, 1)}},
		{"of-a-resend", "did not refuse", ledger.Refusal{Reason: ledger.Resent, Detail: 4, Listing: *l.Listed(5, 1, 0)}},
	}
}

func verifyRefusal(genesis *ledger.Genesis, file []byte) error {
	var r ledger.Refusal
	if err := json.Unmarshal(file, &r); err != nil {
		return err
	}
	return ledger.NewLineage(genesis).CheckRefusal(&r)
}

func TestEachRefusalRuleIsEnforced(t *testing.T) {
	genesis := longLog().Genesis
	for _, c := range refusalCases() {
		wantFault(t, c.name, verifyRefusal(genesis, toJSON(t, c.refusal)), c.fault)
	}
}

func TestEveryPositionOfEveryShapeOfBlockHasOnePlace(t *testing.T) {
	var packs []ledger.Listing
	for n := range uint64(40) {
		listing := ledger.Listing{Pack: ledger.Pack{PackHeader: ledger.PackHeader{Number: n, Count: 1 + n%5}}}
		if n%3 == 0 {
			listing.Skips = ledger.Skips{{Index: n % 5 / 2, Count: 1, Reason: ledger.Expired}}
		}
		packs = append(packs, listing)
		tree := ledger.NewPackTree(packs)
		b := &ledger.Block{Packs: packs}
		b.First, b.Root, b.Count = 1000, tree.Root().Hash, tree.Root().Count
		for position := b.First; position < b.End(); position++ {
			listing, index := b.Find(position)
			place := tree.Place(listing)
			first, err := place.Locate(&b.Header)
			if offset, skip := place.Skips.Find(index); err != nil || skip != nil || first+ledger.Position(offset) != position {
				t.Fatalf("%d packs: position %d is located at %d+%d, skip %v: %v", n+1, position, first, offset, skip, err)
			}
		}
	}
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
	{"key-and-condition", "", func(f forgery) {
		f.r.Entry.Key, f.r.Entry.Condition = "pätient <7>", &ledger.Mark{Position: 3}
		f.repack(ledger.RoleNode, "maker", f.r.Entry.Origin)
	}},
	{"empty-payload", "invalid entry", func(f forgery) {
		f.r.Entry.Payload = []byte{}
		f.repack(ledger.RoleNode, "maker", f.r.Entry.Origin)
	}},
	{"condition-without-key", "invalid entry", func(f forgery) {
		f.r.Entry.Condition = &ledger.Mark{}
		f.repack(ledger.RoleNode, "maker", f.r.Entry.Origin)
	}},
	{"signed-by-its-system", "", func(f forgery) { f.repack(ledger.RoleWriter, f.r.Entry.System, f.r.Entry.Origin) }},
	{"signed-by-another-system", "may not sign", func(f forgery) { f.repack(ledger.RoleWriter, "kiosk", f.r.Entry.Origin) }},
	{"signed-by-another-hospital", "may not sign", func(f forgery) { f.repack(ledger.RoleNode, "maker", "elsewhere") }},
	{"signed-by-an-operator", "not enrolled", func(f forgery) { f.repack(ledger.RoleOperator, f.r.Entry.System, f.r.Entry.Origin) }},
	{"pack-of-another-era", "another era", func(f forgery) { f.r.Pack.PackHeader, f.r.Path = f.PackIn(1, f.r.Entry).PackHeader, nil; f.relist() }},
	{"pack-forged", "bad signature", func(f forgery) { f.r.Pack.Signature[0] ^= 1; f.relist() }},
	{"pack-enrolment-forged", "bad signature", func(f forgery) { f.r.Pack.Signer.Name = "other"; f.relist() }},
	{"among-packs-and-skips", "", func(f forgery) { f.mix() }},
	{"entry-skipped", "skipped", func(f forgery) { *f.r = *mixedLog().Listed(5, 1, 0); f.r.Position = 9 }},
	{"skips-left-out", "does not list", func(f forgery) { f.mix(); f.r.Pack.Skips, f.r.Position = nil, f.r.Position+1 }},
	{"skips-overlap", "overlap", func(f forgery) {
		f.r.Pack.Skips = ledger.Skips{{Index: 3, Count: 2, Reason: ledger.Resent}, {Index: 4, Count: 1, Reason: ledger.Resent}}
		f.relist()
	}},
	{"skip-outside-pack", "outside", func(f forgery) {
		f.r.Pack.Skips = ledger.Skips{{Index: 4, Count: 2, Reason: ledger.Resent}}
		f.relist()
	}},
	{"skip-of-no-reason", "no known reason", func(f forgery) { f.r.Pack.Skips = ledger.Skips{{Index: 4, Count: 1, Reason: 9}}; f.relist() }},
	{"among-unlinked-entries", "", func(f forgery) {
		f.r.Pack.Skips = ledger.Skips{{Index: 4, Count: 1, Reason: ledger.Unlinked}}
		f.relist()
	}},
	{"sibling-miscounted", "does not list", func(f forgery) { f.mix(); f.r.Pack.Path[0].Count++; f.r.Position++ }},
	{"sibling-on-other-side", "does not list", func(f forgery) { f.mix(); f.r.Pack.Path[0].OnLeft = false; f.r.Position-- }},
	{"header-miscounts", "does not list", func(f forgery) { f.resign(func(h *ledger.Header) { h.Count++ }) }},
	{"other-index", "does not hold", func(f forgery) { f.r.Index++; f.r.Position++ }},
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
	return append(cases, receiptCase{"of-another-log", "unknown charter", ledgertest.NewAt(ledger.FirstProtocol, 1, 3, 2).Genesis, l.Receipt(3)})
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
	l := ledgertest.NewAt(ledger.FirstProtocol, 1, 1, 0)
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
		"whole":        {"", func(*ledger.Block) {}},
		"outline":      {"", func(b *ledger.Block) { *b = *b.Outline() }},
		"pack dropped": {"packs", func(b *ledger.Block) { b.Packs = nil }},
		"body":         {"differs from its header", func(b *ledger.Block) { b.Packs[0].Body[1] ^= 1 }},
		"summary":      {"differs from its header", func(b *ledger.Block) { b.Packs[0].Summary[1] ^= 1 }},
		"skip added":   {"packs", func(b *ledger.Block) { b.Packs[0].Skips = ledger.Skips{{Index: 0, Count: 1, Reason: ledger.Resent}} }},
		"records":      {"control records", func(b *ledger.Block) { b.Records[0] ^= 1 }},
		"header":       {"bad signature", func(b *ledger.Block) { b.Time++ }},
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
