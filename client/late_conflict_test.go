package client_test

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// No search for the first copy ends within a timeout.
func TestAConflictThatComesAfterATimeoutIsHeard(t *testing.T) {
	t.Parallel()
	f, ctx := newFakeCluster(t, 1), deadline(t)
	n := f.nodes[0]
	_, err := resume(t, f.dial(client.Options{Node: "n1"}), "w", 1).Append(ctx, "", []byte("warfarin"))
	check(t, err)
	searching, answered := true, false
	f.do(func() {
		n.onTrace = func(_ *api.TraceRequest, response *api.TraceResponse) {
			if searching {
				response.Reset()
			}
		}
		n.onAnswer = func(r *api.AppendStreamResponse) error {
			answered = answered || len(r.GetRefusals()) > 0
			return nil
		}
	})
	w := resume(t, f.dial(client.Options{Node: "n1", Timeout: 2 * time.Second}), "w", 1)
	for _, err = w.Append(ctx, "", []byte("heparin")); client.Retryable(err) && ctx.Err() == nil; err = w.Resume(ctx, nil) {
		f.do(func() { searching, answered = false, false })
		began := time.Now() // on a busy machine the entry may have timed out unsent
		f.waitFor("the late answer", func() bool { return answered || time.Since(began) > 5*time.Second })
		f.do(func() { searching = true })
	}
	if !errors.Is(err, client.ErrConflict) {
		t.Errorf("the writer is told %v", err)
	}
}
