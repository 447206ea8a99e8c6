package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func TestABadProofThatComesAfterATimeoutGivesNoReceipt(t *testing.T) {
	t.Parallel()
	f, payloads := newFakeCluster(t, 1), orders(2)
	c := f.dial(client.Options{Node: "n1", Timeout: 2 * time.Second})
	f.do(func() { f.stalled = true })
	var w *client.Writer
	for ctx, sent := deadline(t), false; !sent; {
		check(t, ctx.Err())
		w = resume(t, c, "w", 1)
		sent = errors.Is(send(t, w, payloads...)()[1].err, client.ErrOutcomeUnknown)
	}

	// The node gives each entry the other's proof.
	lies := 0
	f.do(func() {
		f.stalled = false
		f.nodes[0].onAnswer = func(r *api.AppendStreamResponse) error {
			for _, ack := range r.GetAcknowledgements() {
				for i := range ack.Indexes {
					ack.Indexes[i] ^= 1
					lies++
				}
			}
			return nil
		}
	})
	f.waitFor("the false proofs", func() bool { return lies > 0 })

	// The first resend finds no answer of its own, which would come before the false ones were looked at.
	f.do(func() {
		f.nodes[0].onAnswer = nil
		f.nodes[0].onTrace = func(_ *api.TraceRequest, response *api.TraceResponse) { response.Reset() }
	})
	var results []result
	for ctx := deadline(t); len(results) < len(payloads); {
		err := w.Resume(ctx, func(r *ledger.Receipt, err error) { results = append(results, result{r, err}) })
		if err != nil && (!client.Retryable(err) || ctx.Err() != nil) {
			t.Fatal(err)
		}
		f.do(func() { f.nodes[0].onTrace = nil })
		results = slices.DeleteFunc(results, func(r result) bool { return client.Retryable(r.err) })
	}
	f.wantReceipts(c, results, 0, payloads)
}

// With no link, a packer refuses whatever follows an entry that has failed on the same stream.
func TestAResendThatFailsAfterItsLateReceiptDoesNotStopTheWriter(t *testing.T) {
	t.Parallel()
	f, ctx := newFakeCluster(t, 1), deadline(t)
	n := f.nodes[0]
	_, err := resume(t, f.dial(client.Options{Node: "n1"}), "w", 1).Append(ctx, "", []byte("admit"))
	check(t, err)
	c := f.dial(client.Options{Node: "n1", Timeout: 2 * time.Second})
	f.do(func() { f.stalled = true })
	var w *client.Writer
	for !errors.Is(err, client.ErrOutcomeUnknown) {
		check(t, ctx.Err())
		w = resume(t, c, "w", 2)
		_, err = w.Append(ctx, "", []byte("morphine"))
	}

	// The search for the first copy lasts until the old stream has brought the receipt, and then fails.
	var received int
	searching, denying := true, false
	f.do(func() {
		received = n.received
		n.onTrace = func(request *api.TraceRequest, response *api.TraceResponse) {
			if searching || denying && request.GetEntries()[0].GetSequence() == 2 {
				response.Reset()
				if denying {
					response.Untraceable = []uint64{0}
				}
			}
		}
	})
	resumed := make(chan error, 1)
	go func() { resumed <- w.Resume(ctx, nil) }()
	f.waitFor("the resend", func() bool { return n.received > received || len(resumed) > 0 })
	f.do(func() { f.stalled = false })
	err = <-resumed
	f.do(func() { searching, denying = false, err == nil }) // a busy machine may have timed out again
	for client.Retryable(err) && ctx.Err() == nil {
		err = w.Resume(ctx, nil)
	}
	check(t, err)

	_, err = w.Append(ctx, "", []byte("dispense it"))
	for client.Retryable(err) && ctx.Err() == nil {
		err = w.Resume(ctx, nil)
	}
	check(t, err)
}
