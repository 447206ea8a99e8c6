package index

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/history"
	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// A copy is used at once, and compared with the log in the background, latest positions first. So a corrupt node's lies do not outlast it.

// misledFile marks an index that has had a false copy, and takes no other.
const misledFile = "-misled"

var errFalseCopy = errors.New("what it copied from another node of this hospital differs from the log")

// keepChecking goes round the claims. One whose blocks cannot be read holds up no other, and is no problem of the node's.
func (f *feeder) keepChecking(ctx context.Context) {
	retry := pace.NewBackoff(pace.SlowestRetry, copyAgainAfter)
	for below := noEnd; ctx.Err() == nil; {
		c, err := f.table.claimBelow(below)
		switch {
		case err != nil:
			f.table.fail(err)
			return
		case c == nil && below == noEnd:
			select {
			case <-f.copied:
			case <-ctx.Done():
			}
		case c == nil:
			below = noEnd
		default:
			below = c.Until
			if began := time.Now(); f.settle(ctx, c) == nil {
				retry.Reset()
				await.Sleep(ctx, min(backfillRest*time.Since(began), pace.SlowestRetry))
			} else {
				await.Sleep(ctx, retry.Next())
			}
		}
	}
}

// settle removes a claim once it is borne out, or is of no more use, or its blocks are discarded.
func (f *feeder) settle(ctx context.Context, c *claim) error {
	if c.Until <= f.progress.Load().lowest {
		return f.table.dropClaim(c, nil)
	}
	truth, err := f.readRange(ctx, c.From, c.Until)
	switch _, gone := errors.AsType[*history.GoneError](err); {
	case gone:
	case err != nil:
		return err
	case f.keys != nil:
		return f.settleDigests(c, truth.records)
	case !c.isMetBy(truth):
		f.disown(c)
		return errFalseCopy
	}
	return f.table.dropClaim(c, nil)
}

// isMetBy lets the copy lack one run of milestones, as does a table that 0161e2d began. That only slows a duplicate lookup.
func (v *claim) isMetBy(truth additions) bool {
	lacking := -v.Sum
	var milestones uint64
	sumsOfFirst := map[uint64]bool{0: true}
	for i := range truth.rows {
		lacking += v.hash(&truth.rows[i])
	}
	for i := range truth.milestones {
		milestones += v.hash(&truth.milestones[i])
		sumsOfFirst[milestones] = true
	}
	for sum := range sumsOfFirst {
		if sumsOfFirst[sum+lacking] {
			return true
		}
	}
	return false
}

// disown has both tables built again, from the log alone.
func (f *feeder) disown(c *claim) {
	f.config.Logger.Error("the index that this node copied is false, so another node of this hospital may be corrupt", "from", c.From, "until", c.Until)
	if file, err := f.config.fs.Create(f.config.Dir+misledFile, vfs.WriteCategoryUnspecified); err == nil {
		_ = file.Close() // without the file, the next copy is checked in its turn
	}
	f.table.fail(errFalseCopy)
	if d := f.digests; d != nil {
		d.mu.RLock()
		defer d.mu.RUnlock()
		if d.table != nil {
			d.table.fail(errFalseCopy)
		}
	}
}

func (x *Index) wasMisled() bool {
	_, err := x.config.fs.Stat(cmp.Or(x.keys, x).config.Dir + misledFile)
	return err == nil
}

// settleDigests puts this node's own records in place of the copied ones, if they disagree. Otherwise the copy may say more.
func (f *feeder) settleDigests(c *claim, own []digestRecord) error {
	hits := make([]Hit, c.Until-c.From)
	for i := range hits {
		hits[i].Position = c.From + ledger.Position(i)
	}
	briefs, _, err := f.table.briefs(hits)
	if err != nil {
		return err
	}
	rest := own
	for _, copied := range briefs {
		for copied.Position >= rest[0].First+rest[0].Count {
			rest = rest[1:]
		}
		want := rest[0].brief(copied.Position)
		if copied.Origin != want.Origin || copied.Digested && want.Digested && !f.isTrueDigest(copied.Digest, want.Digest) {
			f.config.Logger.Error("a digest that this node copied is false, so another node of this hospital may be corrupt", "position", copied.Position)
			return f.table.dropClaim(c, own)
		}
	}
	return f.table.dropClaim(c, nil)
}

// isTrueDigest takes the form of an earlier release too.
func (f *feeder) isTrueDigest(copied, own []byte) bool {
	return bytes.Equal(copied, own) || f.config.EarlierDigest != nil && bytes.Equal(copied, f.config.EarlierDigest(own))
}

// claimBelow returns the last claim that ends before a position, or nil.
func (t *table) claimBelow(p ledger.Position) (_ *claim, err error) {
	claims, err := t.db.NewIter(&pebble.IterOptions{LowerBound: claimKey(0), UpperBound: claimKey(p)})
	if err != nil {
		return nil, err
	}
	defer func() { err = cmp.Or(err, claims.Close(), context.Cause(t.failed)) }()
	if !claims.Last() {
		return nil, nil
	}
	c := new(claim)
	return c, ledger.Unmarshal(claims.Value(), c)
}

// dropClaim also replaces whatever the table has for the positions of some consecutive records, all at once.
func (t *table) dropClaim(c *claim, mended []digestRecord) error {
	t.writing.Lock()
	defer t.writing.Unlock()
	batch := t.db.NewBatch()
	defer batch.Close()
	err := cmp.Or(context.Cause(t.failed), batch.Delete(claimKey(c.Until), nil))
	if len(mended) > 0 {
		last := &mended[len(mended)-1]
		err = cmp.Or(err, batch.DeleteRange(digestKey(mended[0].First), digestKey(last.First+last.Count), nil), addDigests(batch, mended))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		t.fail(err)
	}
	return err
}
