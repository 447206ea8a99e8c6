package client_test

import (
	"context"
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

func TestACancellationThatAnEarlierReleaseWouldMisapplyIsNotHandedIn(t *testing.T) {
	f, operator := stalledForAVouch(t)
	f.do(func() {
		for _, n := range f.nodes {
			n.stage = api.Stage_STAGE_DONE
			n.actions = []*api.Action{{Command: "replace n1=n4"}, {Command: "replace n4=n5"}, {Command: "replace n2=n4"}}
			n.onStatus = func(context.Context) (*api.StatusResponse, error) {
				status := goingOn(n.member.GetName(), "n2")
				status.Protocol, status.Acceptors = 7, []string{"n1", "n2", "n3"}
				for _, name := range []string{"n1", "n2"} {
					status.Members = append(status.Members, &api.Member{Name: name, Standing: api.Standing_STANDING_LEAVING, Protocol: 7})
				}
				return status, nil
			}
		}
	})
	if err := operator.Cancel(deadline(t), "n1"); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("cancelling for n1 would take the roles that n4 has from n2, and gave %v", err)
	}
	f.do(func() {
		for _, n := range f.nodes {
			if n.commanded {
				t.Errorf("%s was given the command", n.member.GetName())
			}
		}
	})
	check(t, operator.Cancel(deadline(t), "n2"))
}
