package server_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/internal/server"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// The orders of a wards' log, block by block. North is owed positions 2, 4 and 6. Each secret shares a block, and two a pack, with one that is owed.
var (
	secrets    = []string{"secret: warfarin", "hidden: lithium", "private: no key", "unseen: insulin"}
	wardOrders = [][]ledger.Entry{
		{{Origin: "south", Key: "ann", Payload: []byte(secrets[0])}, {Origin: "south", Key: "bob", Payload: []byte(secrets[1])}, {Origin: "north", Key: "ann"}},
		{{Origin: "south", Payload: []byte(secrets[2])}, {Origin: "south", Key: "ann"}, {Origin: "south", Key: "bob", Payload: []byte(secrets[3])}},
		{{Origin: "north"}},
	}
	owedToNorth = []ledger.Position{2, 4, 6}
)

// wards is an acceptor whose log has wardOrders. It stands in for the index, the sets of patients and a scoped node's store.
type wards struct {
	*node
	first   ledger.Height
	tooFast atomic.Uint64 // a position that is not admitted yet, or 0
	treats  atomic.Bool   // ann is still north's patient
}

func startWards(t *testing.T) *wards {
	w := new(wards)
	w.node = start(t, w.equip)
	w.first = w.add(wardOrders...)
	return w
}

func (w *wards) equip(c *server.Config) {
	c.Index, c.Scopes = w, w
	c.Evidence = func(io.Writer, *blockstore.Selection) error { return nil }
}

// holdLog makes a front a replica.
func (w *wards) holdLog(c *server.Config) {
	w.equip(c)
	c.GatewayOnly, c.Log, c.Barriers, c.OneBranch = false, w.leader, w.holder.Barriers, neverSkipped
}

// add is list, and waits until the node has the blocks.
func (w *wards) add(blocks ...[]ledger.Entry) ledger.Height {
	first := w.list(blocks...)
	w.curl().post("Log/ReadPage", `{"fresh":true,"limit":1}`, 200)
	return first
}

// list lists each block's entries, in one pack for each hospital, and returns the first block's height.
func (w *wards) list(blocks ...[]ledger.Entry) (first ledger.Height) {
	w.lead(func(l *holdertest.Leader) {
		first = l.Head().Height + 1
		for _, entries := range blocks {
			var packs []*ledger.Pack
			for _, origin := range []string{"south", "north"} {
				own := slices.DeleteFunc(slices.Clone(entries), func(e ledger.Entry) bool { return e.Origin != origin })
				for i := range own {
					own[i].System, own[i].Writer, own[i].Sequence = "ward", fmt.Sprint("w", l.Head().Height+1), uint64(i+1)
					if own[i].Payload == nil {
						own[i].Payload = []byte("an order")
					}
				}
				if len(own) > 0 {
					packs = append(packs, l.Pack(own...))
				}
			}
			l.List(state.Controls{}, packs...)
		}
	})
	return first
}

func (w *wards) Owed(_ context.Context, hospital string, _ *ledger.Block, among []ledger.Position) ([]ledger.Position, error) {
	return slices.DeleteFunc(slices.Clone(among), func(p ledger.Position) bool { return hospital != "south" && !slices.Contains(owedToNorth, p) }), nil
}

func (w *wards) Admit(_ context.Context, _ string, _ *ledger.Block, owed []ledger.Position) (int, error) {
	if i := slices.Index(owed, ledger.Position(w.tooFast.Load())); i >= 0 && owed[i] > 0 {
		return i, scope.ErrTooFast
	}
	return len(owed), nil
}

func (w *wards) Treats(_ context.Context, _ string, key pack.KeyHash) (bool, error) {
	return w.treats.Load() && key == pack.HashKey("ann"), nil
}

func (w *wards) CopyPatients(context.Context, *api.CopyPatientsRequest) (*api.CopyPatientsResponse, error) {
	return new(api.CopyPatientsResponse), nil
}

func (w *wards) Accept(string) error { return nil }

func (w *wards) Read(_ context.Context, _ []*ledger.Block, positions []ledger.Position) (proved []pack.Proved, _ error) {
	for _, position := range positions {
		if !slices.Contains(owedToNorth, position) {
			return proved, errors.New("it is not held")
		}
		r := w.receipt(position)
		proved = append(proved, pack.Proved{Position: position, Entry: ledger.Marshal(&r.Entry), Path: r.Path})
	}
	return proved, nil
}

