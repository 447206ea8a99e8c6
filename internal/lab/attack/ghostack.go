package attack

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

// The sixth node is no acceptor, and is this hospital's own.
const sixthNode, sixthHospital = "n6", "hospital-06"

const cancellingOrder, laterOrder = "cancel the warfarin", "paracetamol 1 g"

func init() {
	keepsNothing := plant.Edit{File: "internal/server/keep.go", Old: "return s.kept.Add(s.lineage, new(*commit))", New: "return nil"}
	savesNothing := plant.Edit{File: "internal/server/parts.go", Old: "kept.Open(commits.kept, config.KeptDir,", New: `kept.Open(commits.kept, "",`}
	register(Attack{
		Name:     "ghost-ack",
		Story:    "a leader has another hospital's honest replica acknowledge a cancellation from a block that the log then goes on without",
		Lockstep: true,
		Cluster:  dev.Options{Replicas: 1}, Rate: noLoad,
		Play:       ghostAckStory{}.play,
		WithoutFix: []plant.Edit{keepsNothing},
	})
	register(Attack{
		Name:       "ghost-gateway",
		Story:      "ghost-ack, against a node that holds no log, and that is killed before the log goes on",
		Lockstep:   true,
		Rate:       noLoad,
		Play:       ghostAckStory{gateway: true}.play,
		WithoutFix: []plant.Edit{savesNothing},
	})
}

// A ghostAckStory gives a caller that keeps nothing a receipt from a ghost, through its own hospital's honest node.
type ghostAckStory struct{ gateway bool }

func (story ghostAckStory) play(ctx context.Context, s *Scene) error {
	if story.gateway {
		if _, err := s.AddGateway(ctx); err != nil {
			return err
		}
	}
	node, err := s.Node(sixthNode)
	if err != nil {
		return err
	}
	ward, err := s.plainClient(sixthNode)
	if err != nil {
		return err
	}
	h, err := newHaunting(ctx, s, 2)
	if err != nil {
		return err
	}
	home := new(falseHome)
	if _, err := home.serve(ctx, s, h.Config); err != nil {
		return err
	}
	first, err := plainAppend(ctx, ward, "ward", 1, "", "warfarin 5 mg")
	if err != nil {
		return err
	}
	ghost, position, err := acknowledgeGhost(ctx, h, home, ward, first.GetLink())
	if err != nil {
		return err
	}
	s.Say("%s acknowledges the cancellation at position %d", sixthNode, position)

	// The log lists a later pack of the same node in the ghost's place, so the cancellation's pack expires.
	later, cancel := context.WithCancel(ctx)
	defer cancel()
	go plainAppend(later, ward, "pharmacy", 1, "", laterOrder) //nolint:errcheck // the node may halt first
	next, err := h.awaitOffer(ctx, laterOrder)
	if err != nil {
		return err
	}
	cancel()
	if story.gateway {
		s.awaitSaved(ctx, node, ghost)
		err = s.Kill(sixthNode)
	}
	if err == nil {
		err = h.hide(ctx, next)
	}
	if err == nil && story.gateway {
		err = s.Start(ctx, sixthNode)
	}
	if err != nil {
		return err
	}
	return s.wantConviction(ctx, h.Config.Name, node)
}

// wantConviction requires that the cluster finds the liar's fork, and gives the final audit what the node that was shown the ghost has kept.
func (s *Scene) wantConviction(ctx context.Context, liar string, shown dev.Node) error {
	s.Forker = liar
	s.ExpectHalt = true
	if !s.awaitConviction(ctx, liar) {
		s.Harm("the log has gone on without a block that %s passed on, and the cluster knows of no fork", shown.Name)
	}
	err := errors.Join(s.SwitchOff(shown.Name), s.keepFolder(filepath.Join(shown.DataDir, kept.NodeFolder)))
	return errors.Join(err, s.keepFolder(filepath.Join(shown.DataDir, forkdetector.Folder)))
}

// acknowledgeGhost stops the log, and answers a cancellation from a block that only two honest acceptors have seen.
func acknowledgeGhost(ctx context.Context, h *haunting, home *falseHome, ward api.LogClient, link string) (ghost ledger.Tip, position uint64, _ error) {
	if err := h.freeze(ctx); err != nil {
		return ghost, 0, err
	}
	answered := make(chan error, 1)
	var res *api.AppendResponse
	go func() {
		var err error
		res, err = plainAppend(ctx, ward, "ward", 2, link, cancellingOrder)
		answered <- err
	}()
	cancellation, err := h.awaitOffer(ctx, cancellingOrder)
	if err != nil {
		return ghost, 0, err
	}
	parent := h.Status().Committed
	b, err := h.makeBlock(parent.Round, parent.Charter, cancellation)
	if err != nil {
		return ghost, 0, err
	}
	span, err := h.certify(ctx, b)
	if err != nil {
		return ghost, 0, err
	}
	home.listed.Store(&api.Listed{Commit: ledger.Marshal(new(span.Commit(0))), Placements: [][]byte{ledger.Marshal(ledger.NewPackTree(b.Packs).Place(0))}})
	defer home.listed.Store(nil) // so that the node has only what it kept
	if err := <-answered; err != nil {
		return ghost, 0, fmt.Errorf("the cancellation was not acknowledged: %w", err)
	}
	return b.Tip(), res.GetPosition(), nil
}

// awaitSaved waits for a node to write a commit, which it does soon after it has passed that on.
func (s *Scene) awaitSaved(ctx context.Context, node dev.Node, block ledger.Tip) {
	ctx, cancel := context.WithTimeout(ctx, HarmTimeout)
	defer cancel()
	err := awaitTrue(ctx, node.Name+" has saved the commit", func() (saved bool) {
		_ = readFolder(filepath.Join(node.DataDir, kept.NodeFolder), func(r audit.Record) { // the node may be replacing its file
			saved = saved || r.Commit != nil && r.Commit.Certificate.Tip == block
		})
		return saved
	})
	if err != nil {
		s.Harm("%v", err)
	}
}

// awaitConviction reports whether an acceptor comes to have proof of a fork, and of who caused it.
func (s *Scene) awaitConviction(ctx context.Context, liar string) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*HarmTimeout)
	defer cancel()
	c, err := s.Dial(ctx, "hospital-01", client.Options{Node: "n1"})
	if err != nil {
		return false
	}
	err = awaitTrue(ctx, "the liar is convicted", func() bool {
		status, _ := c.Status(ctx)
		return status != nil && status.Fork && slices.Contains(status.Convicted, liar)
	})
	return err == nil
}
