package server

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// A caller that keeps no commits is answered only up to a block that is on this node's disk and a second hospital's: see [kept.Cover].
// That is each unary append, and each read or lookup in plain entries. Streams of entries, packs, spans and selections never wait for it.

// syncedHeadTimeout is how long a node waits for its own disk to have a block, when it is asked for a cover.
const syncedHeadTimeout = 500 * time.Millisecond

// A coverer holds answers back until their blocks are covered.
type coverer struct {
	*host
	*kept.Cover
	hurrier Hurrier // may be nil

	mu      sync.Mutex
	era     uint64
	through ledger.Height // the most that ownThrough has found in that era
}

func newCoverer(host *host, hurrier Hurrier) *coverer {
	s := &coverer{host: host, hurrier: hurrier}
	s.Cover = kept.NewCover(kept.CoverConfig{
		Life: host.ownCall(host.upstream.open), Lineage: host.lineage, Hospital: host.credentials.Hospital,
		Charter: host.latestCharter, Barred: host.upstream.barred, Sources: s.sources,
	})
	return s
}

// sources lists the other hospitals' acceptors, nearest first. A node that is relayed to may also go by way of its own hospital's.
func (s *coverer) sources() (sources []kept.CoverSource) {
	all, rank := s.node.Acceptors(), s.upstream.rank()
	var nearest []ledger.Key
	if s.hurrier != nil && !s.gatewayOnly && s.relayed() {
		nearest = s.hurrier.Nearest()
	}
	ours := s.ownHospitalsAcceptors()
	var contacts []follow.Contact
	for left := range all {
		if c := dealt(all, rank, left); c.ClientAddress != "" && !s.upstream.barred(c.Key) && (s.relayed() || !slices.Contains(ours, c.Key)) {
			contacts = append(contacts, c)
		}
	}
	place := func(c follow.Contact) int {
		if slices.Contains(ours, c.Key) {
			return len(nearest) + 1
		} else if i := slices.Index(nearest, c.Key); i >= 0 {
			return i
		}
		return len(nearest)
	}
	slices.SortStableFunc(contacts, func(a, b follow.Contact) int { return cmp.Compare(place(a), place(b)) })
	for _, c := range contacts {
		sources = append(sources, kept.CoverSource{Key: c.Key, Head: func(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
			return s.upstream.reach(c).Head(ctx, req) // in the node's own name, or that of the caller whose call it passes on
		}})
	}
	return sources
}

func (s *coverer) ownHospitalsAcceptors() (keys []ledger.Key) {
	for _, e := range s.seatedEnrolments() {
		if e.Hospital == s.credentials.Hospital {
			keys = append(keys, e.Key)
		}
	}
	return append(keys, s.credentials.Key)
}

// ownThrough returns the height through which this node's own chain is known to be covered. It makes no call.
// It never goes back, though gossip keeps only the latest heads, and those stop counting when their hospital comes to lead.
func (s *coverer) ownThrough(wanted ledger.Height) ledger.Height {
	era := s.holder.Head().Round.Generation.Era()
	shown := s.shownThrough(wanted)
	s.mu.Lock()
	defer s.mu.Unlock()
	if era != s.era {
		s.era, s.through = era, 0
	}
	s.through = max(s.through, shown)
	return s.through
}

// shownThrough is ownThrough by the heads that the node holds now.
func (s *coverer) shownThrough(wanted ledger.Height) (through ledger.Height) {
	if highest := s.Highest(); highest.Height > 0 && s.forkDetector.Holds(&highest) {
		through = highest.Height
	}
	if through >= wanted {
		return through
	}
	for _, head := range s.forkDetector.Gossiped() {
		if s.Counts(head) {
			through = max(through, head.Tip.Height)
		}
	}
	return through
}

// beginOwn is [kept.Cover.Begin] for a block of this node's own chain.
func (s *coverer) beginOwn(block *ledger.Header) (wait func(context.Context) error) {
	if s.ownThrough(block.Height) >= block.Height {
		return s.Begin()
	}
	return s.Begin(block)
}

// awaitOwn precedes an answer that has entries of the node's own chain, and no proof. It syncs this disk while another hospital syncs its.
func (s *coverer) awaitOwn(ctx context.Context, block *ledger.Header) error {
	covered := s.beginOwn(block)
	if err := s.awaitCertificate(ctx, block.Height); err != nil {
		return err
	}
	return covered(ctx)
}

// awaitOwnAt is awaitOwn for an answer that comes from the index, and has read no block.
func (s *coverer) awaitOwnAt(ctx context.Context, height ledger.Height) error {
	if s.ownThrough(height) >= height {
		return s.awaitCertificate(ctx, height)
	}
	return s.awaitOwn(ctx, &s.holder.Head().Header) // the block's own header may be only in the archive
}

