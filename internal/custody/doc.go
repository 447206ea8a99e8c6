// Package custody decides when a node's copy of a block may go, and has the stores of the archive filled and mended.
// It does no I/O and has no clock, goroutine or lock. The node gives a [Machine] events, carries out its [Effects], and obeys its [Verdict].
// docs/design/archive.md describes the design, and internal/lab/sim/stores tests it.
//
// The invariant is that no block loses its last sound copy. These rules keep it:
//
//  1. The log records that a store has a block only on the word of two hospitals that are dealt to that store,
//     of which one has read the block back. That goes by the deal at the block, or else it takes three. Each acceptor hears that word for itself.
//  2. A trim passes a block only when the log records it in `copies` stores that a majority of the acceptors find present and protected.
//  3. Below KeepFrom a node's copy is a cache, unless the block is short of `copies`: in the log, or by what the node has seen itself.
//  4. The log records that a store lacks a block only when a majority of the acceptors have each looked.
//  5. A store is begun afresh only while the others are present and have all that it had.
//  6. Every store is given each round. A process speaks for an old seat only once a store has shown it no later round than its disk's.
//  7. The log records a key of a sealed archive only once a majority of the acceptors have each synced it, and read back their own wrap of it from `copies` stores.
//  8. A store counts for blocks, or as an heir, only on the word of acceptors whose wraps it has. A release waits for acceptors that have every key.
//
// Until the log lists its stores there is one, and rule 3 also needs the node's own reading of the block.
// Who does which work is only an agreement among honest nodes. No rule rests on it.
//
//	machine.go    the events, and the tasks that are under way
//	store.go      what this node knows of one store
//	chores.go     the tasks that it takes on by itself
//	filler.go     the leader's rota for filling a store; lot.go has one lot's turns, and window.go how many are under way
//	worker.go     the jobs that the leader has given this node
//	vouchers.go   an acceptor's table of what the workers have said
//	findings.go   what this node would witness
//	groups.go     giving each store the present round; recall.go asks the stores whether this node's disk is old
//	keys.go       drawing log keys, and passing them on; wraps.go keeps them in the stores
//	verdict.go    what may go; problems.go has the sentences for the status
//	archivers.go  who takes part, and which pairs count for which store
//	report.go     the messages
package custody
