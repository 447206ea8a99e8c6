package server_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer/packstream"
	"example.com/kestrel/ledger"
)

// openPacks returns a pack stream that has been let in.
func (c *caller) openPacks() *packstream.Client {
	c.Helper()
	stream, err := c.dialPacks()
	c.must(err)
	_, err = stream.Receive()
	c.must(err)
	return stream
}

func (n *node) pack(signer *enrol.Credentials, number uint64, entry ledger.Entry) *api.PackStreamRequest {
	header := ledger.PackHeader{Signer: *signer.Signer(), Number: number, Last: 1000}
	p, _, err := pack.Make(n.leader.ID, signer.PrivateKey, header, [][]byte{ledger.Marshal(&entry)}, nil)
	n.must(err)
	return &api.PackStreamRequest{Header: ledger.Marshal(&p.PackHeader), Summary: p.Summary, Body: p.Body, Offer: true}
}

func TestAnAcceptorTakesOnlySoundPacksOfTheCallersOwn(t *testing.T) {
	f := start(t).front()
	direct, other := f.system("south"), f.system("south")
	passedOn, _ := f.client("south")
	for i, c := range []*caller{direct, passedOn} {
		entry := ledger.Entry{Origin: "south", System: c.credentials.Name, Writer: fmt.Sprint(i), Sequence: 1, Payload: []byte("5 mg")}
		altered := f.pack(c.credentials, 1, entry)
		altered.Body[len(altered.Body)-1] ^= 1
		others := entry
		others.System = other.credentials.Name
		for _, bad := range []*api.PackStreamRequest{altered, f.pack(other.credentials, 1, others), {Header: []byte("junk")}} {
			stream := c.openPacks()
			err := stream.Send(bad)
			for err == nil {
				_, err = stream.Receive()
			}
			f.wantReason(err, api.Reason_REASON_INVALID)
		}
		stream := c.openPacks()
		f.must(stream.Send(f.pack(c.credentials, 1, entry)))
		for res := new(api.PackStreamResponse); len(res.GetListed()) == 0; {
			var err error
			res, err = stream.Receive()
			f.must(err)
		}
	}
	direct.post("Log/Head", `{"fresh":true}`, 200, `"next_position":"2"`)
}

func conditional(writer string, sequence int, since string) string {
	return fmt.Sprintf(`{"writer":%q,"sequence":%d,"key":"patient 7","unchanged_since":%q,"payload":"AAAA"}`, writer, sequence, since)
}

func TestConditionalAppendWithPlainJSON(t *testing.T) {
	c := start(t).curl()
	c.post("Log/Append", order(1, "about another patient"), 200)
	c.post("Log/Append", conditional("a", 1, "0"), 200, `"position":"1"`)
	for range 2 { // a resend gets the same answer
		_, err := c.grpc().log.Append(t.Context(), &api.AppendRequest{
			Writer: "b", Sequence: 1, Key: "patient 7", UnchangedSince: new("0"), Payload: []byte("warfarin"), WithLineage: true,
		})
		c.wantReason(err, api.Reason_REASON_CONDITION_FAILED)
		var refusal ledger.Refusal
		c.must(json.Unmarshal([]byte(api.FailureOf(err).GetRefusal()), &refusal))
		c.must(ledger.NewLineage(c.leader.Genesis).CheckRefusal(&refusal))
		if refusal.Detail != 1 || api.FailureOf(err).GetConflictPosition() != 1 {
			t.Errorf("the winner is not named: %v", err)
		}
	}
	last := c.post("Log/LastSequence", `{"writer":"b"}`, 200, `"sequence":"1"`)
	c.post("Log/LastSequence", `{"writer":"new"}`, 200, `"sequence":"0"`)
	last = c.post("Log/Append", after(last, conditional("b", 2, "2")), 200, `"position":"2"`)
	c.post("Log/Append", after(last, conditional("b", 3, "99")), 400, "REASON_CONDITION_FAILED", "beyond the end")
	c.post("Log/Append", conditional("b", 4, "soon"), 400, "REASON_INVALID", "not a mark")
	c.post("Log/Append", `{"writer":"b","sequence":4,"unchanged_since":"0","payload":"AAAA"}`, 400, "needs a key")
}

// A lookup that has another page gives an empty mark, and a script that finds none has null.
func TestAMissingMarkIsNotAPlainAppend(t *testing.T) {
	c := start(t).curl()
	for _, mark := range []string{`"unchanged_since":""`, `"unchanged_since":null`, `"unchangedSince" : null`, `"unchanged\u005fsince":null`} {
		entry := `{"writer":"w","sequence":1,"key":"patient 7","payload":"AAAA",` + mark + `}`
		c.post("Log/Append", entry, 400, "REASON_INVALID", "not a mark")
		c.post("Log/AppendBatch", `{"entries":[`+entry+`]}`, 400, "not a mark")
	}
	_, err := c.grpc().log.Append(t.Context(), &api.AppendRequest{Writer: "w", Sequence: 1, Key: "patient 7", UnchangedSince: new(""), Payload: []byte("5 mg")})
	c.wantReason(err, api.Reason_REASON_INVALID)
	c.post("Log/Append", `{"writer":"w","sequence":1,"key":"null","link":null,"payload":"AAAA"}`, 200, `"position":"0"`)
}

func TestABatchTakesNoEntryBehindAConditionInAnyOrder(t *testing.T) {
	c := start(t).curl()
	c.post("Log/Append", conditional("winner", 1, "0"), 200)
	dispense := `{"writer":"a","sequence":2,"payload":"AAAA"}`
	c.post("Log/AppendBatch", `{"entries":[`+dispense+`,`+conditional("a", 1, "0")+`]}`, 400, "entry 0", "past_conditions")
	c.post("Log/Head", `{"fresh":true}`, 200, `"next_position":"1"`)
}

