package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/internal/ask"
)

// Some answers have no proof: that a history is complete, that entries are discarded, that a call is denied.
// Such an answer takes the word of a node of the client's own hospital, or of two hospitals' nodes.
//
// Only a member has a word, for old keys are thrown out with their machines. A node is known to be a member
// if the latest verified charter seats it, or if acceptors list it (members.go). Its own list never counts.
// The word of one node alone also lapses within seconds, unless others go on saying so (endorsed.go).

// named reports whether the caller has named the node. That chooses the route, and gives another hospital's node no more of a word.
func (c *core) named(n *node) bool { return c.options.Node != "" && n.name() == c.options.Node }

// namedOwn reports whether the caller has named the node, and it is of the client's hospital. Its word is then enough for anything.
func (c *core) namedOwn(n *node) bool {
	return c.named(n) && n.info.Enrolment.Hospital == c.credentials.Hospital
}

// hasWord reports whether a node is known to be a member. The hospital's own node is taken for one if the caller names it.
func (c *core) hasWord(n *node) bool { return c.namedOwn(n) || n.member.Load() }

// hasOwnWord is hasWord, but rules out a gateway-only node unless it is namedOwn. It only repeats acceptors, and the client cannot tell which.
// The hospital's own light node has a word, like a scoped replica.
func (c *core) hasOwnWord(n *node) bool {
	return c.namedOwn(n) || c.hasWord(n) && (!n.info.GatewayOnly || c.isOwnLight(n))
}

// isOwnLight reports whether a node is of this scoped client's hospital, and has itself said that it is a light one.
func (c *core) isOwnLight(n *node) bool {
	return n.view.Load().GetLight() && c.Scoped() && n.info.Enrolment.Hospital == c.credentials.Hospital
}

// believesAlone reports whether a node's refusal needs no second opinion.
func (c *core) believesAlone(n *node) bool {
	return c.namedOwn(n) || c.hasWord(n) && n.info.Enrolment.Hospital == c.credentials.Hospital && c.nodes.stillEndorsed(n)
}

// trusts reports whether the node's word that no entry is left out is enough where no other node can check it.
func (c *core) trusts(n *node) bool { return c.believesAlone(n) && c.hasOwnWord(n) }

// speaker says what a node's word is worth to this client.
func (c *core) speaker(n *node) ask.Speaker {
	return ask.Speaker{Hospital: n.info.Enrolment.Hospital, Own: c.believesAlone(n), Sole: c.nodes.enoughHospitals() == 1}
}

// pickBelieved asks one node after another, until it has an answer from a node that is believed alone, or the same answer from two hospitals.
func pickBelieved[T comparable](ctx context.Context, c *core, try func(context.Context, *node) (T, error)) (none T, _ error) {
	var said []answer[T]
	tally := ask.NewTally(ask.Equal[T])
	mayAnswer := func(n *node) bool { return c.believesAlone(n) || c.hasOwnWord(n) }
	list := c.nodes.best
	if c.options.Node != "" && len(list(c.namedOwn)) == 0 {
		list = c.nodes.bestOfAll
	}
	unasked := func(n *node) bool {
		return mayAnswer(n) && !slices.ContainsFunc(said, func(a answer[T]) bool { return a.node == n })
	}
	for {
		asking := ctx
		cancel := func() {}
		if len(said) > 1 {
			asking, cancel = context.WithTimeout(ctx, attemptTimeout)
		}
		a := pickAmong(asking, c.nodes, list, hedgeDelay, unasked, try)
		noThird := a.err != nil && asking.Err() != nil && ctx.Err() == nil
		cancel()
		if noThird { // the truth may have moved on between the answers, so the earlier nodes are asked again
			said = said[len(said)-1:]
			continue
		} else if a.err != nil && len(said) > 0 && !final(a.err) {
			return none, noting(a.err, fmt.Errorf("no second hospital has borne out the answer of %s", said[0].node.name()))
		} else if a.err != nil {
			return none, a.err
		}
		if _, believed := tally.Add(c.speaker(a.node), a.value); believed {
			return a.value, nil
		}
		said = append(said, a)
	}
}

// hearsayError reports whether err would end a call for good, and is only what a node has said.
func hearsayError(err error) bool {
	return final(err) && !isAny(err, ErrForked, ErrNewEra, ErrEvidence)
}

// refusals are the final errors that nodes have given for one call, in order.
type refusals []answer[struct{}]

func (r *refusals) add(n *node, err error) { *r = append(*r, answer[struct{}]{node: n, err: err}) }

// lacks is a filter for the nodes that have not refused.
func (r refusals) lacks(n *node) bool {
	return !slices.ContainsFunc(r, func(a answer[struct{}]) bool { return a.node == n })
}

// agreed returns a refusal that enough hospitals have given, or nil.
func (r refusals) agreed(c *core) error {
	tally := ask.NewTally(commonRefusal)
	for _, a := range r {
		if !c.hasWord(a.node) {
			continue
		}
		from := c.speaker(a.node)
		from.Own = false // others get time to contradict it: see believed
		if err, agreed := tally.Add(from, a.err); agreed {
			return err
		}
	}
	return nil
}

// believed returns a refusal that is enough to end the call, or nil. A named node may decline to serve,
// and the call has no other route. But that entries are gone is a claim about the log, on which a caller would skip them.
func (r refusals) believed(c *core) error {
	for _, a := range r {
		if c.believesAlone(a.node) || c.named(a.node) && !errors.As(a.err, new(*GoneError)) {
			return a.err
		}
	}
	return r.agreed(c)
}

// ofNamed returns the refusal of the node that the caller has named, or nil.
func (r refusals) ofNamed(c *core) refusals {
	if i := slices.IndexFunc(r, func(a answer[struct{}]) bool { return c.named(a.node) }); i >= 0 {
		return r[i : i+1]
	}
	return nil
}

// candidates returns the nodes that may still be asked. If the named node has refused and is not believed, the others may bear it out.
func (r refusals) candidates(d *directory, usual nodeLister) nodeLister {
	if r.ofNamed(d.client) != nil && r.believed(d.client) == nil {
		return d.bestOfAll
	}
	return usual
}

// doubt explains the last refusal, if there is one, in an error that is not final.
func (r refusals) doubt() error {
	if len(r) == 0 {
		return nil
	}
	last := r[len(r)-1]
	return unconfirmed(last.node.name(), last.err)
}

func unconfirmed(node string, refusal error) error {
	return fmt.Errorf("%s refused, and no second hospital has confirmed it: %s", node, refusal.Error())
}

// commonRefusal returns what two refusals agree on, if anything.
func commonRefusal(a, b error) (_ error, ok bool) { //nolint:staticcheck // the error is the result
	goneA, isGoneA := errors.AsType[*GoneError](a)
	goneB, isGoneB := errors.AsType[*GoneError](b)
	if isGoneA && isGoneB {
		common := &GoneError{First: min(goneA.First, goneB.First)}
		if next := min(goneA.Next(), goneB.Next()); next < common.First {
			common.Left = next
		}
		return common, true
	}
	if errors.Is(a, ErrOutOfScope) && errors.Is(b, ErrOutOfScope) {
		return a, true
	}
	if said, ok := errors.AsType[refusal](a); ok && errors.Is(b, said.kind) {
		return a, true
	}
	return nil, false
}
