package server_test

import (
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

func TestAnOperatorThatItsHospitalRevokedNeitherReadsNorAppends(t *testing.T) {
	n := start(t)
	eve := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "eve", Hospital: "north", Operator: true, Reader: true, Writer: true}), true)
	colleague := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "ada", Hospital: "north", Operator: true}), true)
	eve.post("Log/ReadPage", `{}`, 200)
	colleague.wantStage(colleague.command(ledger.Revoking(eve.credentials.Key)), api.Stage_STAGE_DONE)
	for _, call := range []string{"Log/ReadPage", "Log/Lookup", "Log/Receipt", "Log/Append", "Log/Trace"} {
		eve.post(call, `{}`, 403, "revoked")
	}
	eve.post("Admin/Actions", `{}`, 200) // deposing it takes a second hospital
}
