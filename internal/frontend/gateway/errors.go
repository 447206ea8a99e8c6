package gateway

import (
	"errors"
	"fmt"
)

// An answer's error is final if it is, or wraps, one of these, ledger.ErrEntry
// or state.ErrExpired. After any other the entry may be sent again.
var (
	// ErrConflict reports a sequence number that the log holds with other bytes.
	ErrConflict = errors.New("the log holds a different entry under this sequence number")
	// ErrAlreadyApplied reports a resend from beyond ResendDepth, or of a discarded entry.
	ErrAlreadyApplied = errors.New("the log holds an entry under this sequence number, too far back to find")
)

// ErrFull reports an entry that was not taken, because no room came free for it in time.
var ErrFull = errors.New("this node is offered more than the log can take: try again shortly")

// ErrStopped reports that the node is shutting down. It says nothing of
// whether an unanswered entry is in the log.
var ErrStopped = errors.New("the node is stopping")

// A GapError reports an entry whose writer's earlier entries are not all in
// the log, as a barrier sent after it arrived has shown.
type GapError struct {
	Next uint64 // the first sequence number that is missing
}

func (e *GapError) Error() string {
	return fmt.Sprintf("the writer's entry %d is missing: send it, and those after it, in order", e.Next)
}
