package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
)

func TestADrainedNodeSendsItsClientsOnAndIsSafeToStop(t *testing.T) {
	slowtest.Mark(t)
	s := beginWith(t, dev.Options{Acceptors: 3, Replicas: 1}, 20)
	gateway, err := s.cluster.AddGateway(s.ctx)
	s.must(err)
	status := s.awaitStatus(func(status *client.Status) bool { return status.Healthy && len(status.Members) == 5 })
	operatorOf := func(name string) (c *client.Client) {
		path, err := s.cluster.OperatorFor(status.Members[slices.IndexFunc(status.Members, func(m client.Member) bool { return m.Name == name })].Hospital)
		s.must(err)
		profile, err := client.LoadProfile(path)
		s.must(err)
		c, err = client.Dial(s.ctx, profile, client.Options{})
		s.must(err)
		t.Cleanup(func() { _ = c.Close() })
		return c
	}
	for _, name := range []string{status.Leader, "n4", gateway.Name} {
		operator := operatorOf(name)
		profile, err := s.cluster.Profile(operator.Hospital())
		s.must(err)
		ward, err := client.Dial(s.ctx, profile, client.Options{})
		s.must(err)
		writer := s.newWriter(ward)
		awaitRoute := func(node string) {
			s.await(func() error {
				if _, err := writer.Append(s.ctx, "", []byte("5 mg")); err != nil || ward.Route().Node != node {
					return errors.Join(err, fmt.Errorf("the ward of %s appends through %q", name, ward.Route().Node))
				}
				return nil
			})
		}
		awaitRoute(name)

		lease, err := operator.Drain(s.ctx, name, time.Hour, nil)
		if s.must(err); !lease.OnlyNode || time.Until(lease.Until) < 50*time.Minute {
			t.Errorf("the lease of %s is %+v", name, lease)
		}
		awaitRoute("")
		s.await(func() error { return s.probe(name, "/safe-to-stop") })
		if s.probe(name, "/readyz") == nil {
			t.Errorf("%s is drained, and ready", name)
		}
		if name == status.Leader {
			other := slices.DeleteFunc(slices.Clone(status.Acceptors), func(other string) bool { return other == name })[0]
			waiting, cancel := context.WithCancel(s.ctx)
			rival := operatorOf(other)
			_, err := rival.Drain(waiting, other, time.Hour, func(p client.Progress) {
				if p.Waiting == "waiting for a turn: too few would be left for a quorum: "+name+" is drained" {
					cancel()
				}
			})
			if cancel(); err == nil || s.probe(other, "/safe-to-stop") == nil {
				t.Errorf("%s may be stopped while %s is drained", other, name)
			}
			s.must(rival.Undrain(s.ctx, other))
		}

		s.kill(name)
		s.start(name)
		s.must(operator.AwaitReady(s.ctx, name))
		s.must(operator.Undrain(s.ctx, name))
		s.await(func() error { return s.probe(name, "/readyz") })
		awaitRoute(name)
		s.must(ward.Close())
	}
	s.wantHealthy()
	s.end("")
}
