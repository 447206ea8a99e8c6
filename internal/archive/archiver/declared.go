package archiver

import (
	"context"
	"slices"
	"sort"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// From protocol version 7 a gap is declared in the log, or it is no gap. An acceptor's `lost=`, `from=`, `expire=` and `discard`
// are only what it would witness, and every node goes by what a majority has. At version 6 each goes by its own.

// inCustody reports whether the log records what is found of the archive.
func inCustody(status *paxos.Status) bool { return status.Membership.Protocol >= ledger.Protocol7 }

// trimmed returns the blocks below KeepFrom.
func trimmed(status *paxos.Status) disk.Range {
	return disk.Range{Low: 1, High: max(status.Membership.KeepFrom, 1) - 1}
}

// lost returns the blocks that are written off.
func (k *Keeper) lost(status *paxos.Status) disk.Ranges {
	if inCustody(status) {
		return status.Membership.Custody.Lost
	}
	_, lost := k.archive.WrittenOff(k.config.Lineage)
	return lost.Union(status.Membership.Custody.Lost) // a backup is tended as at version 6
}

// owedFrom returns the first block that was left to the archive, and that it is still to look after.
func (k *Keeper) owedFrom(status *paxos.Status) ledger.Height {
	if inCustody(status) {
		return max(status.Membership.ArchivedFrom, 1)
	}
	from, _ := k.archive.WrittenOff(k.config.Lineage)
	return max(status.Membership.ArchivedFrom, from)
}

// owed returns the blocks that the archive must have objects of a kind for, unless they are lost.
func (k *Keeper) owed(status *paxos.Status, kind archive.Kind) disk.Range {
	membership := status.Membership
	owed := disk.Range{Low: k.owedFrom(status), High: membership.KeepFrom - 1}
	excused := k.config.Discard && !inCustody(status)
	switch {
	case excused || !membership.HasArchive():
		return disk.Range{Low: 1}
	case kind == archive.Evidence:
	case inCustody(status):
		owed.Low = max(owed.Low, membership.Custody.ExpiredBelow)
	case k.archive.Expire > 0:
		owed.Low += ledger.Height(sort.Search(owed.Len(), func(i int) bool { //nolint:gosec // not negative
			p, err := k.config.Proposal(owed.Low + ledger.Height(i)) //nolint:gosec // not negative
			return err == nil && !k.archive.MayHaveExpired(&p.Header)
		}))
	}
	return owed
}

// expired reports whether the archive need no longer have a block's entries.
func (k *Keeper) expired(status *paxos.Status, block *ledger.Header) bool {
	if inCustody(status) {
		return block.Height < status.Membership.Custody.ExpiredBelow
	}
	return k.archive.MayHaveExpired(block)
}

// expiry is the heights below which this acceptor has found that entries may have expired.
type expiry struct {
	latest ledger.Height
	newest *ledger.Header // of the block below latest, if its age is the ground
	// pending is the first such height that the log has yet to record. A leader whose clock is fast would never find witnesses for its latest.
	pending ledger.Height
}

// declarations returns this node's settings as findings.
func (k *Keeper) declarations(status *paxos.Status) (found state.Findings) {
	for _, run := range within(k.archive.AllWrittenOff(k.config.Lineage), trimmed(status)) {
		found = append(found, state.Finding{Fact: state.Lost, Blocks: run})
	}
	e := &k.expiry
	if e.newest != nil && !k.archive.MayHaveExpired(e.newest) { // the clock has been set back
		*e = expiry{}
	}
	if k.config.Discard {
		e.latest = status.Membership.KeepFrom
	}
	if e.pending <= status.Membership.Custody.ExpiredBelow || e.pending > e.latest {
		e.pending = e.latest
	}
	for _, below := range slices.Compact([]ledger.Height{e.latest, e.pending}) {
		if below > 1 {
			found = append(found, state.Finding{Fact: state.Expired, Blocks: disk.Range{Low: 1, High: below - 1}})
		}
	}
	return found
}

// findExpired finds how far entries may have expired. A block whose time cannot be had is taken to be young.
func (k *Keeper) findExpired(ctx context.Context) time.Duration {
	status := k.config.Status()
	if k.archive.Expire == 0 {
		return disk.LongestScrubPause // the address changes only with a restart
	} else if !inCustody(status) || !k.isAcceptor(status) || !status.Membership.HasArchive() {
		return k.rest(status)
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	heights := trimmed(status)
	heights.Low = status.Membership.Custody.ExpiredBelow
	sure := true
	var newest *ledger.Header
	young := func(i int) bool {
		h := heights.Low + ledger.Height(i)          //nolint:gosec // not negative
		if run, ok := k.lost(status).Around(h); ok { // its header may be lost, and the next block is no older
			h = run.High + 1
		}
		header, err := k.dated(ctx, h)
		sure = sure && err == nil
		if err != nil || !k.archive.MayHaveExpired(header) {
			return true
		}
		newest = header // the search only goes up from here
		return false
	}
	below := heights.Low + ledger.Height(sort.Search(heights.Len(), young)) //nolint:gosec // not negative
	k.mu.Lock()
	defer k.mu.Unlock()
	k.expiry.latest, k.expiry.newest = below, newest
	// Entries are declared a tenth of their time before they expire. If all have, this node may still be catching up.
	pause := min(k.archive.Expire/50, cursorEvery)
	if !sure || below > heights.High {
		pause = min(pause, disk.LeastScrubPause)
	}
	return max(idleTick, pause)
}

// dated returns a header that tells a block's time. This node may have dropped its own, and a gap may cut the block off.
func (k *Keeper) dated(ctx context.Context, h ledger.Height) (*ledger.Header, error) {
	own, err := k.config.Proposal(h)
	if err == nil {
		return &own.Header, nil
	}
	p, err := k.unlinked.Find(ctx, h, archive.EvidenceOnly)
	if err != nil {
		return k.config.Ancestor(ctx, h)
	}
	return &p.Proposal(h).Header, nil
}
