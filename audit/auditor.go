package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"example.com/kestrel/ledger"
)

// An Auditor gathers evidence. It keeps what it is given, which must not be
// changed afterwards, and is not safe for concurrent use.
//
// Charters, promises, yields, matches and stops are few, and are verified as they
// come. Proposals and votes come by the million, so each is verified only when a
// finding would rest on it. Until then none displaces another, so a forgery can
// neither hide nor invent anything.
type Auditor struct {
	lineage *ledger.Lineage
	floor   ledger.Round // charters of lower rounds are not taken from the lineage

	charters   map[ledger.Hash]bool // every one seen, valid or not
	invalid    map[ledger.Hash]bool
	waiting    map[ledger.Hash][]*ledger.Charter // by the charter of their base, which has not come yet
	valid      []*ledger.Charter
	rivals     []*ledger.Charter // refused, since they name a second root key for an era
	enrolments map[enrolled]ledger.Enrolment

	blocks       []*block
	byHash       map[ledger.Hash]*block
	certificates []*ledger.Certificate
	carried      map[*ledger.Certificate]bool          // by valid charters, for their bases
	lastVotes    map[*ledger.Certificate][]ledger.Seat // of forgotten blocks, with the seats whose highest votes they hold

	statements []*statement
	heard      map[ledger.Hash]*statement // by the hash of its encoding; nil for a forgery
	rejected   int

	given ledger.Verdict // unverified
}

// enrolled is a node's key under one root key.
type enrolled struct{ root, node ledger.Key }

// A block is a proposal, which may be forged, with what has been found out about it.
type block struct {
	*ledger.Proposal
	hash        ledger.Hash
	certificate *ledger.Certificate // the first seen, so that repeats of it can be dropped
	checked     bool                // its signature has been verified
	forged      bool                // meaningful once checked
	committed   bool                // set by terms
	linked      bool                // set by breaks
	certified   bool                // a certificate of its own has been verified
	base        bool                // set by terms: a committed round goes on from it

	given     bool     // it was held at a call of Pin
	fetched   bool     // it came only because the auditor wanted its height
	pinned    bool     // Thin keeps it
	forgotten bool     // Thin has dropped it
	ends      []*block // ancestors to which only forgotten blocks lead
}

func (b *block) tip() ledger.Tip { return ledger.Tip{Round: b.Round, Height: b.Height, Hash: b.hash} }

// A statement is one whose signature has been verified.
type statement struct {
	*ledger.Statement
	vouches []ledger.Vouch // of the valid charters that hold it
	used    bool           // a valid charter holds it
}

// New returns an auditor that adds valid charters to the lineage, and takes from
// it those that the evidence names but lacks.
func New(lineage *ledger.Lineage) *Auditor {
	a := &Auditor{
		lineage:  lineage,
		charters: map[ledger.Hash]bool{}, invalid: map[ledger.Hash]bool{}, waiting: map[ledger.Hash][]*ledger.Charter{},
		enrolments: map[enrolled]ledger.Enrolment{},
		byHash:     map[ledger.Hash]*block{}, heard: map[ledger.Hash]*statement{},
		carried: map[*ledger.Certificate]bool{}, lastVotes: map[*ledger.Certificate][]ledger.Seat{},
	}
	for _, f := range lineage.Genesis().Founders {
		a.AddEnrolment(f.Enrolment)
	}
	return a
}

// AddRecord adds one record of a bundle.
func (a *Auditor) AddRecord(r Record) {
	switch {
	case r.Charter != nil:
		a.AddCharter(r.Charter)
	case r.Commit != nil:
		a.AddCommit(r.Commit)
	case r.Statement != nil:
		a.AddStatement(r.Statement)
	}
}

// AddReceipt adds a receipt's lineage and commit. Blame never rests on its entry.
func (a *Auditor) AddReceipt(r *ledger.Receipt) {
	for _, c := range r.Lineage {
		a.AddCharter(c)
	}
	a.AddCommit(&r.Commit)
}

