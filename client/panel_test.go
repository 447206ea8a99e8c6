package client_test

import (
	"slices"
	"sync"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
)

// withoutOwnNode has five acceptors, and a scoped key whose own node is down. From position 2 on, ann has entries at 3 and 5.
// The function that it returns reports whether a node lies, as the first two that it is asked about do.
func withoutOwnNode(t *testing.T) (_ *fakeCluster, lies func(*fakeNode) bool) {
	f := newFakeClusterOf(t, 5).addPatients()
	f.scopeKey()
	f.nodes[0].kill()
	var mu sync.Mutex
	var liars []*fakeNode
	return f, func(n *fakeNode) bool {
		mu.Lock()
		defer mu.Unlock()
		if len(liars) < 2 && !slices.Contains(liars, n) {
			liars = append(liars, n)
		}
		return slices.Contains(liars, n)
	}
}

func TestTwoAcceptorsCannotHideAnEntryFromALookupWhileTheScopedNodeIsSilent(t *testing.T) {
	t.Parallel()
	for _, named := range []string{"", "n2"} {
		f, lies := withoutOwnNode(t)
		f.do(func() {
			for _, n := range f.nodes {
				n.onLookup = func(r *api.LookupResponse) {
					if lies(n) {
						r.Selections = r.Selections[1:]
					}
				}
			}
		})
		h, err := f.dial(client.Options{Node: named}).Lookup(deadline(t), "ann", client.LookupOptions{From: 2})
		if check(t, err); len(h.Entries) != 2 || len(h.Sources) != 3 {
			t.Errorf("by way of %q it found %d of 2 entries, on the word of %v", named, len(h.Entries), h.Sources)
		}
	}
}

// The read begins after the hospital's own entry, so no outline shows that the patient is its own.
func TestTwoAcceptorsCannotHideAnEntryFromAReadWhileTheScopedNodeIsSilent(t *testing.T) {
	t.Parallel()
	for _, named := range []string{"", "n2"} {
		f, lies := withoutOwnNode(t)
		for _, n := range f.nodes {
			n.gives("bf")
			hiding := n.onPage
			n.gives("bdf")
			honest := n.onPage
			f.do(func() {
				n.onPage = func(r *api.ReadResponse) { map[bool]func(*api.ReadResponse){true: hiding, false: honest}[lies(n)](r) }
			})
		}
		f.do(func() { f.nodes[0].read = true }) // so that the others do not wait for it
		if got, err := read(t, f.dial(client.Options{Node: named}), client.Query{From: 2}); got != "df" || err != nil {
			t.Errorf("by way of %q it read %q: %v", named, got, err)
		}
	}
}
