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

func TestWriterLeavesABadGatewayAndAppendsOnce(t *testing.T) {
	type response = api.AppendStreamResponse
	first := func(r *response) *api.Acknowledgement { return r.GetAcknowledgements()[0] }
	refuseLast := func(reason api.Reason) func(*response) error {
		return func(r *response) error {
			ack := first(r)
			r.Refusals = append(r.Refusals, refusal(ack.GetIndexes()[0], reason))
			ack.Indexes, ack.Positions, ack.Paths = ack.GetIndexes()[1:], ack.GetPositions()[1:], ack.GetPaths()[1:]
			return nil
		}
	}
	for name, fault := range map[string]func(*response) error{
		"broken stream":  func(*response) error { return errors.New("lost") },
		"silence":        func(r *response) error { r.Reset(); return nil },
		"wrong position": func(r *response) error { first(r).Positions[0] ^= 1; return nil },
		"longer path": func(r *response) error {
			first(r).Paths[0] = append(first(r).Paths[0], make([]byte, 32)...)
			return nil
		},
		"overshared":    func(r *response) error { first(r).Shared = []uint32{1}; return nil },
		"ragged path":   func(r *response) error { first(r).Paths[0] = []byte{1}; return nil },
		"short list":    func(r *response) error { first(r).Positions = nil; return nil },
		"forged vote":   func(r *response) error { first(r).Commit[len(first(r).GetCommit())-1] ^= 1; return nil },
		"no commit":     func(r *response) error { first(r).Commit = ledger.Marshal(&ledger.Commit{}); return nil },
		"one held back": func(r *response) error { first(r).Indexes[0] = 1 << 63; return nil },
		"false gap":     refuseLast(api.Reason_REASON_GAP),
		"released":      refuseLast(api.Reason_REASON_RELEASED),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, payloads := newFakeCluster(t, 2), orders(200)
			f.do(func() { f.nodes[0].onAnswer = fault })
			c := f.dial(client.Options{})
			f.wantReceipts(c, send(t, resume(t, c, "w", 1), payloads...)(), 0, payloads)
			f.do(func() {
				if head := f.log.Head(); head.End() != 200 || f.nodes[0].received == 0 || f.nodes[1].received == 0 {
					t.Errorf("the log has %d entries; n1 got %d and n2 %d", head.End(), f.nodes[0].received, f.nodes[1].received)
				}
			})
		})
	}
}

func TestWriterLeavesAGatewayThatOnlyLags(t *testing.T) {
	t.Parallel()
	f, payloads := newFakeCluster(t, 2), orders(2000)
	f.do(func() {
		f.nodes[0].lags = true
		f.nodes[1].member.Hospital = f.nodes[0].member.GetHospital() // another gateway must be as good to use
	})
	c := f.dial(client.Options{})
	f.wantReceipts(c, send(t, resume(t, c, "w", 1), payloads...)(), 0, payloads)
	f.do(func() {
		if f.nodes[0].received == 0 || f.nodes[1].received == 0 {
			t.Errorf("n1 got %d entries and n2 %d", f.nodes[0].received, f.nodes[1].received)
		}
	})
}

func TestStalledClusterGetsNoResends(t *testing.T) {
	t.Parallel()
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
		if resent := f.nodes[1].received + f.nodes[2].received; resent > 0 {
			t.Errorf("%d entries were resent to nodes that had no quorum", resent)
		}
		f.stalled, f.onlyFirst = false, false
	})
	f.wantReceipts(c, send(t, resume(t, c, "w", 2), payloads[1:]...)(), 1, payloads[1:])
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
	f.waitFor("the second entry", func() bool { return len(f.held["w"]) == 2 })
	check(t, c.Close())
	wantError(t, wait()[0].err, client.ErrOutcomeUnknown, true, true)
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.dial(client.Options{})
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
	refuseOnce(api.Reason_REASON_ALREADY_APPLIED)
	wantError(t, send(t, w, "a")()[0].err, client.ErrAlreadyApplied, false, false)
	f.wantReceipts(c, send(t, w, "b")(), 1, []string{"b"})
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
	for ctx, moved := deadline(t), false; !moved; f.do(func() { moved = heir.received > 0 }) {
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
	t.Parallel()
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

func TestOnlyANodeThatTheCallerNamedIsGivenADelegation(t *testing.T) {
	f := newFakeCluster(t, 2)
	for _, name := range []string{"", "n2"} {
		check(t, send(t, resume(t, f.dial(client.Options{Node: name}), "w"+name, 1), "order")()[0].err)
		f.do(func() {
			if f.nodes[0].delegated || f.nodes[1].delegated != (name == "n2") {
				t.Errorf("with the node %q, the wrong ones were given a delegation", name)
			}
		})
	}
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
