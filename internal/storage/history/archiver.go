package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

const (
	archiveObjectBytes     = 8 << 20
	archiveObjectSpanBytes = 512 << 10
	archiveObjectsAtOnce   = 4

	archivePoll   = 100 * time.Millisecond
	archiveRetry  = time.Second
	flushTime     = 2 * time.Second // before entries go up in an archive object that is not full
	turnTime      = 3 * time.Second // how long each acceptor waits for the one before it to upload
	behindTime    = 30 * time.Second
	probeInterval = 10 * time.Second
)

// An archiver runs on every acceptor. Each verifies every archive object by reading it
// back, and only its own verdict counts towards KeepFrom. Uploading goes by
// turns: an acceptor steps in only when those before it have done nothing for a while.
type archiver struct {
	*History
	waitingSince time.Time     // for the archive to grow; zero if no entry is waiting
	uploading    bool          // the last archive objects were this node's
	own          []store.Range // its last upload
	rejected     []store.Range // archive objects that have failed its check since then

	// Only watch uses these. The archive is behind if it is long in reaching mark, the top height at markedAt.
	mark     ledger.Height
	markedAt time.Time
}

// next returns the first height that is not known to be in the archive. Those
// below KeepFrom were verified by a majority, so a newcomer need not read them.
func (a *archiver) next() ledger.Height { return max(ledger.Height(a.archived.Load()), a.keepFrom()) }

// waiting reports whether this node should see to entries that are not yet archived. Empty
// blocks do not count: archiving one raises KeepFrom, which makes another, without end.
func (a *archiver) waiting() bool {
	if self := a.self(); self == nil || !self.Acceptor {
		return false
	}
	committed := a.config.Status().Committed
	p, err := a.store.Proposal(a.next())
	return err == nil && p.First < committed.End()
}

func (a *archiver) step(ctx context.Context) time.Duration {
	work, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if !a.waiting() {
		a.waitingSince = time.Time{}
		a.report(archiveFailing, nil)
		return archivePoll
	}
	switch progress, err := a.advance(work); {
	case ctx.Err() != nil:
		return 0
	case err != nil:
		a.report(archiveFailing, fmt.Errorf("the archive is failing, so no disk can be freed: %w", err))
		return archiveRetry
	case progress:
		return 0
	default:
		return archivePoll
	}
}

// advance verifies the next archive objects if the archive has them, and otherwise uploads them when
// this node's turn has come.
func (a *archiver) advance(ctx context.Context) (progress bool, err error) {
	if a.waitingSince.IsZero() {
		a.waitingSince = time.Now()
	}
	next := a.next()
	listed, err := a.archive.From(ctx, next)
	if err != nil {
		return false, err
	}
	if archiveObjects := a.chain(listed, next); len(archiveObjects) > 0 {
		return true, a.verify(ctx, archiveObjects)
	}
	usable := func(v store.Range) bool { return v.Has(next) && !slices.Contains(a.rejected, v) }
	if slices.ContainsFunc(listed, usable) && time.Since(a.waitingSince) < flushTime+turnTime {
		return false, nil // it ends on a block that is not yet durable here
	}
	timeout := time.Duration(0)
	if turn := a.turn(); turn > 0 && !a.uploading {
		timeout = flushTime + time.Duration(turn)*turnTime
	}
	if waited := time.Since(a.waitingSince); waited >= timeout {
		return a.upload(ctx, next, waited >= flushTime)
	}
	a.rejected = nil // the uploader may have mended them
	return false, nil
}

// turn is this node's place among the acceptors, with the leader last.
func (a *archiver) turn() int {
	status := a.config.Status()
	others := status.Membership.Keys(func(m *state.Member) bool { return m.Acceptor && m.Key() != status.Leader.Node })
	if i := slices.Index(others, a.config.Self); i >= 0 {
		return i
	}
	return len(others)
}

// chain picks archive objects that lead on from next with no gap, and that this node has the evidence to check.
func (a *archiver) chain(listed []store.Range, next ledger.Height) []store.Range {
	var archiveObjects []store.Range
	top := a.store.Inventory().Top.Height
	for _, v := range listed {
		if v.Has(next) && v.High <= top && len(archiveObjects) < archiveObjectsAtOnce && !slices.Contains(a.rejected, v) {
			archiveObjects, next = append(archiveObjects, v), v.High+1
		}
	}
	return archiveObjects
}

