package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// The rule: History returns a block only if hashes lead down to it from this node's last committed block.
// The one exception is in buried.go, for where the archive has lost the headers of every way down.
//
// A certificate is not enough, since a lying leader can have a block certified and then leave it out.
// Nor is it enough that the block is on this disk: the node may have committed such a block, and then
// skipped to the true log with a snapshot. The blocks with no hole above them were linked as they were
// written. Any other takes a few dozen headers (ledger.Descent), which may come from anywhere, since each is named by its hash.

var (
	errOtherBranch = errors.New("it is certified and is not on this node's chain: the log has forked; run an audit")
	errUnlinked    = errors.New("the headers that would link it to this node's chain cannot be had")
	errHeadersLost = fmt.Errorf("%w", errUnlinked) // and the archive has answered that it lacks one
)

// maxRememberedHeaders is about a megabyte. Reads that are near each other share most of their descents.
const maxRememberedHeaders = 4096

// headers remembers headers by their hashes. That a header is here says nothing of it.
type headers struct {
	mu     sync.Mutex
	byHash ledger.Headers
	missed map[ledger.Hash]miss
}

// A miss is a search for a header that has waited in vain for silent peers.
type miss struct {
	at  time.Time
	err error
}

// lateMiss returns why a search for a header has lately failed, or nil.
func (m *headers) lateMiss(hash ledger.Hash) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if last := m.missed[hash]; time.Since(last.at) < forgoneRetry {
		return last.err
	}
	return nil
}

func (m *headers) noteMiss(hash ledger.Hash, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.missed == nil || len(m.missed) == maxRememberedHeaders {
		m.missed = map[ledger.Hash]miss{}
	}
	m.missed[hash] = miss{time.Now(), err}
}

func (m *headers) find(hash ledger.Hash) *ledger.Header {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.byHash[hash]
}

func (m *headers) add(header ledger.Header) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byHash == nil || len(m.byHash) == maxRememberedHeaders {
		m.byHash = ledger.Headers{}
	}
	m.byHash[header.Hash()] = &header
}

type memoryKey struct{}

// withFreshMemory returns a context whose descents use only the headers that a disk or the archive gives now, as after a restart.
func withFreshMemory(ctx context.Context) context.Context {
	return context.WithValue(ctx, memoryKey{}, new(headers))
}

// memory returns where a caller's descents remember headers.
func (h *History) memory(ctx context.Context) *headers {
	if fresh, ok := ctx.Value(memoryKey{}).(*headers); ok {
		return fresh
	}
	return &h.headers
}

// A descentStep of a descent needs the header with some hash, on the way to a lower one.
type descentStep struct {
	height ledger.Height
	hash   ledger.Hash
	to     ledger.Height
}

// way lists the heights from the step's own to the end of its descent.
func (s descentStep) way() []ledger.Height {
	return append([]ledger.Height{s.height}, ledger.Descent(s.height, s.to)...)
}

// committed returns the header at a height on this node's chain. It asks others for the headers that it lacks.
func (h *History) committed(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	header, err := h.descend(h.memory(ctx), height, func(s descentStep) (*ledger.Header, error) { return h.fetchHeader(ctx, s) })
	if lost, ok := errors.AsType[*lostHeaderError](err); ok {
		return h.buried(ctx, height, lost)
	}
	return header, err
}

// Ancestor is committed, for the node's archiver.
func (h *History) Ancestor(ctx context.Context, height ledger.Height) (*ledger.Header, error) {
	return h.committed(ctx, height)
}

// Proposal returns that of a block on this node's chain. It uses this node's disk and memory alone.
func (h *History) Proposal(height ledger.Height) (*ledger.Proposal, error) {
	p, err := h.store.Proposal(height)
	if err != nil || h.store.Unbroken().Has(height) {
		return p, err
	}
	own, err := h.descend(&h.headers, height, func(descentStep) (*ledger.Header, error) { return nil, blockstore.ErrMissing })
	if err != nil {
		return nil, err
	} else if *own != p.Header {
		return nil, fmt.Errorf("block %d: %w", height, errOtherBranch)
	}
	return p, nil
}

// Holds reports whether a block is shown to be on this node's chain. It uses this node's disk and memory alone.
func (h *History) Holds(height ledger.Height, hash ledger.Hash) bool {
	own, err := h.descend(&h.headers, height, func(descentStep) (*ledger.Header, error) { return nil, blockstore.ErrMissing })
	return err == nil && own.Hash() == hash
}

func (h *History) descend(memory *headers, to ledger.Height, fetch func(descentStep) (*ledger.Header, error)) (*ledger.Header, error) {
	at, err := h.foothold(to)
	if err != nil {
		return nil, fmt.Errorf("block %d: %w: %w", to, errUnlinked, err)
	}
	header, lacking, err := h.descendFrom(memory, at, to, fetch)
	if err == nil {
		return header, nil
	}
	lowest := lacking // of the headers that any way has lacked
	// The short way may lead into a gap that the way from the last block passes over.
	top := h.store.Unbroken().High
	if top > at.Height && !slices.Contains(ledger.Descent(top, to), lacking) {
		if head, unread := h.foothold(top); unread == nil {
			var next ledger.Height
			header, next, err = h.descendFrom(memory, head, to, fetch)
			lowest = min(lowest, next)
		}
	}
	if err != nil { // the charters pass over any gap
		if base := h.config.Lineage.BaseFrom(at, to); base != nil && !slices.Contains(ledger.Descent(base.Height, to), lacking) {
			var next ledger.Height
			header, next, err = h.descendFrom(memory, base, to, fetch)
			lowest = min(lowest, next)
		}
	}
	if archive.Lacks(err) {
		return nil, &lostHeaderError{fmt.Errorf("block %d: %w: %v", to, errHeadersLost, err), lowest} //nolint:errorlint // a lack of headers does not show that entries are gone
	} else if err != nil {
		return nil, fmt.Errorf("block %d: %w: %v", to, errUnlinked, err) //nolint:errorlint // the same
	}
	return header, nil
}

