package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

type result struct {
	receipt *ledger.Receipt
	err     error
}

// send pipelines payloads, and returns a function that waits for their results.
func send(t *testing.T, w *client.Writer, payloads ...string) func() []result {
	t.Helper()
	var results []result
	for _, payload := range payloads {
		check(t, w.Send(deadline(t), "", []byte(payload), func(r *ledger.Receipt, err error) { results = append(results, result{r, err}) }))
	}
	return func() []result {
		t.Helper()
		if err := w.Flush(deadline(t)); errors.Is(err, context.DeadlineExceeded) || len(results) != len(payloads) {
			t.Fatalf("not every entry has a result: %v", err)
		}
		return results
	}
}

func orders(n int) []string {
	payloads := make([]string, n)
	for i := range payloads {
		payloads[i] = fmt.Sprint("order ", i)
	}
	return payloads
}

func resume(t *testing.T, c *client.Client, id string, next uint64) *client.Writer {
	t.Helper()
	w, err := c.ResumeWriter(id, next)
	check(t, err)
	return w
}

// wantReceipts requires the given payloads at consecutive positions, by receipts that genesis alone can check.
func (f *fakeCluster) wantReceipts(c *client.Client, results []result, first ledger.Position, payloads []string) {
	f.t.Helper()
	lineage := ledger.NewLineage(f.profile.Genesis)
	for i, r := range results {
		check(f.t, r.err)
		check(f.t, lineage.CheckReceipt(c.WithLineage(r.receipt)))
		if r.receipt.Position != first+ledger.Position(i) || string(r.receipt.Entry.Payload) != payloads[i] {
			f.t.Fatalf("result %d is %q at position %d", i, r.receipt.Entry.Payload, r.receipt.Position)
		}
	}
}

func wantError(t *testing.T, err, is error, unknown, retryable bool) {
	t.Helper()
	if !errors.Is(err, is) || errors.Is(err, client.ErrOutcomeUnknown) != unknown || client.Retryable(err) != retryable {
		t.Errorf("got %q; want %q, with outcome unknown %t and retryable %t", err, is, unknown, retryable)
	}
}

func TestWriterLeavesABadNodeAndAppendsOnce(t *testing.T) {
	type response = api.AppendStreamResponse
	first := func(r *response) *api.Acknowledgement { return r.GetAcknowledgements()[0] }
	refuseLast := func(reason api.Reason) func(*response) error {
		return func(r *response) error {
			ack := first(r)
			r.Refusals = append(r.Refusals, refusal(ack.GetIndexes()[0], reason))
			r.Acknowledgements = nil
			return nil
		}
	}
	for name, fault := range map[string]func(*response) error{
		"broken stream": func(*response) error { return errors.New("lost") },
		"silence":       func(r *response) error { r.Reset(); return nil },
		"wrong place":   func(r *response) error { first(r).PackIndexes[0] ^= 1; return nil },
		"other pack":    func(r *response) error { first(r).Placement[len(first(r).GetPlacement())/2] ^= 1; return nil },
		"longer path": func(r *response) error {
			first(r).Paths[0] = append(first(r).Paths[0], make([]byte, 32)...)
			return nil
		},
		"overshared":    func(r *response) error { first(r).Shared = []uint32{1}; return nil },
		"ragged path":   func(r *response) error { first(r).Paths[0] = []byte{1}; return nil },
		"short list":    func(r *response) error { first(r).PackIndexes = nil; return nil },
		"forged vote":   func(r *response) error { first(r).Commit[len(first(r).GetCommit())-1] ^= 1; return nil },
		"no commit":     func(r *response) error { first(r).Commit = ledger.Marshal(&ledger.Commit{}); return nil },
		"one held back": func(r *response) error { first(r).Indexes[0] = 1 << 63; return nil },
		"false gap":     refuseLast(api.Reason_REASON_GAP),
		"released":      refuseLast(api.Reason_REASON_RELEASED),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, payloads := newFakeCluster(t, 2), orders(200)
			c := f.dial(client.Options{})
			w := resume(t, c, "w", 1)
			f.untilAtNode(w, f.nodes[0])
			var first ledger.Position
			var signed int
			f.do(func() { f.nodes[0].onAnswer, first, signed = fault, f.end(), f.signed() })
			f.wantReceipts(c, send(t, w, payloads...)(), first, payloads)
			f.do(func() {
				if head := f.log.Head(); head.End() != first+200 || f.nodes[1].received > 0 || f.signed() == signed {
					t.Errorf("the log has %d entries; n1 got %d, n2 %d, and the client signed %d packs", head.End(), f.nodes[0].received, f.nodes[1].received, f.signed())
				}
			})
		})
	}
}

