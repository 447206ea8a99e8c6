package server_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// With no nonce, nothing ties the answer to the call. So a liar can give the same bytes again after a later append, and the caller cannot tell.
func TestLimitAFreshAnswerInPlainJSONCanBeReplayed(t *testing.T) {
	n := start(t)
	ward := n.system("north")
	ward.post("Log/Append", order(1, "one"), 200)
	read := func() string { return n.curl().post("Log/ReadPage", `{"fresh":true}`, 200, `"next":"1"`).text }
	var broken error
	if earlier := read(); read() == earlier {
		broken = errors.New("an earlier answer passes for a later call's")
	}
	knownbug.ExpectLimit(t, broken, "an earlier answer passes")
}

// wantFresh requires that a response proves that a nonce was committed after the one entry of the log.
func (n *node) wantFresh(page *api.ReadResponse, nonce ledger.Nonce) {
	const end = 1
	n.Helper()
	var commit ledger.Commit
	var path ledger.NoncePath
	n.must(errors.Join(ledger.Unmarshal(page.GetFresh().GetCommit(), &commit), ledger.Unmarshal(page.GetFresh().GetNoncePath(), &path)))
	n.must(n.leader.Lineage.CheckCommit(&commit))
	if !commit.Proposals[0].Follows(nonce, path) || uint64(commit.Proposals[0].End()) != end || page.End != end {
		n.Errorf("the log has %d entries, and the response is %v", end, page)
	}
}

func TestAReadWithANonceComesWithProofThatItIsFresh(t *testing.T) {
	n := start(t)
	n.system("north").post("Log/Append", order(1, "one"), 200)
	var page api.ReadResponse
	nonce := ledger.Nonce{1}
	body := fmt.Sprintf(`{"nonce":%q}`, base64.StdEncoding.EncodeToString(nonce[:]))
	n.must(protojson.Unmarshal([]byte(n.curl().post("Log/ReadPage", body, 200, `"next":"1"`).text), &page))
	n.wantFresh(&page, nonce)

	nonce = ledger.Nonce{2}
	stream, err := n.grpc().log.Read(t.Context(), &api.ReadRequest{Nonce: nonce[:]})
	n.must(err)
	stream.Receive()
	n.wantFresh(stream.Msg(), nonce)
	n.must(stream.Close())
	n.curl().post("Log/ReadPage", `{"nonce":"AAAA"}`, 400, "32 bytes")
}

func TestAGatewayProvesItsCallersNonce(t *testing.T) {
	n := start(t)
	n.system("north").post("Log/Append", order(1, "one"), 200)
	reader, _ := n.front().client("north")
	nonce := ledger.Nonce{1}
	page, err := reader.log.ReadPage(t.Context(), &api.ReadRequest{Nonce: nonce[:]})
	n.must(err)
	n.wantFresh(page, nonce)

	nonce = ledger.Nonce{2}
	stream, err := reader.log.Read(t.Context(), &api.ReadRequest{Nonce: nonce[:]})
	n.must(err)
	stream.Receive()
	n.wantFresh(stream.Msg(), nonce)
	n.must(stream.Close())
}
