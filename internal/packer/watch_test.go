package packer_test

import (
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/packer"
)

func (s *packStream) RoundTrip() time.Duration { return s.home.roundTrip }

func (s *packStream) Unacknowledged() int { return 0 }

// newWatchedCluster has a far sponsor, and a near acceptor that watches.
func newWatchedCluster(t *testing.T) (c *cluster, m *packer.Packer, sponsor, watcher *home) {
	c = newCluster(t, 2)
	sponsor, watcher = c.homes[0], c.homes[1]
	sponsor.roundTrip = 20 * time.Millisecond
	return c, c.newPacker(), sponsor, watcher
}

// hook also hides the answers to probes, so that the packer never makes a sponsor of the watcher.
func (h *home) hook(alter func(*api.PackStreamResponse)) {
	h.do(func() {
		h.onResponse = func(r *api.PackStreamResponse) error {
			r.Probe = 0
			alter(r)
			return nil
		}
	})
}

func TestAWatchersProofIsEnoughAndTheSponsorsIsThenNotChecked(t *testing.T) {
	c, m, sponsor, watcher := newWatchedCluster(t)
	var withheld []*api.Listed
	watcher.hook(func(*api.PackStreamResponse) {})
	sponsor.hook(func(r *api.PackStreamResponse) { withheld, r.Listed = append(withheld, r.Listed...), nil })
	c.send(m, c.entry("w", 1, "5 mg")).wantPositions(0)

	c.waitFor("the sponsor's proof", func() bool { return len(withheld) > 0 })
	responses := 0
	sponsor.hook(func(r *api.PackStreamResponse) {
		r.Listed = []*api.Listed{{Commit: []byte("a check of this would end the stream"), Placements: withheld[0].Placements}}
		responses++
	})
	c.waitFor("two more responses", func() bool { return responses > 1 })
	c.do(func() {
		if sponsor.dials > 1 {
			t.Error("the second proof was checked")
		}
	})
}

func TestAWatcherCannotHaveAPackSignedAgain(t *testing.T) {
	c, m, sponsor, watcher := newWatchedCluster(t)
	var withheld []*api.Listed
	lied := false
	sponsor.hook(func(r *api.PackStreamResponse) { withheld, r.Listed = append(withheld, r.Listed...), nil })
	watcher.hook(func(r *api.PackStreamResponse) {
		if len(r.Listed) > 0 && !lied {
			r.Listed, r.Expired, lied = nil, []uint64{1}, true
		}
	})
	first := c.send(m, c.entry("a", 1, "5 mg"))
	c.waitFor("the lie", func() bool { return lied })
	c.send(m, c.entry("b", 1, "10 mg")).wantPositions(1)
	sponsor.hook(func(r *api.PackStreamResponse) { r.Listed, withheld = append(withheld, r.Listed...), nil })
	first.wantPositions(0)
	c.do(func() {
		if len(c.signed) != 2 {
			t.Errorf("%d packs were signed, want 2", len(c.signed))
		}
	})
}

func TestOnlyAnErrorWaitsForTheDiskIfTheReaderSyncs(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	unsaved := errors.New("the disk hangs")
	c.do(func() { c.unsaved = unsaved })
	for payload, want := range map[string]error{"5 mg": nil, "": unsaved} {
		b := c.send(m, c.entry("w", 1, payload))
		var answers []packer.Answer
		for len(answers) == 0 {
			<-b.stream.Ready()
			answers = b.stream.TakeUnsynced()
		}
		b.stream.Close()
		if !errors.Is(answers[0].Err, want) {
			t.Errorf("the answer to %q has the error %v, want %v", payload, answers[0].Err, want)
		}
	}
}
