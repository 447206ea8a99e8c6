package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// savedEvidence writes what the verifier has checked to Options.Evidence.
type savedEvidence struct {
	mu       sync.Mutex
	to       io.Writer
	charters map[ledger.Hash]bool // written already
	began    ledger.Round         // of the first commit
	err      error
}

// add writes a verified commit, after any of its lineage that is new, in one write.
func (s *savedEvidence) add(lineage *ledger.Lineage, commit *ledger.Commit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.to == nil || s.err != nil {
		return
	}
	if s.charters == nil {
		s.charters = map[ledger.Hash]bool{lineage.ID(): true}
		s.began = commit.Proposals[0].Round
	}
	records := []audit.Record{{Commit: commit}}
	for hash := commit.Proposals[len(commit.Proposals)-1].Charter; !s.charters[hash]; {
		c := lineage.Charter(hash)
		if c == nil {
			break // below an anchor
		}
		records = append(records, audit.Record{Charter: c})
		s.charters[hash] = true
		hash = c.Base.Charter
		if c.Anchor != nil && !s.began.Less(c.Round) && !commit.Proposals[0].Round.Less(c.Round) {
			break // a later anchor would leave a gap in the bundle
		}
	}
	var bundle []byte
	for _, r := range slices.Backward(records) {
		bundle = audit.AppendRecord(bundle, r)
	}
	if _, err := s.to.Write(bundle); err != nil {
		s.err = fmt.Errorf("%w: %w", ErrEvidence, err)
	}
}

func (s *savedEvidence) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// close makes sure that the caller may close the writer.
func (s *savedEvidence) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.to = nil
	return s.err
}

// leastEvidenceBytes must come within each [Options.Timeout], so that a trickle is no progress.
const leastEvidenceBytes = 64 << 10

// Evidence writes to w the evidence on one node's disk, as a bundle that nothing
// has verified: see package audit. The node is a member's name or a "host:port",
// or empty for any that follows the log.
func (c *Client) Evidence(ctx context.Context, node string, w io.Writer) error {
	ctx, dog, cancel := c.watch(ctx, c.options.Timeout)
	defer cancel()
	from, err := c.linkTo(ctx, node)
	if err != nil {
		return err
	}
	call, err := from.Evidence(ctx, &api.EvidenceRequest{})
	if err == nil {
		defer call.Close() //nolint:errcheck // the stream is over
		var pending []byte
		for more := true; more; {
			more = call.Receive()
			if more {
				pending = append(pending, call.Msg().GetBundle()...)
			}
			if len(pending) == 0 || more && len(pending) < leastEvidenceBytes {
				continue
			}
			dog.rest() // time that the caller takes does not count against the node
			if _, err := w.Write(pending); err != nil {
				return err
			}
			pending = pending[:0]
			dog.feed()
		}
		err = call.Err()
	}
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ended(ctx, nil)
	case final(callError(err)):
		return callError(err)
	}
	return noting(ErrUnavailable, callError(err))
}

func (c *Client) linkTo(ctx context.Context, node string) (link, error) {
	member := c.nodes.member(node)
	if member == nil && node != "" && !strings.Contains(node, ":") { // it may be another hospital's replica
		got := pick(ctx, c.nodes, anyNode, membersWith(node))
		member = memberNamed(got.value.GetMembers(), node)
	}
	switch {
	case member != nil:
		return c.newLink(ctx, member.GetClientAddress(), node), nil
	case strings.Contains(node, ":"):
		return c.newLink(ctx, node, ""), nil
	case node != "":
		return link{}, fmt.Errorf("%w: the cluster has no member named %q", ErrInvalid, node)
	}
	best := c.pickByEnd(ctx, anyNode, false)
	if best.err != nil {
		return link{}, best.err
	}
	return best.node.link(), nil
}

func membersWith(name string) func(context.Context, *node) (*api.MembersResponse, error) {
	return func(ctx context.Context, n *node) (*api.MembersResponse, error) {
		list, err := n.link().Members(ctx, &api.MembersRequest{Brief: true, Also: name})
		return list, callError(err)
	}
}
