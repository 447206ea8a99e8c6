package server_test

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
)

// gRPC carries an error in headers. No limit counts those, and common libraries allow 8 KiB of them.
func TestAnErrorDoesNotGrowWithItsRequest(t *testing.T) {
	c := start(t).grpc()
	long := strings.Repeat("\x01", 1<<20)
	for field, req := range map[string]*api.AppendRequest{"mark": {UnchangedSince: &long}, "link": {Link: long}} {
		req.Writer, req.Sequence, req.Payload = "w", 1, []byte("x")
		_, err := c.log.Append(t.Context(), req)
		if api.FailureOf(err).GetReason() != api.Reason_REASON_INVALID || !strings.Contains(err.Error(), "is not a "+field) || len(err.Error()) > 1<<10 {
			t.Errorf("a long %s got an error of %d bytes: %.200v", field, len(err.Error()), err)
		}
	}
}

// In protobuf no bytes are a message too: here, the head of a log with no entries.
func TestAKeyThatIsBarredDuringACallGetsAnErrorAndNoEmptyAnswer(t *testing.T) {
	for name, http2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			operator := n.with(enroltest.Credentials(t, n.authority, enrol.Identity{Name: "operator", Hospital: "north", Operator: true}), true)
			c := n.as(enrol.Identity{Reader: true}, http2)
			n.onWake.Store(new(func() {
				n.onWake.Store(nil)
				if err := operator.shutOut(c.credentials.Key); err != nil {
					t.Error(err)
				}
			}))
			res, err := api.NewLogClient(c.http, n.url).Head(t.Context(), &api.HeadRequest{Fresh: true})
			if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "shut") {
				t.Errorf("got the answer %q and the error %v, want to be told that the key is shut out", res, err)
			}
			c.post("Log/Head", `{}`, http.StatusServiceUnavailable, "shut")
		})
	}
}
