package mempool

import (
	"testing"
	"time"
)

func TestTheLeaderWaitsLongerForAnOvertakenPackThatHasBeenOffered(t *testing.T) {
	r := newRig(t)
	r.load(10 * time.Millisecond)
	r.settle(10*time.Millisecond, 5)
	before := len(r.listed)
	slow, next := *r.pack(large), r.pack(large)
	slow.Body = nil
	r.pools[leader].Submit(&slow, Task{Offer: true})
	r.pools[1].Submit(next, Everything)
	if r.run(overtakeOfferedFor - 10*time.Millisecond); len(r.listed) != before {
		t.Fatal("the pack was passed by while its copies may have been on their way")
	}
	if r.run(30 * time.Millisecond); len(r.listed) != before+1 {
		t.Error("a pack whose copies never came holds up the next for ever")
	}
}
