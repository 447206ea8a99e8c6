package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
)

// Genesis is all that a verifier has to trust. Its hash is the log's id.
type Genesis struct {
	Root     Key       `json:"root"`     // the consortium's key, which signs enrolments and anchors
	Recovery Key       `json:"recovery"` // kept offline; it alone can begin a new era
	Policy   Policy    `json:"policy"`
	Founders []Founder `json:"founders"`
}

// Policy is what every round must meet.
type Policy struct {
	LeastAcceptors   uint8 `json:"least_acceptors"`
	LeastMatchmakers uint8 `json:"least_matchmakers"`
	Margin           uint8 `json:"margin"` // how many old disks a quorum allows for
}

// A Founder is one of the first members.
type Founder struct {
	Enrolment     Enrolment   `json:"enrolment"`
	Incarnation   Incarnation `json:"life,string"` // drawn when the node was set up
	Acceptor      bool        `json:"acceptor"`
	Matchmaker    bool        `json:"matchmaker"`
	PeerAddress   string      `json:"peer_address"`
	ClientAddress string      `json:"client_address"`
}

// ParseGenesis reads and checks the JSON form of a genesis.
func ParseGenesis(data []byte) (*Genesis, error) {
	g := new(Genesis)
	err := json.Unmarshal(data, g)
	if err == nil {
		err = g.Check()
	}
	if err != nil {
		return nil, fmt.Errorf("genesis: %w", err)
	}
	return g, nil
}

// ID returns the log's id.
func (g *Genesis) ID() Hash { return digest(kindGenesis, g) }

// Groups returns the first acceptors and matchmakers.
func (g *Genesis) Groups() (acceptors, matchmakers Group) {
	for _, f := range g.Founders {
		seat := Seat{f.Enrolment.Key, f.Incarnation}
		if f.Acceptor {
			acceptors = append(acceptors, seat)
		}
		if f.Matchmaker {
			matchmakers = append(matchmakers, seat)
		}
	}
	return NewGroup(acceptors...), NewGroup(matchmakers...)
}

// Check requires a recovery key, and distinct, enrolled founders whose groups meet the policy.
func (g *Genesis) Check() error {
	if g.Recovery == (Key{}) || g.Recovery == g.Root {
		return errors.New("it needs a recovery key, other than its root key")
	}
	names := map[string]bool{}
	keys := map[Key]bool{}
	for _, f := range g.Founders {
		e := f.Enrolment
		if err := e.Verify(g.Root, RoleNode); err != nil {
			return err
		}
		if names[e.Name] || keys[e.Key] {
			return fmt.Errorf("founder %s repeats another's name or key", e.Name)
		}
		if (f.Acceptor || f.Matchmaker) && !e.Seatable {
			return fmt.Errorf("founder %s has a role, and is not enrolled with the right to a seat", e.Name)
		}
		if max(len(f.PeerAddress), len(f.ClientAddress)) > MaxStringBytes {
			return fmt.Errorf("founder %s has an address over %d bytes", e.Name, MaxStringBytes)
		}
		names[e.Name], keys[e.Key] = true, true
	}
	acceptors, matchmakers := g.Groups()
	return errors.Join(acceptors.Check(g.Policy.LeastAcceptors), matchmakers.Check(g.Policy.LeastMatchmakers))
}

func (g *Genesis) Code(c *Codec) {
	g.Root.Code(c)
	g.Recovery.Code(c)
	Byte(c, &g.Policy.LeastAcceptors)
	Byte(c, &g.Policy.LeastMatchmakers)
	Byte(c, &g.Policy.Margin)
	Each(c, &g.Founders, func(f *Founder) {
		f.Enrolment.Code(c)
		Uint64(c, &f.Incarnation)
		c.Bool(&f.Acceptor)
		c.Bool(&f.Matchmaker)
		c.String(&f.PeerAddress)
		c.String(&f.ClientAddress)
	})
}
