package server_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

func TestANodeIsAskedForItsRecordsBeforeItsRevocationIsHandedIn(t *testing.T) {
	var w *wards
	var inTime atomic.Bool
	w = startRecorder(t, vfs.NewMem(), func(c *disclosure.Config) {
		c.Dial = func(m disclosure.Member) (api.AccessClient, func()) {
			inTime.Store(m.Name == "n3" && w.requests.Load() == 0)
			return noRecords{}, func() {}
		}
	})
	c := w.grpc()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stream, err := c.admin.Submit(ctx, &api.SubmitRequest{AdminRequest: c.adminRequest(ledger.Revoking(w.leader.Seat(2).Node))})
	w.must(err)
	if !stream.Receive() || !inTime.Load() {
		t.Errorf("n3 was not asked first: %v", stream.Err())
	}
}

func TestANodeWithNoSeatGetsRecordsClosedOnlyWithTheirNodesRevocation(t *testing.T) {
	w := startRecorder(t, vfs.NewMem())
	operator := w.grpc()
	own := operator.adminRequest(ledger.Revoking(w.leader.Seat(0).Node))
	forged := slices.Clone(own)
	forged[len(forged)-1] ^= 1
	replica := w.keyAt(w.url, "south", "node")
	flush := func(revocation []byte) error {
		_, err := api.NewAccessClient(replica.http, w.url).FlushRecords(t.Context(), &api.FlushRecordsRequest{Revocation: revocation})
		return err
	}
	for i, revocation := range [][]byte{nil, forged, operator.adminRequest(ledger.Revoking(w.leader.Seat(2).Node))} {
		if err := flush(revocation); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("bad request %d got %v", i, err)
		}
	}
	w.must(flush(own))
}

// Such a node may have been revoked since it closed its records.
func TestANodeThatHasReachedNoQuorumAnswersNoLookupAsOfAMark(t *testing.T) {
	w := new(wards)
	w.node = start(t, w.equip)
	w.first = w.list(wardOrders...)
	reader := w.keyAt(w.url, "north", "reader")
	req := &api.LookupRequest{Key: "ann", AsOf: "1"}
	w.losing.Store(true)
	if _, err := reader.log.Lookup(t.Context(), req); err == nil || !strings.Contains(err.Error(), "quorum") {
		t.Errorf("with no quorum it answered %v", err)
	}
	w.losing.Store(false)
	_, err := patiently(reader, api.LogClient.Lookup, req)
	w.must(err)
}