func TestAFailedConditionFitsInGRPCsTrailers(t *testing.T) {
	const commonLimit = 8 << 10
	c := start(t).grpc()
	c.post("Log/Append", conditional("winner", 1, "0"), 200)
	for size := 1; size < 1<<14; size += 500 {
		loser := &api.AppendRequest{Writer: fmt.Sprint(size), Sequence: 1, Key: "patient 7", UnchangedSince: new("0"), Payload: make([]byte, size)}
		_, err := c.log.Append(t.Context(), loser)
		c.wantReason(err, api.Reason_REASON_CONDITION_FAILED)
		failed, _ := errors.AsType[*connect.Error](err)
		trailers := 0
		for name, values := range failed.Meta() {
			trailers += len(name) + len(values[0]) + 32 // as HTTP/2 counts
		}
		if trailers > commonLimit || api.FailureOf(err).ConflictPosition == nil {
			t.Fatalf("an order of %d bytes is refused in %d bytes of trailers: %v", size, trailers, err)
		}
		again, err := c.log.AppendBatch(t.Context(), &api.AppendBatchRequest{Entries: []*api.AppendRequest{loser}})
		c.must(err)
		c.must(json.Unmarshal([]byte(again.GetOutcomes()[0].GetFailure().GetRefusal()), new(ledger.Refusal)))
	}
}

func TestAppendBatch(t *testing.T) {
	c := start(t).curl()
	plain := func(sequence int) string {
		return fmt.Sprintf(`{"writer":"a","sequence":%d,"payload":"AAAA"}`, sequence)
	}
	c.post("Log/AppendBatch", `{"entries":[`+plain(1)+`,`+plain(0)+`]}`, 400, "entry 1", "start at 1")
	c.post("Log/AppendBatch", `{"entries":[`+conditional("a", 1, "0")+`,`+plain(2)+`]}`, 400, "past_conditions")
	c.post("Log/Head", `{"fresh":true}`, 200, `"next_position":"0"`)
	batch := `{"entries":[` + plain(1) + `,` + conditional("a", 2, "0") + `,` + conditional("b", 1, "0") + `]}`
	for range 2 {
		outcomes := c.post("Log/AppendBatch", batch, 200).fields["outcomes"].([]any)
		first, second, third := outcomes[0].(map[string]any), outcomes[1].(map[string]any), outcomes[2].(map[string]any)
		if first["position"] != "0" || second["position"] != "1" || third["position"] != nil || third["failure"].(map[string]any)["conflict_position"] != "1" {
			t.Fatal(outcomes)
		}
	}
}

func TestAJSONCallersEntryLandsOnlyBehindItsOwn(t *testing.T) {
	c := start(t).curl()
	c.post("Log/Append", `{"writer":"w","sequence":1,"payload":"AAAA"}`, 200)
	c.post("Log/AppendBatch", `{"entries":[{"writer":"w","sequence":1,"payload":"BBBB"},{"writer":"w","sequence":2,"payload":"CCCC"}]}`,
		200, "REASON_CONFLICT", "REASON_UNLINKED")
	second := func(link any) string {
		return fmt.Sprintf(`{"writer":"w","sequence":2,"payload":"CCCC","link":%q}`, link)
	}
	c.post("Log/Append", second("0123456789abcdef"), 409, "REASON_UNLINKED")
	c.post("Log/Append", second("17"), 400, "not a link")
	c.post("Log/Append", second(c.post("Log/LastSequence", `{"writer":"w"}`, 200).fields["link"]), 200, `"position":"1"`)
}

// The node would neither list such a pack nor call it expired, so a kiosk could fill its hospital's share for good.
func TestAPackThatIsFarAheadTakesNoRoom(t *testing.T) {
	c := start(t).grpc()
	c.post("Log/Head", `{"fresh":true}`, 200)
	c.losing.Store(true)
	entry := ledger.Marshal(&ledger.Entry{Origin: "north", System: "pharmacy", Writer: "w", Sequence: 1, Payload: []byte("5 mg")})
	stream := c.openPacks()
	for _, header := range []ledger.PackHeader{{Last: 1 << 40}, {Last: 100, Era: 1}} {
		header.Signer, header.Number = *c.credentials.Signer(), 1
		p, _, err := pack.Make(c.leader.ID, c.credentials.PrivateKey, header, [][]byte{entry}, nil)
		c.must(err)
		c.must(stream.Send(&api.PackStreamRequest{Header: ledger.Marshal(&p.PackHeader), Summary: p.Summary, Body: p.Body, Offer: true}))
		for res := new(api.PackStreamResponse); len(res.GetExpired()) == 0; {
			res, err = stream.Receive()
			c.must(err)
		}
	}
}

// The acceptor hears the leader, so it seems sound, but the leader does not hear it.
func TestPacksAreNotPassedOnForEverToAnAcceptorThatListsNone(t *testing.T) {
	f := start(t).front()
	c, _ := f.client("south")
	stream := c.openPacks()
	f.losing.Store(true)
	err := stream.Send(f.pack(c.credentials, 1, ledger.Entry{Origin: "south", System: "system", Writer: "w", Sequence: 1, Payload: []byte("5 mg")}))
	for err == nil {
		_, err = stream.Receive()
	}
	f.wantReason(err, api.Reason_REASON_OUTCOME_UNKNOWN)
}
