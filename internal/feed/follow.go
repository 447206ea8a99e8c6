package feed

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/ledger"
)

const (
	// A tick is the first block in each tickMillis of the log's time, the last of an epoch, or a head that has stood for idleAfter.
	// The first two follow from the log, so the signers choose the same blocks, and any head that lasts is a tick on every node.
	tickMillis = 40
	idleAfter  = 20 * time.Millisecond
	// A node that is further behind than this, in the log's time, signs only the ends of epochs.
	staleMillis = 10 * 1000
	// A node that is further behind than this copies the lists, if it can, and does not work them out.
	farBehindBlocks = 2 * ledger.FeedEpoch

	spanBytes = 2 << 20 // of outlines, read at once
	// saveEvery bounds the blocks that are judged again after a power loss.
	saveEvery = 5 * time.Second
	// A node that is outvoted loads its table again, so it heeds that no more often than this.
	heedEvery = 30 * time.Second
	// recentEnds is how many epochs' ends a node that starts looks over, for one that lacks signatures.
	recentEnds = 3
)

// errBeginAgain ends a run for a reason that is no failure.
var errBeginAgain = errors.New("the feeds begin again")

// A follower takes each committed block through the pass. A run lasts until the era ends, the node is outvoted, or something fails.
type follower struct {
	*Config
	shelf   *shelf
	saves   *saves
	witness *witness
	copier  *copier
	health  *health

	doubt    doubt // why the last run ended
	failed   bool  // it did
	heededAt time.Time

	// These are of one run.
	runEra         uint64
	keepListsUntil time.Time // and not give them up for later ones, since the signers that have them too may be starting
	pass           pass
	draft          *draft
	ticked         ledger.Height
	dawn           atomic.Pointer[ledger.Header] // the first block that the pass has taken of the latest day
	dawned         await.Signal
}

// keep makes one run, and reports whether it ended without a failure.
func (f *follower) keep(ctx context.Context) (ok bool) {
	err := f.run(ctx)
	f.health.stopped()
	f.witness.reset()
	f.failed = !errors.Is(err, errBeginAgain) && ctx.Err() == nil
	if f.failed && f.health.fail(err) {
		f.Logger.Warn("cannot keep the feeds", "err", err)
	}
	return !f.failed
}

func (f *follower) run(ctx context.Context) error {
	f.runEra, f.keepListsUntil = f.era(), time.Time{}
	if err := f.begin(ctx); err != nil {
		return err
	}
	last := f.draft.last
	if len(f.saves.all()) == 0 && last.Height > 0 { // so that all the visits are read only once
		if _, err := f.saves.ensure(ctx, namedDay(&last), &last); err != nil {
			return err
		}
	}
	table, err := f.saves.load(ctx, &last)
	if err != nil {
		return err
	}
	defer table.free()
	f.pass, f.ticked, f.dawned = pass{table: table}, last.Height, await.NewSignal()
	f.dawn.Store(&last)
	if err := f.resume(); err != nil {
		return err
	}
	tasks, running := errgroup.WithContext(ctx)
	for _, task := range []func(context.Context){f.saveLists, f.saveTables, f.copier.chaseEnds, f.copier.backfill} {
		tasks.Go(func() error {
			task(running)
			return nil
		})
	}
	tasks.Go(func() error { return f.follow(running) })
	err = tasks.Wait()
	f.health.noteUnsaved(f.shelf.save())
	return err
}

// begin finds the lists to go on from: this node's own, another node's, or none.
func (f *follower) begin(ctx context.Context) error {
	why := f.doubt
	f.doubt = doubt{}
	if err := f.noteAwake(); err != nil {
		return err
	} else if err := f.saves.open(ctx); err != nil {
		return err
	}
	doubted := why.outvoted
	if why.after != 0 {
		doubted = why.after + 1
	}
	own, err := f.shelf.open(ctx, doubted)
	if err != nil {
		return err
	} else if why.after != 0 {
		return f.beginAfresh(ctx, why.after)
	}
	head, _ := f.Head()
	stranded := own != nil && own.last.Height < head.Height && isGone(f.readable(ctx, own.last.Height+1))
	if (own == nil || stranded) && scope.OutlinesAreGone(f.Membership()) {
		f.listen(ctx)
	}
	if own == nil || stranded || own.last.Height+farBehindBlocks < head.Height || why.outvoted != 0 || f.failed || len(f.saves.all()) == 0 {
		copied, err := f.copier.fetchEpoch(ctx, letter{subject: ofNewest})
		if err == nil {
			err = f.copier.fetchTable(ctx, copied.tick)
		}
		if err != nil {
			f.Logger.Debug("cannot copy the feeds", "why", err)
		} else if own == nil || own.last.Height <= copied.last.Height {
			if err := f.dropUnfinished(own); err != nil {
				return err
			}
			own, stranded = copied, false
		}
	}
	if own == nil || stranded {
		return errors.Join(f.dropUnfinished(own), f.beginAfresh(ctx, 0))
	}
	f.keepListsUntil = time.Now().Add(2 * heedEvery)
	if f.draft, err = draftOf(own); err != nil {
		return errors.Join(err, f.shelf.drop(own.number()))
	} else if own.over() {
		f.draft.tick, f.draft.witnessed = own.tick, own.witnessed
	}
	return nil
}

