package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/kestrel/internal/kept"
	"example.com/kestrel/ledger"
)

// maxUnawaited is how many blocks are covered at once if no caller waits for them. An idle packer goes on verifying heads.
const maxUnawaited = 64

// A coverer holds back what the client has verified until a second hospital has its blocks: see [Options.Covered].
// A nil one holds back nothing.
type coverer struct {
	cover *kept.Cover
	life  context.Context

	mu        sync.Mutex
	uncovered []*ledger.Header
}

func newCoverer(c *core) *coverer {
	if !c.options.Covered {
		return nil
	}
	sources := func() (sources []kept.CoverSource) {
		for _, n := range c.nodes.best(func(n *node) bool { return c.named(n) || c.nodes.following(n) }) {
			sources = append(sources, kept.CoverSource{Key: n.info.Enrolment.Key, Head: n.link().Head})
		}
		return sources
	}
	return &coverer{life: c.ctx, cover: kept.NewCover(kept.CoverConfig{
		Life: c.ctx, Lineage: c.verifier.lineage, Hospital: c.credentials.Hospital,
		Charter: c.nodes.latestCharter, Barred: c.nodes.isBarred, Sources: sources,
	})}
}

// noListings is the root of a block that lists no pack.
var noListings = ledger.NewPackTree(nil).Root().Hash

// add notes a verified commit, if it has entries or outcomes to act on.
func (c *coverer) add(commit *ledger.Commit) {
	if c == nil || !slices.ContainsFunc(commit.Proposals, func(p ledger.Proposal) bool { return p.Root != noListings }) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := commit.Proposals[len(commit.Proposals)-1].Header; !slices.ContainsFunc(c.uncovered, func(h *ledger.Header) bool { return *h == last }) {
		c.uncovered = append(c.uncovered, &last)
		if len(c.uncovered)%maxUnawaited == 0 {
			go func() { _ = c.begin()(c.life) }() // the next caller meets any error
		}
	}
}

// begin starts to have all that has been added covered, and returns the wait for that.
func (c *coverer) begin() (wait func(context.Context) error) {
	if c == nil {
		return func(context.Context) error { return nil }
	}
	c.mu.Lock()
	blocks := slices.Clone(c.uncovered)
	c.mu.Unlock()
	covered := c.cover.Begin(blocks...)
	return func(ctx context.Context) error {
		if err := covered(ctx); err != nil {
			return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.uncovered = slices.DeleteFunc(c.uncovered, func(h *ledger.Header) bool { return slices.Contains(blocks, h) })
		return nil
	}
}

// release waits until all that is held may be told to a caller. The second hospital's disk works while this one does.
func (v *verifier) release(ctx context.Context) error {
	covered := v.coverer.begin()
	if _, err := v.sync(ctx); err != nil {
		return err
	}
	return covered(ctx)
}
