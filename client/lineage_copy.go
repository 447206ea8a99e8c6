package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/kestrel/internal/pace"
	"example.com/kestrel/ledger"
)

// Long fetches run one at a time, so that no charter comes twice. Each node that is asked may have one waiting.
// A fetch is timed for each turn, and gives way to one that is untried, or that was outrunBy times as fast.
// So a liar that sends slowly costs a turn, and not the whole lineage at its pace.
const (
	turnTime = time.Second
	outrunBy = 2
)

var errOutrun = errors.New("another node may be faster")

// A lineageJob is a fetch of more than a page, from one node.
type lineageJob struct {
	address string
	to      ledger.Hash
	below   ledger.Round // that charter's, or a higher one
	done    chan struct{}

	// Only run changes these.
	after ledger.Round
	rate  float64 // bytes of new charters a second, in its last turn
	bytes int
	spent time.Duration
	err   error
}

// start queues a job, unless its node has one.
func (f *lineageFetcher) start(job *lineageJob) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.jobs[job.address] == nil {
		job.rate = math.Inf(1)
		job.done = make(chan struct{})
		f.jobs[job.address] = job
		f.queued.Raise()
	}
}

func (f *lineageFetcher) jobAt(address string) *lineageJob {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.jobs[address]
}

// fastest returns the job that should run, or nil.
func (f *lineageFetcher) fastest() *lineageJob {
	if jobs := f.allJobs(); len(jobs) > 0 {
		return slices.MaxFunc(jobs, func(a, b *lineageJob) int { return cmp.Compare(a.rate, b.rate) })
	}
	return nil
}

func (f *lineageFetcher) allJobs() []*lineageJob {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.jobs))
}

// runJobs runs until there is no job left. Each ends when its charter has come, from whichever node.
func (f *lineageFetcher) runJobs() {
	for job := f.fastest(); job != nil; job = f.fastest() {
		var err error
		if f.lineage.Charter(job.to) == nil {
			err = f.copy(job)
		}
		if !errors.Is(err, errOutrun) {
			f.end(job, err)
			f.save(job.to)
		}
	}
}

// end has the other jobs whose charters have come run next, and so end too.
func (f *lineageFetcher) end(job *lineageJob, err error) {
	job.err = err
	reached := f.lineage.Charter(job.to) != nil
	f.mu.Lock()
	delete(f.jobs, job.address)
	if reached {
		f.copies++
	}
	close(f.ended)
	f.ended = make(chan struct{})
	f.mu.Unlock()
	close(job.done)
	for _, other := range f.allJobs() {
		if f.lineage.Charter(other.to) != nil {
			other.rate = math.Inf(1)
		}
	}
}

// copy runs a job until it ends, or is outrun.
func (f *lineageFetcher) copy(job *lineageJob) error {
	ctx, cancel := context.WithCancel(f.client.ctx)
	defer cancel()
	from := f.client.newLink(ctx, job.address, "")
	timer := time.AfterFunc(leastPageTimeout, cancel)
	defer timer.Stop()
	next := ledger.MaxRound(job.after, f.lineage.Before(job.below)) // other jobs may have got further
	turnBegan := time.Now()
	learnt := 0
	for size := uint64(firstPageBytes); ; {
		asked := time.Now()
		after, bytes, more, err := f.page(ctx, from, job.to, next, size)
		if bytes == 0 && next != job.after { // they were of another line
			next = job.after
			continue
		} else if !more {
			return err
		}
		took := time.Since(asked)
		if took < leastPageTimeout/pageSlack {
			size = min(2*size, pageBytes)
		}
		timer.Stop()
		f.progressAt.Store(time.Now().UnixNano())
		next = after
		job.after = after
		job.bytes += bytes
		job.spent += took
		if job.spent > pageTimeout+pace.TimeFor(float64(job.bytes), leastBytesPerSecond) {
			return errors.New("it sends the lineage too slowly")
		}
		if last := f.lineage.Highest(); f.unsaved.Load() >= maxUnsaved {
			f.save(last.Hash)
		}
		f.copied += bytes
		if report := f.client.options.OnLineage; report != nil {
			report(after, f.copied)
		}
		if f.learntAt.Load() >= asked.UnixNano() {
			learnt += bytes
		}
		if turn := time.Since(turnBegan); turn >= turnTime {
			job.rate = float64(learnt) / turn.Seconds()
			if f.fastest().rate > outrunBy*job.rate {
				return errOutrun
			}
			turnBegan = time.Now()
			learnt = 0
		}
		timer.Reset(min(max(pageSlack*took, leastPageTimeout), pageTimeout))
	}
}

// copyState returns how many long fetches have reached their charters, and a channel that is closed when the next ends. That is nil if there is none.
func (f *lineageFetcher) copyState() (copies int, ended <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.jobs) == 0 {
		return f.copies, nil
	}
	return f.copies, f.ended
}

// awaitCopy waits for more long fetches to have succeeded than the given number, and reports whether they have.
// It waits only while the client learns something, since a liar can begin a fetch and send the old charters again, or variants of them.
func (f *lineageFetcher) awaitCopy(ctx context.Context, before int) bool {
	for {
		copies, ended := f.copyState()
		left := attemptTimeout - time.Since(time.Unix(0, f.learntAt.Load()))
		if copies > before || ended == nil || left <= 0 {
			return copies > before
		}
		select {
		case <-ctx.Done():
			return false
		case <-ended:
		case <-time.After(left):
		}
	}
}
