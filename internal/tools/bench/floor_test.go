package bench

import (
	"testing"
	"time"
)

func TestTheFloorIsBackOnceAStallsBacklogIsAnswered(t *testing.T) {
	const duration, stallAt, stallEnd = 5 * time.Second, 2 * time.Second, 2500 * time.Millisecond
	var calm, stalled meter
	for due := time.Duration(0); due < duration; due += time.Millisecond {
		calm.offer(due)
		calm.ack(due, due)
		stalled.offer(due)
		if due < stallAt {
			stalled.ack(due, due)
		} else {
			stalled.ack(due, max(due, stallEnd))
		}
	}
	if end := calm.lastShortWindow(0.9, duration, 0); end != 0 {
		t.Errorf("with no stall, a window that ends at %v is short", end)
	}
	if end := stalled.lastShortWindow(0.9, duration, 0); end != stallEnd {
		t.Errorf("the last short window ends at %v, want %v", end, stallEnd)
	}
}
