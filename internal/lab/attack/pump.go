package attack

import (
	"context"
	"errors"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:       "pump",
		Story:      "a member's heartbeats push the round number up by billions, so that nodes which restart should disbelieve their own disks",
		Play:       playPump,
		WithoutFix: boundFromHighest,
	})
}

// boundFromHighest has a node doubt any round, even its own, that is far above the highest that it has believed so far.
var boundFromHighest = []plant.Edit{
	{File: roundsFile, Old: "max(r.limit, r.chain.Charter().Round.Number+maxRoundJump)", New: "r.highest.Number + 1<<32"},
	{File: roundsFile, Old: "round.Number = min(round.Number, r.maxNumber())", New: ""},
	{File: roundsFile, Old: "if round.Generation <= r.membership().Generation {", New: "if round.Generation <= r.membership().Generation && !r.wild(round) {"},
	{File: "internal/consensus/paxos/view.go", Old: "; opened != round && ", New: "; opened != round && !v.rounds.wild(round) && "},
}

const roundsFile = "internal/consensus/paxos/rounds.go"

func playPump(ctx context.Context, s *Scene) error {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	before := rogue.Status().Charter.Round
	numbers := []uint64{1 << 32, 2 << 32, 3 << 32}
	rogue.Play(liar.Tricks{Say: func(e *paxos.Envelope) bool {
		if heartbeat, ok := e.Message.(*paxos.Heartbeat); ok && len(numbers) > 0 {
			heartbeat.Highest, numbers = ledger.Round{Generation: before.Generation, Number: numbers[0]}, numbers[1:]
		}
		return true
	}})
	var after ledger.Round
	err = rogue.Await(ctx, "a new round is certified", func(status *paxos.Status) bool {
		after = status.Charter.Round
		return len(numbers) == 0 && before.Less(after)
	})
	if err != nil {
		return err
	}
	time.Sleep(settleFor)
	s.Say("the log has gone from round %v to %v; the rogue leaves, and all the others restart", before, after)
	rogue.Close()
	honest := []string{"n1", "n2", "n3", "n4"}
	err = s.Kill(honest...)
	for _, name := range honest {
		err = errors.Join(err, s.Start(ctx, name))
	}
	if err != nil {
		return err
	}
	// With the fifth away, four that have restarted need a vouch, whatever the round's number.
	ctx, cancel := context.WithTimeout(ctx, 3*HarmTimeout)
	defer cancel()
	if _, err := s.Operator.Vouch(ctx, honest...); err != nil {
		s.Harm("the log does not go on after a vouch: %v", err)
	}
	return nil
}
