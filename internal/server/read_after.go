package server

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/ledger"
)

// A recovery may give the positions that a reader has had to other entries. So each page names the last block that it covers,
// and the next call sends that name back. A node goes on only if the block is on its own chain.

var errAbandoned = errors.New("the log no longer has the block in after_block, so entries that you have read may be lost: " +
	"go on from the next and last_block of an earlier page, or else from position 0 with no after_block")

// A blockName is a page's last_block. The height says where to look for the hash, and the era whether a node can know of the block.
type blockName struct {
	era    uint64
	height ledger.Height
	hash   ledger.Hash
}

func nameOf(h *ledger.Header) blockName {
	return blockName{h.Round.Generation.Era(), h.Height, h.Hash()}
}

func (n blockName) String() string {
	return fmt.Sprintf("%d:%d:%s", n.era, n.height, hex.EncodeToString(n.hash[:]))
}

func parseBlockName(text string) (n blockName, _ error) {
	var hash []byte
	_, err := fmt.Sscanf(text, "%d:%d:%x", &n.era, &n.height, &hash)
	copy(n.hash[:], hash)
	if err != nil || n.height == 0 || n.String() != text {
		return n, invalid("after_block: give the last_block of a page, unchanged")
	}
	return n, nil
}

// checkAfter requires that the block which a read goes on from is on this node's chain.
// It refuses only on proof. If this node cannot tell yet, the error says to ask again.
func (s *readServer) checkAfter(ctx context.Context, req *api.ReadRequest) error {
	if req.AfterBlock == "" {
		return nil
	}
	after, err := parseBlockName(req.AfterBlock)
	if err != nil {
		return err
	}
	// The reader may have come from a node that had more. Only a fresh head can show that the log ends below the block.
	head, err := s.freshness.head(ctx, after.height > s.holder.Head().Height)
	if err != nil {
		return err
	}
	if era := head.Round.Generation.Era(); era < after.era {
		return fmt.Errorf("after_block is of era %d, and this node is still in era %d: ask another node", after.era, era)
	}
	if after.height <= head.Height {
		own, err := s.blockAt(ctx, after.height, ledger.Position(req.From))
		if err != nil || nameOf(own) == after {
			return err
		}
	}
	return cmp.Or(s.activity.checkBranch(ctx), errAbandoned)
}

// blockAt returns the header of a block on this node's chain, for a read from the given position.
func (s *readServer) blockAt(ctx context.Context, height ledger.Height, from ledger.Position) (*ledger.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	header, err := s.blocks.Header(ctx, height)
	if gone, ok := errors.AsType[*history.GoneError](err); ok && gone.First <= from { // what the reader wants is not gone
		return nil, fmt.Errorf("this node has no header of block %d to check after_block by: ask another node", height)
	}
	return header, err
}

// lastBlock names the first of a page's blocks that reaches the page's end. Later ones may be lost with no harm to the reader.
// If the page covers no position, the reader's last block is still the given one.
func lastBlock(page *api.ReadResponse, blocks []ledger.Proposal, before string) string {
	at := slices.IndexFunc(blocks, func(p ledger.Proposal) bool { return uint64(p.End()) >= page.Next })
	if at < 0 || page.From == page.Next {
		return before
	}
	return nameOf(&blocks[at].Header).String()
}

// startBlock returns the last_block of a read that has covered nothing yet. A reader that
// begins at the end of the log gets the head, or it would miss the entries of an era that begins below that.
func (s *readServer) startBlock(req *api.ReadRequest, at ledger.Position) string {
	if head := s.holder.Head(); req.AfterBlock == "" && at > 0 && at == head.End() {
		return nameOf(&head.Header).String()
	}
	return req.AfterBlock
}

// namePassedBlock sets the last_block of a page that a node with no log passes on, by the page's own commit if it has one.
func namePassedBlock(req *api.ReadRequest, page *api.ReadResponse) error {
	switch encoded := page.GetSelection().GetCommit(); {
	case page.LastBlock == "" && req.AfterBlock != "":
		return errors.New("it does not check after_block: upgrade it")
	case page.LastBlock == "": // it could not check one either
	case page.From == page.Next:
		page.LastBlock = cmp.Or(req.AfterBlock, page.LastBlock)
	case len(encoded) > 0:
		var commit ledger.Commit
		if err := ledger.Unmarshal(encoded, &commit); err != nil {
			return err
		}
		page.LastBlock = lastBlock(page, commit.Proposals, page.LastBlock)
	}
	return nil
}

// keptEra returns the latest era of which this node has verified a block.
func (s *commitKeeper) keptEra() uint64 {
	if highest := s.kept.Highest(); highest != nil {
		return audit.Era(highest)
	}
	return 0
}

// bearOutAfter requires a second hospital's word that a read's block is on the chain, if there has been a recovery since that block.
// Within an era, a node with no log finds a second branch among the commits that it keeps.
func (s *commitKeeper) bearOutAfter(ctx context.Context, first *acceptor, req *api.ReadRequest) error {
	after, err := parseBlockName(req.AfterBlock)
	if req.AfterBlock == "" || err == nil && after.era >= s.keptEra() || s.upstream.believedAlone(ctx, first) {
		return nil
	}
	probe := &api.ReadRequest{From: req.From, Limit: 1, AfterBlock: req.AfterBlock}
	read := func(ctx context.Context, a *acceptor) (*api.ReadResponse, error) { return a.ReadPage(ctx, probe) }
	for second := range opinions(ctx, s.upstream.besides(first), upstreamTimeout, logTimeout, read) {
		if second.Err == nil && second.Value.LastBlock != "" && differ(first, second.From) {
			return nil
		} else if api.FailureOf(second.Err).GetReason() == api.Reason_REASON_ABANDONED {
			break
		}
	}
	return errUnconfirmed
}
