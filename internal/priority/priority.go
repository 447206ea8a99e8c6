// Package priority puts a replica's own appends and barriers before the log that it copies.
//
// Go has no priorities, so the loops that do the bulk of the copying run on threads of their own, which the kernel runs last.
// That is only on Linux, and only on a busy replica: no vote, and no append at an acceptor, ever waits for such a thread.
// See journal/design/classes-of-work.md.
package priority

import (
	"runtime"
	"sync/atomic"
)

// A Class is work that comes after a node's own appends. Its value is its threads' niceness.
type Class int

// Beside a busy thread of the usual priority, each thread of these gets a quarter and a tenth of a core.
// Lower is worse: a thread that waits for a core keeps one of Go's processors, and the collector stops all others until it runs.
const (
	Live       Class = 5  // following the end of the log
	Background Class = 10 // all else
)

// A Bulk says whether a node's bulk work is lowered now. Its zero value is off, and so is nil. It is safe for concurrent use.
type Bulk struct{ lowered atomic.Pointer[func() bool] }

// LowerWhile gives the condition. It is asked before every step of every loop.
func (b *Bulk) LowerWhile(lowered func() bool) { b.lowered.Store(&lowered) }

// Lowered reports whether the condition holds.
func (b *Bulk) Lowered() bool {
	if b == nil {
		return false
	}
	lowered := b.lowered.Load()
	return lowered != nil && (*lowered)()
}

// Loop calls step until it returns false. A step runs at the class's priority if lowered reports true just before it.
// A step may then be kept waiting for long, so it must do little under any lock that an append takes.
func (c Class) Loop(lowered, step func() bool) {
	for more := true; more; {
		if !canLower || !lowered() {
			more = step()
			continue
		}
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			// It takes a privilege to raise a priority again. So the thread is never unlocked, and ends with this goroutine.
			runtime.LockOSThread()
			lowerThread(c)
			for more = step(); more && lowered(); {
				more = step()
			}
		}()
		<-ended
	}
}
