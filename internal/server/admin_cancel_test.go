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

func TestTheReplacementOfANewcomerCanBeCancelled(t *testing.T) {
	c := start(t).grpc()
	c.wantStage(c.replace("n2", "n4"), api.Stage_STAGE_COMMITTED)
	c.wantStage(c.replace("n4", "n5"), api.Stage_STAGE_SWITCHED)
	c.wantStage(c.command(ledger.Cancelling("n4")), api.Stage_STAGE_DONE)
}
