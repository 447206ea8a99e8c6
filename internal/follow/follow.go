// Package follow brings a node the end of the committed log as it grows: outlines by height, and bodies by id.
// Package history looks after all that is behind the end. docs/design/scale.md describes both.
//
// It cannot sign or commit. The core checks each new outline, and a body must have the hash that its outline gives.
// So the worst that another node can do is to delay this one.
//
// It has two parts, and each part's files begin with one word:
//
//	outlines.go  the Relay brings a replica new outlines, down a tree
//	  _tree      who takes them from whom
//	  _follow    the child's loop; _spans asks, and _parents chooses whom
//	  _feed      the parent's answers; _children bounds them
//	  _census    which replicas are following
//
//	bodies.go    the BodyFetcher brings any node the bodies that it lacks
//	  _walk      which blocks must become whole
//	  _want      keeps each missing body on its way, from one source at a time; _source chooses that source
//	  _groups    which replica passes which pack to which; _writers gives less of that work to those that write more
//	  _shed      has a replica that is slow pass nothing on
//	  _serve     answers other nodes, each within its key's allowance
//	  _watch     finds acceptors that have fallen silent, whose copies must be restored
//
// For a fresh read, a replica also asks an acceptor for both at once (hurry.go).
//
// A peer that fails is avoided for one fixed time (health.go). The end of the log is fetched behind
// fixed windows, unpaced, while all else takes its turn at the background rate (package budget).
package follow

import "time"

const (
	// A node that is further behind than this skips to the end, and copies the gap as history.
	maxBehindBlocks = 1 << 13
	// maxPause is the most of this process's own pause that counts against its peers.
	maxPause = 50 * time.Millisecond

	// The loops count time from clockStart, so that a time of zero is long ago.
	clockStart = time.Hour

	// AnswerTimeout is how long a peer has to answer before it counts as dead. It allows for a slow link and a busy disk.
	AnswerTimeout = 2 * time.Second
	// wordLife is how long a peer's last report, ask or news counts. Each is repeated at least twice in that time.
	wordLife = 2 * time.Second
)

// How long a loop rests before it looks again.
const (
	blockedRest = 5 * time.Millisecond   // when it waits for room, on a disk or a link
	BusyRest    = 50 * time.Millisecond  // when more work may come at any moment
	SlowPoll    = 500 * time.Millisecond // when what it looks for is rare, or no peer has it
	IdleRest    = time.Second            // when the work is not this node's
)
