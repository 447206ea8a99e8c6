package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

var errLeftOut = errors.New("entries are left out")

// A page is one verified response to a read.
type page struct {
	commit  ledger.Commit // has no blocks if the response is only a sign of life
	beyond  int           // how many of the commit's last blocks are not delivered, and only lead to its certificate
	entries []Entry       // in order: all that the request asks for of the other blocks, unless it has a filter
	bytes   int

	// withheld is what the outlines show of the entries that a scoped reader asked for, and was not given.
	withheld []pack.Outlined

	// listed is set if the page has a selection in place of outlines. A list must then cover it: its own, or the last that came in its stream.
	listed bool
	list   *owed.List
	// unlisted is set if it has such a selection on the node's word alone.
	unlisted bool

	// cut is where the page ends inside its last block, the rest of which is discarded. It is 0 if the page ends with that block.
	cut ledger.Position

	// These are only the node's word.
	end     ledger.Position
	leaving bool
}

// last returns the page's last block, or nil.
func (p *page) last() *ledger.Header {
	if n := len(p.commit.Proposals) - p.beyond; n > 0 {
		return &p.commit.Proposals[n-1].Header
	}
	return nil
}

// next returns the position after a page that has blocks.
func (p *page) next() ledger.Position { return cmp.Or(p.cut, p.last().End()) }

// blocksBeyond returns how many of a commit's blocks lie beyond a page that says it ends at next.
// A node stops between two blocks if the later one is discarded. That hides nothing, since the next page must link to the earlier.
func blocksBeyond(commit *ledger.Commit, asked pageRequest, next ledger.Position) int {
	for n := len(commit.Proposals); n > 0 && asked.from < next && next < asked.stop; n-- {
		if commit.Proposals[n-1].End() == next {
			return len(commit.Proposals) - n
		}
	}
	return 0
}

// A pageRequest is the part of a read that one node is asked for.
type pageRequest struct {
	from, stop  ledger.Position
	origin, key string
	chart       *Chart // if set, the key stands for all of its chart

	scoped bool // the node sends only what the client's hospital is owed

	// outlined has the node send every outline, which shows whether an entry is left out.
	outlined bool

	// witnessed lets the node send all that the hospital is owed, with a signed list of that, in place of the outlines.
	witnessed bool
	hospital  string

	// whole has a node that sends neither outlines nor a list refuse an entry that is not owed, and say that it would.
	whole bool

	// after is the reader's anchor, if from lies beyond it. The first block that comes must then be shown to descend from it.
	after *ledger.Commit
}

func (r pageRequest) filtered() bool { return r.origin != "" || r.key != "" || r.scoped }

func (r pageRequest) wire() *api.ReadRequest {
	request := &api.ReadRequest{From: uint64(r.from), Follow: true, Spans: true, Whole: r.whole}
	if r.stop != noStop {
		request.Limit = uint64(r.stop - r.from)
	}
	if r.outlined {
		request.Outlined, request.Witnessed = &api.Filter{Origin: r.origin, Key: r.key}, r.witnessed
		request.OrUnlisted = r.scoped
	} else {
		request.Origin, request.Key = r.origin, r.key
		request.Selections = r.scoped || r.stop-r.from <= maxSelected
	}
	return request
}

func (r pageRequest) selects(e *ledger.Entry) bool {
	return cmp.Or(r.origin, e.Origin) == e.Origin && (cmp.Or(r.key, e.Key) == e.Key || r.chart != nil && r.chart.Has(e.Key))
}

// checkPage verifies a response, fetching from its sender whatever that takes.
func (v *verifier) checkPage(ctx context.Context, from link, asked pageRequest, response *api.ReadResponse) (*page, error) {
	return v.openPage(ctx, from, asked, response, v.check)
}