// verify checks archive objects, and moves the archived height past them as far as they are sound.
func (a *archiver) verify(ctx context.Context, archiveObjects []store.Range) error {
	for i, err := range together(archiveObjects, func(v store.Range) error { return a.checkArchiveObject(ctx, v) }) {
		if err != nil {
			a.rejected = append(a.rejected, archiveObjects[i])
			return fmt.Errorf("its copy of %v: %w", archiveObjects[i], err)
		}
		a.archived.Store(uint64(archiveObjects[i].High + 1))
		a.waitingSince, a.uploading = time.Time{}, slices.Contains(a.own, archiveObjects[i])
	}
	a.report(archiveFailing, nil)
	return nil
}

func (a *archiver) checkArchiveObject(ctx context.Context, archiveObject store.Range) error {
	spans, err := a.download(ctx, archiveObject)
	if err != nil {
		return err
	}
	evidence, err := a.archive.Evidence(ctx, archiveObject)
	if err != nil {
		return err
	}
	if !bytes.Equal(ledger.Marshal(evidence), ledger.Marshal(a.evidenceOf(spans))) {
		return errors.New("its evidence is not that of its blocks")
	}
	return nil
}

// upload puts the next full archive objects, or with flush one that is not full.
func (a *archiver) upload(ctx context.Context, next ledger.Height, flush bool) (progress bool, err error) {
	var archiveObjects []archive.Spans
	for full := true; full && len(archiveObjects) < archiveObjectsAtOnce; {
		var spans archive.Spans
		spans, full = a.cut(ctx, next)
		if full || flush && len(spans) > 0 {
			archiveObjects, next = append(archiveObjects, spans), spans.Heights().High+1
		}
	}
	if len(archiveObjects) == 0 {
		return false, nil
	}
	a.own, a.rejected = nil, nil
	for _, spans := range archiveObjects {
		a.own = append(a.own, spans.Heights())
	}
	return true, cmp.Or(together(archiveObjects, func(s archive.Spans) error { return a.archive.Put(ctx, s, a.evidenceOf(s)) })...)
}

// cut reads one archive object from this node's disk, with the bodies that it lacks from its peers.
func (a *archiver) cut(ctx context.Context, next ledger.Height) (spans archive.Spans, full bool) {
	top := a.store.Inventory().Top.Height
	for size := 0; size < archiveObjectBytes; {
		span, err := a.store.ReadBy(store.AsWhole, next, archiveObjectSpanBytes)
		if err == nil && next <= top {
			span, err = a.withBodies(ctx, span, everyPack)
		}
		if err != nil || next > top {
			return spans, false
		}
		spans, next, size = append(spans, *span), span.Certificate.Tip.Height+1, size+ledger.Size(span)
	}
	return spans, true
}

// together calls do for all the items at once, and returns their errors in order.
func together[T any](items []T, do func(T) error) []error {
	errs := make([]error, len(items))
	var tasks sync.WaitGroup
	for i, item := range items {
		tasks.Go(func() { errs[i] = do(item) })
	}
	tasks.Wait()
	return errs
}

// watch reports an archive that is slow or hangs. step cannot, because it is the one that hangs.
func (a *archiver) watch(context.Context) time.Duration {
	if a.next() > a.mark || !a.waiting() {
		a.mark, a.markedAt = a.store.Inventory().Top.Height, time.Now()
	}
	var err error
	if behind := time.Since(a.markedAt); behind > behindTime {
		err = fmt.Errorf("the archive is at least %v behind the log, so disks are filling", behind.Round(time.Second))
	}
	a.report(archiveBehind, err)
	return archiveRetry
}

// probe checks that the archive holds the first and the last block below KeepFrom. They are
// missing if the archive was emptied, is not the one that the other nodes use, or was
// begun after entries had been discarded.
func (h *History) probe(ctx context.Context) time.Duration {
	keepFrom := h.keepFrom()
	if keepFrom == 1 || h.self() == nil {
		return archivePoll
	}
	listed := func(context.Context, store.Range) (bool, error) { return true, nil }
	for _, height := range []ledger.Height{1, keepFrom - 1} {
		if _, err := fromArchive(ctx, h, height, listed); ctx.Err() != nil {
			return 0
		} else if err != nil {
			if errors.Is(err, errNotArchived) {
				h.archiveWhole.Store(false)
			}
			h.report(archiveLacking, fmt.Errorf("block %d was left to the archive, which every node must share, but %w", height, err))
			return archiveRetry
		}
	}
	h.archiveWhole.Store(true)
	h.report(archiveLacking, nil)
	return probeInterval
}
