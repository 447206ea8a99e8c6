package packer

import (
	"errors"
	"fmt"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/ledger"
)

// An answer's error is final if it is, or wraps, one of these or ledger.ErrEntry.
// After any other the entry may be sent again.
var (
	// ErrConflict reports a sequence number that another entry has used.
	ErrConflict = errors.New("the log holds a different entry under this sequence number")
	// ErrUnlinked reports an entry that would have landed behind other entries than those that were sent before it.
	ErrUnlinked = errors.New("the writer's earlier entries in the log are not the ones that were sent before this entry")
	// ErrUntraceable reports a sequence number that is used, by this entry or by another.
	ErrUntraceable = errors.New("the sequence number is used, too far back to tell whether by this entry or by another")
	// ErrExpired reports a writer that the log may have forgotten, so that a resend could not be told from a new entry.
	ErrExpired = errors.New("the writer's session has expired")
)

// ErrFull reports entries that were not taken, because no memory quota came free for them in time.
var ErrFull = errors.New("this node is offered more than the log can take: try again shortly")

// ErrStopped reports that the packer has stopped. It says nothing of whether an unanswered entry is in the log.
var ErrStopped = errors.New("the node or the client is stopping")

// ErrNoLink reports a copy of an entry that was not taken, because it came with no link. Another copy may still use its sequence number.
var ErrNoLink = errors.New("has no link")

func errNoLink(sequence uint64) error {
	return fmt.Errorf("entry %d %w: send it again under the same number, with the link from the answer to entry %d. "+
		"If that is lost, ask LastSequence for it (Python: Client.resume). A copy that was sent before may still land, so do not repeat it under another writer",
		sequence, ErrNoLink, sequence-1)
}

// postdated is the error of a writer whose id is dated beyond the end of the log. The log may yet grow past that date, and then take another copy.
func (m *Packer) postdated() error {
	err := fmt.Errorf("%w, or has not begun: its id is dated beyond the end of the log", ErrExpired)
	if era := m.era(); era != nil {
		return fmt.Errorf("%w, which went back to position %d when era %d began", err, era.End, era.Era())
	}
	return err
}

// A GapError reports an entry that a block has skipped, because earlier entries of its writer are not in the log.
type GapError struct {
	Next uint64           // the first sequence number that is missing
	Era  *ledger.Recovery // that began the present era, or nil

	filled bool // the log has since taken an entry of that number from another stream
}

func (e *GapError) Error() string {
	if e.filled {
		return fmt.Sprintf("the writer's entry %d came too early in this call or stream: send it again, and those after it, in order", e.Next)
	}
	text := fmt.Sprintf("the writer's entry %d is missing: send it, and those after it, in order", e.Next)
	if e.Era != nil {
		text += fmt.Sprintf("; if it was acknowledged at position %d or later, before era %d began there, that era gave it up", e.Era.End, e.Era.Era())
	}
	return text
}

func (m *Packer) gap(next uint64) *GapError { return &GapError{Next: next, Era: m.era()} }

// era returns the recovery that began the present era, or nil.
func (m *Packer) era() *ledger.Recovery {
	if m.config.Recovery == nil || m.head == nil {
		return nil
	}
	return m.config.Recovery(m.head.Round.Generation.Era())
}

// Failure returns what the API says of an answer's error. Whatever is not known to be a refusal is an unknown outcome.
func Failure(err error) *api.Failure {
	f := &api.Failure{Message: err.Error()}
	gap, isGap := errors.AsType[*GapError](err)
	switch {
	case errors.Is(err, ledger.ErrEntry):
		f.Reason = api.Reason_REASON_INVALID
	case errors.Is(err, ErrConflict):
		f.Reason = api.Reason_REASON_CONFLICT
	case errors.Is(err, ErrUnlinked):
		f.Reason = api.Reason_REASON_UNLINKED
		f.Message += ": stop, and read what this writer has appended"
	case errors.Is(err, ErrUntraceable):
		f.Reason = api.Reason_REASON_UNTRACEABLE
		f.Message += ": stop, and find out how far this writer had got"
	case errors.Is(err, ErrExpired):
		f.Reason = api.Reason_REASON_EXPIRED
		f.Message += ": an entry that was sent before may be in the log; go on under a new id that ends in @POSITION"
	case errors.Is(err, ErrNoLink):
		f.Reason = api.Reason_REASON_LINK_NEEDED
	case errors.Is(err, ErrFull), errors.Is(err, ErrDisksFull):
		f.Reason = api.Reason_REASON_BUSY
	case isGap:
		f.Reason = api.Reason_REASON_GAP
		f.NextSequence = gap.Next
	default:
		f.Reason = api.Reason_REASON_OUTCOME_UNKNOWN
		f.Message = "outcome unknown, and safe to try again: " + f.Message
	}
	return f
}

// Explain says in a sentence why an entry's condition failed.
func Explain(r *ledger.Refusal) string {
	switch mark := r.Listing.Entry.Condition; r.Reason { //nolint:exhaustive // the others are no refusals
	case ledger.Conflict:
		return fmt.Sprintf("the condition failed: the key has changed since %v, by the entry at position %d", mark, r.Detail)
	case ledger.TooOld:
		return fmt.Sprintf("the condition failed: %v is too old to judge, being before position %d: read the key again", mark, r.Detail)
	default:
		if why, known := markFaults[ledger.MarkFault(r.Detail)]; known {
			return "the condition failed: " + why
		} else if mark.Flags().OfLink() {
			return "the condition failed: the log takes links only from protocol version 9 (kestrel upgrade 9), and with a mark of its own era"
		}
		return fmt.Sprintf("the condition failed: %v is beyond the end of the log, or of another era: read the key again", mark)
	}
}
