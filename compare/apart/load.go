package main

import (
	"context"
	crand "crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	recordBytes = 1024
	mostRecords = 1024 // in a transaction

	step           = 10 * time.Millisecond
	stepsPerSecond = int(time.Second / step)
)

// A tally is what writers felt. docs/develop/bench.md defines the figures that are made of it.
type tally struct {
	Due, Acked map[int]int         // by step
	Waits      map[int]map[int]int // by the second in which they were due, and by ms. A record with no answer waits until the drain's end
}

func newTally() *tally { return &tally{map[int]int{}, map[int]int{}, map[int]map[int]int{}} }

func (t *tally) addWaits(second, ms, count int) {
	if t.Waits[second] == nil {
		t.Waits[second] = map[int]int{}
	}
	t.Waits[second][ms] += count
}

// rateAt has 50 ms at twice the mean in each second, at the same moment in every hospital.
func rateAt(mean float64, at time.Duration) float64 {
	burst := time.Duration(rand.New(rand.NewPCG(uint64(*startUnix), uint64(at/time.Second))).Int64N(int64(950 * time.Millisecond)))
	if since := at%time.Second - burst; since >= 0 && since < 50*time.Millisecond {
		return 2 * mean
	}
	return mean * 0.9 / 0.95
}

// A term is a leader as one hospital knows it. What was sent in a term is sent again when that ends, since etcd drops it in silence.
type term struct {
	ended  context.Context
	client *clientv3.Client
}

// follow keeps the current term up to date.
func (c cluster) follow(ctx context.Context, current *atomic.Pointer[term]) {
	known, end := "", func() {}
	for ctx.Err() == nil {
		if leader, err := c.leader(ctx); err == nil && leader != known {
			ended, cancel := context.WithCancel(ctx)
			current.Store(&term{ended, c[leader]})
			end()
			known, end = leader, cancel
		}
		for leads := known != ""; leads; {
			time.Sleep(poll)
			ask, cancel := context.WithTimeout(ctx, time.Second)
			leads = c.leads(ask, known)
			cancel()
		}
	}
	end()
}

// offerLoad is one hospital's open loop.
func offerLoad(ctx context.Context, hospital int) error {
	ctx, cancel := context.WithDeadline(ctx, start().Add(duration()+drain))
	defer cancel()
	c, err := dial()
	if err != nil {
		return err
	}
	var current atomic.Pointer[term]
	go c.follow(ctx, &current)
	all := 0.0
	for n := range *hospitals {
		all += 1 / float64(n+1)
	}
	mean := *rate / float64(hospital+1) / all
	if time.Sleep(time.Until(start())); current.Load() == nil {
		return fmt.Errorf("there is no leader among %v", seats())
	}
	var (
		t       = newTally()
		mu      sync.Mutex
		sending sync.WaitGroup
	)
	after := func(at time.Duration) time.Duration {
		return at + time.Duration(rand.ExpFloat64()/rateAt(mean, at)*float64(time.Second))
	}
	for next, serial := after(0), 0; next < duration(); {
		time.Sleep(time.Until(start().Add(next + *linger)))
		var dues []time.Duration
		var puts []clientv3.Op
		for now := min(duration(), time.Since(start())); next < now && len(puts) < mostRecords; next, serial = after(next), serial+1 {
			record := make([]byte, recordBytes)
			crand.Read(record)
			dues, puts = append(dues, next), append(puts, clientv3.OpPut(fmt.Sprintf("l/%04d/%010x", hospital, serial), string(record)))
		}
		sending.Go(func() {
			err := retry(ctx, func(ctx context.Context) error {
				now := current.Load()
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				defer context.AfterFunc(now.ended, cancel)()
				_, err := now.client.Do(ctx, clientv3.OpTxn(nil, puts, nil))
				return err
			})
			at := time.Since(start())
			mu.Lock()
			defer mu.Unlock()
			for _, due := range dues {
				t.Due[int(due/step)]++
				t.addWaits(int(due/time.Second), int((at-due)/time.Millisecond)+1, 1)
			}
			if err == nil {
				t.Acked[int(at/step)] += len(dues)
			}
		})
	}
	sending.Wait()
	return json.NewEncoder(os.Stdout).Encode(t)
}

// report adds up the hospitals' tallies, and prints the figures of the run and of each slot.
func report(files []string) error {
	sum := newTally()
	for _, file := range files {
		data, err := os.ReadFile(file)
		var t tally
		if err == nil {
			err = json.Unmarshal(data, &t)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", file, err)
		}
		addTo(sum.Due, t.Due)
		addTo(sum.Acked, t.Acked)
		for second, waits := range t.Waits {
			for ms, count := range waits {
				sum.addWaits(second, ms, count)
			}
		}
	}
	all := map[int]int{}
	var seconds []int
	for second := range slotStart(len(*slots)) {
		addTo(all, sum.Waits[second])
		seconds = append(seconds, percentile(sum.Waits[second], 99))
	}
	median := percentile(all, 50)
	fmt.Printf("%d hospitals offered %d, and %d were acknowledged. Median %d ms, p99 %d\n", len(files), total(sum.Due), total(sum.Acked), median, percentile(all, 99))
	shift := int(math.Round(float64(median) / float64(step.Milliseconds())))
	for n, kind := range *slots {
		from, to, window := slotStart(n), slotStart(n+1), math.Inf(1)
		for at := from * stepsPerSecond; at < min(to*stepsPerSecond, (len(seconds)-1)*stepsPerSecond+1); at++ {
			due, acked := 0, 0
			for i := at; i < at+stepsPerSecond; i++ {
				due, acked = due+sum.Due[i], acked+sum.Acked[i+shift]
			}
			window = min(window, float64(acked)/float64(due))
		}
		fmt.Printf("%c from %d s: worst second %d ms, worst window %.2f\n", kind, from, slices.Max(seconds[from:to]), window)
	}
	fmt.Println("each second's p99:", seconds)
	return nil
}

func addTo(sum, counts map[int]int) {
	for key, count := range counts {
		sum[key] += count
	}
}

func total(counts map[int]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

func percentile(waits map[int]int, percent int) int {
	left := total(waits) * percent / 100
	for _, ms := range slices.Sorted(maps.Keys(waits)) {
		if left -= waits[ms]; left <= 0 {
			return ms
		}
	}
	return 0
}
