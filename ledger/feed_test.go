package ledger_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"example.com/kestrel/ledger"
)

// In a tree of each size, the hospitals with odd numbers are owed something.
func TestAFeedRootAcceptsOnlyTheTrueTally(t *testing.T) {
	name := func(i int) string { return fmt.Sprintf("h%02d", i) }
	tallyOf := func(i int) (tally ledger.FeedTally) {
		if i%2 == 1 {
			tally = tally.Add([]ledger.Position{ledger.Position(i)}).Add(nil).Add([]ledger.Position{100, 101})
		}
		return tally
	}
	for size := range 12 {
		root := ledger.FeedRoot{Header: ledger.Hash{1}}
		var leaves []ledger.FeedLeaf
		for i := 1; i < 2*size; i += 2 {
			leaves = append(leaves, tallyOf(i).Leaf(root.Header, name(i)))
		}
		tree := ledger.NewFeedTree(leaves)
		root.Leaves, root.Tree = tree.Root()
		for i := range 2*size + 1 {
			own := tree.Prove(name(i))
			var decoded ledger.FeedProof
			if err := ledger.Unmarshal(ledger.Marshal(&own), &decoded); err != nil {
				t.Fatal(err)
			}
			if err := root.Check(name(i), tallyOf(i), decoded); err != nil {
				t.Fatalf("%d leaves, %s: %v", size, name(i), err)
			}
			for other := range 2*size + 1 {
				proof := tree.Prove(name(other))
				if root.Check(name(i), tallyOf(i).Add([]ledger.Position{102}), proof) == nil {
					t.Fatalf("%d leaves: %s took an entry too many", size, name(i))
				}
				if i%2 == 1 && root.Check(name(i), ledger.FeedTally{}, proof) == nil {
					t.Fatalf("%d leaves: the proof of %s hid all that %s is owed", size, name(other), name(i))
				}
			}
		}
	}
}

func TestAFeedRootsSignatureCoversTheRootAndTheLog(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	log, root := ledger.Hash{1}, ledger.FeedRoot{Height: 7}
	signature := root.Sign(log, private)
	if err := root.Verify(log, ledger.KeyOf(private), signature); err != nil {
		t.Fatal(err)
	}
	other := root
	other.Table[0]++
	if root.Verify(ledger.Hash{2}, ledger.KeyOf(private), signature) == nil || other.Verify(log, ledger.KeyOf(private), signature) == nil {
		t.Fatal("the signature passed for another log or another root")
	}
}