func (w *wards) receipt(position ledger.Position) (r *ledger.Receipt) {
	w.lead(func(l *holdertest.Leader) { r = l.Receipt(position) })
	return r
}

func (w *wards) Find(_ context.Context, key pack.KeyHash, from ledger.Position, until ledger.Mark, _ int) (hits []index.Hit, _ ledger.Position, err error) {
	w.lead(func(l *holdertest.Leader) {
		for _, b := range l.Blocks {
			picked, unparsed := pack.Filter{}.Pick(b.Block, from, until.Position)
			err = errors.Join(err, unparsed)
			for _, e := range picked {
				if e.Key == key {
					hits = append(hits, index.Hit{Position: e.Position, Height: b.Height})
				}
			}
		}
	})
	return hits, from, err
}

func (w *wards) SoFar() ledger.Position { return 0 }

// Briefs gives each payload as its digest.
func (w *wards) Briefs(_ uint64, hits []index.Hit) (briefs []index.Brief) {
	for _, hit := range hits {
		e := w.receipt(hit.Position).Entry
		briefs = append(briefs, index.Brief{Position: hit.Position, Origin: e.Origin, Digested: true, Digest: e.Payload})
	}
	return briefs
}

func (w *wards) IndexBucket(context.Context, *api.IndexBucketRequest) (*api.IndexBucketResponse, error) {
	return new(api.IndexBucketResponse), nil
}

func (w *wards) CopyIndex(_ context.Context, req *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	if req.Digests {
		return &api.CopyIndexResponse{Values: [][]byte{[]byte(secrets[0])}}, nil
	}
	return new(api.CopyIndexResponse), nil
}

// keysOnly is the index of a scoped node.
type keysOnly struct{ *wards }

func (keysOnly) Briefs(uint64, []index.Hit) []index.Brief { return nil }

func (keysOnly) CopyIndex(context.Context, *api.CopyIndexRequest) (*api.CopyIndexResponse, error) {
	return new(api.CopyIndexResponse), nil
}

// scopedFront starts a scoped node of north.
func (w *wards) scopedFront(gatewayOnly bool) *front {
	var credentials *enrol.Credentials
	f := w.frontNamed(fmt.Sprint("scoped-", gatewayOnly), func(c *server.Config) {
		id := c.Credentials.Identity
		id.Scoped = true
		credentials = w.credentialsOf(c.Credentials.PrivateKey, id)
		c.Credentials = credentials
		if !gatewayOnly {
			w.holdLog(c)
			c.Index, c.Held = keysOnly{w}, w
		}
	})
	f.credentials = credentials
	return f
}

// atEachKindOfNode runs a test at nodes of north. Only the acceptor's and the replica's hold every entry.
func atEachKindOfNode(t *testing.T, test func(w *wards, url string)) {
	t.Parallel()
	for kind, open := range map[string]func(*wards) string{
		"acceptor":       func(w *wards) string { return w.url },
		"replica":        func(w *wards) string { return w.front(w.holdLog).address },
		"gateway":        func(w *wards) string { return w.front().address },
		"scoped":         func(w *wards) string { return w.scopedFront(false).address },
		"scoped gateway": func(w *wards) string { return w.scopedFront(true).address },
	} {
		t.Run(kind, func(t *testing.T) {
			w := startWards(t)
			test(w, open(w))
		})
	}
}

func (w *wards) keyAt(url, hospital, rights string) *caller {
	id := enrol.Identity{Name: "ward", Hospital: hospital}
	w.must(id.SetRights(strings.Split(rights, ",")))
	return (&node{T: w.T, url: url}).with(enroltest.Credentials(w, w.authority, id), true)
}

