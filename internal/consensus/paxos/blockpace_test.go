package paxos

import (
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

func busyBlock(packs int) *state.Block {
	b := &state.Block{Block: &ledger.Block{Packs: make([]ledger.Listing, packs)}}
	b.Count = busyEntries
	return b
}

// blocksInASecond counts the blocks that a pace allows after its burst, if each is like b and a certificate takes roundTrip.
func blocksInASecond(p blockPace, b *state.Block, roundTrip time.Duration) (blocks int) {
	for now := time.Second; now < 3*time.Second; {
		p.note(now, b)
		if now >= 2*time.Second {
			blocks++
		}
		now = max(now, min(p.afterUncertified(roundTrip), max(now+roundTrip, p.afterCertified())))
	}
	return blocks
}

func TestOnlyABlockWithRoomMakesTheNextWaitForItsCertificate(t *testing.T) {
	for _, c := range []struct {
		roundTrip      time.Duration
		withRoom, full int
	}{
		{time.Millisecond, 125, 250},
		{60 * time.Millisecond, 100, 250},
		{200 * time.Millisecond, 40, 250},
	} {
		withRoom := blocksInASecond(blockPace{}, busyBlock(1), c.roundTrip)
		full := blocksInASecond(blockPace{}, busyBlock(ledger.MaxBlockPacks), c.roundTrip)
		if withRoom != c.withRoom || full != c.full {
			t.Errorf("%+v: a second has %d blocks with room, or %d full ones", c, withRoom, full)
		}
	}
}

func TestTheWaitComesBackWithTheFirstBlockThatHasRoom(t *testing.T) {
	var p blockPace
	p.note(time.Second, busyBlock(ledger.MaxBlockPacks))
	if at := p.afterUncertified(0); at > time.Second {
		t.Errorf("after a full block, the next waits until %v", at)
	}
	p.note(time.Second, busyBlock(1))
	if at := p.afterUncertified(0); at != time.Second+blockEvery {
		t.Errorf("after a block with room, the next waits until %v", at)
	}
}

func TestShortTimersMakeMoreBlocksWithinTheSameBound(t *testing.T) {
	if blocks := blocksInASecond(blockPace{short: true}, busyBlock(1), time.Millisecond); blocks != 250 {
		t.Errorf("a second has %d blocks", blocks)
	}
}
