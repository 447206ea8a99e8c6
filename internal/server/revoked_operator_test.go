package server_test

import (
	"testing"

	"example.com/kestrel/internal/api"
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
	n.grpc().post("Log/ReadPage", `{"fresh":true}`, 200)
	ward.post("Log/Head", `{}`, 503)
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