// descendFrom returns the header at a height below a committed one, or the height of the first that it could not get.
func (h *History) descendFrom(memory *headers, at *ledger.Header, to ledger.Height, fetch func(descentStep) (*ledger.Header, error)) (_ *ledger.Header, lacking ledger.Height, err error) {
	for _, height := range ledger.Descent(at.Height, to) {
		next := descentStep{height, at.Skip, to}
		if height == at.Height-1 {
			next.hash = at.Parent
		}
		at = h.knownHeader(memory, next)
		if at != nil {
			continue
		}
		at, err = fetch(next)
		if err != nil {
			return nil, height, err
		}
	}
	return at, 0, nil
}

// foothold returns the lowest header, at or above a height, that has no hole above it.
func (h *History) foothold(height ledger.Height) (*ledger.Header, error) {
	for {
		unbroken := h.store.Unbroken()
		if height == 0 || height > unbroken.High {
			return nil, blockstore.ErrMissing
		}
		if unbroken.Len() == 0 { // the disk has lost the last block itself
			head := h.config.Status().Committed
			if head.Height < unbroken.High {
				return nil, blockstore.ErrMissing
			}
			return &head, nil
		}
		header, err := h.store.Header(max(height, unbroken.Low))
		// Damage becomes a hole, so the next turn begins higher.
		if err == nil || h.store.Unbroken().Low == unbroken.Low {
			return header, err
		}
	}
}

// knownHeader returns nil unless this node has the header.
func (h *History) knownHeader(memory *headers, s descentStep) *ledger.Header {
	if header := memory.find(s.hash); header != nil {
		return header
	}
	header, err := h.store.Header(s.height)
	if err != nil || header.Hash() != s.hash {
		return nil
	}
	memory.add(*header)
	return header
}

// fetchHeader gets a step's header from a peer or the archive, and remembers those of the next steps that come with it.
func (h *History) fetchHeader(ctx context.Context, s descentStep) (*ledger.Header, error) {
	memory := h.memory(ctx)
	if err := memory.lateMiss(s.hash); err != nil {
		return nil, err
	}
	silence := false
	proposals, err := peersOrArchive(ctx, h,
		func(ctx context.Context) ([]ledger.Proposal, error) {
			proposals, err := h.askHeaders(ctx, s)
			silence = errors.As(err, new(*silentError))
			return proposals, err
		},
		func(ctx context.Context) ([]ledger.Proposal, error) { return h.archive.Proposals(ctx, s.hash, s.way()) })
	if silence && archive.Lacks(err) && h.declaredLost().Has(s.height) {
		// One search for a position leads into a gap many times, and each time it would wait for a dead peer.
		memory.noteMiss(s.hash, err)
	}
	if err != nil {
		return nil, err
	}
	for i := range proposals {
		memory.add(proposals[i].Header)
	}
	return &proposals[0].Header, nil
}

func (h *History) askHeaders(ctx context.Context, s descentStep) ([]ledger.Proposal, error) {
	r := request{Heights: blockstore.Range{Low: s.to, High: s.height}}
	e, err := ask(ctx, h, askHeaders, r, func(e *blockstore.Evidence) error {
		if len(e.Proposals) == 0 || len(e.Proposals) > len(s.way()) || e.Proposals[0].Hash() != s.hash {
			return fmt.Errorf("it does not begin with block %d of this log", s.height)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return e.Proposals, nil
}

// descent answers askHeaders, as far down as this disk goes.
func (h *History) descent(heights blockstore.Range) (*blockstore.Evidence, error) {
	e := new(blockstore.Evidence)
	for _, height := range (descentStep{height: heights.High, to: heights.Low}).way() {
		header, err := h.store.Header(height)
		if err != nil {
			break
		}
		e.Proposals = append(e.Proposals, ledger.Proposal{Header: *header}) // the asker needs no signature
	}
	if len(e.Proposals) == 0 {
		return nil, blockstore.ErrMissing
	}
	return e, nil
}

// linked applies the rule to a span whose blocks are known to follow each other.
// It leaves out those that this node has not committed yet.
func (h *History) linked(ctx context.Context, span *ledger.Span) (*ledger.Span, error) {
	first, top := span.Blocks[0].Height, h.store.Unbroken().High
	if first <= top && top < span.Certificate.Tip.Height && len(span.Beyond) == 0 {
		last, err := h.store.Read(top, 0)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w: %w", top, errUnlinked, err)
		}
		span = &ledger.Span{Blocks: span.Blocks[:top-first+1], Certificate: last.Certificate}
	}
	last := &span.Blocks[len(span.Blocks)-1].Proposal
	if n := len(span.Beyond); n > 0 {
		last = &span.Beyond[n-1]
	}
	own, err := h.committed(ctx, last.Height)
	if err != nil {
		return nil, err
	} else if *own != last.Header {
		return nil, fmt.Errorf("block %d: %w", last.Height, errOtherBranch)
	}
	return span, nil
}

// checkSegment lets the archive's reader pass over a segment of another branch.
func (h *History) checkSegment(ctx context.Context, p *archive.Segment) error {
	top := h.store.Unbroken().High
	if p.Name.Low > top {
		return fmt.Errorf("%w: this node has not committed block %d yet", archive.ErrNotArchived, p.Name.Low)
	}
	own, err := h.committed(ctx, min(p.Last().Height, top))
	if err != nil {
		return err
	}
	return p.CheckBranch(own)
}
