package sim

import (
	"errors"
	"fmt"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/ledger"
)

// A record is all that could ever be held against a node, and all that readers have seen.
type record struct {
	auditor *audit.Auditor // has every statement signed, sent or not

	said     map[ledger.Seat][]*ledger.Statement // what has left a node
	recalled []*ledger.Statement
	readings []reading
	made     map[ledger.Hash]madePack
	proofs   ledger.Verdict

	liars, oldDisks map[ledger.Key]bool
}

// A reading is a commit as a reader could have had it from an honest node.
type reading struct {
	chain.Commit
	lineage *ledger.Lineage
	by      *Machine
}

func newRecord(lineage *ledger.Lineage) *record {
	return &record{
		auditor: audit.New(lineage), said: map[ledger.Seat][]*ledger.Statement{},
		made: map[ledger.Hash]madePack{}, liars: map[ledger.Key]bool{}, oldDisks: map[ledger.Key]bool{},
	}
}

// signed takes what the core has signed without sending it. It takes certificates whole, as a finding of lost state needs them.
func (r *record) signed(m *Machine, effects *paxos.Effects) {
	for _, write := range effects.Write {
		if write.Charter != nil && write.Charter.Round.Leader.Node == m.Key() {
			r.auditor.AddCharter(write.Charter)
		}
		if write.Block != nil && write.Block.Round.Leader.Node == m.Key() {
			r.auditor.AddProposal(&write.Block.Proposal)
		}
	}
	for i := range effects.Commits {
		r.auditor.AddCertificate(&effects.Commits[i].Certificate)
	}
}

// reported keeps the proofs that an honest node has come upon.
func (r *record) reported(m *Machine, proofs ledger.Verdict) {
	if !r.liars[m.Key()] {
		r.proofs = append(r.proofs, proofs...)
	}
}

// checkProofs requires that those proofs hold, and accuse only liars, or an old disk of what is no lie.
func (r *record) checkProofs(lineage *ledger.Lineage) error {
	for _, proof := range r.proofs {
		accused := proof.Accused[0].Key
		guilty := r.liars[accused] || r.oldDisks[accused] && !proof.Offence.Lie()
		if err := lineage.CheckProof(proof); err != nil || !guilty {
			return errors.Join(fmt.Errorf("an honest node reports %s for %s", proof.Accused[0].Name, proof.Offence), err)
		}
	}
	return nil
}

func statementIn(message paxos.Message) *ledger.Statement {
	switch m := message.(type) {
	case *paxos.Vote:
		return &ledger.Statement{Kind: ledger.KindVote, By: m.Vote.By, Tip: m.Tip, Signature: m.Vote.Signature}
	case *paxos.Answer:
		return &m.Statement
	default:
		return nil
	}
}

func (r *record) sent(from *Machine, message paxos.Message) {
	s := statementIn(message)
	if s != nil {
		r.auditor.AddStatement(s)
	}
	if s != nil && !r.liars[from.Key()] {
		r.said[s.By] = append(r.said[s.By], s)
		if s.Recalled {
			r.recalled = append(r.recalled, s)
		}
	}
}

func (r *record) read(m *Machine, commit chain.Commit) {
	if len(r.liars) > 0 && !r.liars[m.Key()] {
		r.readings = append(r.readings, reading{commit, m.lineage, m})
	}
}

// checkRecalled requires that what an honest node recalls is true, unless its
// disk was rolled back. An audit would miss one such falsehood, which convicts
// no one, but two of them could.
func (r *record) checkRecalled() error {
	for _, s := range r.recalled {
		if r.oldDisks[s.By.Node] || r.liars[s.By.Node] {
			continue
		}
		for _, other := range r.said[s.By] {
			if offence := ledger.Contradiction(other, s); offence != "" {
				return fmt.Errorf("the recalled %v of honest %v for round %v amounts to a %s", s.Kind, s.By, s.Round, offence)
			}
		}
	}
	return nil
}
