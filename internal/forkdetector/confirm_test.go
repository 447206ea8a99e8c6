package forkdetector

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func TestOnlyAnotherHospitalsHeadInItsOwnLogIsPassedOn(t *testing.T) {
	short, long := branches()
	n := newNode(t, long)
	gossip := func(from, signer int, tip ledger.Tip) {
		head := ledger.Head{Node: long.Nodes[from].Enrolment, Tip: tip}.Sign(long.ID, long.Nodes[signer].Private)
		n.must(n.Receive(head.Node.Key, ledger.Marshal(&message{Gossip: &Gossip{Signed: head, Reply: true}})))
	}
	gossip(0, 0, long.Block(500).Tip()) // its own hospital's
	gossip(1, 1, short.Block(2).Tip())
	gossip(2, 1, long.Block(500).Tip()) // forged
	if heads := n.Heads(t.Context(), 0); len(heads) != 1 || heads[0].Tip != long.Blocks[len(long.Blocks)-1].Tip() {
		t.Fatalf("it gives %+v", heads)
	}
	gossip(1, 1, long.Block(400).Tip())
	gossip(1, 1, ledger.Tip{Height: 1 << 40}) // must not displace the one before
	if heads := n.Heads(t.Context(), 0); len(heads) != 2 || heads[1].Tip != long.Block(400).Tip() {
		t.Errorf("it gives %+v", heads)
	}
}

func TestADescentLinksEveryHeightAskedFor(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for range 300 {
		l.Append()
	}
	known := []ledger.Height{290, 150, 149, 3}
	descent, whole := newNode(t, l).Descent(append([]ledger.Height{300}, known...), known)
	headers := ledger.Headers{}
	for _, height := range known {
		descent = append(descent, &l.Block(height).Header)
	}
	for _, h := range descent {
		headers[h.Hash()] = h
	}
	reached := headers.Ancestry(l.Block(300).Hash())
	for _, height := range known {
		if !whole || !reached[l.Block(height).Hash()] || len(descent) > 40 {
			t.Errorf("%d headers do not reach block %d", len(descent), height)
		}
	}
	if _, whole := emptyNode(t, l).Descent([]ledger.Height{300, 3}, nil); whole {
		t.Error("a node with no headers gave a whole descent")
	}
}