// prying returns, by their calls' names, requests that each give a secret to a key that has the right to it.
func (w *wards) prying() map[string][]proto.Message {
	reads := []proto.Message{
		&api.ReadRequest{Limit: 9},
		&api.ReadRequest{Key: "bob"},
		&api.ReadRequest{Spans: true},
		&api.ReadRequest{Spans: true, From: 4, Limit: 1},
		&api.ReadRequest{Spans: true, Selections: true},
		&api.ReadRequest{Spans: true, Origin: "south"},
		&api.ReadRequest{Spans: true, Outlined: &api.Filter{}},
		&api.ReadRequest{Spans: true, Outlined: &api.Filter{Origin: "south"}},
		&api.ReadRequest{Spans: true, Outlined: &api.Filter{Key: "ann"}},
	}
	entries := func(positions ...uint64) proto.Message {
		return &api.EntriesRequest{Blocks: []*api.BlockPositions{{Height: uint64(w.first), Positions: []uint64{2}}, {Height: uint64(w.first) + 1, Positions: positions}}}
	}
	resent := &api.Resent{System: "ward", Writer: fmt.Sprint("w", w.first), Sequence: 1, Leaf: make([]byte, 32), Height: uint64(w.first)}
	return map[string][]proto.Message{
		"Read": reads, "ReadPage": reads,
		"Lookup": {
			&api.LookupRequest{Key: "ann"},
			&api.LookupRequest{Key: "bob", WithReceipts: true},
			&api.LookupRequest{Key: "bob", Selections: true, Origin: "south", AsOf: "7"},
			&api.LookupRequest{Key: "ann", Selections: true, Briefs: api.Briefs_BRIEFS_DIGESTS},
		},
		"Receipt": {&api.ReceiptRequest{Position: 0, WithLineage: true}, &api.ReceiptRequest{Position: 3}},
		"Entries": {entries(3), entries(4, 5)},
		"Trace":   {&api.TraceRequest{Entries: []*api.Resent{resent}}},
	}
}

// leaks makes every call, with no fields and with each prying request. It returns those whose answers hold a secret.
func (w *wards) leaks(c *caller) (found []string) {
	for _, call := range everyCall() {
		for _, request := range append([]proto.Message{new(api.HeadRequest)}, w.prying()[path.Base(call)]...) {
			answer := c.rawAnswer(call, request)
			if slices.ContainsFunc(secrets, func(secret string) bool { return holds(answer, secret) }) {
				found = append(found, fmt.Sprint(path.Base(call), " ", request))
			}
		}
	}
	return found
}

func holds(answer, secret string) bool {
	return strings.Contains(answer, secret) || strings.Contains(answer, base64.StdEncoding.EncodeToString([]byte(secret)))
}

// rawAnswer makes a call of gRPC, and returns all that came back.
func (c *caller) rawAnswer(call string, message proto.Message) string {
	encoded, err := proto.Marshal(message)
	c.must(err)
	method, body := http.MethodPost, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	if !strings.HasPrefix(call, "/kestrel.") {
		method, body = http.MethodGet, nil
	}
	request, err := http.NewRequestWithContext(c.Context(), method, c.url+call, bytes.NewReader(body))
	c.must(err)
	request.Header.Set("Content-Type", "application/grpc")
	response, err := c.http.Do(request)
	c.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	c.must(err)
	return fmt.Sprint(response.Header, string(text), response.Trailer)
}

func TestNoCallGivesAnotherPatientsPayloadToAKeyWithoutTheRight(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		for _, rights := range []string{"reader,scoped", "reader,scoped,writer,operator,monitor,auditor", "node,scoped", "writer", "operator", "monitor", "auditor"} {
			for _, leak := range w.leaks(w.keyAt(url, "north", rights)) {
				w.Errorf("%s got a secret from %s", rights, leak)
			}
		}
	})
}

// This shows that the search of the test above can fail, by each of its requests.
func TestEachPryingRequestGivesAPayloadToAKeyWithTheRight(t *testing.T) {
	w := startWards(t)
	found := slices.Concat(w.leaks(w.keyAt(w.url, "north", "reader")), w.leaks(w.keyAt(w.url, "north", "node")), w.leaks(w.keyAt(w.url, "south", "writer,reader")))
	for call, requests := range w.prying() {
		for _, request := range requests {
			if !slices.Contains(found, fmt.Sprint(call, " ", request)) {
				t.Errorf("%s %v gave no secret", call, request)
			}
		}
	}
}

// A certificate is no secret.
func TestAScopedNodeReadsNothingInAnothersName(t *testing.T) {
	w := startWards(t)
	f := w.scopedFront(false)
	for _, as := range [][2]string{{"north", "reader"}, {"north", "node"}, {"south", "reader,scoped,writer"}, {"south", "node"}} {
		for _, leak := range w.leaks(f.posing(w.keyAt(w.url, as[0], as[1]).credentials)) {
			t.Errorf("as %v it got a secret from %s", as, leak)
		}
	}
}