// checkFirstPage is checkPage for a feed's first response that has a block.
func (v *verifier) checkFirstPage(ctx context.Context, from link, asked pageRequest, response *api.ReadResponse) (*page, error) {
	p, err := v.checkPage(ctx, from, asked, response)
	if err != nil || asked.after == nil || p.commit.Proposals[0].First != asked.from { // the reader itself judges any other block
		return p, err
	}
	return p, v.checkDescent(ctx, from, asked.after, &p.commit)
}

// checkDescent requires that one commit's first block descends from another's. The node gives the headers of any empty blocks between them.
func (v *verifier) checkDescent(ctx context.Context, from link, earlier, later *ledger.Commit) error {
	low, high := &earlier.Proposals[0].Header, &later.Proposals[0].Header
	headers := ledger.Headers{high.Hash(): high}
	if headers.Ancestry(high.Hash())[low.Hash()] {
		return nil
	}
	res, err := from.Head(ctx, &api.HeadRequest{Seen: [][]byte{ledger.Marshal(low), ledger.Marshal(high)}})
	if err != nil {
		return callError(err)
	} else if len(res.GetExhibit()) > 0 {
		return v.judge(ctx, from, res.GetExhibit(), []*ledger.Commit{earlier, later})
	}
	for _, encoded := range res.GetDescent() {
		h := new(ledger.Header)
		if err := ledger.Unmarshal(encoded, h); err != nil {
			return err
		}
		headers[h.Hash()] = h
	}
	if !headers.Ancestry(high.Hash())[low.Hash()] {
		return fmt.Errorf("it does not show that block %d follows block %d", high.Height, low.Height)
	}
	return nil
}

// openPage is checkPage, with the given check of the commit.
func (v *verifier) openPage(ctx context.Context, from link, asked pageRequest, response *api.ReadResponse,
	check func(context.Context, link, *ledger.Commit) error,
) (*page, error) {
	p := &page{bytes: len(response.GetSpan()), end: ledger.Position(response.GetEnd()), leaving: response.GetLeaving()}
	span := new(ledger.Span)
	selection := response.GetSelection()
	var err error
	switch {
	case response.GetScope() != "" && !asked.scoped:
		err = errors.New("it sent only one hospital's patients")
	case selection != nil && asked.whole && !response.GetWhole() && (response.GetUnlisted() || !asked.outlined):
		err = errNotWhole
	case selection != nil && asked.outlined && asked.scoped && response.GetUnlisted():
		p.unlisted = true
		err = ledger.Unmarshal(selection.GetCommit(), &p.commit)
	case selection != nil && asked.outlined && !asked.witnessed:
		err = errors.New("it sent a selection in place of outlines")
	case selection != nil:
		p.listed = asked.outlined
		if p.listed {
			asked.origin, asked.key = "", ""
		}
		err = ledger.Unmarshal(selection.GetCommit(), &p.commit)
	case p.bytes > 0 && asked.whole && !asked.outlined:
		err = errNotWhole
	case p.bytes > 0:
		err = ledger.Unmarshal(response.GetSpan(), span)
		p.commit = span.Commit(0)
		span.SplitBare()
	default:
		return p, nil
	}
	if err != nil {
		return nil, err
	}
	if err := check(ctx, from, &p.commit); err != nil {
		return nil, err
	}
	if p.listed && len(response.GetOwed()) > 0 {
		if p.list, err = v.checkList(ctx, from, asked.hospital, response.GetOwed()); err != nil {
			return nil, err
		}
	}
	next := ledger.Position(response.GetNext())
	p.beyond = blocksBeyond(&p.commit, asked, next)
	asked.from = max(asked.from, p.commit.Proposals[0].First)
	if asked.from < next && next < min(asked.stop, p.commit.Proposals[0].End()) {
		p.beyond = len(p.commit.Proposals) - 1
		p.cut = next
	}
	asked.stop = min(asked.stop, p.next())
	if len(span.Beyond) > 0 && asked.stop > span.Beyond[0].First {
		return nil, fmt.Errorf("it sent no outline of block %d", span.Beyond[0].Height)
	}
	for _, selected := range selection.GetPacks() {
		err = cmp.Or(err, p.addSelected(asked, selected))
	}
	err = cmp.Or(err, p.addBlocks(asked, span.Blocks, response.GetProved()))
	if err == nil && !asked.filtered() && asked.from+ledger.Position(len(p.entries)) < asked.stop {
		err = errLeftOut
	}
	if err != nil {
		return nil, fmt.Errorf("it sent a bad proof: %w", err)
	}
	return p, v.saved.failure()
}

