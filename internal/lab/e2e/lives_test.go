package e2e

import (
	"errors"
	"slices"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/ledger"
)

// interleavings returns every merge of two lists that keeps the order of each.
func interleavings(a, b []string) (all [][]string) {
	if len(a) == 0 || len(b) == 0 {
		return [][]string{slices.Concat(a, b)}
	}
	for _, rest := range interleavings(a[1:], b) {
		all = append(all, append([]string{a[0]}, rest...))
	}
	for _, rest := range interleavings(a, b[1:]) {
		all = append(all, append([]string{b[0]}, rest...))
	}
	return all
}

func TestTwoLivesOfAWriterShareAClient(t *testing.T) {
	s := beginWith(t, dev.Options{Acceptors: 3}, 100)
	for _, hospital := range []string{"hospital-01", "north"} { // the first has a node, and the second signs for itself
		profile, err := s.cluster.Profile(hospital)
		s.must(err)
		c, err := client.Dial(s.ctx, profile, client.Options{})
		s.must(err)
		defer c.Close()
		admitted := func() *client.Writer {
			w, err := c.NewWriter(s.ctx)
			s.must(err)
			_, err = w.Append(s.ctx, "", []byte("admit"))
			s.must(err)
			return w
		}
		withNoLink := func(id string, next uint64) *client.Writer {
			w, err := c.ResumeWriter(id, next)
			s.must(err)
			return w
		}

		logged := map[string][]string{}
		for _, order := range interleavings([]string{"A2", "A3"}, []string{"B2", "B3", "B4"}) {
			for _, linked := range []bool{true, false} {
				a := admitted()
				if !linked {
					a = withNoLink(a.ID(), 2)
				}
				lives := map[byte]*client.Writer{'A': a, 'B': withNoLink(a.ID(), 2)}
				for _, text := range order {
					_ = lives[text[0]].Send(s.ctx, "", []byte(text), func(*ledger.Receipt, error) {}) // Flush has the error
				}
				errA, errB := lives['A'].Flush(s.ctx), lives['B'].Flush(s.ctx)
				if (errA == nil) == (errB == nil) || !errors.Is(errors.Join(errA, errB), client.ErrConflict) {
					t.Errorf("%s: after %v the lives ended in %v and %v", hospital, order, errA, errB)
				}
				logged[a.ID()] = nil
			}
		}

		// A life that vouches for the log's entries is not tied to one that has failed.
		stopped := admitted()
		_, err = withNoLink(stopped.ID(), 2).Append(s.ctx, "", []byte("two"))
		s.must(err)
		if _, err := stopped.Append(s.ctx, "", []byte("three")); !errors.Is(err, client.ErrConflict) {
			t.Fatalf("%s: a second entry 2 got %v", hospital, err)
		}
		if _, err := withNoLink(stopped.ID(), 3).Append(s.ctx, "", []byte("three")); err != nil {
			t.Errorf("%s: the next life got %v", hospital, err)
		}

		for e, err := range c.Read(s.ctx, client.Query{Fresh: true}) {
			s.must(err)
			if texts, ok := logged[e.Writer]; ok && e.Sequence > 1 {
				logged[e.Writer] = append(texts, string(e.Payload))
			}
		}
		for _, texts := range logged {
			if !slices.Equal(texts, []string{"A2", "A3"}) && !slices.Equal(texts, []string{"B2", "B3", "B4"}) {
				t.Errorf("%s: one writer's entries are %q", hospital, texts)
			}
		}
	}
}
