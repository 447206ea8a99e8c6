package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

// Honest nodes repeat the leader's account of what is waited for, so only a deadline can end such a command.
func TestALeaderWithEverNewWordsKeepsNoCommandPastItsDeadline(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
	f.do(func() {
		for _, n := range f.nodes {
			n.stage = api.Stage_STAGE_COMMITTED
			n.words = func(report int) string { return fmt.Sprintf("about %d minutes to go", 10_000-report) }
		}
	})
	c := f.dial(client.Options{})
	test := deadline(t)
	ctx, cancel := context.WithTimeout(test, time.Second)
	defer cancel()
	_, err := c.Revoke(ctx, ledger.Key{1})
	if test.Err() != nil || !client.Retryable(err) || errors.Is(err, client.ErrInvalid) {
		t.Errorf("got %v, want an error that says to try again", err)
	}
}
