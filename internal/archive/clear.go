package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/ledger"
)

// A corrupt node can store an object in the clear in a sealed archive, and nothing can take that back. A node that reads such an object
// reports it, and does not count it, so a sealed copy is stored too. See journal/bugs/archive/bug-objects-in-the-clear.md.
//
// Invariant: no object is refused that an honest node may have stored, or of which the node could need the only copy.

const (
	// clearClockSlack allows for the clocks by which objects of records are named.
	clearClockSlack = 24 * time.Hour
	// clearReportLasts is how long after its last reading an object is reported. Its store's owner may have deleted it since.
	clearReportLasts = time.Hour
)

// A clearObject is one that should have been sealed.
type clearObject struct {
	name   string
	readAt time.Time
}

// RefuseClear has every store judge its objects by the log's record of sealing. No store may be in use yet.
// certified is the word of the node's certificate that the archive must be sealed.
func (s *Set) RefuseClear(certified bool) {
	mustBeSealed := func(o Object) bool {
		sealing := &s.membership().Sealing
		if certified && len(sealing.ArchiveKeys) > 0 && sealing.ClearUntil == 0 { // founded so
			return true
		}
		for _, key := range sealing.LogKeys {
			if key.Height > 0 { // a reclaimed key has no block
				first := ledger.Header{Height: key.Height, Time: key.Time + uint64(clearClockSlack.Milliseconds())}
				return o.IsLaterThan(&first) && (o.Era >= key.Era || o.Kind == Records || o.Kind == OldRecords)
			}
		}
		return false
	}
	for _, a := range s.stores {
		a.mustBeSealed = mustBeSealed
	}
}

// ClearProblems names, for each store, the last object that was lately found in the clear.
func (s *Set) ClearProblems() (sentences []string) {
	for _, name := range s.names {
		if o := s.stores[name].lastClear.Load(); o != nil && time.Since(o.readAt) < clearReportLasts {
			sentences = append(sentences, fmt.Sprintf("the archive is sealed, and its store %s has %s in the clear: "+
				"the store's access log shows whose credentials wrote it. Revoke that node, and have the object deleted", name, o.name))
		}
	}
	return sentences
}

// noteClear reports whether an object in the clear should have been sealed, and remembers it if so.
func (a *Archive) noteClear(o Object, name string) bool {
	if a.mustBeSealed == nil || !a.mustBeSealed(o) {
		return false
	}
	a.lastClear.Store(&clearObject{name, time.Now()})
	return true
}

// checkSealed judges the bytes of an object. A segment's are only noted, since [Reader.MustBeSealed] lets a last copy be salvaged.
func (a *Archive) checkSealed(o Object, stored []byte) error {
	inTheClear := o.Kind.isConfidential() && bytes.HasPrefix(stored, a.label())
	if inTheClear && a.noteClear(o, o.path(o.Kind)) && slices.Contains([]Kind{snapshots, chunks, Records, OldRecords}, o.Kind) {
		return errInTheClear
	}
	return nil
}

// ownCopy returns a context under which a part of the index counts only in the form in which this node would store it.
// Lookups take either form, since a part's name does not say when it was stored.
func (a *Archive) ownCopy(ctx context.Context) context.Context {
	if a.keys != nil && a.keys.Expected() {
		return refusingClear(ctx)
	}
	return ctx
}
