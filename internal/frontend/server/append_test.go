package server_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// openPacks returns a pack stream that has been let in.
func (c *caller) openPacks() *connect.BidiStreamForClientSimple[api.PackStreamRequest, api.PackStreamResponse] {
	c.Helper()
	stream, err := c.log.PackStream(c.Context())
	c.must(err)
	_, err = stream.Receive()
	c.must(err)
	return stream
}

func (n *node) pack(signer *enrol.Credentials, number uint64, entry ledger.Entry) *api.PackStreamRequest {
	header := ledger.PackHeader{Signer: *signer.Signer(), Number: number, Last: 1000}
	p, _, err := pack.Make(n.leader.ID, signer.PrivateKey, header, [][]byte{ledger.Marshal(&entry)}, nil)
	n.must(err)
	return &api.PackStreamRequest{Header: ledger.Marshal(&p.PackHeader), Summary: p.Summary, Body: p.Body}
}

func TestAHomeTakesOnlySoundPacksOfTheCallersOwn(t *testing.T) {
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
			Writer: "b", Sequence: 1, Key: "patient 7", UnchangedSince: "0", Payload: []byte("warfarin"), WithLineage: true,
		})
		c.wantReason(err, api.Reason_REASON_CONDITION_FAILED)
		var refusal ledger.Refusal
		c.must(json.Unmarshal([]byte(api.FailureOf(err).GetRefusal()), &refusal))
		c.must(ledger.NewLineage(c.leader.Genesis).CheckRefusal(&refusal))
		if refusal.Detail != 1 || api.FailureOf(err).GetConflictPosition() != 1 {
			t.Errorf("the winner is not named: %v", err)
		}
	}
	c.post("Log/LastSequence", `{"writer":"b"}`, 200, `"sequence":"1"`)
	c.post("Log/LastSequence", `{"writer":"new"}`, 200, `"sequence":"0"`)
	c.post("Log/Append", conditional("b", 2, "2"), 200, `"position":"2"`)
	c.post("Log/Append", conditional("b", 3, "99"), 400, "REASON_CONDITION_FAILED", "beyond the end")
	c.post("Log/Append", conditional("b", 4, "soon"), 400, "REASON_INVALID", "not a mark")
	c.post("Log/Append", `{"writer":"b","sequence":4,"unchanged_since":"0","payload":"AAAA"}`, 400, "needs a key")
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

// The node would neither list such a pack nor call it void, so a kiosk could fill its hospital's share for good.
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
		c.must(stream.Send(&api.PackStreamRequest{Header: ledger.Marshal(&p.PackHeader), Summary: p.Summary, Body: p.Body}))
		for res := new(api.PackStreamResponse); len(res.GetVoid()) == 0; {
			res, err = stream.Receive()
			c.must(err)
		}
	}
}

// The acceptor hears the leader, so it claims capacity, but the leader does not hear it.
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
