package client

import (
	"errors"
	"fmt"

	"example.com/kestrel/internal/kept"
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
	records := v.kept.All()
	for _, record := range records {
		switch r := v.overrider(record.Commit); {
		case r == nil:
		case len(r.Proof) > 0:
			return nil
		default:
			e.From = min(e.From, r.End)
			e.Lost = true
		}
	}
	if e.Lost {
		e.File, _ = v.folder.Save(fmt.Sprintf("before-era-%d", latest), kept.Bundle(records)) // the caller sees that there is no file
		v.kept.Forget(v.isOverridden)
		v.overridden = e
	}
	v.era = latest
	if v.used || e.Lost && v.head.Height > 0 { // the second is [Options.Seen], which asks for the same log
		v.newEra.CompareAndSwap(nil, e)
	}
	return v.ended()
}

// overrider returns the recovery that has given up a commit, if there is a commit and the client knows of such a recovery.
func (v *verifier) overrider(commit *ledger.Commit) *ledger.Recovery {
	if commit == nil {
		return nil
	}
	return v.lineage.Overrider(&commit.Proposals[len(commit.Proposals)-1].Header)
}

func (v *verifier) isOverridden(commit *ledger.Commit) bool { return v.overrider(commit) != nil }

// isForgotten reports whether the client has let go of the commit, since an era gave it up.
func (v *verifier) isForgotten(commit *ledger.Commit) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.overridden != nil && v.isOverridden(commit)
}
