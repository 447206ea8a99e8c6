package attack

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/ledger"
)

func init() {
	const revoke = "internal/consensus/state/revoke.go"
	register(Attack{
		Name:    "brick",
		Story:   "while a replacement is pending, operators revoke a majority of the acceptors that are still in office",
		Cluster: dev.Options{Acceptors: 7, Spares: 1},
		Play:    playBrick,
		WithoutFix: []plant.Edit{
			{File: revoke, Old: "(role(m) || m.IsLeaver()) &&", New: "role(m) &&"},
			{File: revoke, Old: "case r.needsWitnesses(", New: "case false && r.needsWitnesses("},
		},
	})
	register(Attack{
		Name:       "purge",
		Story:      "one operator revokes the keys of other hospitals' nodes and systems",
		Cluster:    dev.Options{Spares: 1},
		Play:       playPurge,
		WithoutFix: []plant.Edit{{File: revoke, Old: "return v.By == hospital ||", New: "return true ||"}},
	})
	register(Attack{
		Name:    "eavesdrop",
		Story:   "a node opens a read in a hospital's name, is replaced, and keeps the stream open",
		Cluster: dev.Options{Spares: 1},
		Play:    playEavesdrop,
		WithoutFix: []plant.Edit{
			{File: "internal/server/alarm.go", Old: "c.passedOn() && s.node.Status().Membership.Released(", New: "false && s.node.Status().Membership.Released("},
		},
	})
}

// operatorOf returns an operator of the hospital, which is closed with the scene.
func (s *Scene) operatorOf(ctx context.Context, hospital string) (*client.Client, error) {
	path, err := s.OperatorFor(hospital)
	if err != nil {
		return nil, err
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return nil, err
	}
	c, err := client.Dial(ctx, profile, client.Options{Timeout: HarmTimeout})
	if err == nil {
		s.Cleanup(func() { _ = c.Close() }) // nothing is in flight that matters
	}
	return c, err
}

func playBrick(ctx context.Context, s *Scene) error {
	if err := s.SwitchOff("n8"); err != nil {
		return err
	}
	pending, stop := context.WithCancel(ctx)
	defer stop()
	go func() { _, _ = s.Operator.Replace(pending, []client.Swap{{Old: "n7", New: "n8"}}, nil) }() // it cannot finish
	if !s.statusComesTo(ctx, Timeout, func(status *client.Status) bool { return status.Members[6].Standing == "leaving" }) {
		return ctx.Err()
	}
	s.Say("n7 is leaving for n8, which is down")
	for _, e := range slices.Backward(s.Operator.Enrolments()[3:7]) {
		s.Say("the operator of %s revokes %s: %v", e.Hospital, e.Name, outcome(s.revokeUnguarded(ctx, e)))
	}
	return nil
}

// revokeUnguarded has a node's own hospital revoke it through the bare API, past the checks that package client makes.
func (s *Scene) revokeUnguarded(ctx context.Context, e ledger.Enrolment) error {
	path, err := s.OperatorFor(e.Hospital)
	if err != nil {
		return err
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return err
	}
	operator, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate, Enrolment: profile.Enrolment})
	if err != nil {
		return err
	}
	node, err := s.rawAPI("n1", operator.ClientTLS(), nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	admin := api.NewAdminClient(node.caller, "https://"+node.address)
	seen, err := admin.Actions(ctx, &api.ActionsRequest{OnlyHeight: true})
	if err != nil {
		return err
	}
	request := ledger.AdminRequest{Operator: *profile.Enrolment, Seen: ledger.Height(seen.GetHeight()), Command: ledger.Revoking(e.Key)}
	reports, err := admin.Submit(ctx, &api.SubmitRequest{AdminRequest: ledger.Marshal(request.Sign(profile.Genesis.ID(), profile.Key))})
	if err != nil {
		return err
	}
	defer reports.Close() //nolint:errcheck // the stream is over
	for reports.Receive() {
		if reports.Msg().GetStage() == api.Stage_STAGE_DONE {
			break
		}
	}
	return reports.Err()
}

func outcome(err error) any {
	if err == nil {
		return "done"
	}
	return err
}

func playPurge(ctx context.Context, s *Scene) error {
	thief, err := s.operatorOf(ctx, "hospital-20")
	if err != nil {
		return err
	}
	pharmacy, err := s.Profile(bench.HospitalName(0))
	if err != nil {
		return err
	}
	keys := []ledger.Key{ledger.KeyOf(pharmacy.Key)}
	for _, e := range thief.Enrolments() {
		keys = append(keys, e.Key)
	}
	for _, key := range keys {
		_, err := thief.Revoke(ctx, key)
		s.Say("the operator of hospital-20 revokes %v: %v", key, outcome(err))
	}
	status, err := s.Operator.Status(ctx)
	if err != nil {
		return err
	}
	for _, m := range status.Members {
		if m.Barred {
			s.Harm("%s, of %s, is revoked", m.Name, m.Hospital)
		}
	}
	return nil
}

func playEavesdrop(ctx context.Context, s *Scene) error {
	const secret = "an order made after the release"
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	reader, err := s.Profile("hospital-20")
	if err != nil {
		return err
	}
	node, err := s.rawAPI("n2", rogue.Config.Credentials.ClientTLS(), reader.Certificate.Raw) // a certificate is no secret
	if err != nil {
		return err
	}
	stream, err := node.Read(ctx, &api.ReadRequest{Follow: true, Key: "patient-17"})
	if err != nil || !stream.Receive() {
		return fmt.Errorf("the read did not open: %w", errors.Join(err, stream.Err()))
	}
	defer stream.Close() //nolint:errcheck // the stream is over
	if _, err := s.Operator.Replace(ctx, []client.Swap{{Old: "n5", New: "n6"}}, nil); err != nil {
		return err
	}
	s.Say("n5 is released, with a read of patient-17 open at n2")
	pharmacy, err := s.Dial(ctx, bench.HospitalName(0), client.Options{})
	if err != nil {
		return err
	}
	writer, err := pharmacy.NewWriter(ctx)
	if err == nil {
		_, err = writer.Append(ctx, "patient-17", []byte(secret))
	}
	for err == nil && stream.Receive() {
		if entries := stream.Msg().GetEntries(); len(entries) > 0 {
			s.Harm("the released key reads %q", entries[0].GetPayload())
			return nil
		}
	}
	s.Say("the read ends: %v", stream.Err())
	return err
}
