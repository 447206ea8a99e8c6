package server_test

import (
	"strings"
	"testing"

	"example.com/kestrel/ledger"
)

func TestACurrentCertificateDoesNotRenewAnOldEnrolment(t *testing.T) {
	n := start(t)
	for _, role := range []ledger.Role{ledger.OperatorUntil(1), ledger.RoleOperator} {
		c := n.grpc()
		old := *c.credentials.Enrolment
		old.Role = role
		c.credentials.Enrolment = new(old.Sign(n.leader.Root))
		stream := c.replace("n2", "n4")
		if stream.Receive() || stream.Err() == nil || !strings.Contains(stream.Err().Error(), "has expired") {
			t.Fatalf("as %q: got %v and %v, want a refusal", role, stream.Msg(), stream.Err())
		}
	}
	if n.requested.Load() != nil {
		t.Error("the leader was asked for the replacement")
	}
}
