package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// Errors of [Client.Link] and [Client.Unlink] that repeating the call will not cure. Nothing has changed.
var (
	// ErrLinkRefused reports a link or an undo that breaks a rule. The text says which.
	ErrLinkRefused = errors.New("refused")
	// ErrLinkUndone reports a link that would join two keys whose link was undone. It is also [ErrLinkRefused]. See [LinkRequest.Again].
	ErrLinkUndone = fmt.Errorf("%w: that link has been undone", ErrLinkRefused)
	// ErrNoLink reports the undo of two keys that no link joins directly. It is also [ErrLinkRefused].
	ErrNoLink = fmt.Errorf("%w: no link joins just those two keys", ErrLinkRefused)
)

// A LinkRequest says that two keys are one patient's, or are not after all.
type LinkRequest struct {
	Old, Survivor string // both stay in use, and either gives the whole chart
	User, Reason  string // who decided, and why: each 1 to 255 bytes, which every hospital of either key is given
	// Again makes a link that has been undone. Without it, a resent merge cannot bring a wrong link back.
	Again bool
	// AnyKeys makes a link though the hospital has written on neither key. Set it where no person types them: a registry's merge may come before any order.
	AnyKeys bool
	// MadeAt, if set, has an undo take back only the link at that position. So a late undo spares a link that has been made again since.
	MadeAt *ledger.Position
}

// A LinkResult says where the log has a link or an undo.
type LinkResult struct {
	Position ledger.Position `json:"position"` // of its first entry
	Era      uint64          `json:"era"`
	// Already is set if the keys were linked, or parted, before the call. Position is then that of the last such change, and there are no receipts.
	Already  bool              `json:"already"`
	Receipts []*ledger.Receipt `json:"-"`
}

// Link joins two keys in one chart. From then on a lookup of either gives the entries of both, a condition on either is judged against both,
// and the hospitals of each are owed the new entries of both. No entry moves. The charts may already conflict, so have the joined one reviewed.
//
// The key must be a writer's and a reader's, of a system that operators have allowed to link, or the error is [ErrDenied] as well as [ErrLinkRefused].
// Without [LinkRequest.AnyKeys] its hospital must have written on one of the charts, which stops a slip and not malice.
// After [ErrOutcomeUnknown], call Link again: a link that stands is not made twice.
func (c *Client) Link(ctx context.Context, request LinkRequest) (*LinkResult, error) {
	return c.changeChart(ctx, chartChange{request, false})
}

// Unlink undoes the link between two keys, given in either order. Each then has exactly its own entries again.
// Any system that may link may undo any link, and no daily count applies. It is otherwise like [Client.Link].
func (c *Client) Unlink(ctx context.Context, request LinkRequest) (*LinkResult, error) {
	return c.changeChart(ctx, chartChange{request, true})
}

type chartChange struct {
	LinkRequest
	undo bool
}

func (ch chartChange) check() error {
	switch {
	case ch.Old == ch.Survivor:
		return fmt.Errorf("%w: a link needs two different keys", ErrInvalid)
	case strings.HasPrefix(ch.Old, api.RecordKeyPrefix) || strings.HasPrefix(ch.Survivor, api.RecordKeyPrefix):
		return fmt.Errorf("%w: a key that begins with %q cannot be linked", ErrInvalid, api.RecordKeyPrefix)
	case ch.User == "" || api.CheckPurpose(ch.User, ch.Reason) != nil:
		return fmt.Errorf("%w: a link or an undo needs a user and a reason, each of at most %d bytes", ErrInvalid, ledger.MaxStringBytes)
	}
	return nil
}

// changeChart decides on both charts as of one fresh mark, and appends the pair only if neither has changed since.
// So a copy that is delayed cannot land after a later undo.
func (c *Client) changeChart(ctx context.Context, ch chartChange) (*LinkResult, error) {
	if err := errors.Join(ch.check(), c.mayWrite(), c.mayRead()); err != nil {
		return nil, err
	}
	var w *Writer
	backoff := pace.NewBackoff(minUpdateBackoff, maxUpdateBackoff)
	for began := time.Now(); ; {
		mark, charts, err := c.chartsOf(ctx, ch)
		if err != nil {
			return nil, err
		} else if last, err := ch.judge(charts); err != nil {
			return nil, err
		} else if last != nil {
			return &LinkResult{Position: last.Position, Era: mark.Era, Already: true}, nil
		}
		if w == nil {
			if w, err = c.ResumeWriter(fmt.Sprintf("%s@%d", rand.Text()[:idLetters], mark.Position), 1); err != nil {
				return nil, err
			}
			w.GoPastConditions()
		}
		receipts, err := w.appendPair(ctx, ch.entries(w, mark))
		refused, isRefusal := errors.AsType[*ConditionError](err)
		switch limit := c.options.Timeout; {
		case err == nil:
			return &LinkResult{Position: receipts[0].Position, Era: mark.Era, Receipts: receipts}, nil
		case !isRefusal:
			return nil, err
		case refusedForGood(refused.Refusal) != nil:
			return nil, refusedForGood(refused.Refusal)
		case limit > 0 && time.Since(began) > limit:
			return nil, fmt.Errorf("%w: the charts keep changing, and nothing was appended: %s", ErrUnavailable, refused.Error())
		case !await.Sleep(ctx, mathrand.N(backoff.Next())): //nolint:gosec // no secret
			return nil, noting(ended(ctx, nil), err)
		}
	}
}