// addBlocks takes the entries that are asked for, from the blocks' bodies or from those that come beside them. Acceptors have checked the packs' signatures.
func (p *page) addBlocks(asked pageRequest, blocks []*ledger.Block, beside *api.ProvedEntries) error {
	rest := beside.Proved()
	for i, b := range blocks {
		// A body that is opened is checked against its root, so there is no need to hash it twice.
		err := b.Outline().CheckBody()
		if err == nil && asked.outlined {
			var given []pack.Proved
			given, rest = pack.CutProved(rest, b.End())
			err = p.addPicked(asked, b, ledger.Commit{Proposals: p.commit.Proposals[i:], Certificate: p.commit.Certificate}, given, beside == nil)
		} else if err == nil {
			err = p.addBodies(asked, b)
		}
		if err != nil {
			return err
		}
	}
	if len(rest) > 0 {
		return fmt.Errorf("position %d was not asked for", rest[0].Position)
	}
	return nil
}

// addBodies opens the packs that hold the positions asked for.
func (p *page) addBodies(asked pageRequest, b *ledger.Block) error {
	e := entryIn(&b.Header)
	end := b.First
	for i := range b.Packs {
		l := &b.Packs[i]
		first := end
		end += ledger.Position(l.Taken())
		if max(first, asked.from) >= min(end, asked.stop) {
			if l.Body != nil && l.CheckHashes() != nil {
				return fmt.Errorf("block %d comes with a body that is not its own", b.Height)
			}
			continue
		}
		entries, _, err := pack.Open(&l.Pack)
		if err != nil {
			return err
		}
		for e.Position = max(first, asked.from); e.Position < min(end, asked.stop); e.Position++ {
			if err := e.Decode(entries[l.Skips.Index(uint64(e.Position-first))]); err != nil {
				return fmt.Errorf("position %d: %w", e.Position, err)
			} else if err := p.add(asked, &l.PackHeader, &e); err != nil {
				return err
			}
		}
	}
	return nil
}

// addSelected checks the entries that a node has picked from one pack.
func (p *page) addSelected(asked pageRequest, s *api.SelectedPack) error {
	receipts, err := api.OpenSelected(&p.commit, s)
	for i := 0; i < len(receipts) && err == nil; i++ {
		r := &receipts[i]
		e := entryIn(&r.Commit.Proposals[0].Header)
		e.Entry, e.Position = r.Entry, r.Position
		if asked.filtered() {
			e.Receipt = r
		}
		err = p.add(asked, &r.Pack.PackHeader, &e)
		p.bytes += len(s.GetEntries()[i])
	}
	return err
}

// add takes an entry that is proved to hold its position.
func (p *page) add(asked pageRequest, signed *ledger.PackHeader, e *Entry) error {
	if n := len(p.entries); n > 0 {
		asked.from = p.entries[n-1].Position + 1
	}
	switch {
	case e.Position < asked.from || e.Position >= asked.stop || !asked.selects(&e.Entry):
		return fmt.Errorf("position %d is out of order, or was not asked for", e.Position)
	case !signed.SpeaksFor(&e.Entry):
		return fmt.Errorf("%s may not sign for the entry at position %d", signed.Signer.Name, e.Position)
	}
	p.entries = append(p.entries, *e)
	return nil
}

func timeOf(h *ledger.Header) time.Time { return time.UnixMilli(int64(h.Time)).UTC() }