// awaitPage is awaitOwn for the blocks of a page from a position on, and returns how many of them may be given.
// A node that is cut off still gives all that is covered.
func (s *coverer) awaitPage(ctx context.Context, blocks []*ledger.Block, from, stop ledger.Position) (int, error) {
	last := len(blocks) - 1
	for last >= 0 && (blocks[last].Count == 0 || blocks[last].First >= stop) {
		last--
	}
	if last < 0 {
		return len(blocks), s.awaitCertificate(ctx, blocks[len(blocks)-1].Height)
	}
	covered := s.beginOwn(&blocks[last].Header)
	if err := s.awaitCertificate(ctx, blocks[len(blocks)-1].Height); err != nil {
		return 0, err
	}
	soon, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	if covered(soon) == nil {
		return len(blocks), nil
	}
	through := s.ownThrough(blocks[last].Height)
	count := slices.IndexFunc(blocks, func(b *ledger.Block) bool { return b.Height > through })
	if count > 0 && blocks[count-1].End() > from {
		return count, nil
	} else if count < 0 {
		return len(blocks), nil
	}
	return len(blocks), covered(ctx)
}

// endShortOf returns the end of the covered blocks, if the block at a height is beyond them and is not covered soon.
// The result is 0 if the caller is to wait for that block as usual.
func (s *coverer) endShortOf(ctx context.Context, height ledger.Height) ledger.Position {
	if through := s.ownThrough(height); through == 0 || through >= height {
		return 0
	}
	soon, cancel := context.WithTimeout(ctx, upstreamTimeout)
	defer cancel()
	if block, err := s.blocks.Header(soon, height); err != nil || s.Begin(block)(soon) == nil {
		return 0
	}
	through := s.ownThrough(height)
	last, err := s.blocks.Header(ctx, through)
	if err != nil || through >= height {
		return 0
	}
	return last.End()
}

// awaitOthers is for commits that the node has from another, and has kept.
func (s *coverer) awaitOthers(ctx context.Context, commits ...*ledger.Commit) error {
	var blocks []*ledger.Header
	for _, c := range commits {
		block := lastOf(c)
		if len(s.Lacking(block)) > 0 && (s.gatewayOnly || s.ownThrough(block.Height) < block.Height || !s.forkDetector.Holds(block)) {
			blocks = append(blocks, block)
		}
	}
	return s.Begin(blocks...)(ctx)
}

// awaitAnswers precedes the outcomes of a unary append, unless the caller says that it syncs each commit itself.
func (s *coverer) awaitAnswers(ctx context.Context, answers []packer.Answer) error {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && call.RequestHeader().Get(api.SyncsHeader) == "1" {
		return nil
	}
	var commits []*ledger.Commit
	for i := range answers {
		if a := &answers[i]; a.Err == nil && !slices.Contains(commits, a.Listed.Commit) {
			commits = append(commits, a.Listed.Commit)
		}
	}
	return s.awaitOthers(ctx, commits...)
}

// awaitDecoded precedes plain entries that the node has decoded from an acceptor's response.
func (s *coverer) awaitDecoded(ctx context.Context, selections ...*api.Selection) error {
	selections = slices.DeleteFunc(slices.Clone(selections), func(s *api.Selection) bool { return len(s.GetPacks()) == 0 })
	commits, err := commitsIn(&api.LookupResponse{Selections: selections})
	if err != nil {
		return err
	}
	return s.awaitOthers(ctx, commits...)
}

// fetchesFor reports whether a call for a cover is one for this node to pass on. Its own head is of no use to its own hospital.
func (s *coverer) fetchesFor(ctx context.Context, req *api.HeadRequest) bool {
	c := callOf(ctx)
	return req.Confirm == api.Confirm_CONFIRM_ELSEWHERE && !isFresh(req) && len(req.Seen) > 0 && !c.passedOn() && c.caller.Hospital == s.credentials.Hospital
}

// fetch answers such a call with another hospital's signed head.
func (s *coverer) fetch(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	seen, err := decodeSeen(req.Seen)
	if err != nil {
		return nil, err
	}
	var blocks []*ledger.Header
	for i := range seen {
		blocks = append(blocks, &seen[i])
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	res, err := s.Relay(ctx, blocks)
	return res, wire(err)
}

// awaitSyncedHead waits, for a short time, until this node can sign for a height.
func (s *host) awaitSyncedHead(ctx context.Context, height ledger.Height) {
	ctx, cancel := context.WithTimeout(ctx, syncedHeadTimeout)
	defer cancel()
	if _, err := s.awaitHeight(ctx, height); err == nil {
		_ = s.blocks.AwaitSynced(ctx, height) // the head then says how far it has got
	}
}
