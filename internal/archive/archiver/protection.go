package archiver

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// An entry leaves the disks only for a store that refuses deletes, unless the operator accepts another.
//
// A store that allows them is only a backup. The log is still copied to it, but this node agrees to no trim and drops nothing.
// KeepFrom then stands still, so the archivers learn from the store's listing how far they have got. No entry rests on that listing.

// probeEvery bounds how long a loosened policy goes unreported by a node that drops nothing.
const probeEvery = time.Minute

// leaverProbeEvery takes its place while a leaver waits for its release.
const leaverProbeEvery = 5 * time.Second

// probeTimeout allows for a slow store, since a probe is about a dozen requests in a row. A store that hangs in one is still missed within 45 s.
const probeTimeout = 40 * time.Second

var errOnlyBackup = errors.New("the archive is only a backup")

// protection is what a Keeper knows of its store's.
type protection struct {
	found atomic.Pointer[finding]

	probedAt   atomic.Uint64 // the log's height before the last probe for a release that got a verdict
	reprobeDue time.Time     // it belongs to probeForRelease

	// These count only while the store is a backup.
	copiedBelow atomic.Uint64 // a height: the listing has no gap from KeepFrom up to it
	caughtUp    atomic.Bool   // the listing has reached a gap, or the end of the log
}

// A finding is the outcome of a probe.
type finding struct {
	flaw    error // nil if the store is protected
	until   time.Time
	unknown bool // the probe got no verdict
}

// onlyBackup reports whether the store was last found to allow deletes, and the operator has not accepted that.
func (k *Keeper) onlyBackup() bool {
	found := k.protection.found.Load()
	return found != nil && found.flaw != nil && !k.config.Deletable
}

// checkProtection probes the store if that is due, and reports what is known of it. It fails if it has to know, and cannot tell.
// A caller that will act on the answer cannot rest on an earlier probe that passed.
func (k *Keeper) checkProtection(ctx context.Context, recorded, acting bool) error {
	bounded, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	found := k.protection.found.Load()
	due := found == nil || time.Now().After(found.until)
	if due || acting && found.flaw == nil && !k.config.Deletable {
		err := k.archive.Probe(bounded)
		flawed := errors.Is(err, archive.ErrDeletable) || errors.Is(err, archive.ErrIgnoresConditions)
		switch {
		case err != nil && !flawed && !k.config.Deletable:
			return fmt.Errorf("its probe: %w", err)
		case err != nil && !flawed:
			found = &finding{until: time.Now().Add(probeEvery), unknown: true}
		case flawed && k.config.Deletable: // nothing rests on the answer, and in a versioned bucket each delete leaves a marker
			found = &finding{flaw: err, until: time.Now().Add(disk.LongestScrubPause)}
		default:
			found = &finding{flaw: err, until: time.Now().Add(probeEvery)}
		}
		if before := k.protection.found.Swap(found); k.onlyBackup() && (before == nil || before.flaw == nil) {
			k.reports.logger.Warn("no entry will leave this disk: give the store the runbook's policy, or set history.deletable_archive", "why", err)
		}
	}
	k.reportProtection(found.flaw, recorded)
	return nil
}

// lastDeparture returns the block that made the newest leaver one, or 0 if no release rests on the store's protection.
func (k *Keeper) lastDeparture(status *paxos.Status) (at ledger.Height) {
	if k.config.Deletable || !status.Membership.HasArchive() || !k.isAcceptor(status) {
		return 0
	}
	for i := range status.Membership.Members {
		if m := &status.Membership.Members[i]; m.IsLeaver() {
			at = max(at, m.Changed)
		}
	}
	return at
}

// AwaitsProbe reports whether a standing finds no fault only by a probe from before some leaver left. It is cheap.
func (k *Keeper) AwaitsProbe(s Standing) bool {
	return s.IsArchiver && !s.Faulty && s.ProbedAt < k.lastDeparture(k.config.Status())
}

// probeForRelease has an acceptor probe the store anew for each leaver, since a release drops all that the leaver has.
func (k *Keeper) probeForRelease(ctx context.Context) time.Duration {
	status, p := k.config.Status(), &k.protection
	left := k.lastDeparture(status)
	if left == 0 || uint64(left) <= p.probedAt.Load() && time.Now().Before(p.reprobeDue) {
		return k.rest(status)
	}
	if k.checkMarker(ctx, status.Membership.Archive, false) != nil {
		p.probedAt.Store(0)
		return choreEvery
	}
	p.reprobeDue = time.Now().Add(leaverProbeEvery)
	p.probedAt.Store(uint64(status.Committed.Height))
	k.wake.Raise()
	return idleTick
}

// reportProtection makes a flaw a problem once the log has trimmed to the store, which may then have an entry's only copy.
func (k *Keeper) reportProtection(flaw error, recorded bool) {
	const cure = "so no disk is freed: apply the runbook's policy, or set history.deletable_archive"
	var problem, caveat error
	switch {
	case flaw == nil:
	case k.config.Deletable:
		caveat = fmt.Errorf("%w, so any one node's credentials can destroy it", flaw)
	case recorded:
		problem = fmt.Errorf("%w, %s", flaw, cure)
	default:
		caveat = fmt.Errorf("%w, %s", flaw, cure)
	}
	k.report(exposed, problem)
	k.report(unprotected, caveat)
}

// workFrom returns the first block that is yet to be archived.
func (k *Keeper) workFrom(status *paxos.Status) ledger.Height {
	if !k.onlyBackup() {
		return status.Membership.KeepFrom
	}
	return max(status.Membership.KeepFrom, ledger.Height(k.protection.copiedBelow.Load()))
}

// tending is [Keeper.watching] for the chores that keep the archive whole. The log records nothing of a backup, so each acceptor looks after that
// by itself, as at protocol version 6. For that it returns a status in which the log has left to the store all that has been copied.
// That includes the sound blocks which a write-off has passed.
func (k *Keeper) tending() (*paxos.Status, bool) {
	status, watching := k.watching()
	marker := k.foundMarker(status)
	if status.Membership.HasArchive() || !k.onlyBackup() || !k.isAcceptor(status) || marker == (ledger.Hash{}) {
		return status, watching
	}
	copied, membership := *status, *status.Membership
	membership.Protocol, membership.Archive = ledger.FirstProtocol, marker
	membership.ArchivedFrom, membership.KeepFrom = status.Membership.OwedFrom(), k.workFrom(status)
	copied.Membership = &membership
	return &copied, true
}

// followBackup finds how far a backup has got. A store that becomes protected is given everything again, and has it checked.
func (k *Keeper) followBackup(ctx context.Context) time.Duration {
	status := k.config.Status()
	if !k.onlyBackup() || k.foundMarker(status) == (ledger.Hash{}) || !k.isArchiver(status) {
		return max(k.rest(status), choreEvery/4)
	}
	ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
	defer cancel()
	heights := disk.Range{Low: k.workFrom(status), High: status.Committed.Height}.Bottom(listBlocks)
	gaps, err := k.reader.Gaps(ctx, archive.Evidence, heights)
	k.report(unlisted, err)
	if err != nil {
		return choreEvery
	}
	below := max(heights.Low, heights.High+1)
	if len(gaps) > 0 {
		below = gaps[0].Low
	}
	k.protection.copiedBelow.Store(uint64(below))
	if len(gaps) == 0 && below <= status.Committed.Height {
		return busyTick
	}
	k.protection.caughtUp.Store(true)
	return choreEvery
}
