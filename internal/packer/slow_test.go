package packer_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

func TestAResendIsAnsweredThoughEveryLookupOutlastsTheFirstTry(t *testing.T) {
	c := newCluster(t, 1)
	c.homes[0].traceTakes = 3500 * time.Millisecond
	m := c.newPacker()
	c.send(m, c.entry("w", 1, "a")).wantPositions(0)
	c.send(m, c.entry("w", 1, "a")).wantPositions(0)
}

func (c *cluster) callUntil(ctx context.Context, m *packer.Packer, e *ledger.Entry, link ledger.WriterLink) packer.Answer {
	c.Helper()
	answers, err := m.Append(ctx, e.System, [][]byte{ledger.Marshal(e)}, []ledger.WriterLink{link})
	c.must(err)
	return answers[0]
}

// giveUpOn makes a call that ends once its entry is in a pack. It leaves the log stalled.
func (c *cluster) giveUpOn(m *packer.Packer, e *ledger.Entry, link ledger.WriterLink) {
	c.Helper()
	c.do(func() { c.stalled = true })
	ctx, cancel := context.WithCancel(c.Context())
	go func() {
		defer cancel()
		c.waitFor("a pack", func() bool { return len(c.signed) > 0 })
	}()
	if a := c.callUntil(ctx, m, e, link); !errors.Is(a.Err, context.Canceled) {
		c.Fatalf("a stalled log gave %+v", a)
	}
}

func TestAResentCallWaitsForTheCopyThatIsOnItsWay(t *testing.T) {
	c := newCluster(t, 1)
	m, e := c.newPacker(), c.entry("w", 1, "a")
	c.giveUpOn(m, e, 0)
	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		c.callUntil(ctx, m, e, 0)
		cancel()
	}
	c.do(func() { c.stalled = false })
	a := c.callUntil(t.Context(), m, e, 0)
	if c.must(a.Err); !a.Proves(ledger.LeafHash(ledger.Marshal(e))) {
		t.Error("the answer does not prove the entry")
	}
	c.do(func() {
		if len(c.signed) != 1 {
			t.Errorf("the entry was packed %d times", len(c.signed))
		}
	})
}

func TestOtherBytesDoNotGetAnUnfinishedCallsAnswer(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.giveUpOn(m, c.entry("w", 1, "a"), 0)
	c.do(func() { c.stalled = false })
	c.waitFor("the entry", func() bool { return c.end() == 1 })
	if a := c.callUntil(t.Context(), m, c.entry("w", 1, "b"), 0); !errors.Is(a.Err, packer.ErrConflict) {
		t.Errorf("it got %+v", a)
	}
}

func TestAResentCallIsNotToldOfAGapThatHasBeenFilled(t *testing.T) {
	c := newCluster(t, 1)
	m, first, second := c.newPacker(), c.entry("w", 1, "a"), c.entry("w", 2, "b")
	link := ledger.WriterLink(0).Add(ledger.LeafHash(ledger.Marshal(first)))
	c.giveUpOn(m, second, link)
	c.do(func() { c.stalled = false })
	// A writer's entries are told of a gap in order, so the unfinished call has been told too.
	if a := c.callUntil(t.Context(), m, c.entry("w", 3, "c"), 1); !errors.As(a.Err, new(*packer.GapError)) {
		t.Fatalf("the third entry got %+v", a)
	}
	c.must(c.callUntil(t.Context(), m, first, 0).Err)
	c.must(c.callUntil(t.Context(), m, second, link).Err)
}
