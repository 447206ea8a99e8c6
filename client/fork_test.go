package client_test

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

func TestClientRemembersItsBranch(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	f.do(func() {
		other := f.log.Fork()
		f.log.Append("i")
		other.Append("X")
		f.nodes[1].view = other
	})
	var seen bytes.Buffer
	first := f.dial(client.Options{Node: "n1", Evidence: &seen})
	if _, err := read(t, first, client.Query{}); errors.Join(err, first.Close()) != nil {
		t.Fatal(err)
	}
	got, err := read(t, f.dial(client.Options{Node: "n2", Seen: &seen}), client.Query{})
	fork, ok := errors.AsType[*client.ForkError](err)
	if !ok || got != "" || fork.Abandoned || client.Retryable(err) {
		t.Fatalf("read %q, %v", got, err)
	}
	auditor := audit.New(ledger.NewLineage(first.Genesis()))
	if _, err := audit.ReadBundle(bytes.NewReader(fork.Evidence), auditor.AddRecord); err != nil || len(auditor.Report().Verdict) == 0 {
		t.Errorf("the error's evidence convicts no one: %v", err)
	}
}

// The exhibit leaves out the charters that its two sides share, and no list of members names them.
func TestAClientNamesAForkAtTheEndOfALongLineage(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 2)
	f.do(func() {
		first := f.log.ID
		for range 220 {
			f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
		}
		left, right := f.log.Fork(), f.log.Fork()
		height := left.Append("5 mg").Height
		right.Append("50 mg")
		for _, n := range f.nodes {
			n.exhibit = audit.Exhibit(f.log.Lineage, left.Commit(height, height), right.Commit(height, height))
			n.onMembers = func(list *api.MembersResponse) { list.Charter = first[:] }
		}
	})
	c := f.dial(client.Options{})
	_, err := c.End(deadline(t), false)
	fork, ok := errors.AsType[*client.ForkError](err)
	if !ok {
		t.Fatalf("the client says %v", err)
	}
	auditor := audit.New(ledger.NewLineage(c.Genesis()))
	if _, err := audit.ReadBundle(bytes.NewReader(fork.Evidence), auditor.AddRecord); err != nil || len(auditor.Report().Verdict) == 0 {
		t.Errorf("the error's evidence convicts no one: %v", err)
	}
}

func (n *fakeNode) Report(_ context.Context, req *api.ReportRequest) (*api.ReportResponse, error) {
	n.mu.Lock()
	take := n.onReport
	n.mu.Unlock()
	if take == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.ErrUnsupported)
	}
	return new(api.ReportResponse), take(req)
}

// A proof of lost state holds every charter since the last anchor. This node takes no request as long as one.
func TestALongProofOfLostStateDoesNotShieldALiar(t *testing.T) {
	f := newFakeCluster(t, 1)
	left, twin, right := f.log.Fork(), f.log.Fork(), f.log.Fork()
	acceptors := right.Charter().Acceptors
	forgetful := right.ByPromises(right.Seat(0), acceptors)
	right.Answer(&forgetful.Promises[0], len(acceptors), acceptors...)
	right.Open(forgetful)
	auditor := audit.New(ledger.NewLineage(f.log.Genesis))
	auditor.AddReceipt(left.Receipt(left.Append("a").First))
	auditor.AddReceipt(right.Receipt(right.Append("b").First))
	auditor.AddProposal(&twin.Append("c").Proposal)
	verdict := auditor.Report().Verdict
	if len(verdict) != 2 || verdict[0].Offence != ledger.DoubleProposal || verdict[1].Offence != ledger.LostState {
		t.Fatalf("the audit finds %v", audit.Findings(verdict))
	}
	var taken atomic.Int64
	f.do(func() {
		f.nodes[0].onReport = func(req *api.ReportRequest) error {
			if len(bytes.Join(req.GetProofs(), nil)) >= ledger.Size(verdict[1]) {
				return connect.NewError(connect.CodeResourceExhausted, errors.New("too long"))
			}
			taken.Add(int64(len(req.GetProofs())))
			return nil
		}
	})
	if err := f.dial(client.Options{}).Report(deadline(t), verdict); err == nil || taken.Load() == 0 {
		t.Errorf("the node took %d proofs: %v", taken.Load(), err)
	}
}
