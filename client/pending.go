package client

import (
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/internal/packer"
	"example.com/kestrel/ledger"
)

// pendingBytes is about what an entry in flight takes beside its payload.
const pendingBytes = 1 << 10

// A pending is an entry from its acceptance to its result.
type pending struct {
	writer     *Writer
	done       func(*ledger.Receipt, error)
	entry      ledger.Entry
	encoded    []byte
	leaf       ledger.Hash
	link       ledger.WriterLink // of the writer's entries before it, or 0 if the writer keeps none
	acceptedAt time.Time

	// Guarded by the appender's lock.
	next     *pending  // of the same writer
	held     bool      // behind a condition that has no answer yet
	sends    int       // on how many streams
	sentAt   time.Time // on the last of them
	answered bool      // so it is not sent again, though its result may have to wait for its turn
	receipt  *ledger.Receipt
	err      error
}

// encode makes the entry the next after a bookmark.
func (p *pending) encode(after Bookmark) {
	e := &p.entry
	e.Sequence = after.Sequence + 1
	p.link = after.Link
	p.acceptedAt = time.Now()
	p.encoded = ledger.Marshal(e)
	p.leaf = ledger.LeafHash(p.encoded)
	e.Payload = p.encoded[len(p.encoded)-len(e.Payload):] // the caller may reuse its own copy
}

// bookmark returns where the writer is once the entry has used up its sequence number.
func (p *pending) bookmark() Bookmark {
	return Bookmark{p.entry.Sequence - 1, p.link}.past(p.leaf)
}

func (p *pending) cost() int64 { return int64(len(p.entry.Payload) + pendingBytes) }

func (p *pending) release() {
	p.writer.client.sender.appender.quota.Release(p.cost())
	p.writer.inFlight.Release(1)
}

// refuse records a packer's refusal. A packer speaks only for the copy that it was
// sent, unless it has found another entry under the sequence number.
func (p *pending) refuse(err error) {
	if p.sends > 1 && !errors.Is(err, ErrConflict) || errors.Is(err, ErrUntraceable) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	p.answered = true
	p.err = err
}

// prove records what the block that used up the entry's sequence number did with the entry.
func (p *pending) prove(a *packer.Answer) {
	receipt, refusal := a.Outcome(&p.entry)
	p.answered = true
	p.receipt = receipt
	if refusal != nil {
		p.err = &ConditionError{refusal}
	}
}

// abandon gives up waiting for an answer.
func (p *pending) abandon(why error) {
	p.answered = true
	p.err = why
	if p.sends > 0 && isAny(why, ErrForked, ErrNewEra) {
		p.err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, why)
	} else if p.sends > 0 {
		p.err = noting(ErrOutcomeUnknown, why)
	}
}

// deliver hands over the result. It is called without the appender's lock.
func (p *pending) deliver() {
	if p.err == nil {
		p.done(p.receipt, nil)
	} else {
		p.done(nil, fmt.Errorf("entry %d of writer %s: %w", p.entry.Sequence, p.writer.id, p.err))
	}
	p.release()
}

// errFalseGap reports a node that lacks an entry which is known to be in the log.
var errFalseGap = errors.New("it reported a sequence gap where there is none")

// settle moves the writer's entries whose turn has come to the appender's ready.
func (w *Writer) settle(a *appender) error {
	for p := w.first; p != nil && p.answered; p = w.first {
		switch {
		case w.stopped != nil:
		case p.err == nil || p != w.gate && p.usedUp():
			w.joined = true
		case w.joined && errors.Is(p.err, ErrGap):
			return errFalseGap
		default:
			w.stop(p.err)
		}
		if errors.Is(p.err, ErrOutcomeUnknown) {
			w.unknown = append(w.unknown, unsettled{p.entry, p.link})
		}
		mayBeUsed := p.err == nil || p.usedUp() || errors.Is(p.err, ErrOutcomeUnknown)
		if mayBeUsed && p.entry.Sequence > w.resumeAt.Sequence {
			w.resumeAt = p.bookmark()
		}
		if p == w.gate {
			w.gate = nil
			for behind := p.next; behind != nil && w.gate == nil && w.stopped == nil; behind = behind.next {
				a.release(behind)
			}
		}
		w.first = p.next
		p.next = nil
		a.ready = append(a.ready, p)
	}
	if w.first == nil {
		w.last = nil
	}
	return nil
}

// usedUp reports whether the entry's own condition failed.
func (p *pending) usedUp() bool {
	_, failed := p.err.(*ConditionError) //nolint:errorlint // a wrapped one is another entry's
	return failed
}

// stop gives every unanswered entry its result, and takes no more.
func (w *Writer) stop(why error) {
	// Entries that are turned away have a known outcome, whatever that of the one that failed.
	w.stopped = stopError{why}
	for p := w.first; p != nil; p = p.next {
		if !p.answered {
			p.abandon(w.stopped)
		}
	}
}

// A stopError is like the error that stopped a writer, but never an unknown outcome.
type stopError struct{ why error }

func (e stopError) Error() string { return "the writer has stopped: " + e.why.Error() }

func (e stopError) Is(target error) bool {
	return target != ErrOutcomeUnknown && errors.Is(e.why, target) //nolint:errorlint // target is a sentinel
}
