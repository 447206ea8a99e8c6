package server_test

import (
	"net/http"
	"testing"

	"example.com/kestrel/internal/api"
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
