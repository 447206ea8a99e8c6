// Package recovery is the offline steps by which a log goes on after a fork.
// docs/runbook.md, "A fork", has the procedure.
//
// The holder of the root key makes a [Plan] from the data folder of one node on
// the branch to keep. Applying it leaves a node's disk exactly at that branch's
// last block, with none of its old seats. Nothing is deleted: a folder that is not
// shown to be on that branch is set aside, and [Orphans] lists what only it holds.
package recovery

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/storage/disk"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

// A Plan is a signed recovery, and all that a node needs to stand at its base.
// It holds the entries since the last checkpoint, so it is patient data.
type Plan struct {
	Recovery paxos.Recovery
	Charters []*ledger.Charter
	Snapshot *state.Snapshot // nil means genesis
	Spans    []ledger.Span   // from there to the base
}

// A Choice is what the consortium has decided.
type Choice struct {
	Keep    string           // the data folder of a stopped node on the branch to keep
	Nodes   []state.NodeInfo // the next acceptors and matchmakers
	Verdict ledger.Verdict   // whose liars are revoked
	// LeastEra keeps a second plan from sharing an era with one that went before.
	LeastEra uint64
}

// Make signs a recovery whose base is the last block that the kept folder has committed.
func Make(genesis *ledger.Genesis, key ed25519.PrivateKey, choice Choice) (*Plan, error) {
	lineage := ledger.NewLineage(genesis)
	if err := lineage.CheckVerdict(choice.Verdict); err != nil {
		return nil, err
	}
	disk, inventory, err := readFolder(choice.Keep, lineage.ID())
	if err != nil {
		return nil, err
	}
	p := &Plan{Charters: disk.Charters, Snapshot: disk.Snapshot, Spans: disk.Committed}
	base := p.replay(lineage)
	top := base.Committed.Height
	// This folder must be whole, because every other one may be set aside.
	holes := slices.Concat(inventory.Held.Holes(store.Range{Low: base.Membership.KeepFrom, High: top}), inventory.Proven.Holes(store.Range{Low: 1, High: top}))
	switch {
	case top == 0 || top != inventory.Top.Height:
		return nil, fmt.Errorf("%s is empty or damaged: choose another node of its branch", choice.Keep)
	case len(holes) > 0:
		return nil, fmt.Errorf("%s lacks %v: choose an acceptor of its branch, or run it until it has copied them", choice.Keep, holes[0])
	}
	if err := checkBodies(choice.Keep, lineage.ID(), store.Range{Low: base.Membership.KeepFrom, High: top}); err != nil {
		return nil, err
	}
	generation := base.Membership.Generation.NextEra()
	for generation.Era() < choice.LeastEra {
		generation = generation.NextEra()
	}
	p.Charters = lineage.Anchored(base.Committed.Charter)
	if p.Recovery, err = choice.recovery(base.Committed.Tip(), generation); err != nil {
		return nil, err
	}
	p.Recovery.Signed.End, p.Recovery.Signed.Root = base.Committed.End(), genesis.Root
	p.Recovery.Signed.Changes = state.HashChanges(p.Recovery.Changes)
	p.Recovery.Signed = *p.Recovery.Signed.Sign(lineage.ID(), key)
	return p, p.check(genesis)
}

func (c *Choice) recovery(base ledger.Tip, generation ledger.Generation) (paxos.Recovery, error) {
	r := paxos.Recovery{Signed: ledger.Recovery{Base: base, Generation: generation, Proof: ledger.Marshal(c.Verdict[0])}}
	var seats []ledger.Seat
	for _, nodeInfo := range c.Nodes {
		seats = append(seats, ledger.Seat{Node: nodeInfo.Enrolment.Key, Incarnation: enrol.NewIncarnation()})
		r.Changes = append(r.Changes, state.Change{Kind: state.Admit, NodeInfo: nodeInfo})
	}
	r.Signed.Matchmakers = ledger.NewGroup(seats...)
	r.Changes = append(r.Changes, state.Change{Kind: state.Recover, Matchmakers: r.Signed.Matchmakers})
	for _, proof := range c.Verdict {
		if !proof.Offence.Lie() {
			continue
		}
		liar := proof.Accused[0]
		if _, seated := r.Signed.Matchmakers.SeatOf(liar.Key); seated {
			return r, fmt.Errorf("%s is convicted of a %s: name another node in its place", liar.Name, proof.Offence)
		}
		r.Signed.Proof = ledger.Marshal(proof)
		r.Changes = append(r.Changes, state.Change{Kind: state.Revoke, Node: liar.Key})
	}
	return r, nil
}

