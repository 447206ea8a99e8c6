package server_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func TestAPlainCallerGoesOnOnlyWithTheLinkOfItsLastAnswer(t *testing.T) {
	c := start(t).grpc()
	ctx := t.Context()
	order := func(sequence uint64, link, text string) *api.AppendRequest {
		return &api.AppendRequest{Writer: "w", Sequence: sequence, Link: link, Key: "patient 7", Payload: []byte(text)}
	}
	wantLast := func(sequence uint64, link string) {
		t.Helper()
		last, err := c.log.LastSequence(ctx, &api.LastSequenceRequest{Writer: "w"})
		if c.must(err); last.Sequence != sequence || last.Link != link {
			t.Fatalf("the log has %v, and the answer to entry %d gave %q", last, sequence, link)
		}
	}
	first, err := c.log.Append(ctx, order(1, "", "admit"))
	c.must(err)
	c.curl().post("Log/Append", `{"writer": "w", "sequence": 2, "payload": "eA=="}`, http.StatusBadRequest, "REASON_LINK_NEEDED", "answer to entry 1", "LastSequence")
	wantLast(1, first.Link)

	batch := &api.AppendBatchRequest{Entries: []*api.AppendRequest{order(3, "", "check"), order(2, first.Link, "morphine"), order(4, "", "dispense")}}
	var link string
	for range 2 { // a resend gets the same
		res, err := c.log.AppendBatch(ctx, batch)
		c.must(err)
		link = res.Outcomes[2].Link
		wantLast(4, link)
	}
	again, err := c.log.Append(ctx, order(2, "", "morphine"))
	if c.must(err); again.Position != 1 || again.Link != "" {
		t.Errorf("a resend with no link got %v", again)
	}

	loser := order(5, link, "heparin")
	loser.UnchangedSince = new("0")
	_, err = c.log.Append(ctx, loser)
	c.wantReason(err, api.Reason_REASON_CONDITION_FAILED)
	link = api.FailureOf(err).GetLink()
	wantLast(5, link)

	before, err := ledger.ParseWriterLink(link)
	c.must(err)
	answer := func(stream *connect.BidiStreamForClientSimple[api.AppendStreamRequest, api.AppendStreamResponse]) (res *api.AppendStreamResponse) {
		for len(res.GetLinks())+len(res.GetRefusals()) == 0 {
			res, err = stream.Receive()
			c.must(err)
		}
		return res
	}
	stream, err := c.log.AppendStream(ctx)
	c.must(err)
	for i, links := range [][]uint64{{uint64(before)}, nil} {
		e := &ledger.Entry{Origin: "north", System: "pharmacy", Writer: "w", Sequence: uint64(6 + i), Payload: []byte("more")}
		c.must(stream.Send(&api.AppendStreamRequest{Entries: [][]byte{ledger.Marshal(e)}, Links: links}))
		res := answer(stream)
		if len(res.Refusals) > 0 {
			t.Fatal(res.Refusals)
		}
		wantLast(e.Sequence, ledger.WriterLink(res.Links[0]).String())
	}
	stranger := &ledger.Entry{Origin: "north", System: "pharmacy", Writer: "w", Sequence: 8, Payload: []byte("more")}
	c.must(stream.CloseRequest())

	stream, err = c.log.AppendStream(ctx)
	c.must(err)
	c.must(stream.Send(&api.AppendStreamRequest{Entries: [][]byte{ledger.Marshal(stranger)}}))
	if res := answer(stream); len(res.Refusals) != 1 || res.Refusals[0].Failure.Reason != api.Reason_REASON_LINK_NEEDED {
		t.Errorf("a new stream with no link got %v", res)
	}
	c.must(stream.CloseRequest())
}
