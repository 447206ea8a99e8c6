package server

import (
	"context"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A replayer is an acceptor that gives one answer to every call for the head.
type replayer struct {
	api.LogClient
	head *api.HeadResponse
}

func (r replayer) Head(context.Context, *api.HeadRequest) (*api.HeadResponse, error) {
	return r.head, nil
}

func TestANodeChecksItsCallersNonceBeforeItPassesAnAnswerOn(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	earlier := ledger.Nonce{1}
	height := l.Add(state.Controls{Barriers: []state.Barrier{{Root: earlier.Leaf()}}}).Height
	upstream := replayer{head: &api.HeadResponse{Commit: ledger.Marshal(l.Commit(height, height)), NoncePath: ledger.Marshal(new(ledger.NoncePath))}}
	for nonce, passes := range map[ledger.Nonce]bool{earlier: true, {2}: false} {
		if res, err := provedHead(upstream, t.Context(), &api.HeadRequest{Nonce: nonce[:]}); (err == nil) != passes || passes && len(res.GetNoncePath()) == 0 {
			t.Errorf("with the nonce %x it gave %v: %v", nonce[0], res, err)
		}
	}
}
