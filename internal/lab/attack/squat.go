package attack

import (
	"context"
	"errors"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:  "squat",
		Story: "a kiosk uses the next sequence number of its own hospital's pharmacy, to write as the pharmacy and stop its writer",
		Play:  playSquat,
		WithoutFix: []plant.Edit{
			{File: "ledger/pack.go", Old: " && (h.Signer.Role == RoleNode || e.System == h.Signer.Name)", New: ""},
		},
	})
}

func playSquat(ctx context.Context, s *Scene) error {
	v, err := newVictim(ctx, s)
	if err != nil {
		return err
	}
	path, err := s.SystemProfileFor(v.forgery.Origin, "kiosk")
	if err != nil {
		return err
	}
	profile, err := client.LoadProfile(path)
	if err != nil {
		return err
	}
	kiosk, err := enrol.NewCredentials(profile.Key, enrol.Grant{Root: profile.Root, Certificate: profile.Certificate})
	if err != nil {
		return err
	}
	own, err := s.rawAPI("n1", kiosk.ClientTLS(), nil)
	if err != nil {
		return err
	}
	var last *api.AppendResponse
	for sequence := range uint64(2) {
		last, err = own.Append(ctx, &api.AppendRequest{Writer: v.forgery.Writer, Sequence: 1 + sequence, Link: last.GetLink(), Payload: v.forgery.Payload})
		if err != nil {
			s.Say("the kiosk's entry %d under the pharmacy's writer id ends in: %v", 1+sequence, err)
		}
	}
	s.Say("the kiosk streams an entry that names the pharmacy, and n1 answers: %v", streamEntry(ctx, own, &v.forgery))
	altered := *kiosk.Signer()
	altered.Name = v.forgery.System
	for _, signer := range []ledger.Enrolment{altered, *kiosk.Signer()} {
		p, err := v.forge(kiosk, signer)
		if err != nil {
			return err
		}
		s.Say("the kiosk signs a pack of it as %s, and n1 answers: %v", signer.Name, sendPack(ctx, own, p))
	}
	v.check(ctx)
	return nil
}

// streamEntry returns the node's refusal, or nil.
func streamEntry(ctx context.Context, node api.LogClient, e *ledger.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	stream, err := node.AppendStream(ctx)
	if err != nil {
		return err
	}
	defer stream.CloseResponse() //nolint:errcheck // the stream is over
	err = errors.Join(stream.Send(&api.AppendStreamRequest{Entries: [][]byte{ledger.Marshal(e)}}), stream.CloseRequest())
	for res := new(api.AppendStreamResponse); err == nil && len(res.GetAcknowledgements()) == 0; {
		if res, err = stream.Receive(); len(res.GetRefusals()) > 0 {
			return errors.New(res.GetRefusals()[0].GetFailure().GetMessage())
		}
	}
	return err
}
