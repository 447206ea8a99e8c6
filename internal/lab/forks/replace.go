package forks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// replace has the reader's node alone hand in a replacement, and waits until it says that it is done.
// A client would give the command to every acceptor, and so to both sides of the split.
func (r *Reader) replace(ctx context.Context, swaps ...client.Swap) error {
	if len(swaps) == 0 {
		return nil
	}
	profile, err := r.fork.Operator()
	if err != nil {
		return err
	}
	node, err := r.fork.Node(r.Node)
	if err != nil {
		return err
	}
	operator, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate, Enrolment: profile.Enrolment})
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: operator.ClientTLS(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	admin := api.NewAdminClient(&http.Client{Transport: transport}, node.ClientURL)
	seen, err := admin.Actions(ctx, &api.ActionsRequest{OnlyHeight: true})
	if err != nil {
		return err
	}
	var named []string
	for _, s := range swaps {
		named = append(named, s.Old+"="+s.New)
	}
	request := ledger.AdminRequest{Operator: *profile.Enrolment, Seen: ledger.Height(seen.GetHeight()), Command: ledger.Replacing(named...)}
	signed := &api.SubmitRequest{AdminRequest: ledger.Marshal(request.Sign(profile.Genesis.ID(), profile.Key))}
	for {
		if err = awaitDone(ctx, admin, signed); err == nil {
			return nil
		}
		if !await.Sleep(ctx, api.RepeatEvery) {
			return fmt.Errorf("replacing through %s: %w", r.Node, err)
		}
	}
}

func awaitDone(ctx context.Context, admin api.AdminClient, request *api.SubmitRequest) error {
	call, err := admin.Submit(ctx, request)
	if err != nil {
		return err
	}
	defer call.Close() //nolint:errcheck // the stream is over
	for call.Receive() {
		if call.Msg().GetStage() == api.Stage_STAGE_DONE {
			return nil
		}
	}
	return cmp.Or(call.Err(), errors.New("it stopped reporting"))
}
