package client_test

import (
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// behindGateway gives the client a hospital whose only node is a gateway. That node is honest, and so says whatever its upstream, n1, says.
func behindGateway(t *testing.T, lie func(*fakeNode)) (_ *fakeCluster, gateway *fakeNode) {
	f := newFakeCluster(t, 3).elsewhere()
	c := enroltest.Credentials(t, f.authority, enrol.Identity{Name: "ward", Hospital: "south", Reader: true})
	f.profile.Certificate, f.profile.Key = c.Certificate, c.PrivateKey
	gateway = f.addNodeOf("south")
	f.profile.Addresses = append(f.profile.Addresses, gateway.member.GetClientAddress())
	f.do(func() {
		gateway.member.Acceptor = false
		gateway.sign(func(info *ledger.NodeInfo) { info.GatewayOnly = true })
		for i := range 4 {
			e := ledgertest.Entry(uint64(i+1), string(rune('a'+i)))
			e.Key = "ann"
			f.log.Add(state.Controls{}, e)
		}
		lie(f.nodes[0])
		lie(gateway)
	})
	return f, gateway
}

// dialUntilPreferred returns a client that has come to ask the gateway first.
func dialUntilPreferred(f *fakeCluster, gateway *fakeNode) *client.Client {
	c := f.dial(client.Options{})
	for ctx, heads := deadline(f.t), 0; heads < 10; f.do(func() { heads = gateway.heads }) {
		_, err := c.End(ctx, false)
		check(f.t, err)
	}
	return c
}

func TestAGatewaysUpstreamCannotCutALookupShort(t *testing.T) {
	t.Parallel()
	c := dialUntilPreferred(behindGateway(t, func(n *fakeNode) { n.onLookup = func(r *api.LookupResponse) { r.Selections = nil } }))
	h, err := c.Lookup(deadline(t), "ann", client.LookupOptions{Fresh: true})
	if check(t, err); len(h.Entries) != 4 {
		t.Errorf("it found %d of 4 entries, on the word of %v", len(h.Entries), h.Sources)
	}
}

func TestAGatewaysUpstreamCannotCutAFreshFilteredReadShort(t *testing.T) {
	t.Parallel()
	f, gateway := behindGateway(t, func(*fakeNode) {})
	c := dialUntilPreferred(f, gateway)
	f.do(func() {
		gateway.onPage = func(r *api.ReadResponse) {
			if r.Selection != nil {
				r.Selection.Packs = nil
			}
		}
	})
	if got, err := read(t, c, client.Query{Key: "ann", Fresh: true}); got != "abcd" || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAGatewaysUpstreamIsNotTwoHospitals(t *testing.T) {
	t.Parallel()
	lists := make(chan struct{}, 1)
	f, _ := behindGateway(t, func(n *fakeNode) {
		n.onMembers = func(list *api.MembersResponse) {
			list.Members[1].Barred, list.Members[2].Barred = true, true
			if n == n.nodes[0] {
				select {
				case lists <- struct{}{}:
				default:
				}
			}
		}
	})
	f.profile.Addresses = []string{f.profile.Addresses[0], f.profile.Addresses[3]}
	c := f.dial(client.Options{Timeout: 10 * time.Second})
	for range 2 { // so the first has been taken in
		<-lists
	}
	f.nodes[0].kill()
	f.nodes[3].kill()
	if _, err := c.End(deadline(t), true); err != nil {
		t.Errorf("with two honest acceptors up: %v", err)
	}
}
