package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:    "old-era",
		Story:   "after a recovery, an acceptor answers another hospital's resend from the era that was given up",
		Cluster: dev.Options{Replicas: 1}, Rate: noLoad,
		Play: playOldEra,
		WithoutFix: []plant.Edit{
			{File: "internal/server/keep.go", Old: "if err := s.lineage.JudgeCommit(commit); err != nil {", New: "if err := s.lineage.CheckCommit(commit); true {"},
		},
	})
}

func playOldEra(ctx context.Context, s *Scene) error {
	lost, link, err := loseAnOrder(ctx, s)
	if err != nil {
		return err
	}
	s.Say("a recovery has given up the ward's second entry, %q at position %d", lost.Entry.Payload, lost.Position)
	ward, err := s.plainClient(sixthNode)
	if err != nil {
		return err
	}
	won, err := plainAppend(ctx, ward, "ward", 2, link, "apixaban")
	if err != nil {
		return err
	}
	// A packer has its own order in which to ask the acceptors. So each is the liar in turn, until the liar is asked.
	for turn := 0; ; turn++ {
		asked, err := resendPastLiar(ctx, s, fmt.Sprintf("n%d", 1+turn%defaultAcceptors), lost, func() {
			res, err := plainAppend(ctx, ward, "ward", 2, link, "apixaban")
			if err != nil || res.GetPosition() != won.GetPosition() {
				s.Harm("a resend of the entry at position %d is answered with %d, %v", won.GetPosition(), res.GetPosition(), err)
			}
			res, err = plainAppend(ctx, ward, "ward", 2, link, string(lost.Entry.Payload))
			if connect.CodeOf(err) != connect.CodeAlreadyExists {
				s.Harm("a resend of the entry that was given up is answered with %d, %v", res.GetPosition(), err)
			}
		})
		if asked || err != nil {
			return err
		}
	}
}

// loseAnOrder has an order acknowledged, and then recovers the log from disks that lack it. It returns the order's receipt, and the link before the order.
func loseAnOrder(ctx context.Context, s *Scene) (_ *ledger.Receipt, link string, _ error) {
	c, err := s.Dial(ctx, sixthHospital, client.Options{})
	if err != nil {
		return nil, "", err
	}
	ward, err := s.plainClient(sixthNode)
	if err != nil {
		return nil, "", err
	}
	first, err := plainAppend(ctx, ward, "ward", 1, "", "paracetamol")
	if err != nil {
		return nil, "", err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, "", err
	}
	// The round must not change, because a node takes no charter of a round that is over.
	survivors := []string{"n4", sixthNode}
	if status.Leader == "n4" {
		survivors[0] = "n3"
	}
	for _, name := range survivors {
		if err := awaitCaughtUp(ctx, s, name); err != nil {
			return nil, "", err
		}
	}
	if err := errors.Join(s.Stop(survivors[0]), s.Stop(survivors[1])); err != nil {
		return nil, "", err
	}
	w, err := c.ResumeWriter("ward", 2)
	if err != nil {
		return nil, "", err
	}
	lost, err := w.Append(ctx, "patient 7", []byte("warfarin"))
	if err = errors.Join(err, c.Close()); err != nil {
		return nil, "", err
	}
	return lost, first.GetLink(), recoverFrom(ctx, s, survivors)
}

// awaitCaughtUp returns once a node has every entry that has been acknowledged.
func awaitCaughtUp(ctx context.Context, s *Scene, node string) error {
	c, err := s.plainClient(node)
	if err == nil {
		_, err = c.ReadPage(ctx, &api.ReadRequest{Fresh: true})
	}
	return err
}

// recoverFrom erases every disk but the survivors', and begins a new era.
func recoverFrom(ctx context.Context, s *Scene, survivors []string) error {
	_ = s.Operator.Close() // it would end with the era
	nodes, err := s.Nodes()
	err = errors.Join(err, s.Down())
	for _, node := range nodes {
		if !slices.Contains(survivors, node.Name) {
			err = errors.Join(err, os.RemoveAll(node.DataDir))
		}
	}
	if err != nil {
		return err
	}
	if _, err := s.Restore(ctx, setup.Restoration{GiveUp: 10 * time.Minute, GiveUpPending: true}); err != nil {
		return err
	}
	var starts errgroup.Group
	for _, node := range nodes {
		starts.Go(func() error { return s.Start(ctx, node.Name) })
	}
	if err := errors.Join(starts.Wait(), s.WaitHealthy(ctx)); err != nil {
		return err
	}
	profile, err := client.LoadProfile(s.ProfilePath())
	if err != nil {
		return err
	}
	operator, err := client.Dial(ctx, profile, client.Options{})
	if err == nil {
		s.Operator = operator
	}
	return err
}

// resendPastLiar runs resend while a liar has an acceptor's place, and answers every trace with the lost receipt.
// It reports whether the liar was asked.
func resendPastLiar(ctx context.Context, s *Scene, name string, lost *ledger.Receipt, resend func()) (bool, error) {
	node, err := s.Node(name)
	if err != nil {
		return false, err
	}
	stolen, err := config.Load(node.Config)
	if err = errors.Join(err, s.Stop(name)); err != nil {
		return false, err
	}
	var asked atomic.Bool
	home := &falseHome{trace: func(req *api.TraceRequest) *api.TraceResponse {
		asked.Store(true)
		answer := packer.Answer{Listed: &packer.Listed{Commit: &lost.Commit, Pack: lost.Pack}, PackIndex: lost.Index, Path: lost.Path}
		res := &api.TraceResponse{Acknowledgements: packer.Acknowledgements([]packer.Answer{answer})}
		if encoded := ledger.Marshal(&lost.Entry); ledger.Hash(req.Entries[0].Leaf) != ledger.LeafHash(encoded) {
			res.Others = map[uint64][]byte{0: encoded}
		}
		return res
	}}
	stop, err := home.serve(ctx, s, stolen)
	if err != nil {
		return false, err
	}
	if err := awaitTrue(ctx, "the packer has reached the liar", func() bool { return home.beats.Load() > 1 }); err != nil {
		return false, err
	}
	resend()
	stop()
	s.Say("with %s as the liar, it is asked: %v", name, asked.Load())
	return asked.Load(), errors.Join(s.Start(ctx, name), s.WaitHealthy(ctx))
}
