package attack

import (
	"context"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

// captureReads is how many new clients try a fresh read. Each may or may not hear from the liar first.
const captureReads = 10

func init() {
	trustsHead := []plant.Edit{
		{File: "client/confirm.go", Old: "q.Fresh && !follows(", New: "false && !follows("},
		{File: "client/confirm.go", Old: "(q.Fresh || tipOf(commit).Height > highest.Height)", New: "tipOf(commit).Height > highest.Height"},
	}
	register(Attack{
		Name:    "capture",
		Story:   "another hospital's replica tells clients that it is the only node fit to use, and then gives them an old head",
		Cluster: dev.Options{Replicas: 1},
		Play:    func(ctx context.Context, s *Scene) error { return playCapture(ctx, s, "n6", "hospital-20") },
		WithoutFix: append([]plant.Edit{
			{File: "client/members.go", Old: "d.enough = min(2, len(hospitals))", New: "d.enough = min(1, len(hospitals))"},
			{File: "client/members.go", Old: "witness := d.votes(l.from.Key) ||", New: "witness := true ||"},
			{File: "client/members.go", Old: "(e.Name == c.options.Node ||", New: "(true || e.Name == c.options.Node ||"},
		}, trustsHead...),
	})
	register(Attack{
		Name:       "capture-own",
		Story:      "an acceptor does the same to the clients of its own hospital, which use it first",
		Play:       func(ctx context.Context, s *Scene) error { return playCapture(ctx, s, "n5", "hospital-05") },
		WithoutFix: trustsHead,
	})
}

func playCapture(ctx context.Context, s *Scene, liar, hospital string) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	profile, err := s.Profile(hospital)
	if err != nil {
		return err
	}
	node, err := s.Steal(liar)
	if err != nil {
		return err
	}
	i, err := newImpostor(ctx, s, node)
	if err != nil {
		return err
	}
	i.slander()
	if err := i.serve(ctx, s, hospital); err != nil {
		return err
	}
	cancellation, err := v.writer.Append(ctx, "patient 7", []byte("cancel the morphine"))
	if err != nil {
		return err
	}
	s.Say("an order is cancelled at position %d; %s says that every other node is revoked, and that the log ends before", cancellation.Position, liar)
	profile.Addresses, profile.CacheFile, profile.KeptDir = []string{node.ClientAdvertise}, "", "" // clients that know nothing yet
	for n := 0; (n < captureReads || i.asked.Load() == 0) && ctx.Err() == nil; n++ {
		if !readsCancellation(ctx, s, profile, cancellation) {
			break
		}
	}
	return ctx.Err()
}

// slander makes the impostor's list say that it leads alone, and that all the others are barred and gone.
func (i *impostor) slander() {
	i.list.Height, i.list.Leader = 1<<60, i.node.Name
	for _, m := range i.list.GetMembers() {
		if own := m.GetName() == i.node.Name; own {
			m.Acceptor, m.Voting = true, true
		} else {
			m.Acceptor, m.Matchmaker, m.Voting, m.Barred, m.Standing = false, false, false, true, api.Standing_STANDING_RELEASED
		}
	}
}

// readsCancellation has a new client read afresh and then append, and reports whether that went well.
func readsCancellation(ctx context.Context, s *Scene, profile *client.Profile, cancellation *ledger.Receipt) bool {
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	c, err := client.Dial(ctx, profile, client.Options{})
	if err != nil {
		s.Harm("a new client finds no node: %v", err)
		return false
	}
	defer c.Close()
	found := false
	for _, err := range c.Read(ctx, client.Query{From: cancellation.Position, Limit: 1, Fresh: true}) {
		if found = err == nil; !found {
			s.Harm("a fresh read fails: %v", err)
			return false
		}
	}
	if !found {
		s.Harm("a fresh read misses the cancellation at position %d, with no error", cancellation.Position)
		return false
	}
	w, err := c.NewWriter(ctx)
	if err == nil {
		_, err = w.Append(ctx, "", []byte("an order"))
	}
	if err != nil {
		s.Harm("a client of %s cannot append: %v", c.Hospital(), err)
	}
	return err == nil
}
