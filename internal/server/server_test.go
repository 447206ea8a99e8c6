package server_test

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/ledger"
)

func order(sequence int, payload string) string {
	return fmt.Sprintf(`{"writer":"w@0","sequence":%d,"payload":%q,"with_lineage":true}`, sequence, base64.StdEncoding.EncodeToString([]byte(payload)))
}

// after adds the link of an answer to a request.
func after(answer reply, request string) string {
	return fmt.Sprintf(`{"link":%q,%s`, answer.fields["link"], request[1:])
}

// fill commits a block for each payload, which the holder has not heard of yet.
func (n *node) fill(payloads ...string) {
	n.leader.Lock()
	defer n.leader.Unlock()
	for _, payload := range payloads {
		n.leader.Append(payload)
	}
}

func (n *node) checkReceipt(r reply, payload string) {
	n.Helper()
	var receipt ledger.Receipt
	n.must(json.Unmarshal([]byte(r.fields["receipt"].(string)), &receipt))
	n.must(ledger.NewLineage(n.leader.Genesis).CheckReceipt(&receipt))
	if string(receipt.Entry.Payload) != payload || receipt.Entry.Origin != "north" {
		n.Fatalf("the receipt is for %+v", receipt.Entry)
	}
}

func TestAppendWithPlainJSON(t *testing.T) {
	c := start(t).curl()
	first := c.post("Log/Append", order(1, "one"), 200, `"position":"0"`)
	c.checkReceipt(first, "one")
	c.post("Log/Append", after(first, order(2, strings.Repeat("x", ledger.MaxPayloadBytes))), 200, `"position":"1"`)
	c.checkReceipt(c.post("Log/Append", order(1, "one"), 200, `"position":"0"`), "one")
	c.post("Log/Append", order(1, "other"), 409, "REASON_CONFLICT")
	if gap := c.post("Log/Append", order(5, "five"), 409, "REASON_GAP", "entry 3 is missing"); gap.Header.Get("Retry-After") == "" {
		t.Error("a gap has no Retry-After")
	}
	c.checkReceipt(c.post("Log/Receipt", `{"position":0,"with_lineage":true}`, 200), "one")
	c.post("Log/Receipt", `{"position":2}`, 400, "out_of_range")
}

func TestBadRequestsAreRefusedWithoutQuotingThem(t *testing.T) {
	c := start(t).curl()
	for _, bad := range []struct{ method, body, says string }{
		{"Log/Append", `{"writer":"w","sequence":1,"payload":"SECRET, and not base64"}`, "field payload"},
		{"Log/Append", `{"writer":"w","sequence":1,"payload":SECRET}`, "line 1"},
		{"Log/Append", `{"writer":"w","payload":"SECRET=="}`, "start at 1"},
		{"Log/Append", `{"writer":"` + strings.Repeat("w", 300) + `","sequence":1,"payload":"SECRET=="}`, "255"},
		{"Log/Append", order(1, ""), "0 bytes"},
		{"Log/Append", order(1, strings.Repeat("x", ledger.MaxPayloadBytes+1)), "1048577 bytes"},
		{"Log/ReadPage", `{"fesh":true}`, "fesh"},
		{"Log/ReadPage", `{"from":1,"last":1}`, "only one of"},
		{"Log/Lineage", `{"charter":"AAAA"}`, "charter"},
		{"Admin/Vouch", `{"vouch":"AAAA"}`, "malformed"},
	} {
		if r := c.post(bad.method, bad.body, 400, bad.says); strings.Contains(r.text, "SECRET") {
			t.Errorf("the error quotes the payload: %s", r.text)
		}
	}
	c.grpc().post("Log/Append", strings.Repeat(" ", api.MaxRequestBytes+1), 400, "REASON_INVALID")
}

