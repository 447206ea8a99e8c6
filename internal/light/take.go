package light

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/owed"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/ledger"
)

// witnessEvery is how often a witness goes on the disk. After a restart the node takes the blocks above the last one again.
const witnessEvery = time.Second

// A falseError is a response that no honest source sends.
type falseError struct{ error }

func (e falseError) Unwrap() error { return e.error }

func falsely(format string, args ...any) error { return falseError{fmt.Errorf(format, args...)} }

// A taker checks and stores the responses of one stream.
type taker struct {
	*follower
	from Source
	list *owed.List // that covers the blocks after the tip; nil once the tip has reached its root

	savedAt time.Time // of the last witness
}

func (t *taker) take(ctx context.Context, res *api.FeedResponse) error {
	if res.Skips {
		return t.takeOffer(ctx, res.Owed)
	} else if res.Selection == nil {
		return t.heedEra()
	}
	page := &chartstore.Page{Blocks: int(res.Blocks)}
	if ledger.Unmarshal(res.Selection.Commit, &page.Commit) != nil || page.Blocks < 1 || page.Blocks > len(page.Commit.Proposals) {
		return falsely("it sent a malformed page")
	}
	if err := cmp.Or(t.cluster.Judge(ctx, t.from, &page.Commit), t.heedEra()); err != nil {
		return err
	} else if err := t.join(page); err != nil {
		return err
	}
	if len(res.Owed) > 0 {
		if err := t.takeList(ctx, res.Owed, page); err != nil {
			return err
		}
	}
	if t.list == nil || page.Last().Height > t.list.Root.Height {
		return falsely("it sent blocks that no root covers")
	} else if err := t.open(page, res); err != nil {
		return err
	}
	return t.keepPage(page)
}

// takeOffer notes the root from which a source could go on.
func (t *taker) takeOffer(ctx context.Context, encoded []byte) error {
	list, err := t.checkList(ctx, encoded, nil)
	if err = cmp.Or(t.heedEra(), err); err != nil {
		return err
	}
	return t.noteOffer(list)
}

func (t *taker) noteOffer(list *owed.List) error {
	if list.Root.Height <= t.store.Coverage().Tip.Height {
		return falsely("it offered to skip to a block that this node has")
	}
	t.offers[t.from.Key] = list
	return errSkips
}

// checkList requires a true list. If the root's block is the last of a judged page, its commit is not judged again.
func (t *taker) checkList(ctx context.Context, encoded []byte, page *chartstore.Page) (*owed.List, error) {
	list := new(owed.List)
	if err := ledger.Unmarshal(encoded, list); err != nil {
		return nil, falseError{err}
	}
	judged := page != nil && bytes.Equal(ledger.Marshal(&list.Commit),
		ledger.Marshal(&ledger.Commit{Proposals: page.Commit.Proposals[page.Blocks-1:], Certificate: page.Commit.Certificate}))
	if !judged {
		if err := t.cluster.Judge(ctx, t.from, &list.Commit); err != nil {
			return nil, err
		}
	}
	err := list.Check(t.Lineage, t.Hospital, func(leaver ledger.Key) bool {
		return t.cluster.Barred(leaver) || t.cluster.ReleasedBy(leaver, list.Root.Height)
	})
	// No later root can stand in for an epoch's end, and a leaver may have been revoked since it signed.
	if errors.Is(err, ledger.ErrFeedSigners) && owed.IsEpochEnd(list.Root.Height) && t.mostAcceptorsHave(ctx, &list.Root) {
		err = list.Check(t.Lineage, t.Hospital, nil)
	}
	if err != nil && !errors.Is(err, ledger.ErrFeedSigners) { // the source may count a leaver that this node cannot
		err = falseError{err}
	}
	return list, err
}

// takeList requires a list that goes on from the node's own tally. So each root that the node takes vouches for the epoch's earlier ones.
// A stream must reach one list's root before it sends another, or it could keep up with the log and give readers nothing.
func (t *taker) takeList(ctx context.Context, encoded []byte, page *chartstore.Page) error {
	list, err := t.checkList(ctx, encoded, page)
	if err != nil {
		return err
	}
	first := page.Commit.Proposals[0].Height
	chain, err := t.store.TipChain()
	switch {
	case err != nil:
		return err
	case t.list != nil && t.list.Root != list.Root:
		return falsely("it stopped short of its root at block %d", t.list.Root.Height)
	case ledger.FeedEpochOf(first) != ledger.FeedEpochOf(list.Root.Height):
	case t.isUntallied() && list.Root.After >= first:
		return t.noteOffer(list)
	case t.isUntallied():
		return t.takeTally(list)
	case list.Start.Tally() == chain.From(first).Tally():
		t.list = list
		return nil
	case list.Root.After != t.tallyAfter(first): // the signers have begun their tallies again
		return t.noteOffer(list)
	}
	return falsely("its list does not go on from this node's tally at block %d", first-1)
}

// isUntallied reports whether the store ends with an earlier block, for which it has no tally.
func (t *taker) isUntallied() bool {
	c := t.store.Coverage()
	return c.Floor > 0 && c.Tip.Height == c.Floor && t.View().Witness == nil
}

