package attack

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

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
		Story:    "a leader shows another hospital's honest replica a cancellation in a block that the log then goes on without",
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

// A ghostAckStory tries to give a caller that keeps nothing a receipt from a ghost, through its own hospital's honest node.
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
	if err := s.offerGhost(ctx, h, home, node, ward, first.GetLink()); err != nil {
		return err
	}
	s.Say("%s has been shown the cancellation's block", sixthNode)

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

// offerGhost stops the log, and lists a cancellation in a block that only two honest acceptors have seen.
func (s *Scene) offerGhost(ctx context.Context, h *haunting, home *falseHome, node dev.Node, ward api.LogClient, link string) error {
	if err := h.freeze(ctx); err != nil {
		return err
	}
	calling, hangUp := context.WithCancel(ctx)
	defer hangUp()
	fooled := make(chan bool, 1)
	go func() {
		_, err := plainAppend(calling, ward, "ward", 2, link, cancellingOrder)
		fooled <- err == nil
	}()
	cancellation, err := h.awaitOffer(ctx, cancellingOrder)
	if err != nil {
		return err
	}
	parent := h.Status().Committed
	b, err := h.makeBlock(parent.Round, parent.Charter, cancellation)
	if err != nil {
		return err
	}
	span, err := h.certify(ctx, b)
	if err != nil {
		return err
	}
	home.listed.Store(&api.Listed{Commit: ledger.Marshal(new(span.Commit(0))), Placements: [][]byte{ledger.Marshal(ledger.NewPackTree(b.Packs).Place(0))}})
	defer home.listed.Store(nil) // so that the node has only what it kept
	s.wantWithheld(ctx, node, b.Tip(), hangUp, fooled)
	return nil
}

// wantWithheld requires that a node saves a ghost that it is shown, and does not answer its plain caller from it. No other disk has its certificate.
func (s *Scene) wantWithheld(ctx context.Context, node dev.Node, ghost ledger.Tip, hangUp func(), fooled <-chan bool) {
	s.awaitSaved(ctx, node, ghost)
	pause(ctx, time.Second) // an answer would follow the sync at once
	hangUp()
	if <-fooled {
		s.Harm("%s has answered a caller that keeps nothing from a block of which it alone has the evidence", node.Name)
	}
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