func TestEachCallNeedsItsRight(t *testing.T) {
	n := start(t)
	writer, reader := n.as(enrol.Identity{Writer: true}, false), n.as(enrol.Identity{Reader: true}, false)
	operator, peer := n.as(enrol.Identity{Operator: true}, false), n.as(enrol.Identity{Node: true}, false)
	for method, holder := range map[string]*caller{
		"Log/Append": writer, "Log/AppendBatch": writer, "Log/LastSequence": writer, "Log/AppendStream": writer, "Log/Read": reader, "Log/ReadPage": reader, "Log/Receipt": reader,
		"Admin/Submit": operator, "Admin/Vouch": operator, "Admin/Actions": operator,
	} {
		for _, c := range []*caller{writer, reader, operator, peer} {
			if c != holder {
				c.post(method, "{}", 403, "permission_denied")
			}
		}
	}
	writer.post("Log/Members", "", 200, `"node":"n1"`, `"name":"n5"`)

	stranger := enroltest.Credentials(t, enroltest.Authority(t), enrol.Identity{Name: "x", Hospital: "north", Reader: true})
	c := n.grpc()
	c.http.Transport.(*http.Transport).TLSClientConfig.GetClientCertificate = stranger.ClientTLS().GetClientCertificate
	if _, err := c.log.Members(t.Context(), &api.MembersRequest{}); err == nil {
		t.Error("a stranger was answered")
	}
}

func TestReadPage(t *testing.T) {
	c := start(t).curl()
	c.fill("a", "b", "c", "d")
	c.post("Log/ReadPage", `{}`, 200, `"from":"0"`, `"next":"2"`, `"end":"4"`, `"payload":"YQ=="`)
	c.post("Log/ReadPage", `{"from":1,"limit":1}`, 200, `"next":"2"`, `"position":"1"`)
	c.post("Log/ReadPage", `{"last":1}`, 200, `"from":"3"`, `"next":"4"`)
	c.post("Log/ReadPage", `{"last":100,"limit":"18446744073709551615"}`, 200, `"from":"0"`)

	c.fill("e")
	c.post("Log/ReadPage", `{"from":4}`, 200, `"entries":[]`, `"end":"4"`)
	c.post("Log/ReadPage", `{"from":4,"fresh":true}`, 200, `"next":"5"`)

	c.leader.Lock()
	c.leader.Discarded = 3
	c.leader.Unlock()
	c.post("Log/ReadPage", `{}`, 404, "REASON_GONE", `"firstPosition":"2"`)
}

func TestWithoutAQuorum(t *testing.T) {
	c := start(t).curl()
	c.cutOff.Store(true)
	c.wantUnavailable("Log/ReadPage", `{}`) // it has only just started
	c.cutOff.Store(false)
	c.post("Log/Head", `{}`, 200)

	c.cutOff.Store(true)
	c.post("Log/ReadPage", `{}`, 200)
	c.wantUnavailable("Log/ReadPage", `{"fresh":true}`)
	if r := c.wantUnavailable("Log/Append", order(1, "one"), "REASON_OUTCOME_UNKNOWN"); r.Header.Get("Retry-After") == "" {
		t.Error("no Retry-After")
	}
	c.post("Log/Status", `{}`, 200, `"healthy":false`, `"fresh":false`, "could not reach a quorum", `"recalled":[{"name":"n3"`)
	c.idle.Store(true)
	c.wantUnavailable("Log/ReadPage", `{}`)
}

func TestStatusWantsAFreshVerdict(t *testing.T) {
	c := start(t).curl()
	c.fill("a")
	c.post("Log/Status", `{}`, 200, `"healthy":true`, `"next_position":"1"`, `"leader":"n2"`, `"acceptors":["n1","n2","n3"]`, `"spares":["n4","n5"]`)
	c.unhealthy.Store(true)
	c.post("Log/Status", `{}`, 200, `"healthy":false`, `"fresh":true`)
}

// lateAcceptor has n3 alone stay at the present height, for as long as late says so.
func (c *caller) lateAcceptor(leader int, late func() bool) {
	c.fill("a")
	stuckAt := c.Status().Committed.Height
	c.onStatus.Store(new(func(s *paxos.Status) {
		s.Leader = c.leader.Seat(leader)
		s.Peers = map[ledger.Key]paxos.PeerStatus{}
		for i := range 3 {
			s.Peers[c.leader.Seat(i).Node] = paxos.PeerStatus{Alive: true, Holding: paxos.Holding{Synced: s.Committed.Height}}
		}
		if late() {
			s.HealthyThrough = stuckAt
			s.Peers[c.leader.Seat(2).Node] = paxos.PeerStatus{Alive: true, Committed: s.Committed.Height, Holding: paxos.Holding{Synced: stuckAt}}
		}
	}))
}

