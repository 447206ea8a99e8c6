// Package recovery is the offline steps by which a log goes on in a new era, after a fork or the loss of a
// quorum's disks. docs/operate/runbook.md, "The last resort", has the procedure.
//
// The holder of the recovery key makes a [Plan] from the [Survivors]. Its base is the last block up to which
// every entry that must be kept is on one of them. Applying it leaves a node's disk exactly at that block, with
// none of its old seats. Nothing is deleted: a folder that holds more, or something else, is set aside, and
// [Orphans] lists what only it holds.
package recovery

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// A Plan is a signed recovery, and all that a node needs to stand at its base.
// It holds the latest entries, so it is patient data. The recovery's signature covers all of it, directly or by hashes.
type Plan struct {
	Recovery chain.Recovery
	Charters []*ledger.Charter
	Snapshot *state.Snapshot // nil means genesis
	Spans    []ledger.Span   // from there to the base, with every body that survives
	Earlier  []ledger.Span   // blocks before those, which the holder lacks, or at which a folder of old history ends
	Links    []ledger.Header // lead from the base to those, and to the highest block of such a folder that can be linked
	Keys     []logkey.Key    // of a sealed archive, for full nodes. No signature covers them, since each is named by its own id

	// Holder is the data folder that has the rest of the history, or empty if only the archive has. It is not encoded.
	Holder string
}

// A Draft is a plan that has yet to be signed.
type Draft struct {
	Plan
	Membership *state.Membership // at the base
	Lost       blockstore.Ranges // the blocks that are declared lost
	Forgotten  blockstore.Ranges // those whose outlines are lost too, so that the era forgets every writer, and whatever those blocks decided
	Damage     Damage
	Forked     bool           // the survivors or the evidence show a second branch, or the search for one was cut short
	Proved     ledger.Header  // the furthest block that the evidence proves committed, or the base
	Startable  bool           // pending entries follow the base, and a plain start of the folders would commit them
	AtCeiling  bool           // the base is the highest block that may be kept
	Seal       []state.Change // those by which the era carries the archive's key over

	// OutlinesOff is to be set if the log is known to have turned outlines off in a block that the plan gives up.
	OutlinesOff bool

	lineage  *ledger.Lineage
	eras     []uint64 // that the folders have been in
	disowned []uint64
}

// Draft finds the base. If declareLost is set, that is the last block whose outline survives, even beyond one whose outline does not. Entries that are missing before it keep
// their positions, and reading them is an error.
func (s *Survivors) Draft(ctx context.Context, declareLost bool) (*Draft, error) {
	if s.archive != nil && s.archive.unknownEnd != nil && !declareLost {
		return nil, fmt.Errorf("%w: the archive goes on beyond block %d, and there is no telling how far: %w. Restore the object, or else declare it lost",
			ErrNoBase, s.Top.Height, s.archive.unknownEnd)
	}
	if s.archive != nil && s.archive.unknownEra != nil && !declareLost {
		return nil, fmt.Errorf("%w: the archive's %w. Restore that era's objects, or else declare it lost", ErrNoBase, s.archive.unknownEra)
	}
	if s.unverified != nil && !declareLost {
		return nil, fmt.Errorf("%w: %w. Add other nodes' folders or the archive, or mend its lineage as the runbook says; or else declare those blocks lost", ErrNoBase, s.unverified)
	}
	s.declare(declareLost)
	s.lost, s.forgotten = nil, nil
	if err := s.gatherEvidence(); err != nil {
		return nil, err
	}
	s.findCertified()
	p, base, err := s.salvage(ctx)
	if w := s.withheld; w.why != nil && !declareLost && (errors.Is(err, ErrNoBase) || err == nil && base.Height < w.height) {
		return nil, fmt.Errorf("the log could go on from the checkpoint at block %d, but for %w; or else declare it lost", w.height, w.why)
	} else if err != nil {
		return nil, err
	}
	if s.Top.Height < base.Height && s.Top.End() <= base.End() {
		s.Top = base.Header
	}
	damage, err := s.damageBelow(ctx, p, base.membership.KeepFrom)
	if err != nil {
		return nil, err
	}
	forked, err := s.showFork(ctx, &base.Header)
	if err != nil {
		return nil, err
	}
	if forked { // the recovery will say so, and no block before it will count as buried
		damage.Unlinked = damage.Unlinked.Union(damage.buried.Minus(damage.Missing))
	}
	damage.Unverified, damage.Unsearched = s.unverified, s.unsearched
	damage.Bundles = slices.Concat(s.held.damagedBundles(), s.Given.damagedBundles())
	damage.Records = s.withOtherRecords(p.History(damage))
	d := &Draft{Plan: *p, Membership: base.membership, Damage: damage, Forgotten: s.forgotten, Forked: forked, lineage: s.lineage, eras: s.eras, disowned: s.disowned}
	if err := s.findLosses(ctx, d); err != nil {
		return nil, err
	}
	if err := s.weighEvidence(ctx, d); err != nil {
		return nil, err
	}
	d.AtCeiling = s.Ceiling != nil && s.Ceiling.Tip == d.Base().Tip()
	d.Startable = !d.Forked && s.Ceiling == nil && s.startWouldDecide(d.Base())
	return d, nil
}

