package admin

import "time"

// A Lease is the right to stop one node.
type Lease struct {
	// Until is when self-healing takes the node for failed, if it is still away. It is zero if the node has been released, and needs no lease.
	Until time.Time `json:"until,omitzero"`
	// OnlyNode says that its hospital has no other. Go clients then sign for themselves, and other callers cannot append until it is back.
	OnlyNode bool `json:"only_node"`
}