func TestWriterLeavesANodeThatLagsOrFreezes(t *testing.T) {
	t.Parallel()
	for _, frozen := range []bool{false, true} {
		f, payloads := newFakeCluster(t, 2), orders(10_000) // which would take the lagging node over a minute
		c := f.dial(client.Options{})
		w := resume(t, c, "w", 1)
		f.untilAtNode(w, f.nodes[0])
		var first ledger.Position
		f.do(func() { f.nodes[0].lags, f.nodes[0].frozen, first = !frozen, frozen, f.end() })
		f.wantReceipts(c, send(t, w, payloads...)(), first, payloads)
	}
}

// untilAtNode appends until the client uses a node. On a busy machine it may rightly sign for itself at first.
func (f *fakeCluster) untilAtNode(w *client.Writer, n *fakeNode) {
	f.t.Helper()
	var before int
	f.do(func() { before = n.received })
	for ctx, moved := deadline(f.t), false; !moved; f.do(func() { moved = n.received > before }) {
		_, err := w.Append(ctx, "", []byte("where am I"))
		check(f.t, err)
	}
}

func TestWriterSignsForItselfUntilItsHospitalHasANode(t *testing.T) {
	f := newFakeCluster(t, 2)
	f.nodes[0].kill()
	c := f.dial(client.Options{})
	w := resume(t, c, "w", 1)
	results := send(t, w, "order")()
	if f.wantReceipts(c, results, 0, []string{"order"}); results[0].receipt.Pack.Signer.Name != "pharmacy" {
		t.Errorf("the pack is signed by %s", results[0].receipt.Pack.Signer.Name)
	}
	f.untilAtNode(w, f.addNodeOf("hospital-n1"))
	if route := c.Route(); route.Node != "n3" || route.Streams < 2 {
		t.Errorf("the route is %+v", route)
	}
}

func TestAClientThatCannotReachTheAcceptorsGoesBackToANodeThatFailed(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	f.do(func() {
		f.walled = true
		f.nodes[0].onAnswer = func(*api.AppendStreamResponse) error { f.nodes[0].onAnswer = nil; return errors.New("lost") }
	})
	c := f.dial(client.Options{})
	if f.wantReceipts(c, send(t, resume(t, c, "w", 1), "order")(), 0, []string{"order"}); c.Route().Streams != 2 {
		t.Errorf("it tried to sign: %+v", c.Route())
	}
}

// Only a node of the client's own hospital is believed when it refuses an entry.
func TestANodeThatIsOnlyListedAsTheHospitalsGetsNoEntries(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 2)
	f.nodes[0].kill()
	f.do(func() { f.nodes[1].member.Hospital = "hospital-n1" })
	check(t, send(t, resume(t, f.dial(client.Options{}), "w", 1), "order")()[0].err)
	f.do(func() {
		if f.nodes[1].received > 0 {
			t.Error("it got some")
		}
	})
}

func TestStalledClusterGetsNoResends(t *testing.T) {
	f, payloads := newFakeCluster(t, 3), orders(10)
	c := f.dial(client.Options{Timeout: 3 * time.Second})
	f.do(func() { f.onlyFirst = true })
	w := resume(t, c, "w", 1)
	f.wantReceipts(c, send(t, w, payloads[0])(), 0, payloads)
	f.do(func() { f.stalled = true })
	for _, r := range send(t, w, payloads[1:]...)() {
		wantError(t, r.err, client.ErrOutcomeUnknown, true, true)
	}
	_, err := w.Append(deadline(t), "", []byte("after the writer stopped"))
	wantError(t, err, client.ErrUnavailable, false, true)
	f.do(func() {
		if f.signed() > 0 || f.nodes[0].received > len(payloads) {
			t.Error("entries were resent while there was no quorum")
		}
		f.stalled, f.onlyFirst = false, false
	})
	var results []result
	check(t, w.Resume(deadline(t), func(r *ledger.Receipt, err error) { results = append(results, result{r, err}) }))
	results = append(results, send(t, w, "the next")()...)
	if f.wantReceipts(c, results, 1, append(payloads[1:], "the next")); len(results) != len(payloads) {
		t.Errorf("there are %d results", len(results))
	}
	if last, err := c.LastSequence(deadline(t), "w"); last.Sequence != 11 || err != nil {
		t.Errorf("the last sequence number is %d: %v", last.Sequence, err)
	}
}

