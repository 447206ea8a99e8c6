package server_test

import (
	"context"
	"net/http"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// The node can ask no other, so it knows of another hospital's disk only by gossip.
func TestAPlainJSONCallerIsAnsweredOnlyUpToABlockThatASecondHospitalHas(t *testing.T) {
	n := start(t)
	pharmacy := n.curl()
	second := after(pharmacy.post("Log/Append", order(1, "one"), 200), order(2, "two"))
	n.aloneFrom.Store(new(n.Status().Committed.Tip()))

	pharmacy.postWith(http.Header{api.SyncsHeader: {"1"}}, "Log/Append", second, 200, `"position":"1"`)
	pharmacy.post("Log/ReadPage", `{"spans":true,"from":1}`, 200, `"next":"2"`)
	pharmacy.wantUnavailable("Log/Append", second)
	pharmacy.wantUnavailable("Log/ReadPage", `{"from":1}`)
	pharmacy.post("Log/ReadPage", `{"fresh":true}`, 200, `"next":"1"`, `"end":"2"`)

	n.aloneFrom.Store(nil)
	pharmacy.post("Log/Append", second, 200, `"position":"1"`)
	pharmacy.post("Log/ReadPage", `{"from":1}`, 200, `"next":"2"`)
}

func TestAGatewayGivesNoPlainEntryThatNoSecondHospitalHas(t *testing.T) {
	n := start(t)
	n.aloneFrom.Store(new(n.Status().Committed.Tip()))
	n.curl().postWith(http.Header{api.SyncsHeader: {"1"}}, "Log/Append", order(1, "one"), 200)
	reader, _ := n.front().client("north")
	reader.post("Log/ReadPage", `{"spans":true}`, 200, `"next":"1"`)
	reader.wantUnavailable("Log/ReadPage", `{}`)
	n.aloneFrom.Store(nil)
	reader.post("Log/ReadPage", `{}`, 200, `"next":"1"`)
}

// An everyEntry is the index of a log whose entries all have one key.
type everyEntry struct {
	server.Index
	log *holdertest.Leader
}

func (x *everyEntry) Find(ctx context.Context, _ pack.KeyHash, from ledger.Position, until ledger.Mark, _ int) (hits []index.Hit, _ ledger.Position, _ error) {
	for position := from; position < until.Position; position++ {
		height, err := x.log.Locate(ctx, position)
		if err != nil {
			return nil, 0, err
		}
		hits = append(hits, index.Hit{Position: position, Height: height})
	}
	return hits, from, nil
}

func TestANodeThatIsCutOffGivesAPlainLookupAsFarAsItHasBeenCovered(t *testing.T) {
	x := new(everyEntry)
	n := start(t, func(c *server.Config) { c.Index = x })
	x.log = n.leader
	pharmacy, empty := n.curl(), n.Status().Committed.Tip()
	forAnn := func(request string) string { return `{"key":"ann",` + request[1:] }
	second := after(pharmacy.post("Log/Append", forAnn(order(1, "one")), 200), forAnn(order(2, "two")))
	pharmacy.post("Log/Lookup", `{"key":"ann","fresh":true}`, 200, `"as_of":"1"`)
	covered := n.Status().Committed.Tip()

	n.aloneFrom.Store(&empty) // the heads that covered it have been replaced by some that do not count
	pharmacy.post("Log/Lookup", `{"key":"ann"}`, 200, `"as_of":"1"`, `"b25l"`)

	n.aloneFrom.Store(&covered)
	pharmacy.postWith(http.Header{api.SyncsHeader: {"1"}}, "Log/Append", second, 200, `"position":"1"`)
	pharmacy.post("Log/ReadPage", `{"spans":true,"from":1}`, 200, `"next":"2"`)
	pharmacy.post("Log/Lookup", `{"key":"ann"}`, 200, `"as_of":"1"`, `"next":"1"`, `"b25l"`)
	pharmacy.wantUnavailable("Log/Lookup", `{"key":"ann","fresh":true}`)
	pharmacy.wantUnavailable("Log/Lookup", `{"key":"ann","as_of":"2"}`)

	n.aloneFrom.Store(nil)
	pharmacy.post("Log/Lookup", `{"key":"ann"}`, 200, `"as_of":"2"`, `"dHdv"`)
}
