package e2e

import (
	"crypto/rand"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// A node that catches up keeps one certificate for each reply. One reply can hold the outlines of
// more entries than a response to a client can, and a page of a read must end in a certificate.
func TestAnAcceptorThatWasOffServesWhatItMissed(t *testing.T) {
	slowtest.Mark(t)
	const entries = 270 // of a mebibyte each
	s := beginWith(t, dev.Options{Acceptors: 3}, 10)
	absent := s.acceptors()[2]
	s.kill(absent)
	w, err := s.dial(client.Options{}).NewWriter(s.ctx)
	s.must(err)
	for range entries {
		payload := make([]byte, 1<<20)
		rand.Read(payload)
		s.must(w.Send(s.ctx, "", payload, func(*ledger.Receipt, error) {}))
	}
	s.must(w.Flush(s.ctx))
	s.start(absent)
	s.wantHealthy()
	large := 0
	for e, err := range s.dial(client.Options{Node: absent}).Read(s.ctx, client.Query{Fresh: true}) {
		s.must(err)
		if len(e.Payload) == 1<<20 {
			large++
		}
	}
	if large != entries {
		t.Errorf("%s serves %d of the %d entries that it missed", absent, large, entries)
	}
}
