package server_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/server"
)

// Two or three bytes of a request can be an entry, which takes fifty times as much once decoded.
func TestACallWithTooManyPartsIsRefusedBeforeItIsDecoded(t *testing.T) {
	const parts, refusal = 5000, "too many fields"
	n := start(t)
	c := n.grpc()
	_, batch := c.log.AppendBatch(t.Context(), &api.AppendBatchRequest{Entries: slices.Repeat([]*api.AppendRequest{{}}, parts)})
	_, trace := c.log.Trace(t.Context(), &api.TraceRequest{Entries: slices.Repeat([]*api.Resent{{}}, parts)})
	_, report := c.log.Report(t.Context(), &api.ReportRequest{Proofs: make([][]byte, parts)})
	for _, err := range []error{batch, trace, report} {
		if err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("got %v, want %q", err, refusal)
		}
	}
	n.curl().post("Log/AppendBatch", `{"entries":[`+strings.Repeat("{},", parts)+`{}]}`, http.StatusBadRequest, refusal)

	entries := make([]string, api.MaxBatchEntries)
	for i := range entries {
		entries[i] = fmt.Sprintf(`{"writer":"\\\"%s","sequence":%d,"key":"{{{{{\\","payload":"eA==","link":"","with_lineage":false}`, strings.Repeat("{,", 50), i+1)
	}
	n.curl().post("Log/AppendBatch", `{"entries":[`+strings.Join(entries, ",")+`]}`, http.StatusOK)
}

func TestACallsEntriesCountAtTheirDecodedSize(t *testing.T) {
	var used server.Usages
	n := start(t, used.Watch)
	c := n.grpc()
	batch := &api.AppendBatchRequest{Entries: slices.Repeat([]*api.AppendRequest{{Writer: "w", Sequence: 1, Payload: []byte("x")}}, api.MaxBatchEntries)}
	trace := &api.TraceRequest{Entries: slices.Repeat([]*api.Resent{{System: "pharmacy"}}, api.MaxBatchEntries)}
	free := used.LeaveBodyBytes(c.credentials.Identity, int64(10*proto.Size(batch)))
	_, err := c.log.AppendBatch(t.Context(), batch)
	n.wantReason(err, api.Reason_REASON_BUSY)
	_, err = c.log.Trace(t.Context(), trace)
	n.wantReason(err, api.Reason_REASON_BUSY)
	free()
	_, err = c.log.AppendBatch(t.Context(), batch)
	n.must(err)
}

func TestUnreadAnswersOfAllAKeysStreamsCountTogether(t *testing.T) {
	const entries = 10
	var used server.Usages
	n := start(t, used.Watch, func(c *server.Config) { c.SetStallTimeout(time.Hour) })
	c := n.grpc().deaf()
	owed := func(want int64) {
		t.Helper()
		for began := time.Now(); !used.Owes(c.credentials.Identity, want); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("the key is not charged for %d answers", want)
			}
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var streams []*connect.BidiStreamForClientSimple[api.AppendStreamRequest, api.AppendStreamResponse]
	for range 3 {
		stream, err := c.log.AppendStream(ctx)
		n.must(err)
		n.must(stream.Send(&api.AppendStreamRequest{Entries: make([][]byte, entries)}))
		streams = append(streams, stream)
	}
	owed(3 * entries)
	for refused := 0; refused < entries; {
		res, err := streams[0].Receive()
		n.must(err)
		refused += len(res.Refusals)
	}
	owed(2 * entries)
	cancel()
	for _, stream := range streams {
		_ = stream.CloseResponse() // it has been cancelled
	}
	owed(0)
}
