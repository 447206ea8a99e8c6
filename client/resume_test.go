package client_test

import (
	"context"
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// orderUnheard makes a conditional append whose context ends while the cluster is stalled. The cluster stays so.
func (f *fakeCluster) orderUnheard(w *client.Writer) {
	f.t.Helper()
	f.do(func() { f.stalled = true })
	_, err := w.AppendIf(endsWhenAwaited(f.t), "patient 7", ledger.Mark{}, []byte("apixaban"))
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		f.t.Fatalf("the order ended in %v", err)
	}
}

// A lateContext ends once a writer has taken room for an entry, which it does twice, and then waits for the result.
type lateContext struct {
	context.Context
	end   context.CancelFunc
	waits int
}

func endsWhenAwaited(t testing.TB) context.Context {
	ctx, end := context.WithCancel(deadline(t))
	t.Cleanup(end)
	return &lateContext{Context: ctx, end: end}
}

func (c *lateContext) Done() <-chan struct{} {
	c.waits++
	if c.waits > 2 {
		c.end()
	}
	return c.Context.Done()
}

func TestResumeGivesTheResultOfAnEntryWhoseContextEnded(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.dial(client.Options{})
	w := resume(t, c, "w", 1)
	var results []result
	done := func(r *ledger.Receipt, err error) { results = append(results, result{r, err}) }

	f.orderUnheard(w)
	f.do(func() { f.stalled = false })
	check(t, w.Resume(deadline(t), done))
	if len(results) != 1 {
		t.Fatalf("the order is in the log, and Resume gave %d results", len(results))
	}
	f.wantReceipts(c, results, 0, []string{"apixaban"})

	f.orderUnheard(w) // which loses to the first
	f.do(func() { f.stalled = false })
	wantError(t, w.Resume(deadline(t), done), client.ErrConditionFailed, false, false)
	check(t, w.Resume(deadline(t), done))
	if len(results) != 2 || !errors.As(results[1].err, new(*client.ConditionError)) {
		t.Fatalf("the order was refused, and Resume gave %v", results[1:])
	}
	f.wantReceipts(c, send(t, w, "the writer goes on")(), 1, []string{"the writer goes on"})
}

func TestResumeAfterAGapDoesNotSayToTryAgain(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	w := resume(t, f.dial(client.Options{}), "w", 2)
	_, err := w.Append(deadline(t), "", []byte("second"))
	wantError(t, err, client.ErrGap, false, true)
	if err := w.Resume(deadline(t), nil); err == nil || client.Retryable(err) {
		t.Errorf("Resume ended in %v, and would do so for ever", err)
	}
}

// A caller that took such an error to mean that its order took no position would order it again.
func TestResumeThatCannotSettleAnEntrySaysThatItsOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 1)
	c := f.dial(client.Options{})
	w := resume(t, c, "w", 1)
	f.do(func() {
		f.nodes[0].onAnswer = func(r *api.AppendStreamResponse) error {
			r.Refusals = []*api.Refusal{refusal(r.GetAcknowledgements()[0].GetIndexes()[0], api.Reason_REASON_UNTRACEABLE)}
			r.Acknowledgements = nil
			return nil
		}
	})
	f.orderUnheard(w)
	f.do(func() { f.stalled = false })
	wantError(t, w.Resume(deadline(t), nil), client.ErrUntraceable, true, false)
	check(t, c.Close())
	wantError(t, w.Resume(deadline(t), nil), client.ErrUntraceable, true, false)
}
