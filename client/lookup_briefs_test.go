package client_test

import (
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

func TestAnotherHospitalsBriefIsNotBelieved(t *testing.T) {
	t.Parallel()
	f, lied := withOrders(t), false
	f.do(func() {
		for _, n := range f.nodes { // whichever is asked first lies
			n.onLookup = func(r *api.LookupResponse) {
				if !lied {
					lied = true
					r.Selections, r.Briefs = nil, []*api.Brief{{Position: 0, Origin: "north"}}
				}
			}
		}
	})
	h, err := f.elsewhere().dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{OwnWord: true, Briefs: client.BriefDigests})
	if check(t, err); len(h.Briefs) > 0 || len(h.Entries) != 2 {
		t.Errorf("it has %d briefs and %d entries", len(h.Briefs), len(h.Entries))
	}
}

func TestTheOwnNodesBriefsCountThoughAnotherNodeAnsweredFirst(t *testing.T) {
	t.Parallel()
	f, overtaken := withOrders(t), false
	f.do(func() {
		f.nodes[0].onLookup = func(r *api.LookupResponse) {
			r.Selections, r.Briefs = nil, []*api.Brief{{Position: 0}, {Position: 1}}
			if !overtaken {
				r.Next = 0
			}
		}
		f.nodes[1].onLookup = func(*api.LookupResponse) { overtaken = true }
		f.nodes[2].onLookup = func(r *api.LookupResponse) { r.Next = 0 }
	})
	h, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{OwnWord: true, Briefs: client.BriefDigests})
	if check(t, err); len(h.Briefs) != 2 {
		t.Errorf("it has %d briefs and %d entries", len(h.Briefs), len(h.Entries))
	}
}
