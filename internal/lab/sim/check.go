package sim

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/ledger"
)

// A checker sees what no node can: every commit, every disk and every statement.
type checker struct {
	err error // the first failure

	log        []*ledger.Block             // each block that anyone has committed, from height 1
	next       map[string]uint64           // each writer's next sequence number in that log
	tails      map[string]tail             // each writer's, in that log
	sentAfter  map[ledger.Hash]ledger.Hash // for each entry's leaf, that of the entry that its writer sent before it
	membership *state.Membership           // at its end
	charter    *ledger.Charter

	lineage  *ledger.Lineage
	syncedBy map[ledger.Hash][]*Machine
	*record

	// forked silences the checks, which hold only while no node lies.
	forked   bool
	diverged bool // two nodes have committed different blocks
}

// A tail is the last entry of a writer, and the link after it.
type tail struct {
	leaf ledger.Hash
	link ledger.WriterLink
}

func newChecker(genesis *ledger.Genesis) checker {
	lineage := ledger.NewLineage(genesis)
	return checker{
		next: map[string]uint64{}, membership: state.New(lineage).Membership, charter: lineage.Charter(lineage.ID()),
		tails: map[string]tail{}, sentAfter: map[ledger.Hash]ledger.Hash{},
		lineage: lineage, syncedBy: map[ledger.Hash][]*Machine{}, record: newRecord(lineage),
	}
}

