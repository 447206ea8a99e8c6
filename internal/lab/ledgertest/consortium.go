// Package ledgertest builds valid signed logs for tests, with no cluster. The
// same seed gives the same bytes. Misuse is the test's bug, and panics.
package ledgertest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"example.com/kestrel/ledger"
)

// A Consortium holds every private key of one log.
type Consortium struct {
	Root        ed25519.PrivateKey
	RecoveryKey ed25519.PrivateKey
	Genesis     *ledger.Genesis
	ID          ledger.Hash
	Nodes       []*Member // the founders, named n1, n2, ...
	Operator    *Member
	Protocol    ledger.Protocol // at which its log begins

	seed    uint64
	serial  uint64 // of the last admission
	members map[ledger.Key]*Member
}

// A Member is an enrolled key.
type Member struct {
	Private   ed25519.PrivateKey
	Enrolment ledger.Enrolment
	Seat      ledger.Seat // the one that genesis names
}

// NewConsortium founds a log. The first nodes are acceptors and matchmakers,
// and the rest spares. The policy allows groups of any size, with a margin of 1.
func NewConsortium(seed uint64, acceptors, spares int) *Consortium {
	c := &Consortium{Protocol: ledger.LatestProtocol, seed: seed, members: map[ledger.Key]*Member{}}
	c.Root, c.RecoveryKey = c.key("root"), c.key("recovery")
	c.Genesis = &ledger.Genesis{
		Root:     ledger.KeyOf(c.Root),
		Recovery: ledger.KeyOf(c.RecoveryKey),
		Policy:   ledger.Policy{LeastAcceptors: 1, LeastMatchmakers: 1, Margin: 1},
	}
	for i := range acceptors + spares {
		name := fmt.Sprintf("n%d", i+1)
		n := c.Enrol(ledger.RoleNode, name)
		c.Nodes = append(c.Nodes, n)
		c.Genesis.Founders = append(c.Genesis.Founders, ledger.Founder{
			Enrolment: n.Enrolment, Incarnation: n.Seat.Incarnation, Acceptor: i < acceptors, Matchmaker: i < acceptors,
			PeerAddress: name + ".invalid:7001", ClientAddress: name + ".invalid:7002",
		})
	}
	c.Operator = c.Enrol(ledger.RoleOperator, "operator")
	c.ID = c.Genesis.ID()
	return c
}

func (c *Consortium) key(name string) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "%d %s", c.seed, name))
	return ed25519.NewKeyFromSeed(seed[:])
}

// Enrol makes a key and enrols it for the hospital "hospital-NAME". A node gets the right to a seat.
func (c *Consortium) Enrol(role ledger.Role, name string) *Member {
	private := c.key(name)
	key := ledger.KeyOf(private)
	m := &Member{
		Private:   private,
		Enrolment: ledger.Enrolment{Role: role, Name: name, Hospital: "hospital-" + name, Key: key, Seatable: role == ledger.RoleNode}.Sign(c.Root),
		Seat:      ledger.Seat{Node: key, Incarnation: 1},
	}
	c.members[key] = m
	return m
}

// ChangeRoot draws a new root key, for the next recovery to name, and enrols every key again under it.
func (c *Consortium) ChangeRoot() {
	c.Root = c.key(fmt.Sprint("root after ", ledger.KeyOf(c.Root)))
	for _, m := range c.members {
		m.Enrolment = m.Enrolment.Sign(c.Root)
	}
}

// Member returns whoever has the given key.
func (c *Consortium) Member(key ledger.Key) *Member { return c.members[key] }

// Seat returns the first seat of Nodes[i].
func (c *Consortium) Seat(i int) ledger.Seat { return c.Nodes[i].Seat }

// Group returns the first seats of the nodes with the given indices.
func (c *Consortium) Group(indices ...int) ledger.Group {
	var seats []ledger.Seat
	for _, i := range indices {
		seats = append(seats, c.Seat(i))
	}
	return ledger.NewGroup(seats...)
}

// Sign has the given seat say s, true or not.
func (c *Consortium) Sign(by ledger.Seat, s ledger.Statement) ledger.Statement {
	s.By = by
	return s.Sign(c.ID, c.members[by.Node].Private)
}

// Quorum has the given seats of a group say s. With no seats given, it takes
// the first majority.
func (c *Consortium) Quorum(of ledger.Group, s ledger.Statement, by ...ledger.Seat) ledger.Quorum {
	if len(by) == 0 {
		by = of[:of.Majority()]
	}
	q := ledger.Quorum{Of: of}
	for _, seat := range by {
		q.Statements = append(q.Statements, c.Sign(seat, s))
	}
	return q
}

// Answer has other seats say what the quorum's first statement does. The first
// few of them say it recalled.
func (c *Consortium) Answer(q *ledger.Quorum, recalled int, by ...ledger.Seat) {
	s := q.Statements[0]
	q.Statements = nil
	for i, seat := range by {
		s.Recalled = i < recalled
		q.Statements = append(q.Statements, c.Sign(seat, s))
	}
}

// Propose signs a header as the leader of its round.
func (c *Consortium) Propose(h ledger.Header) ledger.Proposal {
	s := c.Sign(h.Round.Leader, ledger.Statement{Kind: ledger.KindProposal, Header: &h})
	return ledger.Proposal{Header: h, Signature: s.Signature}
}

// Certify has the given seats vote for tip.
func (c *Consortium) Certify(tip ledger.Tip, by ...ledger.Seat) ledger.Certificate {
	certificate := ledger.Certificate{Tip: tip}
	for _, seat := range by {
		vote := c.Sign(seat, ledger.Statement{Kind: ledger.KindVote, Tip: tip})
		certificate.Votes = append(certificate.Votes, ledger.Vote{By: seat, Signature: vote.Signature})
	}
	return certificate
}

// Vouch has the operator vouch for a seat's disk.
func (c *Consortium) Vouch(seat ledger.Seat, round ledger.Round) ledger.Vouch {
	return ledger.Vouch{Operator: c.Operator.Enrolment, Seat: seat, Round: round}.Sign(c.ID, c.Operator.Private)
}

// Complete sets the charter's enrolments to those of the nodes that it names.
func (c *Consortium) Complete(charter *ledger.Charter) *ledger.Charter {
	charter.Enrolments = nil
	for _, node := range charter.Nodes() {
		charter.Enrolments = append(charter.Enrolments, c.members[node].Enrolment)
	}
	return charter
}
