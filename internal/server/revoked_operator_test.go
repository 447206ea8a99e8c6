package server_test

import (
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

func TestAnOperatorThatItsHospitalRevokedNeitherReadsNorAppends(t *testing.T) {
	n := start(t)
	eve := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "eve", Hospital: "north", Operator: true, Reader: true, Writer: true}), true)
	colleague := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "ada", Hospital: "north", Operator: true}), true)
	eve.post("Log/ReadPage", `{}`, 200)
	colleague.wantStage(colleague.command(ledger.Revoking(eve.credentials.Key)), api.Stage_STAGE_DONE)
	for _, call := range []string{"Log/ReadPage", "Log/Lookup", "Log/Receipt", "Log/Append", "Log/Trace", "Access/Disclosures"} {
		eve.post(call, `{}`, 403, "revoked")
	}
	eve.post("Admin/Actions", `{}`, 200) // deposing it takes a second hospital
}

func TestARevokedNodesCallerIsNotToldThatItsOwnKeyIsRevoked(t *testing.T) {
	n := start(t)
	f := n.front(func(c *server.Config) { c.Node = frozen{c.Node, c.Node.Status()} })
	ward, _ := f.client("north")
	n.revoke(f.credentials.Key)
	n.onStatus.Store(new(func(status *paxos.Status) { // an acceptor is not released when it is revoked
		membership := *status.Membership
		membership.Members = slices.Clone(membership.Members)
		membership.Member(f.credentials.Key).Standing = state.Serving
		status.Membership = &membership
	}))
	passedOn := http.Header{"Kestrel-Client": {base64.StdEncoding.EncodeToString(ward.credentials.Certificate.Raw)}}
	if got := n.with(f.credentials, true).statusOf(api.LogHeadProcedure, "{}", passedOn); got != http.StatusServiceUnavailable {
		t.Errorf("the acceptor answers %d", got)
	}
}

// statusOf returns the HTTP status of a JSON call.
func (c *caller) statusOf(procedure, body string, header http.Header) int {
	request, err := http.NewRequestWithContext(c.Context(), http.MethodPost, c.url+procedure, strings.NewReader(body))
	c.must(err)
	maps.Copy(request.Header, header)
	request.Header.Set("Content-Type", "application/json")
	answer, err := c.http.Do(request)
	c.must(err)
	c.must(answer.Body.Close())
	return answer.StatusCode
}

func TestAnOperatorThatItsHospitalRevokedCannotAppendThroughAGateway(t *testing.T) {
	n := start(t)
	f := n.front(func(c *server.Config) { c.Node = frozen{c.Node, c.Node.Status()} })
	credentials := enroltest.Credentials(t, n.authority, enrol.Identity{Name: "eve", Hospital: "north", Operator: true, Writer: true})
	eve := (&node{T: t, url: f.address}).with(credentials, true)
	colleague := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "ada", Hospital: "north", Operator: true}), true)
	colleague.wantStage(colleague.command(ledger.Revoking(credentials.Key)), api.Stage_STAGE_DONE)
	eve.post("Log/Append", order(1, "one"), 403, "revoked")
	eve.post("Log/Members", `{}`, 200)
}
