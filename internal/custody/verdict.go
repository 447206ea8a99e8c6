package custody

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/ledger"
)

// A Verdict is all that a machine has to say at one moment. It is never changed, so any goroutine may use it.
// The zero Verdict lets nothing go.
type Verdict struct {
	// Findings is what this node would witness.
	Findings state.Findings
	// Dispensable is the height up to which it would witness a trim, and Archive the marker that such a trim names.
	// Both are zero while no trim may rest on the stores.
	Dispensable ledger.Height
	Archive     ledger.Hash

	// The sets are of trimmed blocks whose entries are owed.

	// Short is the blocks that too few stores have, by the log or by what this node has seen. Its copies of them are no cache.
	Short ranges.Ranges
	// Doubted is those of them that may be in no store, so that a node may have the last copy.
	// Once the log lists its stores, a store that only fails to answer casts no doubt.
	Doubted ranges.Ranges
	// Unread is the due blocks that this node has yet to read back. It is empty once the log lists its stores.
	Unread ranges.Ranges

	Stores []StoreVerdict // in the log's order
	// Away says that this node finds fewer stores present than a trim needs.
	Away bool

	// MayRecall says that the stores have borne out the disk that this process started from.
	// Later is the certificate by which a store has shown that the disk is old, or nil.
	MayRecall bool
	Later     *ledger.Certificate

	// Problems says in sentences what is wrong with the archive. Caveats says what a sound archive does not protect against.
	Problems, Caveats []string

	lacksKeys bool
	keepFrom  ledger.Height
	kept      ranges.Ranges // under any pressure
	spared    ranges.Ranges // while there is room: they would be short if the stores that are away never came back
}

// A StoreVerdict is what this node makes of one store.
type StoreVerdict struct {
	Name     string
	Marker   ledger.Hash   // zero unless the store is present
	Reliable bool          // it is present, and more than a backup
	Has      ranges.Ranges // by the log, less what this node has found wanting
	Missing  ranges.Ranges // what the log or this node has found wanting
}

// MayDrop returns those of some blocks whose entries this node may delete. It is pressed if its disk is nearly full.
func (v *Verdict) MayDrop(blocks ranges.Ranges, pressed bool) ranges.Ranges {
	blocks = blocks.Within(below(v.keepFrom)).Minus(v.kept)
	if pressed {
		return blocks
	}
	return blocks.Minus(v.spared)
}

// MayRelease returns why the stores cannot stand in for what a leaver has below KeepFrom, or nil.
// Until the log lists its stores, the leaver must also have read back what it holds.
func (v *Verdict) MayRelease() error {
	switch n := len(v.Doubted); {
	case v.keepFrom == 0:
		return errors.New("this node has yet to see the log")
	case v.lacksKeys:
		return errors.New("this node lacks some of the archive's log keys")
	case n > 0:
		return fmt.Errorf("no store has %v (gaps in all: %d), so a leaver may have the last copy", v.Doubted[n-1], n)
	}
	return nil
}

// Verdict returns the machine's conclusions, in time that goes by the runs of the sets and not by their blocks.
func (m *Machine) Verdict(now time.Duration) *Verdict {
	m.now = now
	membership := m.log.Membership
	if membership == nil {
		return new(Verdict)
	}
	listed := m.listed()
	v := &Verdict{Findings: m.findings(listed), keepFrom: membership.KeepFrom, lacksKeys: len(m.keys.lacking) > 0}
	v.MayRecall, v.Later = m.recall.cleared, m.recall.later
	v.Dispensable, v.Archive = m.dispensable(listed)
	present := 0
	for _, s := range listed {
		sv := StoreVerdict{Name: s.name, Reliable: s.reliable(), Has: s.has(), Missing: s.missing.Union(s.record.Damaged)}
		if s.present() {
			sv.Marker = s.sight.marker
			present++
		}
		v.Stores = append(v.Stores, sv)
	}
	v.Away = present < min(len(listed), membership.CopiesNeeded())
	if len(membership.ListedStores()) > 0 {
		m.judgeCopies(v, listed)
	}
	v.Problems, v.Caveats = m.problems(v, listed), m.caveats(listed)
	for _, s := range listed {
		v.Problems = slices.Concat(v.Problems, s.rounds.problems(), s.wraps.problems())
		if s.record.Marker != (ledger.Hash{}) && s.record.MarkedAt < membership.Sealing.ClearUntil {
			v.Caveats = append(v.Caveats, fmt.Sprintf("the store %s was in use before the archive was sealed, so it has entries in the clear: "+
				"add a new store, drop this one, and have its owner destroy it", s.name))
		}
	}
	v.Problems = append(v.Problems, m.keys.problems()...)
	return v
}

// judgeCopies applies rule 3.
func (m *Machine) judgeCopies(v *Verdict, listed []*store) {
	owed, copies := m.owed(), m.log.Membership.CopiesNeeded()
	standing := func(s *store) bool { return !s.replaced() && !s.exposed() }
	v.Short = owed.Minus(inAtLeast(copies, listed, standing))
	v.Doubted = owed.Minus(inAtLeast(1, listed, standing))
	v.kept = v.Short
	v.spared = owed.Minus(inAtLeast(copies, listed, (*store).reliable))
	if m.log.Membership.ReadsBack() {
		v.kept = owed.Minus(listed[0].chores.readings()).Union(v.spared)
		v.Doubted = v.spared
		v.Unread = v.kept.Common(m.holding.Due)
	}
}

// dispensable applies rule 2.
func (m *Machine) dispensable(listed []*store) (ledger.Height, ledger.Hash) {
	membership := m.log.Membership
	var sets []ranges.Ranges
	marker := membership.Archive
	for _, s := range listed {
		switch {
		case !s.reliable() || s.record.Leaving():
		case !membership.ReadsBack():
			sets = append(sets, s.has().Minus(s.unlisted).Minus(s.unread))
		case !membership.HasArchive() && membership.Protocol >= ledger.Protocol9: // the first trim waits for the list of stores
		case s.attested.Marker == s.sight.marker:
			sets, marker = append(sets, s.attested.Blocks), s.sight.marker
		default:
			sets, marker = append(sets, nil), s.sight.marker
		}
	}
	if len(sets) < membership.CopiesNeeded() || !m.log.Following {
		return 0, ledger.Hash{}
	}
	if marker == (ledger.Hash{}) {
		marker = listed[slices.IndexFunc(listed, func(s *store) bool { return s.record.Marker != ledger.Hash{} })].record.Marker
	}
	if run, ok := ranges.InAtLeast(membership.CopiesNeeded(), sets).Around(membership.KeepFrom); ok {
		return run.High + 1, marker
	}
	return membership.KeepFrom, marker
}