// noteAwake has the feeds run after a restart too.
func (f *follower) noteAwake() error {
	if files, _ := f.Folder.List("."); len(files) > 0 {
		return nil
	} else if err := f.Folder.FS.MkdirAll(f.Folder.Dir); err != nil {
		return err
	}
	return f.Folder.Replace(awakeFile, nil)
}

// listen gives any signer the time to be heard. Lists that are begun afresh would lack the blocks that have been discarded.
func (f *follower) listen(ctx context.Context) {
	for began := time.Now(); len(f.witness.heard()) == 0 && time.Since(began) < 2*choreEvery; {
		if !await.Sleep(ctx, pace.FirstRetry) {
			return
		}
	}
}

// dropUnfinished removes an epoch that this node will not go on with, so that it is copied whole.
func (f *follower) dropUnfinished(e *epoch) error {
	if e == nil || e.over() {
		return nil
	}
	return f.shelf.drop(e.number())
}

// beginAfresh begins with the head's epoch, but above a given block, and above any that is of protocol version 8 or has been discarded.
func (f *follower) beginAfresh(ctx context.Context, after ledger.Height) error {
	head, _ := f.Head()
	if head.Height < f.Membership().Scopes.ByDaysFrom {
		return errors.New("this node has yet to reach protocol version 9")
	}
	after = max(after, EpochEnd(head.Height)-ledger.FeedEpoch, f.Membership().Scopes.ByDaysFrom-1)
	for ; after < head.Height; after++ {
		last, err := &ledger.Header{}, f.readable(ctx, after+1)
		if err == nil && after > 0 {
			last, err = f.header(ctx, after)
		}
		gone, isGone := errors.AsType[*history.GoneError](err)
		if !isGone {
			if err == nil {
				f.draft = newDraft(last)
			}
			return err
		}
		after = max(after+1, gone.Blocks.High) - 1
	}
	return fmt.Errorf("the blocks up to %d have been discarded", head.Height)
}

func (f *follower) readable(ctx context.Context, height ledger.Height) error {
	_, err := f.outlines(ctx, height, 1)
	return err
}

func (f *follower) outlines(ctx context.Context, from ledger.Height, maxBytes int) (*ledger.Span, error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	return f.Log.Outlines(ctx, from, maxBytes)
}

// resume puts the lists that the run begins with on the shelf, and offers the ticks that may yet be wanted.
func (f *follower) resume() error {
	d := f.draft
	if len(d.lists) == 0 {
		return nil
	}
	f.shelf.put(new(d.epoch))
	if d.tick == nil {
		f.ticked-- // so that it is a tick if it is the head
	}
	for number := d.number() - min(d.number(), recentEnds); number <= d.number(); number++ {
		if e := f.shelf.get(number); e != nil && e.over() && e.tick != nil && (!e.witnessed || number == d.number()) {
			if err := f.witness.offer(e.tick); err != nil {
				return err
			}
		}
	}
	return nil
}

