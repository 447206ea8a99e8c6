package main

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	keyedBytes    = 100 // small, so that five copies of twenty million records fit on one disk
	entriesPerKey = 10
	fillers       = 16
	fillBatch     = 1000
	lookups       = 300
	races         = 300
	chains        = 1024 // conditional appends in flight, each on a key of its own
)

// A keyedLog is a log that can be read by key, and appended to on a condition.
// A mark is what a condition is judged against: for Kestrel the log's length, and for NATS the key's last sequence number.
type keyedLog interface {
	Start(ctx context.Context, p *procs) error
	// Fill returns once the records with those keys are acknowledged.
	Fill(ctx context.Context, worker int, keys []string) error
	// Lookup counts all of a key's records, having fetched each one. It need not be fresh.
	Lookup(ctx context.Context, key string) (int, error)
	// Mark is fresh.
	Mark(ctx context.Context, key string) (uint64, error)
	// AppendIf returns the mark for the key's next append, if it won.
	AppendIf(ctx context.Context, worker int, key string, mark uint64) (next uint64, won bool, _ error)
	Close()
}

func keyedPayload() []byte { return payload()[:keyedBytes] }

func patient(n int) string { return "patient-" + strconv.Itoa(n) }

// runKeys prints a line for each measurement, and fails on a wrong answer.
func runKeys(ctx context.Context, log keyedLog) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	p, err := newProcs(*dataDir)
	if err != nil {
		return err
	}
	defer p.close()
	defer log.Close()
	go p.watchDisk(ctx, *diskLimit, abort)
	err = log.Start(ctx, p)
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	for _, step := range []func(context.Context, keyedLog, *procs) (string, error){fill, lookUp, race, appendChains} {
		line, err := step(ctx, log, p)
		if err != nil {
			return fmt.Errorf("%w (%v)", err, context.Cause(ctx))
		}
		fmt.Println(*name, line)
	}
	return nil
}

// fill takes the keys in turn, so that each key's records are spread over the whole log.
func fill(ctx context.Context, log keyedLog, _ *procs) (string, error) {
	began := time.Now()
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range fillers {
		group.Go(func() error {
			for {
				first := int(next.Add(fillBatch)) - fillBatch
				var batch []string
				for i := first; i < min(first+fillBatch, *keys*entriesPerKey); i++ {
					batch = append(batch, patient(i%*keys))
				}
				if len(batch) == 0 {
					return nil
				}
				err := log.Fill(ctx, worker, batch)
				if err != nil {
					return fmt.Errorf("fill: %w", err)
				}
			}
		})
	}
	err := group.Wait()
	return fmt.Sprintf("fill: %d records in %.0fs", *keys*entriesPerKey, time.Since(began).Seconds()), err
}

// lookUp reads each key twice: with the servers' files dropped from the page cache, and at once again.
// The servers keep running, so their own caches stay.
func lookUp(ctx context.Context, log keyedLog, p *procs) (string, error) {
	_, err := log.Mark(ctx, patient(0))
	if err != nil {
		return "", err
	}
	syscall.Sync()
	var cold, warm waits
	for range lookups {
		key := patient(rand.IntN(*keys))
		evict(p.dir)
		for _, w := range []*waits{&cold, &warm} {
			began := time.Now()
			found, err := log.Lookup(ctx, key)
			if err != nil || found != entriesPerKey {
				return "", fmt.Errorf("a lookup of %s found %d records of %d: %v", key, found, entriesPerKey, err)
			}
			*w = append(*w, time.Since(began))
		}
	}
	return fmt.Sprintf("lookup: cold %v; again %v", cold, warm), nil
}

func evict(dir string) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		file, err := os.Open(path)
		if err == nil { // or else the server has deleted it
			unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			file.Close()
		}
		return nil
	})
}

// race has two workers append on a patient with a history, from one mark.
func race(ctx context.Context, log keyedLog, _ *procs) (string, error) {
	var answered waits
	for range races {
		key := patient(rand.IntN(*keys))
		mark, err := log.Mark(ctx, key)
		if err != nil {
			return "", err
		}
		began := time.Now()
		var won [2]bool
		var group errgroup.Group
		for worker := range won {
			group.Go(func() (err error) {
				_, won[worker], err = log.AppendIf(ctx, worker, key, mark)
				return err
			})
		}
		err = group.Wait()
		if err != nil || won[0] == won[1] {
			return "", fmt.Errorf("a race on %s had the winners %v: %v", key, won, err)
		}
		answered = append(answered, time.Since(began))
	}
	return fmt.Sprintf("races: %d, each with one winner; both answered %v", races, answered), nil
}

// appendChains has each worker append on its own key, from the mark that its last append gave.
func appendChains(ctx context.Context, log keyedLog, _ *procs) (string, error) {
	marks := make([]uint64, chains)
	for worker := range marks {
		var err error
		marks[worker], err = log.Mark(ctx, patient(*keys+worker))
		if err != nil {
			return "", err
		}
	}
	began := time.Now()
	took := make([]waits, chains)
	var group errgroup.Group
	for worker, mark := range marks {
		group.Go(func() error {
			for time.Since(began) < *duration {
				sent := time.Now()
				next, won, err := log.AppendIf(ctx, worker, patient(*keys+worker), mark)
				if err != nil || !won {
					return fmt.Errorf("an append with no rival did not win: %v", err)
				}
				mark = next
				took[worker] = append(took[worker], time.Since(sent))
			}
			return nil
		})
	}
	err := group.Wait()
	if err != nil {
		return "", err
	}
	all := slices.Concat(took...)
	return fmt.Sprintf("conditional: inflight=%d acked/s=%.0f %v", chains, float64(len(all))/time.Since(began).Seconds(), all), nil
}

type waits []time.Duration

func (w waits) String() string {
	slices.Sort(w)
	return fmt.Sprintf("p50=%.2fms p99=%.2fms", w[len(w)/2].Seconds()*1e3, w[len(w)*99/100].Seconds()*1e3)
}