func TestTheLeadersStatusNamesTheAcceptorThatItWaitsFor(t *testing.T) {
	c := start(t).curl()
	c.lateAcceptor(0, func() bool { return true })
	r := c.post("Log/Status", `{}`, 200, `"healthy":false`, `"fresh":true`, `"problems":["n3 is late: it has synced block`)
	if problems := r.fields["problems"].([]any); len(problems) != 1 {
		t.Errorf("the problems are %q", problems)
	}
}

func TestAFollowersStatusSaysToAskTheLeaderWhoIsLate(t *testing.T) {
	c := start(t).curl()
	c.lateAcceptor(1, func() bool { return true })
	c.post("Log/Status", `{}`, 200, `"healthy":false`, `"fresh":true`, "kestrel status --node n2")
}

// The acceptor syncs just after the wait that a cluster with a fault is given.
func TestStatusWaitsForAnAcceptorThatIsOnlyLate(t *testing.T) {
	c := start(t).curl()
	var committed atomic.Pointer[time.Time] // the status's block
	c.lateAcceptor(0, func() bool {
		at := committed.Load()
		return at == nil || time.Since(*at) < server.VerdictTimeout+100*time.Millisecond
	})
	head := c.holder.Head()
	go func() {
		select {
		case <-head.Moved():
			committed.Store(new(time.Now()))
		case <-t.Context().Done():
		}
	}()
	c.post("Log/Status", `{}`, 200, `"healthy":true`)
}

func TestAppendStream(t *testing.T) {
	c := start(t).grpc()
	stream, err := c.log.AppendStream(t.Context())
	c.must(err)
	entries := [][]byte{[]byte("junk")}
	for i := range 10_000 {
		entries = append(entries, ledger.Marshal(&ledger.Entry{Origin: "north", System: "pharmacy", Writer: fmt.Sprint(i), Sequence: 1, Payload: []byte("x")}))
	}
	c.must(stream.Send(&api.AppendStreamRequest{Entries: entries[:100]}))
	c.must(stream.Send(&api.AppendStreamRequest{Entries: entries[100:]}))
	c.must(stream.CloseRequest())

	answered := map[uint64]bool{}
	for {
		res, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			break
		}
		c.must(err)
		for _, refusal := range res.GetRefusals() {
			if answered[refusal.GetIndex()] = true; refusal.GetIndex() != 0 || refusal.GetFailure().GetReason() != api.Reason_REASON_INVALID {
				t.Error(refusal)
			}
		}
		answers, err := packer.ReadAcknowledgements(t.Context(), res.GetAcknowledgements(), func(_ context.Context, commit *ledger.Commit) error {
			return c.leader.Lineage.CheckCommit(commit)
		})
		c.must(err)
		for _, a := range answers {
			if answered[a.Index] = true; !a.Proves(ledger.LeafHash(entries[a.Index])) {
				t.Fatalf("entry %d has a bad receipt", a.Index)
			}
		}
	}
	if len(answered) != len(entries) {
		t.Errorf("%d of %d entries were answered", len(answered), len(entries))
	}
}

func TestFollowSendsLinkedSpans(t *testing.T) {
	c := start(t).grpc()
	c.fill("a", "b", "c")
	stream, err := c.log.Read(t.Context(), &api.ReadRequest{From: 1, Limit: 4, Follow: true, Spans: true})
	c.must(err)
	next, height := uint64(1), ledger.Height(3)
	for stream.Receive() {
		res := stream.Msg()
		if res.GetFrom() != next {
			t.Fatalf("a response starts at %d, want %d", res.GetFrom(), next)
		}
		if next = res.GetNext(); len(res.GetSpan()) == 0 {
			continue
		}
		var span ledger.Span
		c.must(ledger.Unmarshal(res.GetSpan(), &span))
		c.must(c.leader.Lineage.CheckSpan(&span))
		if span.Blocks[0].Height != height {
			t.Fatalf("a span starts at height %d, want %d", span.Blocks[0].Height, height)
		}
		if height += ledger.Height(len(span.Blocks)); next == res.GetEnd() {
			c.fill("more")
			c.holder.Hear()
		}
	}
	if c.must(stream.Err()); next != 5 {
		t.Errorf("the read stopped at %d", next)
	}
}

