package hl7

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/kestrel/client"
)

// A restore loses messages, and their senders send them again, perhaps after the order has been entered again, changed or cancelled.
// The log has no trace of such an orphan. Only its own times tell it from a new message. So on a restored log,
// a message is refused if the hospital has since the restore appended a later word on one of its orders.
// The refusal rests on that entry, and no later entry lifts it.

// changingCodes are the order control codes that change an order, hold it, or release it.
var changingCodes = []string{"XO", "XX", "XR", "HD", "OH", "HR", "RL", "OE", "OR"}

const orcTime = 9

// promptly is how soon after it was written a message reaches the log, unless it has waited in a queue.
const promptly = 5 * time.Minute

var errLaterUnread = errors.New("the log has been restored, and the patient's later messages could not be read, which may need the archive: see kestrel status")

// mayBeOrphan reports whether a restore may have lost an earlier copy of an order. A restore stops every bridge, so what was written
// since this bridge started is new. A condition needs no such care: a mark of an earlier era fails, and a later mark covers all before it.
func (s *server) mayBeOrphan(o order, era uint64) bool {
	if era == 0 || o.since != nil || o.digest.code == administration {
		return false
	}
	sent := parseStamp(o.header(mshTime))
	return slices.ContainsFunc(o.instructions(), func(i instruction) bool {
		return !sent.surelyAfter(s.started) || i.entered.known() && !i.entered.surelyAfter(s.started)
	})
}

// refuseOrphan returns the refusal of an order that a later message has overtaken, or nil.
func (s *server) refuseOrphan(ctx context.Context, o order, history *history) (*answer, error) {
	era := history.asOf.Era
	if !s.mayBeOrphan(o, era) {
		return nil, nil
	}
	// An order's first cancellation is taken whatever its time, since a clock that was put back must not leave the order live.
	instructions := slices.DeleteFunc(o.instructions(), func(i instruction) bool { return i.cancels && !history.cancels(i.control) })
	if len(instructions) == 0 {
		return nil, nil
	}
	changes := slices.ContainsFunc(instructions, func(i instruction) bool { return i.changes })
	sent, survived := parseStamp(o.header(mshTime)), s.survived()
	// A digest does not list the orders that its message changes. So any message of the type is read, back to when this one was sent.
	seekChanges := !sent.surelyAfter(s.started)
	for _, e := range slices.Backward(history.entries) {
		if e.digest == nil || e.position < survived || !e.digest.bearsOn(o.digest) {
			continue
		}
		mayChange := e.digest.code == o.digest.code && (len(e.digest.controls) == 0 || changes)
		if !e.digest.namesAnyOf(instructions) && (!seekChanges || !mayChange) {
			continue
		}
		later, err := s.entryAt(ctx, e.position)
		if errors.As(err, new(*client.GoneError)) {
			return nil, fmt.Errorf("%w: the log has been restored, and has discarded position %d, which may have overtaken this message: "+
				"look the patient up, and send it with a mark if it still stands", client.ErrIncomplete, e.position)
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errLaterUnread, err)
		}
		if o.isOlderThan(instructions, split(string(later.Payload)), later.Time) {
			a := refuse(codeLocked, "the log has been restored, and the message at position %d has cancelled or changed an order since this one was written: "+
				"look the patient up, and send what still stands with a mark", e.position)
			a.segment = placeSegment("ZKW", era, e.position, e.origin)
			return &a, nil
		}
		seekChanges = seekChanges && !sent.surelyAfter(later.Time)
	}
	return nil, nil
}

func (h *history) cancels(order control) bool {
	return slices.ContainsFunc(h.entries, func(e earlier) bool { return e.digest != nil && e.digest.cancelsOrder(order) })
}

func (d *digest) namesAnyOf(instructions []instruction) bool {
	return slices.ContainsFunc(instructions, func(i instruction) bool { return slices.ContainsFunc(d.controls, i.sameOrder) })
}

// isOlderThan reports whether another message, which was appended at the given time, has the later word on an order of the given instructions.
//
// A cancellation has it unless the times show otherwise. Some senders cancel a number and place it again within one second,
// and only a cancellation that came promptly is taken for such a one. Any other word counts only by its own sender's clock.
func (m message) isOlderThan(instructions []instruction, other message, appended time.Time) bool {
	sent, otherSent := parseStamp(m.header(mshTime)), parseStamp(other.header(mshTime))
	id, otherID := m.id(), other.id()
	sameSource := id[0] == otherID[0] && id[1] == otherID[1] && m.code() == other.code()
	theirs := other.instructions()
	return slices.ContainsFunc(instructions, func(own instruction) bool {
		return slices.ContainsFunc(theirs, func(rival instruction) bool {
			earlier := sent.before(otherSent) || own.entered.before(rival.entered)
			switch {
			case !own.sameOrder(rival.control):
				return false
			case own.cancels: // to refuse it for anything but a new placing would leave its order live
				return earlier && sameSource && !rival.cancels && !rival.changes && rival.namesAll(own.control) && own.namesAll(rival.control)
			case rival.cancels:
				return earlier || !otherSent.before(sent) && !sent.mayBeWithin(promptly, appended)
			}
			return earlier && sameSource && !rival.mayBeChildOf(own.control)
		})
	})
}
