package hl7

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/ledger"
)

// A restore loses messages, and their senders send them again, perhaps after the order has been entered again, changed or cancelled.
// The log has no trace of such an orphan. Only its own times tell it from a new message. So on a restored log,
// a message is refused if the hospital has since the restore appended a later word on one of its orders.
//
// The refusal rests on that entry and on the era's first, and no later entry lifts it. Nothing in it depends on the bridge,
// so no other bridge has a copy on its way.

const orcTime = 9

// promptly is how soon after it was written a message reaches the log, unless it has waited in a queue.
const promptly = 5 * time.Minute

// eraOverlap is how long a site that is cut off may go on in the old era, and so write orphans, after the new era has begun.
const eraOverlap = 7 * 24 * time.Hour

var errLaterUnread = errors.New("the log has been restored, and the patient's later messages could not be read, which may need the archive: see kestrel status")

// mayBeOrphan reports whether an order is of a kind that its times can keep out.
// A condition needs no such care: a mark of an earlier era fails, and a later mark covers all before it.
func (o order) mayBeOrphan(era uint64) bool {
	return era > 0 && o.since == nil && o.digest.word != nil && len(o.digest.word.instructions) > 0
}

// refuseOrphan returns the refusal of an order that a later message has overtaken, or nil.
func (s *server) refuseOrphan(ctx context.Context, o order, history *history) (*answer, error) {
	era := history.asOf.Era
	if !o.mayBeOrphan(era) {
		return nil, nil
	}
	own := *o.digest.word
	// An order's first cancellation is taken whatever its time, since a clock that was put back must not leave the order live.
	own.instructions = slices.DeleteFunc(slices.Clone(own.instructions), func(i instruction) bool { return i.cancels && !history.cancels(i.control) })
	isOld := sync.OnceValues(func() (bool, error) { return s.restore.mayHaveLost(ctx, o.digest.word.earliest()) })
	survived := s.restore.survived()
	for _, e := range slices.Backward(history.entries) {
		if e.digest == nil || e.position < survived || !e.digest.mayOvertake(o.digest, own.instructions) {
			continue
		}
		overtaken, sure := own.isOvertakenBy(e.digest.word)
		if sure && !overtaken {
			continue
		}
		// Either of the next two may need the archive, and either can let the order in. So the one that is likelier to be on disk is first.
		var err error
		if !sure && e.digest.word != nil { // the other message has this one's time
			if overtaken, err = s.readOvertaking(ctx, &own, e.position); err == nil && !overtaken {
				continue
			}
		}
		if old, unknown := isOld(); !old || unknown != nil {
			return nil, unknown
		}
		if e.digest.word == nil {
			overtaken, err = s.readOvertaking(ctx, &own, e.position)
		}
		if err != nil {
			return nil, err
		} else if overtaken {
			a := refuse(codeLocked, "the log has been restored, and the message at position %d has cancelled or changed an order since this one was written: "+
				"look the patient up, and send what still stands with a mark", e.position)
			a.segment = placeSegment("ZKW", era, e.position, e.origin)
			return &a, nil
		}
	}
	return nil, nil
}

// mayOvertake reports whether a stored message may have a word on some instructions of another. Without its word, its changes are unknown.
func (d *digest) mayOvertake(other *digest, instructions []instruction) bool {
	changes := slices.ContainsFunc(instructions, func(i instruction) bool { return i.changes })
	mayChange := d.code == other.code && (len(d.controls) == 0 || changes)
	return len(instructions) > 0 && d.bearsOn(other) && (mayChange || d.namesAnyOf(instructions))
}

// readOvertaking reads an entry, and reports whether it has the later word.
func (s *server) readOvertaking(ctx context.Context, own *word, position ledger.Position) (bool, error) {
	later, err := s.entryAt(ctx, position)
	if errors.As(err, new(*client.GoneError)) {
		return false, fmt.Errorf("%w: the log has been restored, and has discarded position %d, which may have overtaken this message: "+
			"look the patient up, and send it with a mark if it still stands", client.ErrIncomplete, position)
	} else if err != nil {
		return false, fmt.Errorf("%w: %w", errLaterUnread, err)
	}
	return own.isOlderThan(split(string(later.Payload)).word(), own.sent.mayBeWithin(promptly, later.Time)), nil
}

