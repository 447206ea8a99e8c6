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

// healAfter is replace_after, for the attack on self-healing.
const healAfter = time.Second

func init() {
	register(Attack{
		Name:    "takeover",
		Story:   "a replica says that it is a spare, and waits for self-healing to seat it",
		Cluster: dev.Options{Replicas: 1, ReplaceAfter: healAfter},
		Play:    playTakeover,
		WithoutFix: []plant.Edit{
			{File: "internal/consensus/state/member.go", Old: " && m.Enrolment.Seatable", New: ""},
			{File: "ledger/charter.go", Old: "if !e.Seatable {", New: "if false {"},
		},
	})
	register(Attack{
		Name:    "cling",
		Story:   "a leader goes on ordering appends, and keeps the request for its own replacement out of the log",
		Cluster: dev.Options{Spares: 1},
		Play:    playCling,
		WithoutFix: []plant.Edit{
			{File: "internal/consensus/paxos/suspect.go", Old: "return overdue && ", New: "return false && overdue && "},
		},
	})
}

func playTakeover(ctx context.Context, s *Scene) error {
	if _, err := s.Corrupt(ctx, "n6"); err != nil { // a rogue's node info never says that it is a replica
		return err
	}
	member := func(status *client.Status) client.Member {
		return status.Members[slices.IndexFunc(status.Members, func(m client.Member) bool { return m.Name == "n6" })]
	}
	if !s.statusComesTo(ctx, Timeout, func(status *client.Status) bool { return !member(status).Replica }) {
		return ctx.Err()
	}
	s.Say("the log has n6's word that it is no replica, and n5 dies")
	if err := s.SwitchOff("n5"); err != nil {
		return err
	}
	if s.statusComesTo(ctx, 5*healAfter, func(status *client.Status) bool { return slices.Contains(status.Acceptors, "n6") }) {
		s.Harm("n6 is an acceptor, though nobody gave it the right to be one")
	}
	return nil
}

func playCling(ctx context.Context, s *Scene) error {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	rogue.Play(liar.Tricks{Hear: func(_ ledger.Key, m paxos.Message) bool {
		_, request := m.(*paxos.Request)
		return !request
	}})
	if err := rogue.Lead(ctx); err != nil {
		return err
	}
	retaking, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for rogue.Lead(retaking) == nil && pause(retaking, time.Millisecond) {
			continue
		}
	}()

	s.Say("n5 leads, drops every request, and takes the lead back whenever it can; an operator asks to replace it")
	asked := time.Now()
	go func() { _, _ = s.Operator.Replace(retaking, []client.Swap{{Old: "n5", New: "n6"}}, nil) }() // the status shows the outcome
	if s.statusComesTo(ctx, HarmTimeout, func(status *client.Status) bool {
		return !slices.Contains(status.Acceptors, "n5") && !slices.Contains(status.Matchmakers, "n5")
	}) {
		s.Say("n5 has lost its seats after %.1f s", time.Since(asked).Seconds())
	} else {
		s.Harm("n5 still has its seats, %v after the request", HarmTimeout)
	}
	stop()
	rogue.Close()
	return nil
}

// statusComesTo reports whether the operator's status meets the condition within the time.
func (s *Scene) statusComesTo(ctx context.Context, within time.Duration, condition func(*client.Status) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	for pause(ctx, settleFor) {
		if status, err := s.Operator.Status(ctx); err == nil && condition(status) {
			return true
		}
	}
	return false
}

// pause reports whether ctx outlasted the time.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