// Base returns the last block that is kept.
func (p *Plan) Base() *ledger.Header {
	blocks := p.Spans[len(p.Spans)-1].Blocks
	return &blocks[len(blocks)-1].Header
}

// Era returns the era that the plan begins.
func (p *Plan) Era() uint64 { return p.Recovery.Signed.Generation.Era() }

// check requires a plan from which a node would start in the recovery's era.
func (p *Plan) check(genesis *ledger.Genesis) error {
	// The root key does not sign the changes, so none may be of a kind that discards entries.
	for _, change := range p.Recovery.Changes {
		if change.Kind != state.Admit && change.Kind != state.Recover && change.Kind != state.Revoke {
			return fmt.Errorf("it holds a change of kind %d, which no recovery makes", change.Kind)
		}
	}
	lineage, recovery := ledger.NewLineage(genesis), &p.Recovery.Signed
	if err := errors.Join(lineage.CheckRecovery(recovery), recovery.Matchmakers.Check(genesis.Policy.LeastAcceptors)); err != nil {
		return err
	}
	base := p.replay(lineage)
	if base.Committed.Tip() != recovery.Base || base.Committed.Height == 0 || *p.Base() != base.Committed {
		return errors.New("its blocks do not lead to the recovery's base")
	}
	membership, err := p.Recovery.Membership(base.Membership)
	if err == nil && !slices.Equal(membership.Matchmakers, recovery.Matchmakers) {
		return errors.New("its changes seat other nodes than the recovery does")
	}
	return err
}

// replay gives the plan's blocks all the checks of a start, in a core that is never run.
func (p *Plan) replay(lineage *ledger.Lineage) *paxos.Status {
	config := paxos.Config{Lineage: lineage, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	return paxos.New(config, &paxos.Disk{Charters: p.Charters, Snapshot: p.Snapshot, Committed: p.Spans}, time.Time{}).Status()
}

// openFolder is store.Open for a folder that must be a node's.
func openFolder(dir string, log ledger.Hash) (*store.Store, *paxos.Disk, error) {
	found := errors.New("found")
	if err := store.ReadEvidence(dir, log, func(*store.Evidence) error { return found }); !errors.Is(err, found) {
		return nil, nil, err
	}
	return store.Open(dir, storeOptions(log))
}

// storeOptions asks for small segments, since little or nothing is written.
func storeOptions(log ledger.Hash) store.Options {
	return store.Options{Log: log, Logger: slog.New(slog.DiscardHandler), SegmentBytes: disk.SegmentBytesFor(1)}
}

func readFolder(dir string, log ledger.Hash) (*paxos.Disk, store.Inventory, error) {
	s, disk, err := openFolder(dir, log)
	if err != nil {
		return nil, store.Inventory{}, err
	}
	return disk, s.Inventory(), s.Close()
}

func (p *Plan) Code(c *ledger.Codec) {
	p.Recovery.Code(c)
	ledger.Pointers(c, &p.Charters)
	ledger.Optional(c, &p.Snapshot)
	ledger.List(c, &p.Spans)
	if len(p.Spans) == 0 || slices.ContainsFunc(p.Spans, func(s ledger.Span) bool { return len(s.Blocks) == 0 }) {
		c.Reject("a plan with no blocks")
	}
}
