package admin

import (
	"fmt"
	"time"
)

// A Swap gives every role of the node named Old to the one named New.
type Swap struct{ Old, New string }

// Progress says how far a change of members has got. The times count from the
// request, and are 0 until their stage is reached.
type Progress struct {
	Switched time.Duration // until the new groups had taken over
	Released time.Duration // until the old members could be switched off
	Waiting  string        // what it waits for, in words
}

// A ShutOut says which nodes have taken an order to refuse a key.
type ShutOut struct {
	Own     []string // the operator's hospital's nodes, which refuse the key whoever's it is
	Others  []string // these refuse it only if it is of the operator's hospital
	Missing []string // these did not take the order
}

// An Action is something that an operator asked for, or that the cluster did by itself, as the log records it.
type Action struct {
	Time      time.Time `json:"time"`     // by the leader's clock
	Operator  string    `json:"operator"` // empty if the cluster acted by itself
	Command   string    `json:"command"`
	Refusal   string    `json:"refusal,omitempty"`   // why the command was not obeyed
	Witnesses []string  `json:"witnesses,omitempty"` // the acceptors that signed for a trim, a release or a self-healing
}

// A VouchesError comes with a list of actions that is whole but for old vouches.
// The node lacks those charters, as one does that began at an anchor.
type VouchesError struct {
	After uint64 // the height above which every vouch is listed
}

func (e *VouchesError) Error() string {
	return fmt.Sprintf("vouches up to block %d are left out: an acceptor may list more, and the published lineage has the rest", e.After)
}