// patiently makes a call again while it may yet succeed, as when a gateway's acceptor is slow on a busy machine.
func patiently[Req, Res any](c *caller, call func(api.LogClient, context.Context, *Req) (*Res, error), req *Req) (*Res, error) {
	for tries := 1; ; tries++ {
		if res, err := call(c.log, c.Context(), req); api.FailureOf(err).GetReason() != api.Reason_REASON_OUTCOME_UNKNOWN || tries == 30 {
			return res, err
		}
	}
}

func positionsIn(entries []*api.Entry) (positions []ledger.Position) {
	for _, e := range entries {
		positions = append(positions, ledger.Position(e.Position))
	}
	return positions
}

func TestAScopedReaderGetsAllThatItIsOwed(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		c := w.keyAt(url, "north", "reader,scoped")
		var got []ledger.Position
		for from := uint64(0); from < 7; {
			page, err := patiently(c, api.LogClient.ReadPage, &api.ReadRequest{From: from})
			if w.must(err); page.GetScope() != "north" {
				w.Fatalf("the page from %d has the scope %q", from, page.GetScope())
			}
			got, from = append(got, positionsIn(page.Entries)...), page.Next
		}
		if !slices.Equal(got, owedToNorth) {
			w.Errorf("it read positions %v", got)
		}
		receipt, err := patiently(c, api.LogClient.Receipt, &api.ReceiptRequest{Position: 4})
		w.must(err)
		var r ledger.Receipt
		w.must(errors.Join(r.UnmarshalJSON([]byte(receipt.Receipt)), w.leader.Lineage.CheckReceipt(&r)))
		_, err = patiently(c, api.LogClient.Receipt, &api.ReceiptRequest{Position: 5})
		w.wantReason(err, api.Reason_REASON_OUT_OF_SCOPE)
	})
}

func TestAScopedLookupIsWholeOrRefused(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		c := w.keyAt(url, "north", "reader,scoped")
		for req, want := range map[*api.LookupRequest]string{
			{Key: "ann"}:          "REASON_OUT_OF_SCOPE",
			{Key: "bob"}:          "REASON_OUT_OF_SCOPE",
			{Key: "ann", From: 1}: "[2 4] as of 7",
			{Key: "cat"}:          "[] as of 7",
			{Key: "ann", User: "nurse", Purpose: "admission"}:              "[0 2 4] as of 7",
			{Key: "bob", User: "nurse", Purpose: "admission"}:              "[1 5] as of 7",
			{Key: "bob", User: "nurse"}:                                    "REASON_INVALID",
			{Key: "bob", User: "nurse", Purpose: " "}:                      "REASON_INVALID",
			{Key: "bob", User: "nurse\nanother", Purpose: "admission"}:     "REASON_INVALID",
			{Key: "bob", User: "nurse", Purpose: strings.Repeat("a", 256)}: "REASON_INVALID",
		} {
			res, err := patiently(c, api.LogClient.Lookup, req)
			got := fmt.Sprint(positionsIn(res.GetEntries()), " as of ", res.GetAsOf())
			if err != nil {
				got = api.FailureOf(err).GetReason().String()
			}
			if got != want {
				w.Errorf("%v gave %s, want %s: %v", req, got, want, err)
			}
		}
	})
}

func TestGainingAPatientOpensNoEarlierEntryWithoutAUser(t *testing.T) {
	atEachKindOfNode(t, func(w *wards, url string) {
		w.treats.Store(true)
		c := w.keyAt(url, "north", "reader,scoped")
		for _, req := range []*api.LookupRequest{{Key: "ann"}, {Key: "bob"}, {Key: "ann", User: "nurse", Purpose: "admission", OwedOnly: true}} {
			_, err := patiently(c, api.LogClient.Lookup, req)
			w.wantReason(err, api.Reason_REASON_OUT_OF_SCOPE)
		}
		res, err := patiently(c, api.LogClient.Lookup, &api.LookupRequest{Key: "ann", User: "nurse", Purpose: "admission"})
		if w.must(err); !slices.Equal(positionsIn(res.Entries), []ledger.Position{0, 2, 4}) {
			w.Errorf("it was given %v", positionsIn(res.Entries))
		}
		w.tooFast.Store(4)
		w.keyAt(w.url, "north", "reader,scoped").post("Log/Lookup", `{"key":"ann","from":1}`, 503, "too fast")
	})
}

