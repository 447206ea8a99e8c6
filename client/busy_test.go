package client_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

func TestAnAppendThatFindsNoRoomSaysBusyAndWhy(t *testing.T) {
	t.Parallel()
	const reason = "busy: the key is at this node's limit on pack streams"
	busy := connect.NewError(connect.CodeResourceExhausted, errors.New(reason))
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_BUSY, Message: reason})
	check(t, err)
	busy.AddDetail(detail)
	f := newFakeCluster(t, 3)
	f.do(func() { f.packRefusal = busy })
	f.nodes[0].kill() // so that the client signs for itself
	// On a crowded machine the time may be up before any node has answered.
	for timeout := time.Second; !errors.Is(err, client.ErrBusy) && timeout < time.Minute; timeout *= 4 {
		var c *client.Client
		if c, err = client.Dial(t.Context(), f.profile, client.Options{Timeout: timeout, DialContext: f.dialNode}); err == nil {
			_, err = resume(t, c, "w", 1).Append(t.Context(), "", []byte("order"))
			_ = c.Close()
		}
	}
	if !errors.Is(err, client.ErrBusy) || !client.Retryable(err) || !strings.Contains(err.Error(), reason) || strings.Contains(err.Error(), "quorum") {
		t.Error(err)
	}
}
