package gateway_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/internal/frontend/gateway/gatewaytest"
	"example.com/kestrel/ledger"
)

const hospital = "north"

// A world is one gateway and its leader, on a fake clock.
type world struct {
	*testing.T
	leader *gatewaytest.Leader
	*gatewaytest.Follower
}

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		leader := gatewaytest.NewLeader()
		story(&world{t, leader, leader.Follow(t, 0)})
	})
}

// other returns the same world, seen from another gateway.
func (w *world) other() *world { return &world{w.T, w.leader, w.leader.Follow(w.T, 1)} }

func wait(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

// sent returns what the gateway has sent, once it has nothing more to send.
func (w *world) sent() []*state.Batch {
	wait(20 * time.Millisecond)
	return w.Batches()
}

// commit orders all that the gateway has sent, and tells it.
func (w *world) commit() {
	w.leader.Order(w.sent()...)
	w.Hear()
	synctest.Wait()
}

// run commits for a while.
func (w *world) run(d time.Duration) {
	for start := time.Now(); time.Since(start) < d; {
		w.commit()
	}
}

func entry(origin, writer string, sequence uint64, payload string) []byte {
	return ledger.Marshal(&ledger.Entry{Origin: origin, Writer: writer, Sequence: sequence, Payload: []byte(payload)})
}

// entries returns a writer's usual entries, from first through last.
func entries(writer string, first, last uint64) (list [][]byte) {
	for sequence := first; sequence <= last; sequence++ {
		list = append(list, entry(hospital, writer, sequence, fmt.Sprint("order ", sequence)))
	}
	return list
}

// A client is a stream that checks every receipt, and that no entry is answered twice.
type client struct {
	*world
	stream  *gateway.Stream
	entries [][]byte
	answers map[uint64]gateway.Answer
}

func (w *world) send(entries ...[]byte) *client {
	c := &client{world: w, stream: w.Open(hospital), answers: map[uint64]gateway.Answer{}}
	c.more(entries...)
	return c
}

func (c *client) more(entries ...[]byte) {
	c.entries = append(c.entries, entries...)
	if err := c.stream.Send(c.Context(), entries); err != nil {
		c.Fatal(err)
	}
}

func (c *client) collect() {
	c.Helper()
	synctest.Wait()
	var checked *gateway.Proof
	for _, a := range c.stream.Take() {
		if _, twice := c.answers[a.Index]; twice {
			c.Fatalf("entry %d was answered twice", a.Index)
		}
		if c.answers[a.Index] = a; a.Err != nil {
			continue
		}
		if a.Proof != checked {
			if checked = a.Proof; c.leader.Lineage.CheckCommit(&checked.Commit) != nil {
				c.Fatalf("entry %d has a bad commit", a.Index)
			}
		}
		if !checked.Commit.Proposals[0].Holds(a.Position, ledger.LeafHash(c.entries[a.Index]), checked.Path(a.Position)) {
			c.Fatalf("entry %d is not at position %d", a.Index, a.Position)
		}
	}
}

// want requires each entry's outcome: a position, an error, a gap, or nil for none yet.
func (c *client) want(outcomes ...any) {
	c.Helper()
	c.collect()
	for i, outcome := range outcomes {
		a, answered := c.answers[uint64(i)]
		ok := !answered
		switch want := outcome.(type) {
		case int:
			ok = answered && a.Err == nil && a.Position == ledger.Position(want)
		case gateway.GapError:
			gap, isGap := errors.AsType[*gateway.GapError](a.Err)
			ok = isGap && *gap == want
		case error:
			ok = errors.Is(a.Err, want)
		}
		if !ok {
			c.Fatalf("entry %d: answered %v, position %d, error %v; want %v", i, answered, a.Position, a.Err, outcome)
		}
	}
}

func (c *client) wantAllAcknowledged() {
	c.Helper()
	c.collect()
	for i := range c.entries {
		if a, answered := c.answers[uint64(i)]; !answered || a.Err != nil {
			c.Fatalf("entry %d: answered %v, error %v", i, answered, a.Err)
		}
	}
}

func count(batches []*state.Batch) (entries int) {
	for _, b := range batches {
		for _, a := range b.Appends {
			entries += len(a.Entries)
		}
	}
	return entries
}