// Root returns the root key of the base's era.
func (d *Draft) Root() ledger.Key { return d.lineage.Root(d.Base().Round.Generation.Era()) }

// History returns the folders that one node of the era must be given, so that it has all that the plan and the archive lack.
func (p *Plan) History(damage Damage) []string {
	if p.Holder == "" || slices.Contains(damage.OnlyIn, p.Holder) {
		return damage.OnlyIn
	}
	return append([]string{p.Holder}, damage.OnlyIn...)
}

// withOtherRecords returns the folders that have records of access which some others lack. A scoped node's is no one's history.
func (s *Survivors) withOtherRecords(history []string) []string {
	dirs := slices.Clone(history)
	for _, f := range s.allFolders() {
		if f.excerpts == nil && !slices.Contains(dirs, f.dir) {
			dirs = append(dirs, f.dir)
		}
	}
	if len(dirs) == len(history) {
		return nil
	}
	return slices.DeleteFunc(disclosure.Needed(s.lineage.ID(), dirs), func(dir string) bool { return slices.Contains(history, dir) })
}

// A Choice is what the consortium has decided.
type Choice struct {
	Nodes   []state.NodeInfo                  // the next acceptors and matchmakers, enrolled under Root
	Drawn   map[ledger.Key]ledger.Incarnation // by each of those; see [DrawSeat]
	Root    ledger.Key
	Revoke  []ledger.Key
	Verdict ledger.Verdict // after a fork; its liars are revoked too
	// LeastEra keeps a second plan from sharing an era with one that went before.
	LeastEra uint64
}

// Sign completes the plan with the recovery key.
func (d *Draft) Sign(key ed25519.PrivateKey, choice Choice) (*Plan, error) {
	if len(choice.Verdict) > 0 {
		if err := d.lineage.CheckVerdict(choice.Verdict); err != nil {
			return nil, err
		}
	}
	for _, r := range d.lineage.AllRecoveries() {
		choice.LeastEra = max(choice.LeastEra, r.Era()+1)
	}
	for _, era := range slices.Concat(d.eras, d.disowned) {
		choice.LeastEra = max(choice.LeastEra, era+1)
	}
	p := d.Plan
	base := d.Base()
	r := ledger.Recovery{Base: base.Tip(), End: base.End(), Generation: d.Membership.Generation.NextEra(), Root: choice.Root}
	for r.Era() < choice.LeastEra {
		r.Generation = r.Generation.NextEra()
	}
	changes, err := choice.changes(&r, d.Membership)
	if err != nil {
		return nil, err
	}
	r.Proof = d.proofToCarry(choice.Verdict)
	changes = slices.Concat(changes, d.writeOffs(), d.Seal)
	if (d.OutlinesOff || d.Membership.OutlinesOff) && d.Membership.Protocol >= ledger.Protocol9 {
		changes = append(changes, state.Change{Kind: state.EndOutlines})
	}
	if len(d.Forgotten) > 0 {
		changes = append(changes, state.Forgetting(d.Snapshot))
		p.Snapshot = d.Snapshot.SignedBy(changes)
	}
	r.Changes = state.HashChanges(changes)
	p.Recovery = chain.Recovery{Signed: *r.Sign(d.lineage.ID(), key), Changes: changes}
	return &p, p.checkRecovery(d.lineage.Branch(), d.Membership)
}

