package packer_test

import (
	"errors"
	"fmt"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// The stopped life has no link, and its entry 2 conflicts. The next life goes on from the log's entry 2, on the same stream.
func TestAStoppedLifesEntryDoesNotFollowTheNextLifes(t *testing.T) {
	for _, third := range []string{"check", "note"} { // the same bytes as the stopped life's entry 3, or others
		for answered := range 3 {
			t.Run(fmt.Sprint(third, " after ", answered), func(t *testing.T) {
				c := newCluster(t, 1)
				m := c.newPacker()
				c.send(m, c.entry("w", 1, "one"), c.entry("w", 2, "two")).positions()
				c.do(func() { c.stalled = answered == 0 })
				b := c.sendWithNoLinks(m, c.entry("w", 2, "order"), c.entry("w", 3, "check"), c.entry("w", 4, "dispense"))
				answers := map[uint64]error{}
				await := func(count int) {
					for len(answers) < count {
						<-b.stream.Ready()
						for _, a := range b.stream.Take() {
							answers[a.Index] = a.Err
						}
					}
				}
				await(answered)
				b.keepsNoLinks = false
				b.add(c.entry("w", 3, third))
				c.do(func() { c.stalled = false })
				await(4)
				b.stream.Close()
				if answers[2] == nil || answers[3] != nil || c.end() != 3 {
					t.Errorf("the log has %d entries, and the answers are %v", c.end(), answers)
				}
			})
		}
	}
}

// Each entry is turned away once, and then a copy lands, as one at a paused node would.
func TestAnEntryThatCanStillLandIsNotRefusedForGood(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.send(m, c.entry("w", 1, "admit")).positions()
	for _, early := range []struct {
		entry  *ledger.Entry
		reason api.Reason
	}{
		{c.entry("w", 2, "warfarin"), api.Reason_REASON_LINK_NEEDED},
		{c.entry("v@2", 1, "heparin"), api.Reason_REASON_EXPIRED},
	} {
		err := c.call(m, early.entry)[0].Err
		if err == nil || errors.Is(err, ledger.ErrEntry) || packer.Failure(err).GetReason() != early.reason {
			t.Errorf("%s got %v, want %v", early.entry.Payload, err, early.reason)
		}
	}
	c.send(m, c.entry("w", 2, "warfarin")).wantPositions(1)
	c.send(m, c.entry("v@2", 1, "heparin")).wantPositions(2)
}
