package server_test

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/ledger"
)

type entryStream = connect.BidiStreamForClientSimple[api.AppendStreamRequest, api.AppendStreamResponse]

// subscribe returns an append stream that has asked for news, and its first response.
func (c *caller) subscribe() (*entryStream, *api.AppendStreamResponse) {
	ctx, info := connect.NewClientContext(c.Context())
	info.RequestHeader().Set(api.NewsHeader, "1")
	stream, err := c.log.AppendStream(ctx)
	c.must(err)
	first, err := stream.Receive()
	c.must(err)
	return stream, first
}

// receiveUntil returns the first response that suits.
func (c *caller) receiveUntil(stream *entryStream, suits func(*api.AppendStreamResponse) bool) *api.AppendStreamResponse {
	c.Helper()
	for {
		res, err := stream.Receive()
		if c.must(err); suits(res) {
			return res
		}
	}
}

func oneOrder() [][]byte {
	return [][]byte{ledger.Marshal(&ledger.Entry{Origin: "north", System: "pharmacy", Writer: "w", Sequence: 1, Payload: []byte("x")})}
}

func TestAStreamIsToldOfANewCharter(t *testing.T) {
	c := start(t).grpc()
	stream, first := c.subscribe()
	if len(first.GetMembers().GetMembers()) == 0 {
		t.Fatalf("the stream began with %v", first)
	}
	var charter *ledger.Charter
	c.lead(func(l *holdertest.Leader) {
		l.Open(l.ByYield(l.Seat(1), l.Charter().Acceptors))
		charter = l.Charter()
	})
	hash := charter.Hash()
	res := c.receiveUntil(stream, func(res *api.AppendStreamResponse) bool { return slices.Equal(res.GetMembers().GetCharter(), hash[:]) })
	if len(res.GetCharters()) != 1 || !slices.Equal(res.GetCharters()[0], ledger.Marshal(charter)) {
		t.Errorf("the news had %d charters, and should have just the new one", len(res.GetCharters()))
	}
}

func TestAStreamAnswersOneQuestionAfterAnother(t *testing.T) {
	c := start(t).grpc()
	stream, _ := c.subscribe()
	seen := [][]byte{ledger.Marshal(new(c.node.Status().Committed))}
	for range 3 {
		c.must(stream.Send(&api.AppendStreamRequest{Seen: seen}))
		res := c.receiveUntil(stream, func(res *api.AppendStreamResponse) bool { return res.GetHead() != nil || res.GetHeadFailure() != nil })
		if len(res.GetHead().GetCommit()) == 0 || len(res.GetHead().GetHeads()) == 0 {
			t.Fatalf("the answer is %v", res)
		}
	}
}

func TestABadQuestionEndsItsStream(t *testing.T) {
	c := start(t).grpc()
	header := ledger.Marshal(new(c.node.Status().Committed))
	plain, err := c.log.AppendStream(t.Context())
	c.must(err)
	junk, _ := c.subscribe()
	long, _ := c.subscribe()
	for stream, seen := range map[*entryStream][][]byte{plain: {header}, junk: {[]byte("junk")}, long: slices.Repeat([][]byte{header}, api.MaxSeenHeaders+1)} {
		err := stream.Send(&api.AppendStreamRequest{Seen: seen})
		for err == nil {
			_, err = stream.Receive()
		}
		c.wantReason(err, api.Reason_REASON_INVALID)
	}
}

// A stream with an entry that waits is ended, so that its caller tries another node. It times the other two.
func TestIdleAndQuietStreamsOutlastALossOfTheLeader(t *testing.T) {
	c := start(t).grpc()
	idle, err := c.log.AppendStream(t.Context())
	c.must(err)
	_, err = idle.Receive()
	c.must(err)
	quiet, _ := c.subscribe()
	c.cutOff.Store(true)
	c.must(quiet.Send(&api.AppendStreamRequest{Entries: oneOrder(), Quiet: true}))
	for range 2 {
		hasty, _ := c.subscribe()
		for err = hasty.Send(&api.AppendStreamRequest{Entries: oneOrder()}); err == nil; {
			_, err = hasty.Receive()
		}
		c.wantReason(err, api.Reason_REASON_OUTCOME_UNKNOWN)
	}
	c.cutOff.Store(false)
	c.must(idle.Send(&api.AppendStreamRequest{Entries: [][]byte{[]byte("junk")}}))
	c.receiveUntil(idle, func(res *api.AppendStreamResponse) bool { return len(res.GetRefusals()) > 0 })
	c.must(quiet.Send(&api.AppendStreamRequest{Entries: [][]byte{[]byte("junk")}, Quiet: true}))
	c.receiveUntil(quiet, func(res *api.AppendStreamResponse) bool { return len(res.GetRefusals()) > 0 })
}
