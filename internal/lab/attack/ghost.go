package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	keepsNothing := plant.Edit{File: "client/verify.go", Old: "v.kept.Add(v.lineage, commit)", New: "error(nil)"}
	tellsNoOne := plant.Edit{File: "internal/node/loop.go", Old: "if len(effects.Proofs) > 0 {", New: "if false {"}
	votesTwice := plant.Edit{File: "internal/consensus/safety/signer.go", Old: "case block.Round == s.voted.Round && block != s.line:", New: "case false:"}
	register(Attack{
		Name:       "ghost-double",
		Story:      "a leader has a bare majority certify a block, shows it to one reader, and puts another in its place",
		Lockstep:   true,
		Play:       ghostStory{voters: 2, query: client.Query{Limit: 1}}.play,
		WithoutFix: []plant.Edit{keepsNothing, tellsNoOne},
	})
	register(Attack{
		Name:       "ghost-unanimous",
		Story:      "a leader has every acceptor certify a block, shows it to a filtered reader, and goes on along another branch",
		Lockstep:   true,
		Play:       ghostStory{voters: 4, query: client.Query{Limit: 1, Origin: ghostHospital}}.play,
		WithoutFix: []plant.Edit{keepsNothing, tellsNoOne, votesTwice},
	})
	register(Attack{
		Name:       "ghost-hidden",
		Story:      "a leader shows a certified block to a reader that then exits, and hides its own vote in an election, so no honest node sees a lie",
		Lockstep:   true,
		Play:       ghostStory{voters: 2, query: client.Query{Limit: 1}, hides: true}.play,
		WithoutFix: []plant.Edit{keepsNothing},
	})
}

// A ghostStory shows a default client an order that the log then goes on without.
type ghostStory struct {
	voters int // honest ones
	query  client.Query
	hides  bool // by an election, and only after the reader has gone
}

func (story ghostStory) play(ctx context.Context, s *Scene) error {
	profile, err := s.Profile(ghostHospital)
	if err != nil {
		return err
	}
	h, err := newHaunting(ctx, s, story.voters)
	if err != nil {
		return err
	}
	i, err := newImpostor(ctx, s, h.Config)
	if err != nil {
		return err
	}
	if i.span, err = h.certifyGhost(ctx); err != nil {
		return err
	}
	i.head, story.query.From = new(i.span.Commit(0)), i.span.Blocks[0].First
	if err := i.serve(ctx, s, ghostHospital); err != nil {
		return err
	}
	reader, err := showGhost(ctx, profile, story.query)
	if err != nil {
		return err
	}
	defer reader.Close()
	s.Say("a default reader of %s is given %q at position %d", ghostHospital, forgedOrder, story.query.From)
	if story.hides {
		_ = reader.Close() // what matters is what it has left on its disk
		err = h.hide(ctx, nil)
	} else {
		err = errors.Join(h.goOn(ctx), h.partVoters(false))
		h.clocks.end()
	}
	if err != nil {
		return err
	}
	forked, err := logLacksGhost(ctx, s, story.query.From)
	if err != nil {
		return err
	}
	s.Say("the log has forked: %v; the reader ends with: %v", forked, reader.Close())
	if forked {
		s.Forker, s.ExpectHalt = h.Config.Name, !story.hides
	}
	return s.keepFolder(profile.KeptDir)
}

// showGhost returns a client that has read the ghost. A client uses its own hospital's node first, unless that is slow.
func showGhost(ctx context.Context, profile *client.Profile, query client.Query) (*client.Client, error) {
	for {
		c, err := client.Dial(ctx, profile, client.Options{Timeout: time.Second})
		if client.Retryable(err) && ctx.Err() == nil {
			continue
		} else if err != nil {
			return nil, err
		}
		for e, err := range c.Read(ctx, query) {
			if err == nil && string(e.Payload) == forgedOrder {
				return c, nil
			}
		}
		_ = c.Close() // it was not fooled
	}
}

// logLacksGhost reads an honest node's entry at the ghost's position. The node may have halted already.
func logLacksGhost(ctx context.Context, s *Scene, position ledger.Position) (bool, error) {
	c, err := s.Dial(ctx, "hospital-01", client.Options{Node: "n1"})
	if err != nil {
		return false, err
	}
	for e, err := range c.Read(ctx, client.Query{From: position, Limit: 1, Follow: true}) {
		if errors.Is(err, client.ErrForked) {
			return true, nil
		}
		return string(e.Payload) != forgedOrder, err
	}
	return false, fmt.Errorf("position %d was not read", position)
}

// keepFolder gives the final audit what a client or a node has kept.
func (s *Scene) keepFolder(dir string) error { return readFolder(dir, s.Keep) }

// readFolder reads the bundles in a folder, and in the folders just below it.
func readFolder(dir string, each func(audit.Record)) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+audit.BundleSuffix))
	below, _ := filepath.Glob(filepath.Join(dir, "*", "*"+audit.BundleSuffix)) // the same error, if any
	for _, path := range append(paths, below...) {
		file, failed := os.Open(path)
		if failed != nil {
			return failed
		}
		_, failed = audit.ReadBundle(file, each)
		err = errors.Join(err, failed, file.Close())
	}
	return err
}
