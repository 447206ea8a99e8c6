package priority

import (
	"runtime"
	"slices"
	"sync"
	"testing"
)

const mostNiceness = 19

func TestOnlyLoweredStepsRunAtALowPriority(t *testing.T) {
	usual := niceness()
	low := min(usual+int(Live), mostNiceness)
	lowered := []bool{false, true, true, false, true, false}
	var got []int
	Live.Loop(func() bool { return lowered[len(got)] }, func() bool {
		got = append(got, niceness())
		return len(got) < len(lowered)
	})
	if want := []int{usual, low, low, usual, low, usual}; !slices.Equal(got, want) {
		t.Errorf("the steps ran at %v, and not %v", got, want)
	}
}

// Each goroutine holds a thread, so the step makes the runtime start many.
func TestNoOtherGoroutineGetsALoweredThread(t *testing.T) {
	const threads = 64
	usual := niceness()
	var begun, ended sync.WaitGroup
	begun.Add(threads)
	Background.Loop(func() bool { return true }, func() bool {
		for range threads {
			ended.Go(func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				if got := niceness(); got != usual {
					t.Errorf("a thread has niceness %d, and not %d", got, usual)
				}
				begun.Done()
				begun.Wait()
			})
		}
		return false
	})
	ended.Wait()
}
