package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/ledger"
)

func TestNoCommandThatAnOldLogWouldMisapplyIsHandedIn(t *testing.T) {
	t.Parallel()
	for _, protocol := range []ledger.Protocol{ledger.Protocol7, ledger.Protocol8} {
		f := newFakeCluster(t, 3)
		key := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ops", Hospital: "hospital-n1", Operator: true})
		f.profile.Certificate, f.profile.Key, f.profile.Enrolment = key.Certificate, key.PrivateKey, key.Enrolment
		f.do(func() {
			for _, n := range f.nodes {
				n.sign(func(info *ledger.NodeInfo) { info.Protocol = ledger.Protocol8 })
				n.stage = api.Stage_STAGE_DONE
				n.onStatus = func(context.Context) (*api.StatusResponse, error) {
					status := goingOn(n.member.GetName(), "n2")
					status.Protocol = uint32(protocol)
					return status, nil
				}
			}
		})
		ctx, operator := deadline(t), f.dial(client.Options{Timeout: time.Minute})
		errs := map[string]error{"cancel": operator.Cancel(ctx, "n1")}
		_, errs["scope"] = operator.SetScopeDays(ctx, 30)
		_, errs["waive"] = operator.Waive(ctx, "n1")
		_, errs["upgrade"] = operator.Upgrade(ctx, 8)
		_, errs["revoke"] = operator.Revoke(ctx, ledger.Key{1})
		for command, err := range errs {
			refused := errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), "stop every node")
			if protocol == 7 && !refused || protocol == 8 && err != nil {
				t.Errorf("at version %d, %s gives %v", protocol, command, err)
			}
		}
		f.do(func() {
			for _, n := range f.nodes {
				if n.commanded && protocol == 7 {
					t.Errorf("%s was given a command", n.member.GetName())
				}
			}
		})
	}
}
