package api

import (
	"crypto/ed25519"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/ledger"
)

func TestSignedPositionsHoldOnlyForTheirQuestionAndAnswer(t *testing.T) {
	private, log := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), ledger.Hash{1}
	req := &LookupRequest{Key: "ann", From: 1, AsOf: "9", ChartAt: 9}
	page := &LookupResponse{
		CompleteFrom: 1, Next: 9, Positions: []uint64{2, 4}, Briefs: []*Brief{{}},
		Chart: &Chart{Changed: 3, Keys: [][]byte{{1}, {2}}, Links: []*ChartLink{{Old: []byte{1}, Survivor: []byte{2}, Position: 1}}},
	}
	SignPositions(log, private, req, page)
	if signer, signed, err := OpenPositions(log, req, page); err != nil || signer != ledger.KeyOf(private) || len(signed.Positions) != 2 || len(signed.Briefs) > 0 {
		t.Fatalf("the page opens as %v, by %v: %v", signed, signer, err)
	} else if _, _, err := OpenPositions(ledger.Hash{2}, req, page); err == nil {
		t.Error("it holds in another log")
	}
	for name, change := range map[string]func(*LookupRequest, *LookupResponse){
		"key":           func(q *LookupRequest, _ *LookupResponse) { q.Key = "bob" },
		"from":          func(q *LookupRequest, _ *LookupResponse) { q.From-- },
		"era":           func(q *LookupRequest, _ *LookupResponse) { q.AsOf = ledger.Mark{Era: 1, Position: 9}.String() },
		"chart_at":      func(q *LookupRequest, _ *LookupResponse) { q.ChartAt++ },
		"complete_from": func(_ *LookupRequest, p *LookupResponse) { p.CompleteFrom++ },
		"next":          func(_ *LookupRequest, p *LookupResponse) { p.Next++ },
		"positions":     func(_ *LookupRequest, p *LookupResponse) { p.Positions = p.Positions[1:] },
		"chart":         func(_ *LookupRequest, p *LookupResponse) { p.Chart = nil },
		"linked keys":   func(_ *LookupRequest, p *LookupResponse) { p.Chart.Keys = [][]byte{{1, 2}} },
		"undo":          func(_ *LookupRequest, p *LookupResponse) { p.Chart.Links[0].Undone = true },
		"signer":        func(_ *LookupRequest, p *LookupResponse) { p.Signer = nil },
	} {
		q, p := proto.CloneOf(req), proto.CloneOf(page)
		change(q, p)
		if _, _, err := OpenPositions(log, q, p); err == nil {
			t.Errorf("it holds with another %s", name)
		}
	}
}
