package client_test

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// saysGone has a node answer every read with the word that the entries before a position are discarded.
func (n *fakeNode) saysGone(first uint64) { n.saysLeft(0, first) }

// saysLeft is saysGone for a node that finds an earlier entry left.
func (n *fakeNode) saysLeft(left, first uint64) {
	detail, err := connect.NewErrorDetail(&api.Failure{Reason: api.Reason_REASON_GONE, FirstPosition: first, LeftPosition: left})
	check(n.t, err)
	n.onSpan = func(*ledger.Span) error {
		gone := connect.NewError(connect.CodeNotFound, errors.New("gone"))
		gone.AddDetail(detail)
		return gone
	}
}

func TestTwoHospitalsAreBelievedOnlyAsFarAsTheyAgree(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2).elsewhere()
	f.do(func() {
		f.nodes[0].saysGone(7)
		f.nodes[1].saysGone(2)
	})
	_, err := read(t, f.dial(client.Options{}), client.Query{})
	if gone, ok := errors.AsType[*client.GoneError](err); !ok || gone.First != 2 {
		t.Errorf("got %v, want that the entries before 2 are discarded", err)
	}
}

func TestOneHospitalCannotSendAReaderPastWhatAnotherFindsLeft(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2).elsewhere()
	f.do(func() {
		f.nodes[0].saysGone(5)
		f.nodes[1].saysLeft(3, 7)
	})
	_, err := read(t, f.dial(client.Options{}), client.Query{})
	if gone, ok := errors.AsType[*client.GoneError](err); !ok || gone.First != 5 || gone.Next() != 3 {
		t.Errorf("got %#v, want to read on from 3, in a range that ends at 5", err)
	}
}

func TestOneForeignRefusalIsNotFinalWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2).elsewhere()
	f.do(func() { f.nodes[0].saysGone(7) })
	c := f.dial(client.Options{Timeout: 2 * time.Second})
	f.nodes[1].kill()
	if _, err := read(t, c, client.Query{}); !client.Retryable(err) {
		t.Errorf("told that entries are discarded, the client says: %v", err)
	}
	f.do(func() { f.nodes[0].denies = true })
	if _, err := c.End(deadline(t), true); !client.Retryable(err) {
		t.Errorf("denied, the client says: %v", err)
	}
}

func TestANodeThatOnlyItselfListsHasNoWord(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 3) // n1 is of the client's hospital, and has lost its seat
	f.do(func() {
		f.nodes[0].saysGone(7)
		f.nodes[0].read = true // so the others do not wait for it
		for _, n := range f.nodes[1:] {
			n.onMembers = func(list *api.MembersResponse) { list.Members = list.GetMembers()[1:] }
		}
	})
	c := f.dial(client.Options{Timeout: 2 * time.Second})
	f.nodes[1].kill()
	f.nodes[2].kill()
	if _, err := read(t, c, client.Query{}); !client.Retryable(err) {
		t.Errorf("the read ends with %v", err)
	}
}

func TestOneNodeCannotMakeAHistoryIncomplete(t *testing.T) {
	t.Parallel()
	for liar := range 3 {
		f := newLetters(t, 3).elsewhere()
		f.do(func() {
			f.nodes[liar].onLookup = func(r *api.LookupResponse) { r.CompleteFrom = r.GetNext() }
		})
		h, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{Fresh: true})
		if check(t, err); h.CompleteFrom != 0 {
			t.Errorf("with n%d lying, the history is complete only from %d", liar+1, h.CompleteFrom)
		}
	}
}

func TestARevokedNodesWordLapsesThoughItKeepsTheNewsBack(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 3) // n1 is of the client's hospital
	c := f.dial(client.Options{})
	f.do(func() {
		f.nodes[0].saysGone(7)
		for _, n := range f.nodes[1:] {
			n.onMembers = func(list *api.MembersResponse) { list.GetMembers()[0].Barred = true }
		}
	})
	c.AgeEndorsements(api.EndorsementLasts)
	if _, err := read(t, c, client.Query{}); err != nil {
		t.Errorf("the read ends with %v", err)
	}
}