// follow takes each block as it is committed.
func (f *follower) follow(ctx context.Context) error {
	rest := time.NewTimer(0)
	defer rest.Stop()
	for {
		head, moved := f.Head()
		if f.era() != f.runEra || !f.serves() {
			return errBeginAgain
		} else if err := f.heed(ctx); err != nil {
			return err
		} else if head.Height > f.draft.last.Height {
			if err := f.extend(ctx, head); err != nil {
				return err
			}
			continue
		}
		if f.ticked < f.draft.last.Height {
			rest.Reset(idleAfter)
		} else {
			f.health.running(f.pass.table)
			rest.Reset(choreEvery)
		}
		select {
		case <-moved:
		case <-rest.C:
			if err := f.tick(ctx); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// heed ends the run if the other signers show that this node's lists of the present epoch are not theirs. Those of an earlier one are only copied again.
func (f *follower) heed(ctx context.Context) error {
	switch d := f.witness.takeDoubt(); {
	case d.outvoted > f.draft.after && time.Since(f.heededAt) >= heedEvery:
		f.doubt, f.heededAt = doubt{outvoted: d.outvoted}, time.Now()
		f.Logger.Warn("other signers have another root of the feeds, so this node copies their lists and table", "height", d.outvoted)
		return errBeginAgain
	case d.outvoted != 0 && d.outvoted <= f.draft.after && d.outvoted == EpochEnd(d.outvoted):
		return f.shelf.drop(ledger.FeedEpochOf(d.outvoted))
	case time.Now().Before(f.keepListsUntil):
	case d.after > f.draft.after && d.after < f.draft.last.Height && isGone(f.Log.GapAt(ctx, d.after)):
		f.doubt = doubt{after: d.after}
		return errBeginAgain
	}
	return ctx.Err()
}

// extend takes some of the blocks up to the head. A read that fails is tried again, unless the block is gone for good.
func (f *follower) extend(ctx context.Context, head *ledger.Header) error {
	span, err := f.outlines(ctx, f.draft.last.Height+1, spanBytes)
	if isGone(err) {
		return err
	} else if err != nil {
		f.health.fail(err)
		await.Sleep(ctx, pace.FirstRetry)
		return ctx.Err()
	}
	for _, b := range span.Blocks {
		if b.Height > head.Height { // the links and the periods may not reach it yet
			break
		} else if err := f.take(ctx, b, head); err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) take(ctx context.Context, b *ledger.Block, head *ledger.Header) error {
	parent := f.draft.last
	scopes, links := &f.Membership().Scopes, f.Links()
	if f.era() != f.runEra {
		return errBeginAgain
	} else if parent.Height > 0 && b.Parent != parent.Hash() {
		return errors.Join(fmt.Errorf("the lists are of another chain than block %d", b.Height), f.shelf.drop(ledger.FeedEpochOf(parent.Height)))
	}
	shares, spilled, err := f.pass.step(b, scopes, links)
	if err != nil {
		return err
	}
	for _, hospital := range spilled {
		owed, err := f.owedByDisk(ctx, hospital, b)
		if err != nil {
			return err
		} else if len(owed) > 0 {
			shares = append(shares, share{hospital, owed})
		}
	}
	if f.draft.over() {
		f.draft = newDraft(&parent)
	}
	f.draft.add(&b.Header, shares)
	if b.Time/state.DayMillis != parent.Time/state.DayMillis {
		f.dawn.Store(new(b.Header))
		f.dawned.Raise()
	}
	if f.draft.over() || b.Time/tickMillis != parent.Time/tickMillis && b.Time+staleMillis >= head.Time {
		if err := f.tick(ctx); err != nil {
			return err
		} else if b.Time+staleMillis >= head.Time {
			f.health.running(f.pass.table)
		}
	}
	return nil
}

// owedByDisk judges a block for a hospital that is beyond its share of rows. The pass has taken the block, so this waits until the sets can answer.
func (f *follower) owedByDisk(ctx context.Context, hospital string, b *ledger.Block) ([]ledger.Position, error) {
	all := make([]ledger.Position, b.Count)
	for i := range ledger.Position(b.Count) {
		all[i] = b.First + i
	}
	for {
		owed, err := f.Patients.Owed(ctx, hospital, b, all)
		if err == nil {
			return owed, nil
		}
		f.health.fail(err)
		if !await.Sleep(ctx, pace.SlowestRetry) || f.era() != f.runEra {
			return nil, errBeginAgain
		}
	}
}

// tick makes the last block that the pass has taken a tick, unless it is one.
func (f *follower) tick(ctx context.Context) error {
	d := f.draft
	if f.ticked >= d.last.Height {
		return nil
	}
	saved, err := f.saves.ensure(ctx, namedDay(&d.last), &d.last)
	if err != nil {
		return err
	}
	root := ledger.FeedRoot{After: d.after, Places: d.places, Table: saved.hash, Horizon: f.Membership().Scopes.Horizon(&d.last)}
	if f.era() != f.runEra {
		return errBeginAgain
	}
	t := NewTick(&d.last, root, d.tally())
	if d.over() {
		d.tick = t
	}
	f.shelf.put(new(d.epoch))
	f.ticked = d.last.Height
	return f.witness.offer(t)
}

func (f *follower) saveLists(ctx context.Context) {
	for {
		select {
		case <-f.shelf.changed:
			await.Sleep(ctx, choreEvery/4) // its signatures are on their way
		case <-time.After(saveEvery):
		case <-ctx.Done():
			return
		}
		f.health.noteUnsaved(f.shelf.save())
	}
}

// saveTables saves each day's table as soon as the day begins, well before a root names it. If that fails, the first such tick says why.
func (f *follower) saveTables(ctx context.Context) {
	for {
		var again <-chan time.Time
		if dawn := f.dawn.Load(); dawn.Height > 0 {
			if _, err := f.saves.ensure(ctx, dawn.Time/state.DayMillis, dawn); err != nil && ctx.Err() == nil {
				f.Logger.Warn("cannot save the feeds' table", "err", err)
				again = time.After(heedEvery)
			}
		}
		select {
		case <-f.dawned:
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}
