package server_test

import (
	"errors"
	"net/http"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

// unaware is the fork detector of a node that has heard of no revocation.
type unaware struct{ server.ForkDetector }

func (unaware) Barred(ledger.Key) bool { return false }

func TestLimitANodeThatIsCutOffServesARevokedKey(t *testing.T) {
	n := start(t, func(c *server.Config) {
		c.Node, c.ForkDetector = frozen{c.Node, c.Node.Status()}, unaware{c.ForkDetector}
	})
	thief := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "ward", Hospital: "north", Reader: true}), true)
	n.system("north").post("Log/Append", order(1, "one"), 200)
	n.revoke(thief.credentials.Key)
	var broken error
	if thief.statusOf(api.LogReadPageProcedure, `{"limit":1}`, nil) == http.StatusOK {
		broken = errors.New("a revoked key was served")
	}
	knownbug.ExpectLimit(t, broken, "was served")
}
