package archiver

import (
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
)

// A probe is a dozen requests in a row. With one to each step, a leaver would read a slow bucket more slowly than the acceptors drop.
func TestALeaverReadsBackWithoutProbingAtEachStep(t *testing.T) {
	var deletes atomic.Int64
	c, k := inBucket(t, func(r *http.Request) string {
		if r.Method == http.MethodDelete {
			deletes.Add(1)
		}
		return refuseChanges(r)
	})
	c.membership.Members = slices.Clone(c.membership.Members)
	self := c.member(0)
	self.Acceptor, self.Matchmaker, self.Standing = false, false, state.Leaving
	status := c.status(0)
	status.Charter = new(*status.Charter)
	status.Charter.Acceptors = nil
	status.Peers = nil
	k.config.Status = func() *paxos.Status { return status }

	k.readBeforeLeaving(t.Context())
	if deletes.Swap(0) == 0 {
		t.Fatal("it reads from a store that it has never probed")
	}
	k.protection.found.Load().until = time.Now().Add(time.Hour) // however slowly the test runs
	k.leaving.restart()
	for range c.top() + 1 {
		k.readBeforeLeaving(t.Context())
	}
	if k.ReadBelow() != math.MaxUint64 || deletes.Load() > 0 {
		t.Errorf("it has read below %d, and has tried %d more deletes", k.ReadBelow(), deletes.Load())
	}
}
