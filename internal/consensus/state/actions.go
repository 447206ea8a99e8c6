package state

import (
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/ledger"
)

// maxActions bounds those that a membership remembers. Older ones are only in their blocks.
const maxActions = 1024

// Actions is the latest changes that operators asked for, and the replacements
// that the cluster made by itself. They are numbered from 1.
type Actions struct {
	Forgotten uint64
	Latest    []Change
}

// Next returns the number of the next action.
func (a *Actions) Next() uint64 { return a.Forgotten + uint64(len(a.Latest)) + 1 }

// add records a change, unless another that concerns the same nodes has overtaken it. So an
// admin request serves once, and a replacement that was held up does not undo its own cancelling.
func (a *Actions) add(change *Change) error {
	w := change.AdminRequest
	if w == nil && change.Kind != Replace {
		return nil
	}
	if w != nil && change.Kind != Revoke {
		if w.Unseen <= a.Forgotten || w.Unseen > a.Next() {
			return errors.New("the request is of another time: make it again")
		}
		for _, later := range a.Latest[w.Unseen-a.Forgotten-1:] {
			if slices.ContainsFunc(later.nodes(), func(node ledger.Key) bool { return slices.Contains(change.nodes(), node) }) {
				return fmt.Errorf("one of its nodes has been changed since it was asked for (by %q): look at the status, and ask again", later.Operator())
			}
		}
	}
	a.Latest = append(slices.Clip(a.Latest), *change)
	if len(a.Latest) > maxActions {
		a.Forgotten, a.Latest = a.Forgotten+1, a.Latest[1:]
	}
	return nil
}

// Operator names who asked for an action, or is empty if the cluster acted by itself.
func (change *Change) Operator() string {
	if change.AdminRequest == nil {
		return ""
	}
	return change.AdminRequest.Operator.Name
}

// Command returns what the admin request of an action must be signed for.
func (r *Membership) Command(action *Change) ledger.Command {
	switch action.Kind {
	case Cancel:
		return ledger.Cancelling(r.NameOf(action.Node))
	case Revoke:
		return ledger.Revoking(action.Node)
	default:
		var swaps []string
		for _, s := range action.Swaps {
			swaps = append(swaps, r.NameOf(s.Old)+"="+r.NameOf(s.New))
		}
		return ledger.Replacing(swaps...)
	}
}

// nodes lists those that an action names.
func (change *Change) nodes() []ledger.Key {
	if change.Kind != Replace {
		return []ledger.Key{change.Node}
	}
	var nodes []ledger.Key
	for _, s := range change.Swaps {
		nodes = append(nodes, s.Old, s.New)
	}
	return nodes
}

func (a *Actions) Code(c *ledger.Codec) {
	ledger.Uint64(c, &a.Forgotten)
	ledger.List(c, &a.Latest)
}
