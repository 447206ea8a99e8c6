package server_test

import (
	"context"
	"sync/atomic"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestANodeIsAskedForItsRecordsBeforeItsRevocationIsHandedIn(t *testing.T) {
	var w *wards
	var inTime atomic.Bool
	w = startRecorder(t, vfs.NewMem(), func(m disclosure.Member) { inTime.Store(m.Name == "n3" && w.requests.Load() == 0) })
	c := w.grpc()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := c.admin.Submit(ctx, &api.SubmitRequest{AdminRequest: c.adminRequest(ledger.Revoking(w.leader.Seat(2).Node))})
	w.must(err)
	if !stream.Receive() || !inTime.Load() {
		t.Errorf("n3 was not asked first: %v", stream.Err())
	}
}