// A restore is what the bridge knows of the log's latest one. A bridge serves only one era.
type restore struct {
	survived   func() ledger.Position // no restore has lost an entry before it
	eraBegins  func() ledger.Position // the position of the era's first entry
	positionAt func(context.Context, time.Time) (ledger.Position, error)
	begunBy    atomic.Pointer[time.Time] // a time that the era's first entry is proved to precede
}

// mayHaveLost reports whether an earlier era may have taken a message that was written at a time. A zero time is unknown.
func (r *restore) mayHaveLost(ctx context.Context, written time.Time) (bool, error) {
	if written.IsZero() {
		return true, nil
	}
	at := written.Add(-eraOverlap)
	if begunBy := r.begunBy.Load(); begunBy != nil && !at.Before(*begunBy) {
		return false, nil
	}
	position, err := r.positionAt(ctx, at)
	switch gone, isGone := errors.AsType[*client.GoneError](err); {
	case isGone && gone.First <= r.eraBegins():
		return true, nil
	case isGone: // a bridge that asked before the discard may have taken a copy, so this cannot be AE
		return false, fmt.Errorf("%w: the log has been restored, and has discarded the entries that show whether this message is older than that: "+
			"look the patient up, and send it with a mark if it still stands", client.ErrIncomplete)
	case err != nil:
		return false, fmt.Errorf("%w: %w", errLaterUnread, err)
	case position <= r.eraBegins():
		return true, nil
	}
	r.begunBy.Store(&at)
	return false, nil
}

// earliest returns a time of the log's clock before which no part of the word was written. It is zero if MSH-7 is unknown.
func (w *word) earliest() time.Time {
	earliest := w.sent.earliest()
	for _, i := range w.instructions {
		if i.entered.known() && i.entered.earliest().Before(earliest) {
			earliest = i.entered.earliest()
		}
	}
	return earliest
}

func (h *history) cancels(order control) bool {
	return slices.ContainsFunc(h.entries, func(e earlier) bool { return e.digest != nil && e.digest.cancelsOrder(order) })
}

func (d *digest) namesAnyOf(instructions []instruction) bool {
	return slices.ContainsFunc(instructions, func(i instruction) bool { return slices.ContainsFunc(d.controls, i.sameOrder) })
}

// isOvertakenBy is isOlderThan, and is not sure if the other word is nil, or if the answer depends on when that was appended.
func (w *word) isOvertakenBy(other *word) (overtaken, sure bool) {
	if other == nil {
		return false, false
	}
	overtaken = w.isOlderThan(other, false)
	return overtaken, !w.sent.known() || overtaken == w.isOlderThan(other, true)
}

// isOlderThan reports whether another message has the later word on one of these orders. It is prompt if it was appended near this one's time.
//
// A cancellation has it unless the times show otherwise. Some senders cancel a number and place it again within one second,
// and only a prompt cancellation is taken for such a one. Any other word counts only by its own sender's clock.
func (w *word) isOlderThan(other *word, prompt bool) bool {
	sameSource := w.source == other.source
	return slices.ContainsFunc(w.instructions, func(own instruction) bool {
		return slices.ContainsFunc(other.instructions, func(rival instruction) bool {
			earlier := w.sent.before(other.sent) || own.entered.before(rival.entered)
			switch {
			case !own.sameOrder(rival.control):
				return false
			case own.cancels: // to refuse it for anything but a new placing would leave its order live
				return earlier && sameSource && !rival.cancels && !rival.changes && rival.namesAll(own.control) && own.namesAll(rival.control)
			case rival.cancels:
				return earlier || !other.sent.before(w.sent) && !prompt
			}
			return earlier && sameSource && !rival.mayBeChildOf(own.control)
		})
	})
}
