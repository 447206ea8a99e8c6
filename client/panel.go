package client

import (
	"context"
	"slices"

	"example.com/kestrel/internal/enrol"
)

// A panel is the nodes whose answers are joined to show that no entry is left out. Each entry has a proof,
// so the joined answer is whole if any one node of the panel is honest.
//
// A panel has nodes of two hospitals. If none is the client's own and the key is scoped, it has most of the acceptors:
// such a client cannot check the rest of the log, and a corrupt majority could fork the log anyway.
type panel []*node

func (p panel) has(n *node) bool {
	return slices.ContainsFunc(p, func(other *node) bool { return other.info.Enrolment.Key == n.info.Enrolment.Key })
}

// hospitalsOf returns the hospitals of those nodes of a panel that have a word.
func (c *core) hospitalsOf(p panel) map[string]bool {
	hospitals := map[string]bool{}
	for _, n := range p {
		if c.hasOwnWord(n) {
			hospitals[n.info.Enrolment.Hospital] = true
		}
	}
	return hospitals
}

func (c *core) needsMajority(p panel) bool { return c.Scoped() && !slices.ContainsFunc(p, c.trusts) }

// suffices reports whether a panel's joined answer is believed. With ownWord, a node of the client's hospital is enough.
func (c *core) suffices(p panel, ownWord bool) bool {
	oneHospital := c.nodes.enoughHospitals() == 1
	var nodes []*enrol.Identity
	for _, n := range p {
		if c.namedOwn(n) || (ownWord || oneHospital) && c.trusts(n) || oneHospital && n.view.Load().GetVoting() {
			return true
		} else if c.hasOwnWord(n) {
			nodes = append(nodes, &enrol.Identity{Key: n.info.Enrolment.Key})
		}
	}
	return len(c.hospitalsOf(p)) >= 2 && (!c.needsMajority(p) || c.nodes.mostAcceptors(nodes))
}

// strengthens picks the nodes that would bring a panel nearer to sufficing.
func (c *core) strengthens(p panel) filter {
	hospitals := c.hospitalsOf(p)
	needsMajority := c.needsMajority(p)
	return func(n *node) bool {
		switch {
		case p.has(n) || !c.hasOwnWord(n) || !c.servesReads(n):
			return false
		case needsMajority:
			return c.trusts(n) || c.nodes.votes(n.info.Enrolment.Key)
		}
		return !hospitals[n.info.Enrolment.Hospital]
	}
}

// pickFor asks one more node for a panel. It is not held to the node that the caller has named, which is on the panel already.
func pickFor[T any](ctx context.Context, c *core, p panel, try func(context.Context, *node) (T, error)) answer[T] {
	return pickAmong(ctx, c.nodes, c.nodes.bestOfAll, lookupHedge, c.strengthens(p), try)
}
