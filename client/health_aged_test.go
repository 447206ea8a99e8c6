package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// The charter that seats n4 ends a lineage that takes longer to copy than a status allows for its other steps.
func TestANewClientFindsASoundClusterWithALongLineageHealthy(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 4)
	present := []string{"n1", "n3", "n4"}
	f.do(func() {
		for range 200 {
			f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0), f.log.Seat(1), f.log.Seat(2))))
			f.log.Append("a")
		}
		f.log.Open(f.log.ByPromises(f.log.Seat(0), ledger.NewGroup(f.log.Seat(0), f.log.Seat(2), f.log.Seat(3))))
		height := f.log.Append("a").Height
		f.charterDelay = 60 * time.Millisecond
		for _, i := range []int{0, 2, 3} {
			f.nodes[i].say(ledBy("n1", f.nodes[i].member.GetName(), func(s *api.StatusResponse) {
				s.Acceptors, s.Matchmakers, s.Commit = present, present, ledger.Marshal(f.log.Commit(height, height))
			}))
		}
	})
	for tries := 1; ; tries++ { // a busy machine may take too long over a page
		status, err := f.dial(client.Options{Timeout: time.Minute}).Status(deadline(t))
		if check(t, err); status.Healthy {
			return
		} else if tries == 3 {
			t.Fatalf("the status is not healthy: %v", status.Problems)
		}
	}
}

// The liar names a charter that does not exist, and slowly sends those that the client has already.
func TestALiarCannotHoldUpAStatusWithAnOldLineage(t *testing.T) {
	t.Parallel()
	sendOldLineage(t, false)
}

// A variant is as valid as its charter, and has another hash.
func TestALiarCannotHoldUpAStatusWithVariantsOfOldCharters(t *testing.T) {
	t.Parallel()
	sendOldLineage(t, true)
}

func sendOldLineage(t *testing.T, varies bool) {
	const charters, tooMany = 60, 35
	f := newFakeCluster(t, 3)
	var first, last *ledger.Charter
	f.do(func() {
		first = f.log.Charter()
		for range charters {
			f.log.Open(f.log.ByYield(f.log.Charter().Round.Leader, f.log.Charter().Acceptors))
		}
		last = f.log.Charter()
		f.log.Append("a")
	})
	c := f.dial(client.Options{})
	_, err := c.End(deadline(t), false)
	check(t, err)

	var pages atomic.Int32
	f.do(func() {
		for _, n := range f.nodes[:2] {
			n.say(ledBy("n1", n.member.GetName(), nil))
		}
		liar := f.nodes[2]
		liar.varies = varies
		liar.say(ledBy("n1", "n3", func(s *api.StatusResponse) { s.Acceptors = []string{"n1", "n3"} }))
		liar.onHead = func(res *api.HeadResponse) {
			height := f.log.Head().Height
			commit := *f.log.Commit(height, height)
			p := commit.Proposals[0]
			p.Charter, p.Round = ledger.Hash{1}, first.Round
			commit.Proposals, commit.Certificate.Tip = []ledger.Proposal{p}, p.Tip()
			res.Commit = ledger.Marshal(&commit)
		}
		liar.onLineage = func(request *api.LineageRequest) {
			pages.Add(1)
			request.Charter = ledger.Marshal(new(last.Hash()))
			time.Sleep(time.Second / 2)
		}
	})
	_, err = c.Status(deadline(t))
	check(t, err)
	if pages.Load() >= tooMany {
		t.Errorf("the status waited for %d pages that taught the client nothing", pages.Load())
	}
}
