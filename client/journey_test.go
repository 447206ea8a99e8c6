package client_test

import (
	"errors"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/ledger"
)

// keptOfJourney returns where a reader goes on after a recovery whose base ends at position 11. A fork is at position 8, within one round.
func keptOfJourney(t *testing.T, forked bool, read ledger.Position, alter func(client.Journey)) ledger.Position {
	t.Helper()
	f := newLetters(t, 1)
	lost := f.forkAtI()
	f.do(func() {
		if !forked {
			lost = f.log.Fork()
		}
		for range 5 {
			lost.Append("lost")
		}
		f.nodes[0].view = lost
	})
	var journey client.Journey
	for e, err := range f.dial(client.Options{Node: "n1"}).Read(deadline(t), client.Query{Before: read}) {
		check(t, err)
		journey = journey.After([]client.Entry{e})
	}
	alter(journey)
	f.beginEra()
	f.do(func() { f.nodes[0].view = nil })

	later := f.dial(client.Options{Node: "n1"})
	_, err := later.End(deadline(t), false)
	check(t, err)
	kept, err := later.KeptOf(deadline(t), 0, journey)
	if check(t, err); len(kept) == 0 {
		return 0
	}
	return kept[len(kept)-1].Next
}

func TestAJourneyIsKeptAsFarAsARestoreKeptItsRound(t *testing.T) {
	t.Parallel()
	for read, want := range map[ledger.Position]ledger.Position{7: 7, 10: 10, 11: 11, 14: 11} {
		if kept := keptOfJourney(t, false, read, func(client.Journey) {}); kept != want {
			t.Errorf("a reader at position %d goes on from %d, want %d", read, kept, want)
		}
	}
}

func TestAJourneyIsNotKeptOnAnotherBranch(t *testing.T) {
	t.Parallel()
	if kept := keptOfJourney(t, true, 10, func(client.Journey) {}); kept > 8 {
		t.Errorf("short of the base, the reader goes on from %d", kept)
	}
	if kept := keptOfJourney(t, true, 14, func(r client.Journey) { r[len(r)-1].Round += 2 }); kept > 8 {
		t.Errorf("in another round than the base's, the reader goes on from %d", kept)
	}
}

func TestLimitAJourneyBeyondTheBaseMissesAForkWithinItsRound(t *testing.T) {
	t.Parallel()
	var beyond error
	if keptOfJourney(t, true, 14, func(client.Journey) {}) > 8 {
		beyond = errors.New("the reader skips entries of the kept branch")
	}
	knownbug.ExpectLimit(t, beyond, "skips entries")
}

func TestAJourneyHasTheLastLegOfEachOfItsLastRounds(t *testing.T) {
	var entries []client.Entry
	for i := range 4 * client.MaxLegs {
		entries = append(entries, client.Entry{Position: ledger.Position(i), Round: client.RoundID(1 + i/2)})
	}
	short := client.Journey{}.After(entries[:1])
	journey := short.After(entries[1:])
	if len(journey) != client.MaxLegs || journey[0].Next != 2*client.MaxLegs+2 || short[0].Next != 1 {
		t.Errorf("the journey is %v, and the one before it %v", journey, short)
	}
}
