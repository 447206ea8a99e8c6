package forkdetector

import (
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
)

func TestAProofThatHoldsAForkHaltsOnlyItsOwnEra(t *testing.T) {
	withFork := 0
	for _, attack := range ledgertest.Attacks(1) {
		verdict := verdictOf(attack)
		if verdict[0].Fork == nil {
			continue
		}
		withFork++
		kept := attack.Left
		told, other, knowing := emptyNode(t, kept), emptyNode(t, kept), emptyNode(t, kept)
		told.commit(kept, 1, attack.Receipts[0].Commit.Certificate)
		knowing.commit(attack.Right, 1, attack.Receipts[1].Commit.Certificate)
		knowing.judge(nil, nil, verdict, nil) // as if it had saved the proof, and served on
		for _, n := range []*node{told, knowing} {
			n.must(n.Report(nil, verdict))
		}
		talk(told, other)
		for _, n := range []*node{told, other, knowing} {
			n.want(true, attack.Culprits...)
		}

		seats := kept.Group(3)
		kept.Open(kept.ByRecovery(verdict[0], seats[0], seats, seats))
		recovered := newNode(t, kept)
		recovered.must(recovered.Report(nil, verdict))
		recovered.want(false)
	}
	if withFork == 0 {
		t.Error("no proof holds a fork")
	}
}