// streams opens an append stream and a follow, and returns how to send some last entries and wait for their ends.
func (c *caller) streams() (ends func(api.Reason, ...[]byte)) {
	appends, err := c.log.AppendStream(c.Context())
	c.must(err)
	_, err = appends.Receive()
	c.must(err)
	follow, err := c.log.Read(c.Context(), &api.ReadRequest{Follow: true})
	c.must(err)
	follow.Receive()
	return func(reason api.Reason, entries ...[]byte) {
		c.Helper()
		if len(entries) > 0 {
			c.must(appends.Send(&api.AppendStreamRequest{Entries: entries}))
		}
		for err == nil {
			_, err = appends.Receive()
		}
		c.wantReason(err, reason)
		for follow.Receive() {
			continue
		}
		c.wantReason(follow.Err(), reason)
	}
}

func TestStreamsEndWithoutALeader(t *testing.T) {
	c := start(t).grpc()
	ends := c.streams()
	c.cutOff.Store(true)
	ends(api.Reason_REASON_OUTCOME_UNKNOWN, oneOrder()...)
}

func TestStreamsEndAtShutdown(t *testing.T) {
	c := start(t).grpc()
	ends := c.streams()
	c.stop()
	ends(api.Reason_REASON_OUTCOME_UNKNOWN)
}

func (c *caller) replace(old, heir string) *connect.ServerStreamForClient[api.SubmitResponse] {
	return c.command(ledger.Replacing(old + "=" + heir))
}

func (c *caller) command(command ledger.Command) *connect.ServerStreamForClient[api.SubmitResponse] {
	return c.submit(c.adminRequest(command))
}

func (c *caller) submit(adminRequest []byte) *connect.ServerStreamForClient[api.SubmitResponse] {
	stream, err := c.admin.Submit(c.Context(), &api.SubmitRequest{AdminRequest: adminRequest})
	c.must(err)
	return stream
}

func (c *caller) wantStage(stream *connect.ServerStreamForClient[api.SubmitResponse], stage api.Stage) *api.SubmitResponse {
	c.Helper()
	for stream.Receive() && stream.Msg().GetStage() < stage {
		continue
	}
	if c.must(stream.Err()); stream.Msg().GetStage() != stage {
		c.Fatalf("got %v, want %v", stream.Msg(), stage)
	}
	return stream.Msg()
}

func (c *caller) wantRefusal(stream *connect.ServerStreamForClient[api.SubmitResponse]) {
	c.Helper()
	for stream.Receive() {
		continue
	}
	c.wantReason(stream.Err(), api.Reason_REASON_INVALID)
}

func TestReplacedNodeFinishesItsReplacementAndSendsClientsAway(t *testing.T) {
	c := start(t).grpc()
	ends, first := c.streams(), c.replace("n1", "n4")
	c.wantStage(first, api.Stage_STAGE_COMMITTED)
	repeated := c.replace("n1", "n4")
	c.wantStage(repeated, api.Stage_STAGE_COMMITTED)
	c.wantRefusal(c.replace("n1", "n5"))
	c.wantRefusal(c.replace("n2", "n4"))

	c.lead((*holdertest.Leader).Reconcile)
	c.wantStage(first, api.Stage_STAGE_SWITCHED)
	c.lead(func(l *holdertest.Leader) { l.Release(c.key()) })
	c.wantStage(first, api.Stage_STAGE_DONE)
	c.wantStage(repeated, api.Stage_STAGE_DONE)

	ends(api.Reason_REASON_RELEASED)
	c.post("Log/Append", order(1, "one"), 503, "REASON_RELEASED")
	c.post("Log/ReadPage", `{}`, 503, "REASON_RELEASED")
	c.post("Log/Members", `{}`, 200, "STANDING_RELEASED", `"successor":"n4"`)
	if lineage := c.post("Log/Lineage", `{}`, 200); len(lineage.fields["charters"].([]any)) != 2 {
		t.Error(lineage.text)
	}

	c.lead(func(l *holdertest.Leader) { l.Command(ledger.Replacing("n2=n1")) })
	c.lead((*holdertest.Leader).Reconcile)
	c.post("Log/Append", order(1, "one"), 200)
}

