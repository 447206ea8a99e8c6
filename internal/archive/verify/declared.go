package verify

import (
	"context"
	"sort"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A gap is declared in the log, or it is no gap. An acceptor's `lost=`, `from=` and `expire=` are only what it would witness.

// An acceptor looks for expired entries at least this often, and at most.
const (
	longestExpiryPause = 30 * time.Minute
	leastExpiryPause   = 100 * time.Millisecond
)

// expiry is the header of the newest block whose entries this acceptor has found may have expired, with the height above that block.
type expiry = atomic.Pointer[expired]

type expired struct {
	below  ledger.Height
	newest *ledger.Header
}

// Declared returns the blocks that this node's addresses write off, and the height below which its clock says that entries may have expired. It is cheap.
func (v *Verifier) Declared() (lost ranges.Ranges, expiredBelow ledger.Height) {
	stores := v.config.Stores
	if e := v.expiry.Load(); e != nil && stores.MayHaveExpired(e.newest) { // or else the clock has been set back
		expiredBelow = e.below
	}
	return stores.AllWrittenOff(v.config.Lineage), expiredBelow
}

// findExpired finds how far entries may have expired, and returns the pause before it looks again. A block whose time cannot be had is taken to be young.
func (v *Verifier) findExpired(ctx context.Context) time.Duration {
	m, stores := v.config.Status().Membership, v.config.Stores
	// Entries are declared a tenth of their time before they expire.
	pause := max(min(stores.Expire()/50, longestExpiryPause), leastExpiryPause)
	if self := m.Member(v.config.Self); self == nil || !self.Acceptor || !m.HasArchive() {
		return min(pause, choreEvery)
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	blocks := ranges.Range{Low: m.Custody.ExpiredBelow, High: max(m.KeepFrom, 1) - 1}
	sure := true
	var newest *ledger.Header
	young := func(i int) bool {
		h := blocks.Low + ledger.Height(i)           //nolint:gosec // not negative
		if run, ok := m.Custody.Lost.Around(h); ok { // its header may be lost, and the next block is no older
			h = run.High + 1
		}
		header, err := v.dated(ctx, h)
		sure = sure && err == nil
		if err != nil || !stores.MayHaveExpired(header) {
			return true
		}
		newest = header // the search only goes up from here
		return false
	}
	below := blocks.Low + ledger.Height(sort.Search(blocks.Len(), young)) //nolint:gosec // not negative
	if newest != nil {
		v.expiry.Store(&expired{below, newest})
	}
	if !sure || below > blocks.High { // if all have expired, this node may still be catching up
		return min(pause, disk.LeastScrubPause)
	}
	return pause
}

// dated returns a header that tells a block's time. This node may have dropped its own, and a gap may cut the block off.
func (v *Verifier) dated(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	if own, err := v.config.Proposal(h); err == nil {
		return &own.Header, nil
	}
	for _, name := range v.config.Stores.Names() {
		if marker, has := v.config.Watched(name); marker == (ledger.Hash{}) || !has.Has(h) {
			continue
		} else if p, err := v.stores[name].whole.unlinked.Find(ctx, h, archive.EvidenceOnly); err == nil {
			return &p.Proposal(h).Header, nil
		}
	}
	return v.config.Ancestor(ctx, h)
}