func (w *World) fail(format string, args ...any) {
	if w.err == nil && !w.forked {
		w.err = fmt.Errorf("at %.4f s: %s", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// Err returns the first check that failed. It ends with an audit of every
// statement ever signed, which must name no one.
func (w *World) Err() error {
	if report := w.auditor.Report(); len(report.Verdict) > 0 || report.Fork != nil {
		w.fail("an audit finds a fork, or an honest node to blame: %+v", audit.Findings(report.Verdict))
	}
	if err := errors.Join(w.checkRecalled(), w.checkProofs(w.lineage)); err != nil {
		w.fail("%v", err)
	}
	return w.err
}

// synced notes that a block or a pack has become durable on a machine.
func (w *World) synced(m *Machine, hash ledger.Hash) {
	if !slices.Contains(w.syncedBy[hash], m) {
		w.syncedBy[hash] = append(w.syncedBy[hash], m)
	}
}

// observe checks a node's commits against everyone else's.
func (w *World) observe(m *Machine, commits []chain.Commit) {
	if m.hide != nil {
		m.hide(commits)
		return
	}
	for _, commit := range commits {
		if commit.Skipped && commit.Blocks[0].Height > 1 && !m.booting {
			w.Counts["snapshot install"]++
		}
		for _, b := range commit.Blocks {
			switch height := int(b.Height); {
			case height == len(w.log)+1:
				w.extendLog(m, b)
			case height > len(w.log):
				w.fail("%s committed block %d, and no one block %d", m.Name, height, len(w.log)+1)
			case w.log[height-1].Header != b.Header:
				w.diverged = true
				w.fail("fork: %s committed %v, and another node %v", m.Name, b.Tip(), w.log[height-1].Tip())
			}
		}
		w.read(m, commit)
	}
	if len(commits) == 0 || w.err != nil {
		return
	}
	if status := m.Status(); int(status.Committed.Height) == len(w.log) && status.Charter.Round != w.charter.Round {
		w.charter = status.Charter
		w.Counts["round"]++
		w.trace("%s certified round %v on %d", m.Name, w.charter.Round, w.charter.Base.Height)
	}
}

// extendLog checks a block that has just been committed for the first time.
func (w *World) extendLog(m *Machine, b *state.Block) {
	if n := len(w.log); n > 0 && b.Parent != w.log[n-1].Hash() {
		w.diverged = true
		w.fail("fork: %s committed %v on another parent", m.Name, b.Tip())
	}
	for _, hash := range partsOf(b.Block) {
		if copies := len(w.syncedBy[hash]); copies <= w.Acceptors/2 {
			w.fail("%s committed %v when only %d disks had synced it, or one of its packs", m.Name, b.Tip(), copies)
		}
	}
	for position := b.First; position < b.End(); position++ {
		var e ledger.Entry
		if err := ledger.Unmarshal(w.entryAt(b.Block, position), &e); err != nil || e.Sequence != w.next[e.Writer]+1 {
			w.fail("%v holds entry %d of %s after entry %d", b.Tip(), e.Sequence, e.Writer, w.next[e.Writer])
		}
		w.next[e.Writer] = e.Sequence
		w.Counts[bytesCommitted] += len(w.entryAt(b.Block, position))
		leaf := ledger.LeafHash(w.entryAt(b.Block, position))
		before := w.tails[e.Writer]
		if previous, honest := w.sentAfter[leaf]; honest && previous != before.leaf {
			w.fail("%v holds entry %d of %s behind another than the one that was sent before it", b.Tip(), e.Sequence, e.Writer)
		}
		w.tails[e.Writer] = tail{leaf, before.link.Add(leaf)}
	}
	if b.Height == 1 {
		w.membership = w.membership.BeginningAt(b.Protocol)
	}
	for i := range b.Changes {
		membership, err := w.membership.With(&b.Changes[i], state.Place{Lineage: m.lineage, Charter: m.lineage.Charter(b.Charter), Height: b.Height})
		if err != nil {
			w.fail("%v holds a change that cannot be made: %v", b.Tip(), err)
			return
		}
		before := w.membership
		w.membership = membership
		w.checkPatching(&b.Changes[i], before, m.lineage.Charter(b.Charter))
		if b.Changes[i].Kind == state.Release {
			w.checkRelease(m, b)
		}
		agree := slices.DeleteFunc(slices.Clone(w.machines), func(m *Machine) bool { return max(m.dispensable, 1) < membership.KeepFrom })
		if len(agree) <= w.Acceptors/2 {
			w.fail("%v trims to %d, which only %d nodes can do without", b.Tip(), membership.KeepFrom, len(agree))
		}
		w.trace("%v changes the membership: kind %d", b.Tip(), b.Changes[i].Kind)
	}
	w.log = append(w.log, b.Block)
	w.Counts["entry"] += int(b.Count)
}

// partsOf returns the hash of a block, and then the ids of its packs.
func partsOf(b *ledger.Block) []ledger.Hash {
	parts := []ledger.Hash{b.Hash()}
	for i := range b.Packs {
		parts = append(parts, b.Packs[i].ID())
	}
	return parts
}

func (r *record) entryAt(b *ledger.Block, position ledger.Position) []byte {
	listing, index := b.Find(position)
	return r.made[b.Packs[listing].ID()].entries[index]
}

// checkRelease requires that a majority of the acceptors that stay have synced
// all that a leaver could hold and that must be kept. Some may have lost it since, unknown to the leader.
func (w *World) checkRelease(by *Machine, release *state.Block) {
	charter := by.lineage.Charter(release.Charter)
	for _, b := range w.log[w.membership.KeepFrom-1 : max(w.membership.KeepFrom-1, min(charter.Base.Height, ledger.Height(len(w.log))))] {
		for _, hash := range partsOf(b) {
			holders := slices.DeleteFunc(slices.Clone(w.syncedBy[hash]), func(m *Machine) bool {
				return !slices.Contains(charter.Acceptors.Nodes(), m.Key())
			})
			if len(holders) < charter.Acceptors.Majority() {
				w.fail("%v releases a node when only %d acceptors have ever had %v", release.Tip(), len(holders), b.Tip())
				return
			}
		}
	}
}

// checkDurability requires a copy of every committed block. Only losing a disk can break that.
func (w *World) checkDurability() {
	for _, b := range w.log {
		for _, hash := range partsOf(b) {
			if !slices.ContainsFunc(w.machines, func(m *Machine) bool { return m.disk.blocks[hash] != nil || m.hasPack(hash) }) {
				w.fail("committed %v, or one of its packs, is on no disk", b.Tip())
				return
			}
		}
	}
}

// Leader returns the live machine that leads the last certified round, or nil.
func (w *World) Leader() *Machine {
	if m := w.byKey[w.charter.Round.Leader.Node]; m != nil && m.core != nil && m.Status().Leader == m.Status().Seat {
		return m
	}
	return nil
}

// Members returns the machines that the log wants as acceptors, in order of name.
func (w *World) Members() []*Machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *Machine) bool {
		member := w.membership.Member(m.Key())
		return member == nil || !member.HasRole()
	})
}

// Healthy reports whether the leader says so, and has not been overtaken by events.
func (w *World) Healthy() bool {
	leader := w.Leader()
	if leader == nil {
		return false
	}
	status := leader.Status()
	if status.HealthyThrough == 0 || status.HealthyThrough <= w.charter.Base.Height || len(w.membership.Keys((*state.Member).IsLeaver)) > 0 {
		return false
	}
	for _, m := range w.Members() {
		if m.core == nil || !w.charter.Acceptors.Has(m.Status().Seat) || !w.charter.Matchmakers().Has(m.Status().Seat) {
			return false
		}
	}
	return w.charter.Round.Generation == w.membership.Generation
}