// AddProofs adds proofs that someone else has made. Those that are valid are in the report, and so is any fork that they hold.
func (a *Auditor) AddProofs(proofs ledger.Verdict) {
	a.given = append(a.given, proofs...)
	for _, p := range proofs {
		for _, r := range ForkRecords(p) {
			a.AddRecord(r)
		}
	}
}

// AddCommit adds proposals and a certificate, which need not belong together.
func (a *Auditor) AddCommit(c *ledger.Commit) {
	for i := range c.Proposals {
		a.AddProposal(&c.Proposals[i])
	}
	a.AddCertificate(new(c.Certificate)) // a copy, so that it does not keep the proposals in memory
}

// AddCharters is AddCharter for many, whose signatures it verifies on every core.
func (a *Auditor) AddCharters(charters []*ledger.Charter) {
	for c := range a.lineage.VerifiedAhead(charters) {
		a.AddCharter(c)
	}
}

// AddCharter adds a charter. What was really signed in it counts even if the
// charter as a whole is invalid.
func (a *Auditor) AddCharter(c *ledger.Charter) {
	if c.Anchor != nil {
		// The anchor is judged apart, so that a forged one cannot keep the charter out.
		if a.lineage.Add(c) != nil {
			a.rejected++
			a.noteRival(c)
		}
		bare := *c
		c = &bare
		bare.Anchor = nil
	}
	hash := c.Hash()
	if a.charters[hash] {
		if waiting := a.waiting[c.Base.Charter]; a.lineage.Has(ledger.Link{Hash: hash}) && len(waiting) > 0 {
			delete(a.waiting, c.Base.Charter) // it may have been waiting, and is now anchored
			for _, c := range waiting {
				a.validate(c)
			}
		}
		return
	}
	a.charters[hash] = true
	for _, e := range c.Enrolments {
		a.AddEnrolment(e)
	}
	if c.Base.Height > 0 {
		a.AddProposal(&c.Base)
		a.byHash[c.Base.Hash()].pinned = true
	}
	for _, q := range append(c.Quorums(), ledger.Quorum{Statements: c.Yields}) {
		for i := range q.Statements {
			a.AddStatement(&q.Statements[i])
		}
	}
	a.validate(c)
}

// validate adds a charter to the lineage, and then any that were waiting for it. If its
// base's charter is missing, it waits in turn.
func (a *Auditor) validate(c *ledger.Charter) {
	switch err := a.lineage.Add(c); {
	case errors.Is(err, ledger.ErrUnknownCharter):
		a.waiting[c.Base.Charter] = append(a.waiting[c.Base.Charter], c)
		return
	case err != nil:
		a.rejected++
		a.invalid[c.Hash()] = true
		a.noteRival(c)
		return
	}
	a.valid = append(a.valid, c)
	if len(c.BaseVotes) > 0 {
		certificate := c.BaseCertificate()
		a.carried[certificate] = true
		a.AddCertificate(certificate)
	}
	for _, e := range c.Enrolments { // again, for their root key may not have been known
		a.AddEnrolment(e)
	}
	for _, q := range c.Quorums() {
		for i := range q.Statements {
			if s := a.hear(&q.Statements[i]); s != nil { // an anchored charter's have not been verified
				s.used = true
				s.vouches = append(s.vouches, c.Vouches...) // they answer for the statement, if it proves false
			}
		}
	}
	hash := c.Hash()
	children := a.waiting[hash]
	delete(a.waiting, hash)
	for _, child := range children {
		a.validate(child)
	}
}

// AddEnrolment lets the auditor name a node that neither genesis nor any charter does.
func (a *Auditor) AddEnrolment(e ledger.Enrolment) {
	for _, r := range a.eras() {
		id := enrolled{a.rootUnder(r), e.Key}
		if _, known := a.enrolments[id]; !known && e.Verify(id.root, ledger.RoleNode) == nil {
			a.enrolments[id] = e
		}
	}
}

