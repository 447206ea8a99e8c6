package client_test

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

func TestNoOtherNodesAreBelievedAgainstTheOwnNodeThatAnEntryIsOwed(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	f.scopeKey()
	ann, told := pack.HashKey("ann"), 0
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_OUTCOME_UNKNOWN, Lacked: &api.LackedEntry{Position: 3, KeyHash: ann[:]}})
	check(t, err)
	f.do(func() {
		f.nodes[0].onSpan = func(*ledger.Span) error {
			told++
			lacks := connect.NewError(connect.CodeUnavailable, errors.New("no source gives it"))
			lacks.AddDetail(detail)
			return lacks
		}
		for _, n := range f.nodes {
			n.onLookup = func(r *api.LookupResponse) { r.Selections = r.Selections[1:] }
		}
	})
	for _, n := range f.nodes[1:] {
		n.gives("bf")
	}
	c := f.dial(client.Options{Timeout: 2 * time.Second})
	for ctx := deadline(t); err == nil; check(t, ctx.Err()) { // a client may pass its node over, if that is slow
		_, err = read(t, c, client.Query{From: 2})
		f.do(func() {
			if told == 0 {
				err = nil
			}
		})
	}
	if h, err := c.Lookup(deadline(t), "ann", client.LookupOptions{From: 2}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("the lookup gave %v: %v", h, err)
	}
	f.nodes[2].gives("bdf")
	for ctx, got := deadline(t), ""; got != "df"; check(t, ctx.Err()) {
		if got, err = read(t, c, client.Query{From: 2}); err == nil && got != "df" {
			t.Fatalf("it read %q", got)
		}
	}
}