func TestCancelEndsTheReplacement(t *testing.T) {
	c := start(t).grpc()
	stream := c.replace("n2", "n4")
	c.wantStage(stream, api.Stage_STAGE_COMMITTED)
	c.wantStage(c.command(ledger.Cancelling("n2")), api.Stage_STAGE_DONE)
	c.wantStage(c.command(ledger.Cancelling("n2")), api.Stage_STAGE_DONE)
	c.wantRefusal(stream)
}

func TestBadRequestsAreRefused(t *testing.T) {
	c := start(t).grpc()
	c.wantRefusal(c.command(ledger.Cancelling("nobody")))
	c.wantRefusal(c.command(ledger.Cancelling("n4")))
	c.wantRefusal(c.submit(nil))
	c.wantRefusal(c.submit(c.grpc().adminRequest(ledger.Replacing("n2=n4")))) // its signer must hand it in
	c.post("Admin/Actions", `{}`, 200, `"refusal":"n4 is not being replaced"`)
}

func TestReplaceWaitsForANewcomer(t *testing.T) {
	c := start(t).grpc()
	stream := c.replace("n2", "n6")
	c.wantStage(stream, api.Stage_STAGE_UNADMITTED)
	c.lead(func(l *holdertest.Leader) {
		newcomer := l.Enrol(ledger.RoleNode, "n6")
		l.Change(l.Admission(state.NodeInfo{Enrolment: newcomer.Enrolment}, newcomer.Private))
	})
	c.wantStage(stream, api.Stage_STAGE_COMMITTED)
	c.wantRefusal(c.replace("n7", "n8"))
}

// A newcomer reports on the request too, and is behind. Had it handed the request in, the log would refuse it for another newcomer.
func TestANodeThatIsBehindHandsInNoRequestThatLacksANewcomer(t *testing.T) {
	c := start(t).grpc()
	submit := func(command ledger.Command) {
		request := ledger.AdminRequest{Operator: *c.credentials.Enrolment, Seen: c.Status().Committed.Height + 100, Command: command}
		stream := c.submit(ledger.Marshal(request.Sign(c.leader.ID, c.credentials.PrivateKey)))
		if !stream.Receive() || stream.Msg().GetDetail() != "n1 is catching up" {
			t.Fatalf("%s: got %v, %v", command, stream.Msg(), stream.Err())
		}
	}
	for _, command := range []ledger.Command{ledger.Adding("n4", "n6"), ledger.Replacing("n2=n4", "n3=n6"), ledger.Replacing("n7=n6")} {
		submit(command)
		if c.requests.Load() != 0 {
			t.Fatalf("%q was handed in before n6 was admitted", command)
		}
	}
	submit(ledger.Adding("n4", "n5"))
	if c.requests.Load() == 0 {
		t.Error("a request whose newcomers are members was not handed in")
	}
}

func TestVouchMustBeTheCallersOwn(t *testing.T) {
	n := start(t)
	operator := n.leader.Operator
	grant, err := n.authority.Issue(enrol.Identity{Name: "operator", Hospital: "north", Key: operator.Enrolment.Key, Operator: true})
	n.must(err)
	credentials, err := enrol.NewCredentials(operator.Private, *grant)
	n.must(err)
	vouch := n.leader.Vouch(n.leader.Seat(2), ledger.Round{Number: 9})
	req := &api.VouchRequest{Vouch: ledger.Marshal(&vouch)}

	_, err = n.grpc().admin.Vouch(t.Context(), req)
	n.wantReason(err, api.Reason_REASON_INVALID)
	_, err = n.with(credentials, true).admin.Vouch(t.Context(), req)
	if n.must(err); n.vouches.Load() != 1 {
		t.Errorf("the node got %d vouches", n.vouches.Load())
	}
	if _, err = n.with(credentials, true).admin.Vouch(t.Context(), req); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("a vouch that the core had no use for ended with: %v", err)
	}
}