func TestEntryThatWasNeverSentHasAKnownOutcome(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	f.do(func() { f.stalled = true })
	c := f.dial(client.Options{})
	wait := send(t, resume(t, c, "w", 1), "order")
	check(t, c.Close())
	wantError(t, wait()[0].err, client.ErrClosed, false, false)
}

func TestSentEntryIsNeverRefusedByTimeoutOrClose(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	ctx, cancel := context.WithCancel(deadline(t))
	f.do(func() {
		f.nodes[0].onAnswer = func(r *api.AppendStreamResponse) error { r.Reset(); cancel(); return nil }
	})
	c := f.dial(client.Options{})
	w := resume(t, c, "w", 1)
	_, err := w.Append(ctx, "", []byte("first"))
	wantError(t, err, context.Canceled, true, true)
	wait := send(t, w, "second")
	f.waitFor("the second entry", func() bool { return f.end() == 2 })
	check(t, c.Close())
	wantError(t, wait()[0].err, client.ErrOutcomeUnknown, true, true)
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.dial(client.Options{Node: "n1"})
	w := resume(t, c, "w", 1)
	for _, size := range []int{0, ledger.MaxPayloadBytes + 1} {
		_, err := w.Append(deadline(t), "", make([]byte, size))
		wantError(t, err, client.ErrInvalid, false, false)
	}
	f.wantReceipts(c, send(t, w, "a", "b")(), 0, []string{"a", "b"})

	w = resume(t, c, "w", 1)
	results := send(t, w, "a", "not b")()
	f.wantReceipts(c, results[:1], 0, []string{"a"})
	wantError(t, results[1].err, client.ErrConflict, false, false)
	_, err := w.Append(deadline(t), "", []byte("c"))
	wantError(t, err, client.ErrConflict, false, false)

	_, err = resume(t, c, "w", 4).Append(deadline(t), "", []byte("d"))
	wantError(t, err, client.ErrGap, false, true)

	refuseOnce := func(reason api.Reason) {
		f.do(func() {
			f.nodes[0].onAnswer = func(r *api.AppendStreamResponse) error {
				r.Refusals = []*api.Refusal{refusal(r.GetAcknowledgements()[0].GetIndexes()[0], reason)}
				r.Acknowledgements, f.nodes[0].onAnswer = nil, nil
				return nil
			}
		})
	}
	w = resume(t, c, "w", 1)
	refuseOnce(api.Reason_REASON_UNTRACEABLE)
	wantError(t, send(t, w, "a")()[0].err, client.ErrUntraceable, true, false)
	_, err = w.Append(deadline(t), "", []byte("b"))
	wantError(t, err, client.ErrUntraceable, false, false)
	wantError(t, w.Resume(deadline(t), nil), client.ErrUntraceable, true, false)
	w = resume(t, c, "w", 3)
	refuseOnce(api.Reason_REASON_EXPIRED)
	wantError(t, send(t, w, "c")()[0].err, client.ErrExpired, false, false)
}

func TestSendBlocksAtItsBounds(t *testing.T) {
	t.Parallel()
	for size, most := range map[int]int{1: client.MaxInFlight, ledger.MaxPayloadBytes: client.MaxInFlightBytes / ledger.MaxPayloadBytes} {
		f := newFakeCluster(t, 1)
		f.do(func() { f.stalled = true })
		w, accepted := resume(t, f.dial(client.Options{}), "w", 1), 0
		for payload := make([]byte, size); accepted <= most; accepted++ {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			err := w.Send(ctx, "", payload, func(*ledger.Receipt, error) {})
			if cancel(); err != nil {
				wantError(t, err, client.ErrUnavailable, false, true)
				break
			}
		}
		if accepted > most || accepted < most-1 {
			t.Errorf("%d entries of %d bytes were accepted, want %d", accepted, size, most)
		}
	}
}

func TestNewWriterIsDatedByAVerifiedHead(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	f.do(func() { f.log.Append("a", "b", "c") })
	w, err := f.dial(client.Options{}).NewWriter(deadline(t))
	if check(t, err); !strings.HasSuffix(w.ID(), "@3") {
		t.Errorf("the id is %q", w.ID())
	}
}