// seating returns the one change that every recovery makes.
func seating(r *ledger.Recovery) state.Change {
	return state.Change{Kind: state.Recover, Matchmakers: r.Matchmakers}
}

// changes seats the nodes in the recovery, and returns the changes that begin its era.
func (c *Choice) changes(r *ledger.Recovery, membership *state.Membership) (changes []state.Change, _ error) {
	var seats []ledger.Seat
	for _, nodeInfo := range c.Nodes {
		key := nodeInfo.Enrolment.Key
		incarnation, drawn := c.Drawn[key]
		if !drawn {
			return nil, fmt.Errorf("%s has drawn no seat", nodeInfo.Enrolment.Name)
		}
		seats = append(seats, ledger.Seat{Node: key, Incarnation: incarnation})
		m := membership.Member(key)
		if m != nil { // it may have moved since it was enrolled
			nodeInfo.PeerAddress = m.PeerAddress
			nodeInfo.ClientAddress = m.ClientAddress
		}
		if m == nil || m.Enrolment != nodeInfo.Enrolment {
			changes = append(changes, state.Change{Kind: state.Admit, NodeInfo: nodeInfo})
		}
	}
	r.Matchmakers = ledger.NewGroup(seats...)
	changes = append(changes, seating(r))
	revoked := slices.Clone(c.Revoke)
	for _, proof := range c.Verdict {
		if !proof.Offence.Lie() {
			continue
		}
		liar := proof.Accused[0]
		if _, seated := r.Matchmakers.SeatOf(liar.Key); seated {
			return nil, fmt.Errorf("%s is convicted of a %s: name another node in its place", liar.Name, proof.Offence)
		}
		revoked = append(revoked, liar.Key)
	}
	for i, key := range revoked {
		if slices.Contains(revoked[:i], key) {
			continue
		}
		if _, seated := r.Matchmakers.SeatOf(key); seated {
			return nil, fmt.Errorf("%s cannot be both seated and revoked", membership.NameOf(key))
		}
		changes = append(changes, state.Change{Kind: state.Revoke, Node: key})
	}
	return changes, nil
}

// Base returns the last block that is kept.
func (p *Plan) Base() *ledger.Header { return lastBlock(&p.Spans[len(p.Spans)-1]) }

// Certificate returns that of the base.
func (p *Plan) Certificate() ledger.Certificate { return p.Spans[len(p.Spans)-1].Certificate }

// HasOutlinesOff reports whether the era begins with outlines off. The plan, which has outlines, is then for no scoped node.
func (p *Plan) HasOutlinesOff() bool { return state.EndsOutlines(p.Recovery.Changes) }

// Era returns the era that the plan begins.
func (p *Plan) Era() uint64 { return p.Recovery.Signed.Era() }

// Check requires a plan from which a node would start in the recovery's era. It returns the plan's lineage.
func (p *Plan) Check(genesis *ledger.Genesis) (*ledger.Lineage, error) {
	lineage := ledger.NewLineage(genesis)
	if _, err := p.check(lineage); err != nil {
		return nil, err
	}
	return lineage, nil
}