func TestTooManyReadersDoNotKeepAWriterOut(t *testing.T) {
	c := start(t).grpc()
	for open := 0; ; open++ {
		stream, err := c.log.Read(t.Context(), &api.ReadRequest{Follow: true})
		if c.must(err); !stream.Receive() {
			c.wantReason(stream.Err(), api.Reason_REASON_BUSY)
			break
		}
		if open > 2000 {
			t.Fatal("reads have no limit")
		}
	}
	c.post("Log/ReadPage", `{}`, 429, "REASON_BUSY")
	c.post("Log/Append", order(1, "one"), 200)
}

// Chaos seed 3055 hung an operator's call; this is the likely cause.
func TestAReleasedNodeStopsReportingAnotherReplacement(t *testing.T) {
	c := start(t).grpc()
	c.wantStage(c.replace("n1", "n4"), api.Stage_STAGE_COMMITTED)
	other := c.replace("n2", "n5")
	c.wantStage(other, api.Stage_STAGE_COMMITTED)
	c.lead(func(l *holdertest.Leader) { l.Release(c.key()) })
	for beats := 0; other.Receive(); beats++ {
		if beats == 3 {
			t.Fatal("it reports on, though it will never hear how that replacement ends")
		}
	}
	c.wantReason(other.Err(), api.Reason_REASON_RELEASED)
}

// No voter checks the time in a change.
func TestALeadersFalseTimeNeitherSpoilsNorReordersTheActions(t *testing.T) {
	n := start(t)
	n.lead(func(l *holdertest.Leader) {
		for i, millis := range []uint64{1 << 60, 0} {
			change := l.Request(l.Operator, ledger.Cancelling(fmt.Sprint("node", i)))
			change.Time = millis
			l.Change(change)
		}
	})
	res, err := n.grpc().admin.Actions(t.Context(), &api.ActionsRequest{})
	n.must(err)
	var commands []string
	for _, a := range res.GetActions() {
		commands = append(commands, a.GetCommand())
		if a.GetUnixMs() > n.Status().Committed.Time {
			t.Errorf("%q is dated %d, which is after the log's last block", a.GetCommand(), a.GetUnixMs())
		}
	}
	if want := []string{"cancel the replacement of node0", "cancel the replacement of node1"}; !slices.Equal(commands, want) {
		t.Errorf("the actions are %q", commands)
	}
}

func TestAVouchIsDatedAfterTheOutageThatItEnded(t *testing.T) {
	n := start(t)
	var opened uint64
	n.lead(func(l *holdertest.Leader) {
		c := l.ByPromises(l.Seat(1), l.Group(0, 1, 2))
		c.Vouches = []ledger.Vouch{l.Vouch(l.Seat(0), c.Round)}
		opened = l.Open(l.Complete(c)).Time
		l.Append("later")
	})
	res, err := n.grpc().admin.Actions(t.Context(), &api.ActionsRequest{})
	n.must(err)
	if got := res.GetActions(); len(got) != 1 || got[0].GetUnixMs() != opened {
		t.Errorf("the round opened at %d, and the actions are %v", opened, got)
	}
}

func TestANodeThatBeganAtAnAnchorSaysThatItLeavesVouchesOut(t *testing.T) {
	for name, whole := range map[string]bool{"from genesis": true, "from an anchor": false} {
		t.Run(name, func(t *testing.T) {
			var lineage *ledger.Lineage
			n := start(t, func(c *server.Config) {
				lineage = ledger.NewLineage(c.Lineage.Genesis())
				c.Lineage = lineage
			})
			var want uint64
			n.lead(func(l *holdertest.Leader) {
				c := l.ByPromises(l.Seat(1), l.Group(0, 1, 2))
				c.Vouches = []ledger.Vouch{l.Vouch(l.Seat(0), c.Round)}
				l.Open(l.Complete(c))
				l.Open(l.ByYield(l.Seat(1), l.Group(0, 1, 2)))
				if whole {
					n.must(lineage.Add(l.Charters...))
					return
				}
				anchored := l.Anchor()
				n.must(lineage.Add(anchored))
				want = uint64(anchored.Base.Height)
			})
			res, err := n.grpc().admin.Actions(t.Context(), &api.ActionsRequest{})
			n.must(err)
			if res.GetVouchesAfter() != want || (len(res.GetActions()) == 1) != whole {
				t.Errorf("it says that vouches are listed above block %d, not %d: %v", res.GetVouchesAfter(), want, res.GetActions())
			}
		})
	}
}
