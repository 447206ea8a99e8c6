package attack

import (
	"context"
	"regexp"
	"strings"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
)

func init() {
	register(Attack{
		Name:    "blackout",
		Story:   "all seven acceptors die, four come back, and an operator runs the vouch that the status gives",
		Cluster: dev.Options{Acceptors: 7},
		Rate:    noLoad, // the log rightly waits for the vouch
		Play:    playBlackout,
		WithoutFix: []plant.Edit{
			{File: "client/vouch.go", Old: "slices.Contains(v.keys, vouch.Seat.Node)", New: "v.keys[0] == vouch.Seat.Node"},
		},
	})
}

var advisedVouch = regexp.MustCompile(`kestrel vouch((?: n\d){4})`)

func playBlackout(ctx context.Context, s *Scene) error {
	if err := s.appendAsNewClient(ctx); err != nil {
		return err
	}
	if err := s.Kill("n1", "n2", "n3", "n4", "n5", "n6", "n7"); err != nil {
		return err
	}
	s.stopped = []string{"n5", "n6", "n7"}
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		if err := s.Start(ctx, name); err != nil {
			return err
		}
	}
	var advice []string
	advised := s.statusComesTo(ctx, Timeout/2, func(status *client.Status) bool {
		advice = advisedVouch.FindStringSubmatch(strings.Join(status.Advice, "\n"))
		return advice != nil
	})
	if !advised {
		s.Harm("the status gives no vouch for all four")
		return nil
	}
	s.Say("the status says to run %s", advice[0])
	ctx, cancel := context.WithTimeout(ctx, 3*HarmTimeout)
	defer cancel()
	if _, err := s.Operator.Vouch(ctx, strings.Fields(advice[1])...); err != nil {
		s.Harm("the vouch does not work: %v", err)
	}
	return nil
}