// refusedForGood returns nil if the pair may succeed with a later mark.
func refusedForGood(r *ledger.Refusal) error {
	why := strings.TrimPrefix(packer.Explain(r), "the condition failed: ")
	switch fault := ledger.MarkFault(r.Detail); {
	case r.Reason != ledger.BadMark, fault == ledger.NoPair:
		return nil
	case fault == ledger.NoLinker:
		return fmt.Errorf("%w: %w: %s %s/%s", ErrLinkRefused, ErrDenied, why, r.Listing.Entry.Origin, r.Listing.Entry.System)
	}
	return fmt.Errorf("%w: %s", ErrLinkRefused, why)
}

// chartsOf looks both keys up as of one fresh mark. It asks only for the hospital's own entries, which need no purpose.
func (c *Client) chartsOf(ctx context.Context, ch chartChange) (mark ledger.Mark, charts [2]*History, _ error) {
	end, err := c.End(ctx, true)
	if err != nil {
		return mark, charts, err
	}
	options := LookupOptions{Before: end, Origin: c.Hospital(), Partial: true, AcrossLinks: true, Until: func(Entry) bool { return true }}
	if ch.undo || ch.AnyKeys {
		options.From = end
	}
	lookups, ctx := errgroup.WithContext(ctx)
	for i, key := range []string{ch.Old, ch.Survivor} {
		lookups.Go(func() (err error) {
			charts[i], err = c.Lookup(ctx, key, options)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return mark, charts, err
	}
	return ledger.Mark{Era: charts[0].AsOf.Plain().Era, Position: end}, charts, nil
}

// judge returns the record that makes the change needless, if there is one, or why the change must not be made.
func (ch chartChange) judge(charts [2]*History) (already *ChartLink, _ error) {
	old, survivor := &charts[0].Chart, &charts[1].Chart
	between := func(these, those []KeyHash, undone bool) *ChartLink {
		for _, l := range slices.Backward(old.Links) {
			joins := func(a, b int) bool { return slices.Contains(these, l.Keys[a]) && slices.Contains(those, l.Keys[b]) }
			if l.Undone == undone && (joins(0, 1) || joins(1, 0)) {
				return &l
			}
		}
		return nil
	}
	direct := func(undone bool) *ChartLink {
		return between([]KeyHash{HashKey(ch.Old)}, []KeyHash{HashKey(ch.Survivor)}, undone)
	}
	together := old.Has(ch.Survivor)
	undone := between(old.keysWith(ch.Old), survivor.keysWith(ch.Survivor), true)
	mayBeOwn := func(h *History) bool { return len(h.Entries) > 0 || h.CompleteFrom > 0 }
	switch {
	case ch.undo && direct(false) != nil && ch.MadeAt != nil && *ch.MadeAt != direct(false).Position:
		return nil, fmt.Errorf("%w: the link that stands was made at position %d, and not at %d", ErrLinkRefused, direct(false).Position, *ch.MadeAt)
	case ch.undo && direct(false) != nil:
		return nil, nil
	case ch.undo && together:
		return nil, fmt.Errorf("%w: they are in one chart through other keys, so look it up, and undo the link that is wrong", ErrNoLink)
	case ch.undo && direct(true) != nil:
		return direct(true), nil
	case ch.undo:
		return nil, ErrNoLink
	case direct(false) != nil:
		return direct(false), nil
	case together:
		return between(old.Keys, old.Keys, false), nil
	case undone != nil && !ch.Again:
		return nil, fmt.Errorf("%w, at position %d", ErrLinkUndone, undone.Position)
	case !ch.AnyKeys && !slices.ContainsFunc(charts[:], mayBeOwn):
		return nil, fmt.Errorf("%w: this hospital has written on neither key, so check them", ErrLinkRefused)
	}
	return nil, nil
}

func (ch chartChange) entries(w *Writer, mark ledger.Mark) [2]ledger.Entry {
	said, flags := linkPayload{"link", ch.Old, ch.Survivor, ch.User, ch.Reason}, ledger.Joins
	if ch.undo {
		said.Kestrel, flags = "undo", ledger.Parts
	}
	payload, _ := json.Marshal(said)
	mark = mark.With(ledger.WholeChart | flags)
	return [2]ledger.Entry{w.entry(ch.Old, &mark, payload), w.entry(ch.Survivor, &mark, payload)}
}

// appendPair queues two entries at once, so that they travel in one request, and waits for their results. The writer must have no others.
func (w *Writer) appendPair(ctx context.Context, entries [2]ledger.Entry) (receipts []*ledger.Receipt, failure error) {
	results := make(chan answer[*ledger.Receipt], len(entries))
	done := func(receipt *ledger.Receipt, err error) { results <- answer[*ledger.Receipt]{value: receipt, err: err} }
	pair := []*pending{{writer: w, done: done, entry: entries[0]}, {writer: w, done: done, entry: entries[1]}}
	if err := w.sendTogether(ctx, pair...); err != nil {
		return nil, err
	}
	for range entries {
		select {
		case r := <-results:
			receipts = append(receipts, r.value)
			if failure == nil || errors.Is(r.err, ErrOutcomeUnknown) {
				failure = r.err
			}
		case <-ctx.Done():
			return nil, w.client.sender.notingDisks(fmt.Errorf("%w: %w", ErrOutcomeUnknown, context.Cause(ctx)))
		}
	}
	return receipts, failure
}
