package server_test

import (
	"strings"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func TestCancellingByTheNewcomersNameIsRefusedWithTheLeavers(t *testing.T) {
	c := start(t).grpc()
	c.wantStage(c.replace("n2", "n4"), api.Stage_STAGE_COMMITTED)
	stream := c.command(ledger.Cancelling("n4"))
	for stream.Receive() { //nolint:revive // only the end matters
	}
	if err := stream.Err(); err == nil || !strings.Contains(err.Error(), "kestrel member cancel n2") {
		t.Errorf("it ended in %v", err)
	}
}

// No newcomer runs, so none can be seated.
func TestAReplacementAwaitsItsOwnNewcomersSeat(t *testing.T) {
	c := start(t).grpc()
	first := c.replace("n2", "n4")
	c.wantStage(first, api.Stage_STAGE_COMMITTED)
	if got := c.wantStage(c.replace("n4", "n5"), api.Stage_STAGE_COMMITTED).GetDetail(); !strings.Contains(got, "a round with n5") {
		t.Errorf("it is %s", got)
	}
	c.wantRefusal(first)
	c.wantRefusal(c.command(ledger.Cancelling("n5"))) // n2 is meant
}

// Only the log can tell that there is nothing to do, since the node that is asked may be behind.
func TestACommandWithNothingToDoIsRecorded(t *testing.T) {
	c := start(t).grpc()
	for _, command := range []ledger.Command{ledger.Command(ledger.VerbScope + " 365"), ledger.Upgrading(ledger.LatestProtocol)} {
		c.wantStage(c.command(command), api.Stage_STAGE_DONE)
		c.post("Admin/Actions", `{}`, 200, string(command))
	}
}

func TestTheReplacementOfANewcomerCanBeCancelled(t *testing.T) {
	c := start(t).grpc()
	c.wantStage(c.replace("n2", "n4"), api.Stage_STAGE_COMMITTED)
	c.wantStage(c.replace("n4", "n5"), api.Stage_STAGE_COMMITTED)
	c.wantStage(c.command(ledger.Cancelling("n4")), api.Stage_STAGE_DONE)
}