func TestClientFollowsTheClusterOffEveryOriginalNode(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	f.profile.CacheFile = filepath.Join(t.TempDir(), "members")
	c := f.dial(client.Options{})
	w := resume(t, c, "w", 1)
	check(t, send(t, w, "before")()[0].err)

	old, heir := f.nodes[0], f.addNode()
	f.do(func() {
		old.member = &api.Member{Name: "n1", ClientAddress: old.member.GetClientAddress(), Standing: api.Standing_STANDING_LEAVING}
		f.log.Open(f.log.ByYield(f.log.Seat(1), f.log.Group(1, 2, 3)))
		f.log.Open(f.log.ByPromises(f.log.Seat(2), f.log.Group(2, 3, 4)))
	})
	// The leaver still answers, so only its standing can make the client move.
	for ctx, moved := deadline(t), false; !moved; f.do(func() { moved = heir.packs > 0 }) {
		_, err := w.Append(ctx, "", []byte("during"))
		check(t, err)
	}
	f.waitFor("the cache", func() bool {
		cache, _ := os.ReadFile(f.profile.CacheFile)
		return strings.Contains(string(cache), heir.member.GetClientAddress())
	})
	old.kill()
	check(t, send(t, w, "after")()[0].err)
	check(t, send(t, resume(t, f.dial(client.Options{}), "new process", 1), "with the old profile")()[0].err)
}

func TestNamedNodeIsTheOnlyOneUsed(t *testing.T) {
	f := newFakeCluster(t, 2)
	_, err := client.Dial(deadline(t), f.profile, client.Options{Node: "n9"})
	wantError(t, err, client.ErrInvalid, false, false)
	c := f.dial(client.Options{Node: "n2", Timeout: 2 * time.Second})
	w := resume(t, c, "w", 1)
	check(t, send(t, w, "a")()[0].err)
	f.nodes[1].kill()
	if err := send(t, w, "b")()[0].err; !client.Retryable(err) {
		t.Errorf("with its node dead, the append ended in %v", err)
	}
}

func TestNothingIsSentBehindAnUnansweredCondition(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.dial(client.Options{})
	w := resume(t, c, "w", 1)
	var results []result
	done := func(r *ledger.Receipt, err error) { results = append(results, result{r, err}) }
	orderAndDispense := func(since ledger.Position) error {
		results = nil
		f.do(func() { f.stalled = true })
		check(t, w.SendIf(deadline(t), "patient 7", ledger.Mark{Position: since}, []byte("order"), done))
		check(t, w.Send(deadline(t), "", []byte("dispense"), done))
		f.do(func() { f.stalled = false })
		return w.Flush(deadline(t))
	}
	check(t, orderAndDispense(0))
	f.wantReceipts(c, results, 0, []string{"order", "dispense"})

	wantError(t, orderAndDispense(0), client.ErrConditionFailed, false, false)
	wantError(t, results[1].err, client.ErrConditionFailed, false, false)
	refused, _ := errors.AsType[*client.ConditionError](results[0].err)
	check(t, ledger.NewLineage(f.profile.Genesis).CheckRefusal(c.RefusalWithLineage(refused.Refusal)))
	if winner, ok := refused.Winner(); winner != 0 || !ok || errors.As(results[1].err, &refused) {
		t.Errorf("the winner is %d, and the entry behind got %v", winner, results[1].err)
	}
	winner, err := c.Winner(deadline(t), refused)
	if check(t, err); string(winner.Payload) != "order" {
		t.Errorf("the winner is %q", winner.Payload)
	}
	refused.Refusal.Detail++
	if _, err := c.Winner(deadline(t), refused); err == nil {
		t.Error("an entry with another key passes for the winner")
	}
	check(t, w.Resume(deadline(t), nil))

	_, err = w.AppendIf(deadline(t), "patient 7", ledger.Mark{}, []byte("order"))
	wantError(t, err, client.ErrConditionFailed, false, false)
	f.wantReceipts(c, send(t, w, "the writer goes on")(), 2, []string{"the writer goes on"})

	w.GoPastConditions()
	check(t, orderAndDispense(0))
	wantError(t, results[0].err, client.ErrConditionFailed, false, false)
	f.wantReceipts(c, results[1:], 3, []string{"dispense"})

	_, err = w.AppendIf(deadline(t), "", ledger.Mark{}, []byte("with no key"))
	wantError(t, err, client.ErrInvalid, false, false)
}

func TestASpareThatGivesAnAcceptorsAddressDoesNotHideIt(t *testing.T) {
	f := newFakeCluster(t, 1)
	f.do(func() {
		f.nodes[0].onMembers = func(list *api.MembersResponse) {
			list.Members = append(list.Members, &api.Member{
				Name: "squatter", Hospital: "elsewhere", ClientAddress: list.Members[0].GetClientAddress(), Standing: api.Standing_STANDING_SERVING,
			})
		}
	})
	for _, name := range []string{"", "n1"} {
		check(t, send(t, resume(t, f.dial(client.Options{Node: name}), "w"+name, 1), "order")()[0].err)
	}
}
