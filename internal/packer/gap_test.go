package packer_test

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/store/blockstore"
)

// A range that is written off need not begin at the first block.
func TestAResendFromBelowADeclaredGapGetsItsFirstAnswer(t *testing.T) {
	c := newCluster(t, 2)
	m, orders := c.newPacker(), c.orders("w", 1, 3, 8)
	c.send(m, orders[0]).wantPositions(0)
	lost := c.send(m, orders[1]).answers()[0].Listed.Commit.Proposals[0].Height
	c.send(m, orders[2]).wantPositions(2)
	c.leader.Lock()
	c.leader.Lost = blockstore.Range{Low: lost, High: lost}
	c.leader.Unlock()

	answers := c.send(m, orders...).answers()
	if answers[0].Err != nil || !errors.Is(answers[1].Err, packer.ErrUntraceable) || answers[2].Err != nil {
		t.Errorf("only the second is lost, and the answers are %v; %v; %v", answers[0].Err, answers[1].Err, answers[2].Err)
	}
}
