package e2e

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/ledger"
)

// A system restarts, asks how far it had got, and orders morphine. Then the last two entries of its old self arrive.
func TestAWriterIsNotSplicedWithItsDeadSelf(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 3}, 100)
	var ids []string
	for _, hospital := range []string{"hospital-01", "north"} { // the first has a node, and the second signs for itself
		profile, err := s.cluster.Profile(hospital)
		s.must(err)
		var lives [2]*client.Client
		for i := range lives {
			lives[i], err = client.Dial(s.ctx, profile, client.Options{})
			s.must(err)
			defer lives[i].Close()
		}
		old, err := lives[0].NewWriter(s.ctx)
		s.must(err)
		id := old.ID()
		ids = append(ids, id)
		admitted, err := old.Append(s.ctx, "ann", []byte("admit"))
		s.must(err)

		at, err := lives[1].LastSequence(s.ctx, id)
		s.must(err)
		restarted, err := lives[1].ResumeWriterAt(id, at)
		s.must(err)
		_, err = restarted.Append(s.ctx, "ann", []byte("order morphine"))
		s.must(err)

		linkless, err := lives[0].ResumeWriter(id, 2)
		s.must(err)
		for _, w := range []*client.Writer{old, linkless} {
			for _, text := range []string{"order warfarin", "dispense the last order"} {
				_ = w.Send(s.ctx, "ann", []byte(text), func(*ledger.Receipt, error) {}) // Flush has the error
			}
			if err := w.Flush(s.ctx); !errors.Is(err, client.ErrConflict) {
				t.Errorf("%s: the old self ended in %v", hospital, err)
			}
		}

		// Only the second of the two arrives.
		warfarin := admitted.Entry
		warfarin.Sequence = 2
		warfarin.Payload = []byte("order warfarin")
		late, err := lives[0].ResumeWriterAt(id, at.After(&warfarin))
		s.must(err)
		if _, err := late.Append(s.ctx, "ann", []byte("dispense the last order")); !errors.Is(err, client.ErrUnlinked) {
			t.Errorf("%s: the second entry alone ended in %v", hospital, err)
		}
	}
	log := s.end("")
	for _, id := range ids {
		var got []string
		for _, e := range log {
			if e.Writer == id {
				got = append(got, string(e.Payload))
			}
		}
		if !slices.Equal(got, []string{"admit", "order morphine"}) {
			t.Errorf("the log has %q", got)
		}
	}
}
