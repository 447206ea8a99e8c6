package archive

import (
	"testing"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A voter votes only for a block that its chain holds. So its vote shows that it has committed the block that is BuriedDepth below.
func TestAVoterHoldsNoBlockThatWouldBuryOneItHasNotCommitted(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	for l.Head().Height <= BuriedDepth {
		l.Add(state.Controls{}) // the lightest that there is
	}
	ch, _ := chain.Open(ledger.NewLineage(l.Genesis), l.Member(l.Seat(1).Node).Private, 99, &chain.Disk{Charters: l.Charters})
	for h := ledger.Height(1); h <= BuriedDepth; h++ {
		_, err := ch.Add(l.Block(h))
		check(t, err)
	}
	if _, err := ch.Add(l.Block(BuriedDepth + 1)); err == nil {
		t.Fatal("it holds a block that buries block 1, which it has not committed")
	}
	check(t, ch.Commit(new(l.Certificate(1))))
	_, err := ch.Add(l.Block(BuriedDepth + 1))
	check(t, err)
}

func TestNoBlockIsBuriedAcrossARecoveryThatKnewOfAFork(t *testing.T) {
	for _, forked := range []bool{false, true} {
		s := newSample(t, "file://"+t.TempDir())
		for s.log.Head().Height < 310 {
			s.log.Append("order")
		}
		s.store(s.log, 21, 150)
		s.store(s.log, 151, 300)
		charter := s.log.ByRecovery(nil, s.log.Seat(0), s.log.Group(0, 1, 2), s.log.Group(0, 1, 2))
		recovery := *charter.Recovery
		if forked {
			recovery.Proof = []byte("a fork")
		}
		lineage := s.log.Lineage.Branch()
		check(t, lineage.AddRecovery(recovery.Sign(s.log.ID, s.log.RecoveryKey)))
		block, err := NewReader(s.Archive, lineage).Buried(t.Context(), 30, 301, new(s.log.Head().Header))
		if !forked && (err != nil || *block != s.log.Block(30).Header) || forked && !Lacks(err) {
			t.Errorf("with a fork %v, block 30 gives %v", forked, err)
		}
	}
}

// A leader may open any number of rounds with no certificate between them.
func TestOnlyBlocksOfItsOwnRoundBuryABlock(t *testing.T) {
	s := newSample(t, "file://"+t.TempDir())
	s.log = ledgertest.New(1, 3, 0)
	for s.log.Head().Height < 300 {
		s.log.Append("order")
		if s.log.Head().Height == 100 {
			s.log.Open(s.log.ByYield(s.log.Seat(1), s.log.Group(0, 1, 2)))
		}
	}
	s.store(s.log, 1, 290)
	if _, err := NewReader(s.Archive, s.log.Lineage).Buried(t.Context(), 30, 291, new(s.log.Head().Header)); !Lacks(err) {
		t.Errorf("block 30 gives %v", err)
	}
}
