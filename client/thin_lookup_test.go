package client_test

import (
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/lab/thinlink"
)

// Each hospital's page takes longer than the client's timeout.
func TestALookupOnAThinLinkHasTimeForTheSecondHospital(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	f, link := newFakeCluster(t, 2).elsewhere(), thinlink.New()
	f.do(func() {
		e := ledgertest.Entry(1, strings.Repeat("x", 700_000))
		e.Key = "ann"
		f.log.Add(state.Controls{}, e)
	})
	c, err := client.Dial(deadline(t), f.profile, client.Options{DialContext: link.Dial, Timeout: 10 * time.Second})
	check(t, err)
	defer c.Close()
	link.Narrow(60_000)
	h, err := c.Lookup(t.Context(), "ann", client.LookupOptions{})
	if check(t, err); len(h.Entries) != 1 || len(h.Sources) != 2 {
		t.Errorf("it found %d entries, on the word of %v", len(h.Entries), h.Sources)
	}
}
