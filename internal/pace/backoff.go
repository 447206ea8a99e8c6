// Package pace works out how long to wait: for an answer (Timeout), after a failure (Backoff), and between uses of
// something scarce (Bucket, TimeFor).
//
// Nothing here reads a clock, draws a random number, takes a lock or allocates.
// So the pure cores may use it, and so may the path of a pack. Package await does the waiting.
package pace

import "time"

// A Backoff is a wait that doubles with each failure, up to a cap. Its unit is time, or ticks.
// A caller that wants jitter draws it from the wait.
type Backoff[T ~int | ~int64] struct{ first, most, wait T }

// NewBackoff returns a backoff that is at its first wait.
func NewBackoff[T ~int | ~int64](first, most T) Backoff[T] {
	return Backoff[T]{first: first, most: most, wait: first}
}

// Wait returns the present wait.
func (b *Backoff[T]) Wait() T { return b.wait }

// Grow doubles the wait.
func (b *Backoff[T]) Grow() { b.wait = min(2*b.wait, b.most) }

// Next returns the present wait, and doubles the one after it.
func (b *Backoff[T]) Next() T {
	wait := b.wait
	b.Grow()
	return wait
}

// Saturate goes straight to the cap.
func (b *Backoff[T]) Saturate() { b.wait = b.most }

// Reset goes back to the first wait.
func (b *Backoff[T]) Reset() { b.wait = b.first }

// Ease takes one part in so many off the wait. It is for a timeout, where one success does not show that the trouble is over.
func (b *Backoff[T]) Ease(parts T) { b.wait = max(b.wait-b.wait/parts, b.first) }

// The usual bounds on the wait before what has failed is tried again.
const (
	// FirstRetry keeps a run of failures from being a busy loop, and is short beside an append.
	FirstRetry = 25 * time.Millisecond
	// SlowestRetry costs nothing to keep up for days, and a repair is still noticed soon.
	SlowestRetry = time.Second
)
