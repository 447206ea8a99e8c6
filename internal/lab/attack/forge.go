package attack

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:  "forge",
		Story: "a member writes an order as another hospital, in that hospital's real writer's sequence",
		Play:  playForge,
		WithoutFix: []plant.Edit{
			{File: "ledger/pack.go", Old: "return verify(h.Signer.Key, h.message(l.id), h.Signature)", New: "return nil"},
		},
	})
}

func playForge(ctx context.Context, s *Scene) error {
	rogue, err := s.Corrupt(ctx, "n5")
	if err != nil {
		return err
	}
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	attacker := rogue.Config.Credentials
	if err := v.passOnForgery(ctx, attacker); err != nil {
		return err
	}
	altered := *attacker.Enrolment
	altered.Hospital = v.forgery.Origin
	home, err := s.rawAPI("n2", attacker.ClientTLS(), nil)
	if err != nil {
		return err
	}
	signers := []ledger.Enrolment{*attacker.Enrolment, altered, v.order.Pack.Signer}
	for _, signer := range signers {
		p, err := v.forge(attacker, signer)
		if err != nil {
			return err
		}
		s.Say("n5 signs a pack as %s of %s, and n2 answers: %v", signer.Name, signer.Hospital, sendPack(ctx, home, p))
	}
	s.Say("n5 is itself the home of such packs, and then the leader")
	for _, leads := range []bool{false, true} {
		if leads {
			if err := rogue.Lead(ctx); err != nil {
				return err
			}
		}
		for _, signer := range slices.Backward(signers) {
			p, err := v.forge(attacker, signer)
			if err != nil {
				return err
			}
			rogue.Do(func(core *paxos.Core) { core.Submit(p, mempool.Everything) })
		}
		time.Sleep(forgeryTime)
	}
	rogue.Close() // a leader whose blocks are refused stalls the log until it is gone
	v.check(ctx)
	return nil
}

// passOnForgery asks the victim's own node to sign the forgery. A certificate is no secret.
func (v *victim) passOnForgery(ctx context.Context, attacker *enrol.Credentials) error {
	profile, err := v.scene.Profile(v.forgery.Origin)
	if err != nil {
		return err
	}
	own, err := v.scene.rawAPI("n1", attacker.ClientTLS(), profile.Certificate.Raw)
	if err != nil {
		return err
	}
	_, err = own.Append(ctx, &api.AppendRequest{Writer: v.forgery.Writer, Sequence: v.forgery.Sequence, Key: v.forgery.Key, Payload: v.forgery.Payload})
	v.scene.Say("n5 passes on an append with the victim's certificate, and n1 answers: %v", err)
	return nil
}
