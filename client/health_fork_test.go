package client_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/lab/ledgertest"
)

// An exhibit leaves out a long line of charters that its two sides share, so a new client must fetch those.
func TestANewClientIsToldOfAForkAtTheEndOfALongLineage(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 3)
	all := []string{"n1", "n2", "n3"}
	f.do(func() {
		for range 220 {
			f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
		}
		left, right := f.log.Fork(), f.log.Fork()
		height := left.Append("5 mg").Height
		right.Append("50 mg")
		for _, n := range f.nodes {
			n.say(&api.StatusResponse{Fork: true, Acceptors: all, Matchmakers: all})
			n.exhibit = audit.Exhibit(f.log.Lineage, left.Commit(height, height), right.Commit(height, height))
		}
		f.charterDelay = 20 * time.Millisecond
	})
	for tries := 1; ; tries++ { // a busy machine may take too long over a page
		s, err := f.dial(client.Options{Timeout: time.Minute}).Status(deadline(t))
		if check(t, err); s.Fork {
			return
		} else if tries == 3 {
			t.Fatalf("every node has halted, and the status is %+v", *s)
		}
	}
}

// Both proofs stay true for ever, and anyone may have kept one.
func TestWhatARecoveryEndedIsAForkOnlyIfTwoHospitalsAreStillHalted(t *testing.T) {
	t.Parallel()
	for proof, acrossEras := range map[string]bool{"a lost block and one of the new era": true, "two blocks of the old era": false} {
		for _, story := range []struct {
			halted int
			quorum bool
		}{{1, true}, {1, false}, {2, false}} {
			halted := story.halted
			t.Run(fmt.Sprintf("%s, %+v", proof, story), func(t *testing.T) {
				t.Parallel()
				f := newFakeCluster(t, 3)
				var lost, rival *ledgertest.Log
				f.do(func() {
					lost, rival = f.log.Fork(), f.log.Fork()
					lost.Append("5 mg")
					rival.Append("50 mg")
				})
				f.beginEra()
				c := f.dial(client.Options{})
				_, err := c.End(deadline(t), false)
				check(t, err)
				f.do(func() {
					if acrossEras {
						rival = f.log
					}
					height := lost.Head().Height
					for _, n := range f.nodes[:halted] {
						n.say(&api.StatusResponse{Fork: true})
						n.exhibit = audit.Exhibit(f.log.Lineage, lost.Commit(height, height), rival.Commit(height, height))
					}
					for _, n := range f.nodes[halted:] {
						n.say(ledBy("n3", n.member.GetName(), func(s *api.StatusResponse) { s.Fresh = story.quorum }))
					}
				})
				s, err := c.Status(deadline(t))
				if check(t, err); s.Fork != (halted == 2) || s.Fresh != story.quorum {
					t.Errorf("the status is %+v", *s)
				}
			})
		}
	}
}
