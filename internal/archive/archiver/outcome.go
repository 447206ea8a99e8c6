package archiver

import (
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/custody"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

const (
	// cutOffAfter is twice the time that a look at a store may take.
	cutOffAfter = 20 * time.Second
	// verdictLasts is how long a verdict lets blocks go. A node that was paused must look at the log and the stores again.
	verdictLasts = 5 * time.Second
)

// An outcome is all that one tick has concluded. It is never changed.
type outcome struct {
	at        time.Time
	verdict   *custody.Verdict
	standing  Standing
	stores    map[string]StoreStanding
	readBelow ledger.Position
	problems  []string
}

// A Standing is what a node knows of the archive as a whole.
type Standing struct {
	// IsArchiver says that the node takes part in storing new blocks.
	IsArchiver bool
	// Below is the height up to which it would witness a trim, and Marker the marker that such a trim names.
	// Both are zero while no trim may rest on the stores.
	Below  ledger.Height
	Marker ledger.Hash
	// Lag is the greatest of any store.
	Lag time.Duration
	// Faulty says that Problems is not empty.
	Faulty bool
	// Away says that the node finds fewer stores present than a trim needs.
	Away bool
	// CutOff says that it has missed some store for so long that the others would have too, if the store were to blame.
	CutOff bool
}

// conclude joins the machine's verdict with what the uploaders and the verifier have to say.
func (a *Archiver) conclude(status *paxos.Status, verdict *custody.Verdict, leaving bool, now time.Time) *outcome {
	o := &outcome{at: now, verdict: verdict, stores: map[string]StoreStanding{}, problems: slices.Concat(verdict.Problems, a.verifier.Problems())}
	o.standing = Standing{Below: verdict.Dispensable, Marker: verdict.Archive, Away: verdict.Away}
	missed := false
	for i := range verdict.Stores {
		v := &verdict.Stores[i]
		record := status.Membership.Store(v.Name)
		missed = missed || v.Marker == ledger.Hash{} && (record == nil || !record.Leaving())
		if s := a.stores[v.Name]; s != nil {
			standing := s.stand(status, verdict, v, now)
			o.stores[v.Name] = standing
			o.standing.IsArchiver = o.standing.IsArchiver || status.Following && s.archivers.Has(a.self)
			o.standing.Lag = max(o.standing.Lag, standing.Lag)
			o.problems = append(o.problems, uploadProblems(status.Membership, v.Name, &standing)...)
		}
	}
	o.standing.Faulty = len(o.problems) > 0
	if !missed || !o.standing.Faulty {
		a.foundAt = now
	}
	o.standing.CutOff = now.Sub(a.foundAt) > cutOffAfter
	if leaving {
		o.readBelow = a.firstUnread(verdict.Unread)
	}
	return o
}

// firstUnread returns the position at which some blocks begin, or 0 if this node cannot tell.
func (a *Archiver) firstUnread(unread ranges.Ranges) ledger.Position {
	if len(unread) == 0 {
		return math.MaxUint64
	} else if p, err := a.config.Chain.Proposal(unread[0].Low); err == nil {
		return p.First
	}
	return 0
}

// altersUploads reports whether some store's uploader should not wait for its own next tick.
func (o *outcome) altersUploads(last *outcome) bool {
	return !maps.EqualFunc(o.stores, last.stores, func(a, b StoreStanding) bool { return a.Marker == b.Marker && a.archivers == b.archivers })
}

// Standing is cheap, as are all the methods below.
func (a *Archiver) Standing() Standing { return a.outcome.Load().standing }

// Store returns the standing of the store with a name.
func (a *Archiver) Store(name string) StoreStanding { return a.outcome.Load().stores[name] }

// ScrubTakes returns about how long the acceptors would take to read a whole store, or 0 if there is no telling.
func (a *Archiver) ScrubTakes(name string) time.Duration {
	if s := a.stores[name]; s != nil {
		return s.work.ScrubTakes()
	}
	return 0
}

// Stores returns those that this node has an address for.
func (a *Archiver) Stores() *archive.Set { return a.config.Stores }

// Findings returns what this node would witness of the archive. The list is never changed.
func (a *Archiver) Findings() state.Findings { return a.outcome.Load().verdict.Findings }

// MayDrop returns those of the due blocks whose copies on this node are only a cache. For a disk that is pressed for room, no store need answer.
func (a *Archiver) MayDrop(due ranges.Ranges, pressed bool) ranges.Ranges {
	if o := a.outcome.Load(); time.Since(o.at) < verdictLasts {
		return o.verdict.MayDrop(due, pressed)
	}
	return nil
}

// Doubted returns the blocks whose entries are owed and may be in no store.
func (a *Archiver) Doubted() ranges.Ranges {
	if o := a.outcome.Load(); !o.at.IsZero() {
		return o.verdict.Doubted
	}
	membership := a.config.Status().Membership
	if membership.ReadsBack() { // it has yet to look at the store
		return membership.Trimmed()
	}
	return membership.InNoStore()
}

// Failing reports whether some store is away, behind, or short of what was left to it.
func (a *Archiver) Failing() bool { return a.Standing().Faulty }

// ReadBelow returns the position below which a leaver has read back every entry that it holds. It counts only until the log lists its stores.
func (a *Archiver) ReadBelow() ledger.Position { return a.outcome.Load().readBelow }