func TestAScopedNodeShowsNoOtherReaderItsPartOfTheLog(t *testing.T) {
	w := startWards(t)
	url := w.scopedFront(false).address
	for _, c := range []*caller{w.keyAt(url, "north", "reader"), w.keyAt(url, "south", "reader,scoped")} {
		c.post("Log/ReadPage", `{}`, 403, "REASON_OTHER_HOSPITAL", "a scoped node")
		c.post("Log/Lookup", `{"key":"ann"}`, 403, "REASON_OTHER_HOSPITAL")
	}
}

func TestAReadStopsBeforeAnEntryThatIsNotAdmittedYet(t *testing.T) {
	w := startWards(t)
	c := w.keyAt(w.url, "north", "reader,scoped")
	w.tooFast.Store(4)
	c.post("Log/ReadPage", `{}`, 200, `"position":"2"`, `"next":"3"`)
	c.post("Log/ReadPage", `{"from":3}`, 503, "too fast")
	w.tooFast.Store(0)
	c.post("Log/ReadPage", `{"from":3}`, 200, `"position":"4"`)
}

func TestLookupsOutsideAScopeAreLimited(t *testing.T) {
	w := startWards(t)
	w.treats.Store(true)
	patients := make([]ledger.Entry, 1000)
	for i := range patients {
		patients[i] = ledger.Entry{Origin: "south", Key: fmt.Sprint("patient ", i)}
	}
	w.add(slices.Collect(slices.Chunk(patients, 50))...)
	lookUp := func(c *caller, key string) error {
		_, err := c.log.Lookup(t.Context(), &api.LookupRequest{Key: key, From: 1, User: "nurse", Purpose: "admission"})
		return err
	}
	c := w.keyAt(w.url, "north", "reader,scoped")
	var err error
	given := slices.IndexFunc(patients, func(e ledger.Entry) bool { err = lookUp(c, e.Key); return err != nil })
	if w.wantReason(err, api.Reason_REASON_BUSY); given < 200 {
		t.Errorf("it was refused after %d patients", given)
	}
	w.must(errors.Join(lookUp(c, "patient 0"), lookUp(c, "ann"), lookUp(w.keyAt(w.url, "north", "reader,scoped"), "patient 999")))
}

func TestANodeFetchesEntriesWithTheirPaths(t *testing.T) {
	w := startWards(t)
	first := uint64(w.first)
	for _, url := range []string{w.url, w.scopedFront(false).address} {
		c := w.keyAt(url, "north", "node,scoped")
		res, err := c.log.Entries(t.Context(), &api.EntriesRequest{Blocks: []*api.BlockPositions{
			{Height: first + 1, Positions: []uint64{4}}, {Height: first + 1000, Positions: []uint64{9}},
		}})
		w.must(err)
		w.lead(func(l *holdertest.Leader) {
			if places, err := pack.CheckProved(l.Block(w.first+1).Block, res.Proved()); err != nil || len(places) != 1 {
				t.Errorf("it got %d entries: %v", len(places), err)
			}
		})
		for _, positions := range []string{"[]", "[4]", "[2,2]", `["18446744073709551615"]`} {
			c.post("Log/Entries", fmt.Sprintf(`{"blocks":[{"height":%d,"positions":%s}]}`, first, positions), 400)
		}
		c.post("Log/Entries", fmt.Sprintf(`{"blocks":[{"height":%d,"positions":[1,2]}]}`, first), 403, "REASON_OUT_OF_SCOPE")
	}
}

// The winner's position is under the block's root, so no proof of the refusal can leave it out.
func TestARefusalShowsAWriterOnlyTheWinnersPosition(t *testing.T) {
	w := startWards(t)
	_, err := w.keyAt(w.url, "north", "writer").log.Append(t.Context(),
		&api.AppendRequest{Writer: "probe", Sequence: 1, Key: "bob", Payload: []byte("x"), UnchangedSince: new("0")})
	w.wantReason(err, api.Reason_REASON_CONDITION_FAILED)
	var refusal ledger.Refusal
	w.must(refusal.UnmarshalJSON([]byte(api.FailureOf(err).Refusal)))
	all := fmt.Sprint(api.FailureOf(err), string(ledger.Marshal(refusal.Listing.Pack)), string(ledger.Marshal(&refusal.Listing.Commit)))
	if slices.ContainsFunc(secrets, func(secret string) bool { return holds(all, secret) }) || strings.Contains(all, "\x05south") ||
		strings.Contains(err.Error(), "south") {
		t.Errorf("the refusal shows the winner's payload or hospital: %q", all)
	}
}
