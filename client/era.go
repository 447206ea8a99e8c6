package client

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/ledger"
)

// ErrNewEra reports that the consortium has restarted the log from what survived of it. See [EraError].
var ErrNewEra = errors.New("the log has begun a new era")

// An EraError is [ErrNewEra] with its particulars. A client that has used an earlier era ends all its appends and reads
// with one. Find out which of your entries from that position on are in the log, and then dial again.
type EraError struct {
	Era  uint64
	From ledger.Position // whatever the earlier era had from here on is given up
	// Lost says that this client, or an earlier one with its profile, verified blocks that are given up.
	Lost bool
	// File is where the commits of those blocks were saved, in [Profile.KeptDir], or empty.
	File string
}

func (e *EraError) Unwrap() error { return ErrNewEra }

func (e *EraError) Error() string {
	text := fmt.Sprintf("%v: era %d goes on from position %d, and entries that were acknowledged at or after it may be lost", ErrNewEra, e.Era, e.From)
	if e.Lost {
		text += "; this client had verified blocks that are given up"
	}
	if e.File != "" {
		text += ", whose commits are in " + e.File
	}
	return text
}

// Overridden returns what a new era has given up of what earlier clients with this profile verified, or nil.
// That does not end this client, which has only used the new era.
func (c *Client) Overridden() *EraError {
	c.verifier.mu.Lock()
	defer c.verifier.mu.Unlock()
	return c.verifier.overridden
}

// ended returns the error that ends all of the client's appends and reads, or nil.
func (v *verifier) ended() error {
	if fork := v.fork.Load(); fork != nil {
		return fork
	} else if era := v.newEra.Load(); era != nil {
		return era
	}
	return nil
}

// followEras leaves an old era, once the lineage has a later one's recovery. If that recovery
// followed a fork and gave up what the client holds, the comparison of commits reports it instead.
func (v *verifier) followEras() error {
	latest := v.lineage.Latest()
	v.mu.Lock()
	defer v.mu.Unlock()
	if latest == v.era {
		return v.ended()
	}
	e := &EraError{Era: latest, From: v.lineage.Recovery(latest).End}
	var lost []audit.Record
	records := v.kept.all()
	for _, record := range records {
		for _, r := range v.lineage.Recoveries() {
			if record.Commit == nil || !r.Overrides(tipOf(record.Commit)) {
				continue
			} else if len(r.Proof) > 0 {
				return nil
			}
			lost, e.From, e.Lost = append(lost, record), min(e.From, r.End), true
		}
	}
	if len(lost) > 0 {
		e.File = v.saveLost(latest, bundleOf(records))
		v.kept.forget(lost)
		v.overridden = e
	}
	if v.era = latest; v.used || e.Lost && v.head.Height > 0 { // the second is [Options.Seen], which asks for the same log
		v.newEra.CompareAndSwap(nil, e)
	}
	return v.ended()
}

// saveLost returns the file in which it has saved what was kept before an era, or nothing.
func (v *verifier) saveLost(era uint64, bundle []byte) string {
	file := filepath.Join(v.keptDir, fmt.Sprintf("before-era-%d-%v%s", era, ledger.LeafHash(bundle), audit.BundleSuffix))
	if v.keptDir == "" || writeSynced(file, bundle) != nil {
		return ""
	}
	return file
}

// forget lets go of the given commits, which an era has given up.
func (k *kept) forget(lost []audit.Record) {
	k.mu.Lock()
	defer k.mu.Unlock()
	gone := func(c *ledger.Commit) bool {
		return c != nil && slices.ContainsFunc(lost, func(r audit.Record) bool { return tipOf(r.Commit) == tipOf(c) })
	}
	if k.rivals = slices.DeleteFunc(k.rivals, gone); gone(k.confirmed) {
		k.confirmed = nil
	}
	k.highest = k.confirmed
	for height, u := range k.waiting {
		if gone(u.Commit) {
			k.drop(u)
		} else if height > tipOf(k.highest).Height {
			k.highest = lastOf(u.Commit)
		}
	}
}

// isOverridden reports whether a recovery that the client knows of has given up the commit.
func (v *verifier) isOverridden(commit *ledger.Commit) bool {
	return audit.Era(commit) < v.lineage.Latest() && slices.ContainsFunc(v.lineage.Recoveries(), func(r *ledger.Recovery) bool { return r.Overrides(tipOf(commit)) })
}

// isForgotten reports whether the client has let go of the commit, since an era gave it up.
func (v *verifier) isForgotten(commit *ledger.Commit) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.overridden != nil && v.isOverridden(commit)
}
