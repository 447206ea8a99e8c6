package attack

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/ledger"
)

// vouchAfter is how long the operator takes to make sure of a disk. By then a campaign has tried the liar's answers.
const vouchAfter = 7 * time.Second

func init() {
	register(Attack{
		Name:    "cling-three",
		Story:   "a leader of three acceptors serves no blocks and names a tip that it never sends, while another acceptor has restarted and is behind",
		Cluster: dev.Options{Acceptors: 3, Spares: 1},
		Rate:    noLoad, // with a liar and a restart among three, the log rightly waits for a vouch
		Play:    playClingThree,
		WithoutFix: []plant.Edit{
			{File: "internal/consensus/paxos/campaign.go", Old: "aloneFor = 2 * grace", New: "aloneFor = 0"},
		},
	})
}

func playClingThree(ctx context.Context, s *Scene) error {
	rogue, err := s.Corrupt(ctx, "n3")
	if err != nil {
		return err
	}
	if err := rogue.Lead(ctx); err != nil {
		return err
	}
	if err := s.Kill("n2"); err != nil {
		return err
	}
	if err := s.appendAsNewClient(ctx); err != nil {
		return err
	}
	rogue.Play(liar.Tricks{
		Hear: func(_ ledger.Key, m paxos.Message) bool {
			switch m.(type) {
			case *paxos.Fetch, *paxos.Request:
				return false
			default:
				return true
			}
		},
		Say: func(e *paxos.Envelope) bool {
			switch e.Message.(type) {
			case *paxos.Propose, *paxos.PreVote:
				return false
			default:
				return true
			}
		},
	})
	if err := s.Start(ctx, "n2"); err != nil {
		return err
	}

	s.Say("n2 has restarted and is behind; an operator asks to replace n3, and after %v vouches for n2's disk", vouchAfter)
	asked := time.Now()
	asking, stop := context.WithCancel(ctx)
	defer stop()
	go func() { _, _ = s.Operator.Replace(asking, []client.Swap{{Old: "n3", New: "n4"}}, nil) }() // the status shows the outcome
	go func() {
		pause(asking, vouchAfter)
		for pause(asking, settleFor) {
			_, _ = s.Operator.Vouch(asking, "n2")
		}
	}()
	if s.statusComesTo(ctx, vouchAfter+HarmTimeout, func(status *client.Status) bool {
		return !slices.Contains(status.Acceptors, "n3") && !slices.Contains(status.Matchmakers, "n3")
	}) {
		s.Say("n3 has lost its seats after %.1f s", time.Since(asked).Seconds())
	} else {
		s.Harm("n3 still has its seats, %v after the request", vouchAfter+HarmTimeout)
	}
	stop()
	rogue.Close()
	return nil
}