// eras returns nil, which stands for genesis, and then the recoveries met so far.
func (a *Auditor) eras() []*ledger.Recovery {
	return append([]*ledger.Recovery{nil}, a.lineage.AllRecoveries()...)
}

func (a *Auditor) rootUnder(r *ledger.Recovery) ledger.Key {
	if r == nil {
		return a.lineage.Genesis().Root
	}
	return r.Root
}

// AddProposal adds a header with its leader's signature.
func (a *Auditor) AddProposal(p *ledger.Proposal) {
	hash := p.Hash()
	switch held := a.byHash[hash]; {
	case held == nil:
		b := &block{Proposal: p, hash: hash}
		a.byHash[hash] = b
		a.blocks = append(a.blocks, b)
	case held.Signature != p.Signature && !a.genuine(held): // a forgery must not keep the real one out
		held.Proposal = p
		held.checked = false
	}
	// The lineage may have come with the charter that the evidence lacks.
	if !a.charters[p.Charter] && p.Charter != a.lineage.ID() && !p.Round.Less(a.floor) {
		if c := a.lineage.Charter(p.Charter); c != nil {
			a.AddCharter(c)
		}
	}
}

// genuine reports whether the block's leader signed it. It verifies each block only once.
func (a *Auditor) genuine(b *block) bool {
	if !b.checked {
		s := b.Statement()
		b.forged = !a.verify(&s)
		b.checked = true
	}
	return !b.forged
}

func (a *Auditor) verify(s *ledger.Statement) bool { return s.Verify(a.lineage.ID()) == nil }

// AddCertificate adds votes for one block. Each counts even if they are no majority.
func (a *Auditor) AddCertificate(c *ledger.Certificate) {
	switch b := a.byHash[c.Tip.Hash]; {
	case len(c.Votes) == 0:
		return
	case b == nil:
	case b.certificate == nil:
		b.certificate = c
	case b.certificate.Tip == c.Tip && slices.Equal(b.certificate.Votes, c.Votes):
		return
	}
	a.certificates = append(a.certificates, c)
}

// AddStatement adds a statement of any kind.
func (a *Auditor) AddStatement(s *ledger.Statement) {
	switch s.Kind {
	case ledger.KindProposal:
		if !s.Recalled && s.Header != nil && s.By == s.Header.Round.Leader {
			a.AddProposal(&ledger.Proposal{Header: *s.Header, Signature: s.Signature})
		}
	case ledger.KindVote:
		if !s.Recalled {
			a.AddCertificate(&ledger.Certificate{Tip: s.Tip, Votes: []ledger.Vote{{By: s.By, Signature: s.Signature}}})
		}
	case ledger.KindPromise, ledger.KindYield, ledger.KindMatch, ledger.KindStop:
		a.hear(s)
	default: // nothing else can be part of an offence
	}
}

// hear returns the one copy that is kept of a statement, or nil for a forgery.
func (a *Auditor) hear(s *ledger.Statement) *statement {
	id := sha256.Sum256(ledger.Marshal(s))
	held, seen := a.heard[id]
	switch {
	case seen:
	case a.verify(s):
		held = &statement{Statement: s}
		a.statements = append(a.statements, held)
	default:
		a.rejected++
	}
	a.heard[id] = held
	return held
}

// sort puts blocks and certificates in the order of their tips.
func (a *Auditor) sort() {
	slices.SortFunc(a.blocks, func(x, y *block) int {
		if order := compareTips(x.tip(), y.tip()); order != 0 {
			return order
		}
		return bytes.Compare(x.hash[:], y.hash[:]) // so that a report does not depend on the order of the evidence
	})
	slices.SortFunc(a.certificates, func(x, y *ledger.Certificate) int { return compareTips(x.Tip, y.Tip) })
}

func compareTips(x, y ledger.Tip) int {
	if x.Round != y.Round {
		return x.Round.Compare(y.Round)
	}
	return cmp.Compare(x.Height, y.Height)
}
