package archiver

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/ledger"
)

// maxJobsOfAcceptor bounds the work that one acceptor can have waiting here, of each kind.
const maxJobsOfAcceptor = 2 * maxLotsAsked

// A job is what an acceptor has asked of this archiver: to read blocks back, to seal their headers, or to read a sealed object back.
type job struct {
	fact   state.Fact
	blocks disk.Range
	object archive.Name
}

// A queue has the jobs of one kind, which are done one at a time. The Keeper's lock guards it.
type queue struct {
	waiting []request
	wake    await.Signal
}

type request struct {
	job
	from    ledger.Key
	since   ledger.Height // no earlier reading will do
	askedAt time.Time
}

// put adds a request, or renews that of the same acceptor for the same lot.
func (q *queue) put(r request) {
	count := 0
	for i, other := range q.waiting {
		if other.from != r.from {
			continue
		} else if other.object == r.object && lotOf(other.blocks.Low, segmentBlocks).Has(r.blocks.Low) {
			q.waiting[i] = r
			return
		}
		count++
	}
	if count < maxJobsOfAcceptor {
		q.waiting = append(q.waiting, r)
		q.wake.Raise()
	}
}

// take returns the first request that is still meant.
func (q *queue) take(now time.Time) (r request, ok bool) {
	for len(q.waiting) > 0 && !ok {
		r, q.waiting = q.waiting[0], q.waiting[1:]
		ok = now.Sub(r.askedAt) <= silentAfter
	}
	return r, ok
}

// takeOn answers an acceptor with what this node has already found, and queues the rest. A node that cannot work says nothing.
func (k *Keeper) takeOn(status *paxos.Status, from ledger.Key, j job, since ledger.Height, now time.Time) {
	if !k.ready() {
		return
	} else if from == k.self {
		k.speaker(from).unanswered = time.Time{}
	}
	k.send(slices.Values([]ledger.Key{from}))
	switch done, isDone := k.seals[j]; {
	case j.fact == state.Read:
		for _, f := range k.read.findings(now) {
			if f.At >= since && f.Blocks.Overlap(j.blocks).Len() > 0 {
				k.say(status, word{Finding: f}, from)
			}
		}
		j.blocks = j.blocks.Overlap(lotOf(j.blocks.Low, segmentBlocks))
		k.toRead.put(request{j, from, since, now})
	case isDone:
		for _, w := range done.words {
			k.say(status, w, k.archivers.acceptors...)
		}
	case j.fact == state.Sealed && archive.TileOf(j.blocks.Low).Has(j.blocks.High) && sealWindow(status).Has(j.blocks.Low):
		k.toSeal.put(request{j, from, since, now})
	}
}

// readAsked takes a step of the reading that acceptors have asked for. A long job then goes to the back of the queue.
func (k *Keeper) readAsked(ctx context.Context) time.Duration {
	k.mu.Lock()
	r, ok := k.toRead.take(time.Now())
	left := k.read.since(r.since, time.Now()).Holes(r.blocks)
	k.mu.Unlock()
	if !ok {
		return disk.LongestScrubPause
	}
	status := k.config.Status()
	left = without(left, k.gaps(status))
	if len(left) == 0 || status.Committed.Height < r.since {
		return 0
	}
	if err := k.readForAll(ctx, status, left[0], r.since); err != nil {
		k.config.Logger.Debug("blocks could not be read back", "blocks", left[0], "err", err)
		await.Sleep(ctx, choreEvery/4)
		return 0
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.toRead.waiting = append(k.toRead.waiting, r)
	return 0
}

// An answer is what this node has said of a job of sealing. It says the same if it is asked again.
type answer struct {
	words []word
	until time.Time
}

// sealAsked does the next job of sealing.
func (k *Keeper) sealAsked(ctx context.Context) time.Duration {
	k.mu.Lock()
	r, ok := k.toSeal.take(time.Now())
	_, done := k.seals[r.job]
	k.mu.Unlock()
	if !ok {
		return disk.LongestScrubPause
	} else if done {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, taskTimeout)
	defer cancel()
	status := k.config.Status()
	words, err := k.doSealing(ctx, status, r.job)
	lasts := taskTimeout
	if err != nil {
		lasts = backOffFor
		if ctx.Err() == nil && !errors.Is(err, errUnguarded) {
			k.config.Logger.Warn("headers could not be sealed, or read back", "blocks", r.blocks, "err", err)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.seals[r.job] = answer{words, time.Now().Add(lasts)}
	for _, w := range words {
		k.say(status, w, k.archivers.acceptors...)
	}
	return 0
}

// doSealing returns the words to say even if it fails. A reading with no last hash is a refusal, and a sealer ends with a word that names no object.
func (k *Keeper) doSealing(ctx context.Context, status *paxos.Status, j job) (words []word, err error) {
	last := word{Finding: state.Finding{Fact: state.Sealed, Blocks: j.blocks}, Object: j.object}
	if err = k.checkGuarded(ctx, status); err != nil {
		return []word{last}, err
	} else if j.object == (archive.Name{}) {
		words, err = k.seal(ctx, status, j.blocks)
		return append(words, last), err
	}
	hash, err := k.checkSealed(ctx, status, j.object)
	if err == nil {
		err = k.checkGuarded(ctx, status)
	}
	if err == nil {
		last.Last = hash
	}
	return []word{last}, err
}
