package archiver

import (
	"context"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// A shared check may be false, or older than an object's rot. So it serves a replica only for blocks that other nodes still retain.
// A node retains no block that has come due there, so the last nodes to drop a block read it back themselves.

// maxRunsTold bounds the words of one answer.
const maxRunsTold = 2

// answersWithin is how long a replica waits to hear who retains its blocks.
const answersWithin = 400 * time.Millisecond

// readingStands is how long an acceptor's own reading counts as retaining the blocks. Nodes with equal retentions drop
// a block within that time of each other, and a node's own reading can be as old at its drop.
const readingStands = checkTimeout

// hearRetention answers a node that asks which of some blocks this one retains, or takes such an answer. The lock is held.
func (k *Keeper) hearRetention(status *paxos.Status, from ledger.Key, w *word, now time.Time) {
	if !w.Asks {
		k.speaker(from).retains.add(w.Finding, now)
		return
	}
	asked := w.Finding.Blocks
	asked.Low = max(asked.Low, ledger.Height(k.drops.dueBelow.Load()))
	retained := within(k.config.Retained(), asked)
	for _, d := range k.readToDrop {
		if now.Sub(d.at) < readingStands && status.Charter.Acceptors.Has(status.Seat) {
			retained = retained.With(d.Blocks.Overlap(w.Finding.Blocks))
		}
	}
	for _, run := range retained[max(0, len(retained)-maxRunsTold):] {
		k.say(status, word{Finding: state.Finding{Fact: state.Listed, Blocks: run}}, from)
	}
}

// outlasted returns those of some blocks that most acceptors, or replicas of two hospitals, have lately said that they retain.
func (k *Keeper) outlasted(status *paxos.Status, blocks disk.Ranges) disk.Ranges {
	k.mu.Lock()
	defer k.mu.Unlock()
	var acceptors, replicas []disk.Ranges
	hospitals := map[string]disk.Ranges{}
	for node, hospital := range k.archivers.hospitals {
		s := k.speaker(node)
		s.retains = slices.DeleteFunc(s.retains, func(d dated) bool { return time.Since(d.at) > freshFor })
		if retains := s.retains.since(0, time.Now()); slices.Contains(status.Charter.Acceptors.Nodes(), node) {
			acceptors = append(acceptors, retains)
		} else if !slices.Contains(k.archivers.acceptors, node) {
			hospitals[hospital] = hospitals[hospital].Union(retains)
		}
	}
	for _, retains := range hospitals {
		replicas = append(replicas, retains)
	}
	return common(blocks, inAtLeast(status.Charter.Acceptors.Majority(), acceptors).Union(inAtLeast(2, replicas)))
}

// inAtLeast returns the heights that n of some sets have.
func inAtLeast(n int, sets []disk.Ranges) disk.Ranges {
	seen := make([]disk.Ranges, n) // seen[i] has those that over i of the sets so far have
	for _, set := range sets {
		for i := n - 1; i > 0; i-- {
			seen[i] = seen[i].Union(common(seen[i-1], set))
		}
		seen[0] = seen[0].Union(set)
	}
	return seen[n-1]
}

// askWhoRetains returns those of some due blocks for which a shared check will do.
func (k *Keeper) askWhoRetains(ctx context.Context, status *paxos.Status, due disk.Ranges) disk.Ranges {
	unknown := due.Minus(k.outlasted(status, due))
	if len(unknown) == 0 {
		return due
	}
	asked := state.Finding{Fact: state.Listed, Blocks: disk.Range{Low: unknown[0].Low, High: unknown[len(unknown)-1].High}}
	k.mu.Lock()
	k.say(status, word{Asks: true, Finding: asked}, slices.Concat(k.archivers.first, k.archivers.reserves)...)
	k.mu.Unlock()
	for began := time.Now(); len(unknown) > 0 && time.Since(began) < answersWithin && await.Sleep(ctx, busyTick); {
		unknown = due.Minus(k.outlasted(status, due))
	}
	return due.Minus(unknown)
}

// readLastCopies reads back some blocks that no one else retains. It returns all that this node has lately read.
func (k *Keeper) readLastCopies(ctx context.Context, status *paxos.Status, last disk.Ranges) disk.Ranges {
	if len(last) > 0 && time.Since(k.drops.refusedAt) >= choreEvery {
		ctx, cancel := context.WithTimeout(ctx, archive.ReadTimeout)
		defer cancel()
		if k.checkReliable(ctx, status) != nil || k.readBack(ctx, status, last) != nil {
			k.drops.alone.read, k.drops.refusedAt = nil, time.Now()
		}
	}
	return k.drops.alone.read
}
