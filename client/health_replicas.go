package client

import (
	"context"
	"sync"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/health"
)

// A memberAt is a member at the address that a status gives.
type memberAt struct{ name, address string }

// relayedMembers lists those that serve, by the statuses of two hospitals. So no one node can hide one, or send the client elsewhere.
func (rs *reports) relayedMembers() (members []memberAt) {
	d := rs.client.nodes
	listers := map[memberAt][]*enrol.Identity{}
	for _, r := range rs.all {
		for _, m := range r.value.GetMembers() {
			if relayed(m) && m.GetStanding() == api.Standing_STANDING_SERVING && !m.GetBarred() && m.GetClientAddress() != "" {
				member := memberAt{m.GetName(), m.GetClientAddress()}
				listers[member] = append(listers[member], r.From)
			}
		}
	}
	for member, nodes := range listers {
		if d.acceptorHospitals(nodes) >= d.enoughHospitals() {
			members = append(members, member)
		}
	}
	return members
}

// askRelayed asks members with no seat about themselves, all at once. So any number of silent ones cost one timeout.
// A node answers from memory. One that does not answer is not held against the log: it may be behind its hospital's firewall.
func (rs *reports) askRelayed(ctx context.Context, verdict *health.Verdict, members []memberAt) {
	timeout := asideTimeout
	for _, r := range rs.all {
		if r.value.GetFresh() {
			timeout = max(timeout, min(2*r.took, attemptTimeout))
		}
	}
	rs.client.askOwn(ctx, members, timeout, func(name string, own *api.StatusResponse) {
		verdict.TakeAnswer(name, own, time.Now())
		rs.answered()
	})
}

// askOwn asks members about themselves, all at once, until none has answered for the timeout. It calls take for one answer at a time.
func (c *statusReader) askOwn(ctx context.Context, members []memberAt, timeout time.Duration, take func(name string, own *api.StatusResponse)) {
	ctx, cancel := context.WithCancel(ctx) // which closes the connections
	defer cancel()
	quiet := time.AfterFunc(timeout, cancel)
	defer quiet.Stop()
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, m := range members {
		calls.Go(func() {
			own, err := c.newLink(ctx, m.address, m.name).Status(ctx, &api.StatusRequest{Own: true})
			if err != nil {
				return
			}
			health.MakePrintable(own.ProtoReflect())
			mu.Lock()
			defer mu.Unlock()
			take(m.name, own)
			quiet.Reset(timeout) // a thousand handshakes can take a small machine longer than that
		})
	}
	calls.Wait()
}
