package server_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// TestAFailedConditionFitsInGRPCsTrailers shows why, and that a second call gives the proof.
func TestKnownBugALargeRefusalOverGRPCComesWithoutItsProof(t *testing.T) {
	c := start(t).grpc()
	c.post("Log/Append", conditional("winner", 1, "0"), 200)
	_, err := c.log.Append(t.Context(), &api.AppendRequest{Writer: "loser", Sequence: 1, Key: "patient 7", UnchangedSince: new("0"), Payload: make([]byte, 1<<13)})
	c.wantReason(err, api.Reason_REASON_CONDITION_FAILED)
	var broken error
	if api.FailureOf(err).GetRefusal() == "" {
		broken = errors.New("the refusal has no proof")
	}
	knownbug.Expect(t, broken, "no proof")
}
