package client

import (
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/ledger"
)

// pendingBytes is about what an entry in flight takes beside its payload.
const pendingBytes = 1 << 10

// A pending is an entry from its acceptance to its result.
type pending struct {
	writer  *Writer
	done    func(*ledger.Receipt, error)
	encoded []byte
	leaf    ledger.Hash

	// Guarded by the appender's lock.
	next     *pending  // of the same writer
	sends    int       // on how many streams
	sentAt   time.Time // on the last of them
	answered bool      // so it is not sent again, though its result may have to wait for its turn
	receipt  ledger.Receipt
	err      error
}

func (p *pending) encode(sequence uint64) {
	e := &p.receipt.Entry
	e.Sequence = sequence
	p.encoded = ledger.Marshal(e)
	p.leaf = ledger.LeafHash(p.encoded)
	e.Payload = p.encoded[len(p.encoded)-len(e.Payload):] // the caller may reuse its own copy
}

func (p *pending) cost() int64 { return int64(len(p.receipt.Entry.Payload) + pendingBytes) }

func (p *pending) release() {
	p.writer.client.appender.room.Release(p.cost())
	p.writer.inFlight.Release(1)
}

// refuse records a node's refusal. A node speaks only for the copy that it was
// sent, unless it has found the sequence number in the log.
func (p *pending) refuse(err error) {
	if p.sends > 1 && !isAny(err, ErrConflict, ErrAlreadyApplied) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	p.answered, p.err = true, err
}

// abandon gives up waiting for an answer.
func (p *pending) abandon(why error) {
	p.answered, p.err = true, why
	if p.sends > 0 && errors.Is(why, ErrForked) {
		p.err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, why)
	} else if p.sends > 0 {
		p.err = noting(ErrOutcomeUnknown, why)
	}
}

// deliver hands over the result. It is called without the appender's lock.
func (p *pending) deliver() {
	if p.err == nil {
		receipt := p.receipt // a copy, so that keeping it does not keep the writer
		p.done(&receipt, nil)
	} else {
		p.done(nil, fmt.Errorf("entry %d of writer %s: %w", p.receipt.Entry.Sequence, p.writer.id, p.err))
	}
	p.release()
}

// errFalseGap reports a node that lacks an entry which is known to be in the log.
var errFalseGap = errors.New("it reported a sequence gap where there is none")

// settle moves the writer's entries whose turn has come to ready.
func (w *Writer) settle(ready []*pending) ([]*pending, error) {
	for p := w.first; p != nil && p.answered; p = w.first {
		switch {
		case w.stopped != nil:
		case p.err == nil || errors.Is(p.err, ErrAlreadyApplied):
			w.joined = true
		case w.joined && errors.Is(p.err, ErrGap):
			return ready, errFalseGap
		default:
			w.stop(p.err)
		}
		w.first, p.next = p.next, nil
		ready = append(ready, p)
	}
	if w.first == nil {
		w.last = nil
	}
	return ready, nil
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