// IsOutlinesOnly reports whether a sound plan has no entries, though the log must keep some of its blocks' entries. It is then the copy for scoped nodes.
func (p *Plan) IsOutlinesOnly(genesis *ledger.Genesis) bool {
	var last ledger.Height // with entries
	for _, span := range slices.Concat(p.Earlier, p.Spans) {
		for _, b := range span.Blocks {
			if slices.ContainsFunc(b.Packs, func(l ledger.Listing) bool { return l.Body != nil }) {
				return false
			} else if b.Count > 0 {
				last = max(last, b.Height)
			}
		}
	}
	lineage := ledger.NewLineage(genesis)
	membership, err := p.check(lineage)
	if err == nil {
		membership, err = p.Recovery.Membership(membership, lineage)
	}
	return err == nil && last >= max(membership.KeepFrom, 1)
}

// check returns the membership at the base.
func (p *Plan) check(lineage *ledger.Lineage) (*state.Membership, error) {
	if err := lineage.CheckRecovery(&p.Recovery.Signed); err != nil {
		return nil, err
	}
	for c := range lineage.VerifiedAhead(p.Charters) {
		if err := lineage.Add(c); err != nil {
			return nil, err
		}
	}
	if state.Forgets(p.Recovery.Changes) { // the recovery signs the snapshot
		if err := lineage.AddRecovery(&p.Recovery.Signed); err != nil {
			return nil, err
		}
	}
	replay := chain.NewReplay(lineage, p.Snapshot)
	for i := range p.Spans {
		if err := errors.Join(lineage.JudgeSpan(&p.Spans[i]), replay.Take(&p.Spans[i])); err != nil {
			return nil, err
		}
	}
	base, membership, _ := replay.At()
	if base.Tip() != p.Recovery.Signed.Base || *p.Base() != base.Header {
		return nil, errors.New("its blocks do not lead to the recovery's base")
	}
	for i := range p.Earlier {
		if err := lineage.JudgeSpan(&p.Earlier[i]); err != nil {
			return nil, err
		}
	}
	if err := p.checkLinks(); err != nil {
		return nil, err
	}
	return membership, p.checkRecovery(lineage, membership)
}

// checkRecovery requires that the recovery's changes can be made to the base's membership, and seat those whom it names.
func (p *Plan) checkRecovery(lineage *ledger.Lineage, membership *state.Membership) error {
	r := &p.Recovery.Signed
	if err := errors.Join(lineage.AddRecovery(r), r.Matchmakers.Check(lineage.Genesis().Policy.LeastAcceptors)); err != nil {
		return err
	}
	if state.HashChanges(p.Recovery.Changes) != r.Changes {
		return errors.New("its changes are not those that the recovery key signed")
	}
	membership, err := p.Recovery.Membership(membership, lineage)
	if err == nil && !slices.Equal(membership.Matchmakers, r.Matchmakers) {
		return errors.New("its changes seat other nodes than the recovery does")
	}
	return err
}

func (p *Plan) Code(c *ledger.Codec) {
	p.Recovery.Code(c)
	ledger.Pointers(c, &p.Charters)
	ledger.Optional(c, &p.Snapshot)
	ledger.List(c, &p.Spans)
	ledger.List(c, &p.Earlier)
	ledger.List(c, &p.Links)
	if len(p.Keys) > 0 || c.Decoding() && c.Left() > 0 { // the plan of a log in the clear ends here
		ledger.List(c, &p.Keys)
	}
	if len(p.Spans) == 0 || slices.ContainsFunc(slices.Concat(p.Spans, p.Earlier), func(s ledger.Span) bool { return len(s.Blocks) == 0 }) {
		c.Reject("a plan with no blocks")
	}
}

// maxProofBytes bounds the proof in a recovery, which every receipt of its era carries. One of lost state holds a line of charters.
const maxProofBytes = 256 << 10
