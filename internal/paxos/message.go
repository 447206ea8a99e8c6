package paxos

import "example.com/kestrel/ledger"

// A Message passes between the cores of two nodes.
type Message interface{ ledger.Coder }

// A Serve asks the caller to complete a reply with committed blocks.
type Serve struct{}

// NewMemory returns the memory of a node that has just been set up with the given life.
func NewMemory(life ledger.Life) []byte { return nil }
