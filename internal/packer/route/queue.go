package route

import (
	"slices"
	"time"
)

// A link may carry less than it is said to, as when it is shared, loses packets, or its machine is short of processor.
// The budget cannot see that, and an unanswered pack may be the log's fault. What TCP has yet to have acknowledged is the link's own.

const (
	// A body that waits longer than mostQueue would have got to its holder as soon by way of another acceptor. journal/design/the-real-queue.md has the trials.
	mostQueue = 10 * time.Millisecond
	// queueSlackBytes of a link's queue are not counted. A receiver may hold back its acknowledgement of a last segment, which can be this large.
	queueSlackBytes = 64 << 10
)

// SetUnacknowledged tells the router how many of the bytes that it has taken from the link have yet to be known to have arrived.
func (l *Link) SetUnacknowledged(bytes int) { l.unacknowledged = bytes }

// queueOf returns how long the oldest body that has not reached an acceptor has waited, beyond the round trip.
func (r *Router) queueOf(l *Link) (waited time.Duration) {
	if l.unacknowledged == 0 {
		return 0
	}
	bytes := l.unacknowledged
	for _, request := range l.outbox {
		if request.Body {
			bytes += len(request.Pack.Body)
		}
	}
	for _, f := range slices.Backward(r.flights) {
		if bytes <= queueSlackBytes {
			break
		} else if f.sent[l]&holding != 0 {
			bytes -= len(f.pack.Body) + len(f.pack.Summary)
			waited = r.now - f.addedAt - l.roundTrip
		}
	}
	return max(0, waited)
}

// backedUp reports whether more than the next pack's spare copy would wait behind a queue.
func (r *Router) backedUp() bool {
	queued := 0
	for _, l := range r.holders[:min(len(r.holders), r.copies)] {
		if r.queueOf(l) > mostQueue {
			queued++
		}
	}
	return queued > 1
}
