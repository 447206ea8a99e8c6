package client_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// An idle spare's list once made a client, on a busy machine, deny that its node was a member.
func TestAnOldListDoesNotHideTheOnlyNode(t *testing.T) {
	f := newFakeCluster(t, 2)
	f.do(func() {
		f.nodes[0].onMembers = func(list *api.MembersResponse) { list.Members, list.Height = list.GetMembers()[:1], 0 }
		f.nodes[1].onMembers = func(*api.MembersResponse) { time.Sleep(500 * time.Millisecond) }
	})
	f.dial(client.Options{Node: "n2"})
}

// After a power cut, the first nodes to come back have old lists. They once made a client give up on its node for good.
func TestOldListsAloneDoNotDenyTheOnlyNode(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t, 2)
	f.do(func() {
		for _, n := range f.nodes {
			var answered atomic.Bool
			n.onMembers = func(list *api.MembersResponse) {
				if !answered.Swap(true) {
					list.Members = list.GetMembers()[:1]
					list.Height = 0
					list.Leader = ""
				}
			}
		}
	})
	f.dial(client.Options{Node: "n2"})

	_, err := client.Dial(deadline(t), f.profile, client.Options{Node: "n9", DialContext: f.dialNode})
	wantError(t, err, client.ErrInvalid, false, false)
}

// capture is the worst that a node can say: it alone is fit to use, and the others are elsewhere.
func capture(liar string) func(*api.MembersResponse) {
	return func(list *api.MembersResponse) {
		list.Height = 1 << 60
		for _, m := range list.GetMembers() {
			var info ledger.NodeInfo
			if m.GetName() != liar && ledger.Unmarshal(m.GetNodeInfo(), &info) == nil {
				info.Serial, info.ClientAddress = 1<<60, "127.0.0.1:1"
				m.Barred, m.Acceptor, m.Standing, m.NodeInfo = true, false, api.Standing_STANDING_RELEASED, ledger.Marshal(&info)
			}
		}
	}
}

func TestOneNodeCannotMakeAFreshReadStale(t *testing.T) {
	t.Parallel()
	for liar := range 2 {
		f := newLetters(t, 3)
		f.do(func() {
			n := f.nodes[liar]
			n.view, n.stale, n.onMembers = f.log.Fork(), true, capture(n.member.GetName())
			f.log.Append("i")
			for _, honest := range slices.Delete(slices.Clone(f.nodes), liar, liar+1) {
				honest.onMembers = func(*api.MembersResponse) { time.Sleep(50 * time.Millisecond) }
			}
		})
		if got, err := read(t, f.dial(client.Options{}), client.Query{From: 7, Fresh: true}); got != "hi" || err != nil {
			t.Errorf("with n%d lying, read %q, %v", liar+1, got, err)
		}
	}
}

func TestOneNodesRefusalIsNotFinal(t *testing.T) {
	f := newLetters(t, 3)
	f.do(func() { f.nodes[0].denies = true })
	_, err := f.dial(client.Options{}).End(deadline(t), true)
	check(t, err)
	f.do(func() { f.nodes[1].denies, f.nodes[2].denies = true, true })
	_, err = f.dial(client.Options{}).End(deadline(t), true)
	wantError(t, err, client.ErrDenied, false, false)
}

func TestARevokedNodeIsLeftOnTheWordOfTwoHospitals(t *testing.T) {
	f := newLetters(t, 3)
	c := f.dial(client.Options{})
	f.do(func() {
		f.nodes[0].member.Barred = true
		f.nodes[0].onMembers = func(list *api.MembersResponse) { list.Members[0].Barred = false }
	})
	// The client's own node is asked first, until it is left. Then it stays unused for 3 s or more, which is longer than an unlucky one would.
	for ctx, unused, before := deadline(t), 0, -1; unused < 300; time.Sleep(10 * time.Millisecond) {
		_, err := c.End(ctx, false)
		check(t, errors.Join(err, ctx.Err()))
		f.do(func() {
			if unused++; f.nodes[0].heads != before {
				unused, before = 0, f.nodes[0].heads
			}
		})
		if before > 3000 {
			t.Fatal("the revoked node is still used")
		}
	}
}

func TestAnotherHospitalsReplicaIsUsedOnlyByName(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 5)
	replica := f.nodes[4]
	f.do(func() { replica.sign(func(info *ledger.NodeInfo) { info.Replica = true }) })
	c := f.dial(client.Options{Timeout: 3 * time.Second})
	for _, n := range f.nodes[:4] {
		n.kill()
	}
	if _, err := c.End(deadline(t), false); !client.Retryable(err) {
		t.Errorf("with only another hospital's replica up, got %v", err)
	}
	_, err := f.dial(client.Options{Node: "n5"}).End(deadline(t), false)
	check(t, err)
}

func TestOnlyANodeItselfSaysWhereItIs(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 3)
	f.profile.Addresses = f.profile.Addresses[:2]
	f.do(func() {
		f.nodes[0].onMembers = capture("n1")
		f.nodes[1].onMembers = func(*api.MembersResponse) { time.Sleep(50 * time.Millisecond) }
	})
	c := f.dial(client.Options{})
	for ctx, heads := deadline(t), 0; heads == 0; f.do(func() { heads = f.nodes[2].heads }) { // a busy client asks every acceptor in turn
		if _, err := c.End(ctx, true); err != nil {
			t.Fatalf("waiting for n3 to be asked: %v", err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
