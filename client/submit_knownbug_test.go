package client_test

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// Honest nodes repeat their leader's words. They report at most every 10 ms, so the last report comes after the timeout.
func TestKnownBugALeaderThatFeignsProgressKeepsACommandWaiting(t *testing.T) {
	t.Parallel()
	const timeout, reports = 5 * time.Second, 700
	f := newFakeCluster(t, 3)
	operator := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
	f.profile.Certificate, f.profile.Key, f.profile.Enrolment = operator.Certificate, operator.PrivateKey, operator.Enrolment
	ctx, giveUp := context.WithCancelCause(deadline(t))
	defer giveUp(nil)
	f.do(func() {
		for _, n := range f.nodes {
			n.stage, n.words = api.Stage_STAGE_COMMITTED, func(report int) string {
				if report == reports {
					giveUp(errors.New("the command has outlasted its timeout"))
				}
				return strconv.Itoa(report / 50)
			}
		}
	})
	if _, err := f.dial(client.Options{Timeout: timeout}).Revoke(ctx, ledger.Key{1}); err == nil {
		t.Error("the command is done")
	}
	knownbug.Expect(t, context.Cause(ctx), "outlasted its timeout")
}
