package client_test

import (
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/knownbug"
)

// From position 2 on, ann has entries at 3 and 5. Only the own node's outlines could show that the first is left out.
func TestKnownBugTwoAcceptorsCanHideAnEntryWhileTheScopedNodeIsSilent(t *testing.T) {
	t.Parallel()
	f := withPatients(t)
	f.scopeKey()
	f.do(func() {
		for _, n := range f.nodes {
			n.onLookup = func(r *api.LookupResponse) { r.Selections = r.Selections[1:] }
		}
	})
	c := f.dial(client.Options{})
	f.nodes[0].kill()
	h, err := c.Lookup(deadline(t), "ann", client.LookupOptions{From: 2})
	check(t, err)
	var broken error
	if len(h.Entries) == 1 && h.Entries[0].Position == 5 {
		broken = errors.New("the history lacks position 3, and there is no error")
	}
	knownbug.Expect(t, broken, "lacks position 3")
}
