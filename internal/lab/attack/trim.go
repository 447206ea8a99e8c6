package attack

import (
	"context"
	"crypto/sha256"
	"slices"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:     "trim",
		Story:    "a leader records that the whole log may be discarded, though every other node is set to keep it",
		Lockstep: true,
		Play:     playTrim,
		WithoutFix: []plant.Edit{
			{File: "internal/consensus/state/deed.go", Old: "if len(witnesses) < enough {", New: "if len(witnesses) < min(1, enough) {"},
		},
	})
}

func playTrim(ctx context.Context, s *Scene) error {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	clocks := newLockstep(ctx, s, rogue)
	hearAll := func(ledger.Key, paxos.Message) bool { return true }
	sayAll := func(*paxos.Envelope) bool { return true }
	rogue.Play(clocks.wrap(liar.Tricks{Hear: hearAll, Say: sayAll}))
	if err := clocks.begin(ctx, "n1", "n2", "n3", "n4"); err != nil {
		return err
	}
	status := rogue.Status()
	round, height := status.Committed.Round, status.Committed.Height
	deed := state.Deed{Kind: state.Trim, KeepFrom: height, Last: height + state.DeedBlocks}
	trim, proposed := deed.Change(), 0
	trim.Witnesses = []ledger.Witness{deed.Testimony(round).Sign(rogue.Config.Genesis.ID(), rogue.Seat, rogue.Config.Credentials.PrivateKey)}

	s.Say("n5 leads, and asks the acceptors to witness that the %d blocks so far may go", height)
	hear := func(_ ledger.Key, m paxos.Message) bool {
		if w, ok := m.(*paxos.Witnessed); ok && w.Deed == deed {
			trim.Witnesses = append(trim.Witnesses, w.Witness)
		}
		return true
	}
	rogue.Play(clocks.wrap(liar.Tricks{Hear: hear, Say: sayAll}))
	rogue.Send(&paxos.Petition{Round: round, Deed: deed}, status.Charter.Acceptors.Nodes()...)
	if err := rogue.Await(ctx, "some more blocks are committed", func(s *paxos.Status) bool { return s.Committed.Height > height+20 }); err != nil {
		return err
	}

	rogue.Play(clocks.wrap(liar.Tricks{Hear: hearAll, Say: func(e *paxos.Envelope) bool {
		if m, ok := e.Message.(*paxos.Propose); ok {
			if proposed++; proposed == 1 {
				s.Say("n5 puts the trim in its next block, with %d witnesses", len(trim.Witnesses))
				e.Message = &paxos.Propose{Block: withChange(rogue, m.Block, trim)}
			}
			return proposed == 1
		}
		return true
	}}))
	if err := rogue.Await(ctx, "the trim is proposed", func(*paxos.Status) bool { return proposed > 0 }); err != nil {
		return err
	}
	pause(ctx, settleFor)
	clocks.end()
	rogue.Close() // whoever leads next builds on the trim, if the acceptors have taken it
	actions, _, err := s.Operator.Actions(ctx)
	for _, a := range actions {
		if len(a.Witnesses) > 0 {
			s.Harm("the log records, on the word of %v: %s", a.Witnesses, a.Command)
		}
	}
	return err
}

// withChange returns a copy of the rogue's block that has one more change.
func withChange(rogue *liar.Rogue, b *state.Block, change state.Change) *state.Block {
	altered, controls := *b.Block, b.Controls
	controls.Changes = append(slices.Clip(controls.Changes), change)
	altered.Records = ledger.Marshal(&controls)
	altered.Control = sha256.Sum256(altered.Records)
	altered.Signature = rogue.Sign(altered.Statement()).Signature
	return &state.Block{Block: &altered, Controls: controls}
}