// takeTally begins the run with the start of a true list, which must be the hospital's chain at the tip.
func (t *taker) takeTally(list *owed.List) error {
	tip := &t.store.Coverage().Tip
	if last := list.Start.Last; len(last) > 0 && last[0] >= tip.End() || len(list.Blocks) > 0 && list.Blocks[0][0] < tip.End() {
		return falsely("its list does not begin after block %d", tip.Height)
	}
	t.list = list
	if owed.IsEpochEnd(tip.Height) {
		return nil
	}
	return t.store.SetTally(list.Start)
}

// tallyAfter returns the block above which the node's own tally counts, in the epoch of the block that follows its tip.
func (t *taker) tallyAfter(next ledger.Height) ledger.Height {
	start := ledger.Height(ledger.FeedEpochOf(next)) * ledger.FeedEpoch
	if w := t.View().Witness; w != nil {
		return max(start, w.Root.After)
	}
	return start
}

// join requires that a judged page follows the tip. If it is of another branch, the store gives way to a later era, and otherwise the log has forked.
func (t *taker) join(page *chartstore.Page) error {
	tip, next := t.store.Coverage().Tip, &page.Commit.Proposals[0].Header
	if tip.Height == 0 {
		tip = t.Lineage.Start().Header
	}
	if next.Height != tip.Height+1 {
		return falsely("it sent block %d after block %d", next.Height, tip.Height)
	}
	err := t.Lineage.CheckLink(&tip, next)
	if err == nil {
		t.backBy = 0
		return nil
	}
	t.saveWitness()
	commit := t.store.TipCommit()
	switch {
	case commit == nil: // a leader may have dropped the blocks above the last witness, and Judge has kept their commits
		return cmp.Or(t.cutBack(chartstore.Top), err)
	case tip.Round.Generation.Era() < t.Lineage.Latest():
		t.backBy = min(max(1, 2*t.backBy), ledger.FeedEpoch) // what is cut before the fork may be discarded, and not come again
		return cmp.Or(t.cutBack(tip.Height-min(t.backBy, tip.Height)), err)
	}
	t.cluster.Forked(commit, &page.Commit)
	return falseError{err}
}

// open requires the entries that the list names, each with its proof, and no others.
func (t *taker) open(page *chartstore.Page, res *api.FeedResponse) error {
	for _, selected := range res.Selection.Packs {
		receipts, err := api.OpenSelected(&page.Commit, selected)
		if err != nil {
			return falseError{err}
		}
		page.Receipts = append(page.Receipts, receipts...)
	}
	if err := t.addOwn(page, res.Own); err != nil {
		return err
	}
	var due owed.Positions
	for i := range page.Commit.Proposals[:page.Blocks] {
		positions, err := t.list.Of(&page.Commit.Proposals[i].Header)
		if err != nil {
			return falseError{err}
		}
		due = append(due, positions...)
	}
	if !slices.EqualFunc(due, page.Receipts, func(p ledger.Position, r ledger.Receipt) bool { return p == r.Position }) {
		return falseError{ledger.ErrFeed}
	}
	for i := range page.Receipts {
		if r := &page.Receipts[i]; r.Entry.Origin != t.Hospital && r.Entry.Key == "" {
			t.raise(fmt.Sprintf("a signed root gives this hospital position %d, which is another's entry with no key", r.Position))
			return falseError{ledger.ErrFeed}
		}
	}
	return nil
}

// addOwn puts the entries of the node's own packs among a page's others. If it lacks one, it must ask again for that too.
func (t *taker) addOwn(page *chartstore.Page, placed []*api.SelectedPack) error {
	byPosition := func(a, b ledger.Receipt) int { return cmp.Compare(a.Position, b.Position) }
	if !slices.IsSortedFunc(page.Receipts, byPosition) {
		return falsely("it sent entries out of order")
	}
	for _, p := range placed {
		receipts, err := t.own.open(&page.Commit, p)
		if errors.Is(err, errLacksOwn) && page.Last().Height <= t.ownAbove {
			return falsely("it left out a pack that this node has asked for")
		} else if errors.Is(err, errLacksOwn) {
			t.ownAbove = max(t.list.Root.Height, ledger.Height(t.highest.Load()))
		}
		if err != nil {
			return err
		}
		page.Receipts = append(page.Receipts, receipts...)
	}
	slices.SortStableFunc(page.Receipts, byPosition)
	return nil
}

// keepPage stores a checked page. Readers are shown it once the store's own chain has reached the root's block.
func (t *taker) keepPage(page *chartstore.Page) error {
	var reached *owed.Witness
	if last := page.Last(); last.Height == t.list.Root.Height {
		if *last != *t.list.Block() {
			t.cluster.Forked(&t.list.Commit, &page.Commit)
			return cmp.Or(t.cutBack(chartstore.Top), falsely("its root is of another block %d than it sent", last.Height))
		}
		reached = &t.list.Witness
	}
	if lacking := t.own.check(page); lacking != nil {
		t.raise(lacking.Error())
		return falseError{lacking}
	}
	saved := reached
	if saved != nil && (owed.IsEpochEnd(saved.Root.Height) || time.Since(t.savedAt) >= witnessEvery) {
		t.savedAt = time.Now()
	} else {
		saved = nil
	}
	if err := t.store.Extend(t.Lineage.ID(), page, saved); err != nil {
		return err
	}
	if reached != nil {
		t.publish(new(*reached)) // a copy, so as not to keep the list
		t.list = nil
	}
	return nil
}
