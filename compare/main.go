// Command compare starts a fresh cluster of a replicated log on 127.0.0.1, appends 1 KiB random
// records for a bounded time, prints one line per run, then ends the servers and deletes their data.
// With -keys it measures lookups by key and conditional appends instead (keys.go).
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// A system is a running cluster with its clients. To add one, implement this and extend newSystem.
type system interface {
	// Start launches the servers and returns the leader's index in procs.
	Start(ctx context.Context, p *procs) (leader int, err error)
	// Connect opens -conns client connections, spread over the given members.
	Connect(members []int) error
	// Append returns nil once -batch records are acknowledged. It is called concurrently.
	Append(ctx context.Context, worker int) error
	// Leader returns the index of the current leader.
	Leader(ctx context.Context) (int, error)
	// Stored returns how many records the cluster says it holds.
	Stored(ctx context.Context) (int64, error)
	Close()
}

// A replacer can swap a voting member for a new, empty one.
type replacer interface {
	Replace(ctx context.Context, old int) error
}

var (
	name      = flag.String("system", "", "etcd, nats-sync (sync_interval: always), nats-nosync (its default) or, with -keys, kestrel")
	bin       = flag.String("bin", "", "server binary")
	dataDir   = flag.String("data", "", "parent of each run's data directory")
	basePort  = flag.Int("port", 23000, "first of 200 ports on 127.0.0.1")
	serverEnv = flag.String("server-env", "", "space-separated NAME=VALUE pairs for the servers")
	extra     = flag.String("server-args", "", "space-separated extra server arguments")
	diskLimit = flag.Float64("disk-limit", 28, "abort once the file system has grown by this many GB")
	fault     = flag.String("fault", "", "kill (SIGKILL the leader) or replace (two followers, one after the other)")
	faultAt   = flag.Duration("fault-at", 2*time.Second, "when the fault starts, after the warm-up")
	publish   = flag.String("publish", "async", "NATS: async, atomic or fast")
	batch     = flag.Int("batch", 1, "records per request")
	conns     = flag.Int("conns", 8, "client connections")
	inflight  = flag.Int("inflight", 1024, "most requests in flight")
	rate      = flag.Float64("rate", 0, "open loop at this many records/s; 0 is closed loop")
	timeout   = flag.Duration("timeout", 10*time.Second, "limit per request; failures are counted, not retried")
	warmup    = flag.Duration("warmup", time.Second, "unmeasured load before the measured time")
	duration  = flag.Duration("dur", 8*time.Second, "measured time")
	runs      = flag.Int("runs", 1, "runs, each on a fresh cluster")
	keys      = flag.Int("keys", 0, "fill the log with ten records for each of this many keys, and measure lookups and conditional appends")
)

func newSystem() system {
	switch *name {
	case "etcd":
		return &etcd{}
	case "nats-sync", "nats-nosync":
		return &jetStream{sync: *name == "nats-sync"}
	}
	log.Fatalf("unknown -system %q", *name)
	return nil
}

func newKeyedLog() keyedLog {
	switch *name {
	case "kestrel":
		return &kestrel{}
	case "nats-sync", "nats-nosync":
		return &keyedStream{jetStream{sync: *name == "nats-sync"}}
	}
	log.Fatalf("-keys does not go with -system %q", *name)
	return nil
}

func main() {
	flag.Parse()
	if *bin == "" || *dataDir == "" {
		log.Fatal("-system, -bin and -data are required")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for range *runs {
		var err error
		if *keys > 0 {
			err = runKeys(ctx, newKeyedLog())
		} else {
			err = run(ctx, newSystem())
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}

func run(ctx context.Context, sys system) error {
	ctx, cancel := context.WithTimeout(ctx, *warmup+*duration+time.Minute)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	p, err := newProcs(*dataDir)
	if err != nil {
		return err
	}
	defer p.close()
	defer sys.Close()
	go p.watchDisk(ctx, *diskLimit, abort)

	leader, err := sys.Start(ctx, p)
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	targets, inject, err := planFault(ctx, sys, p, leader)
	if err != nil {
		return err
	}
	if err := sys.Connect(targets); err != nil {
		return err
	}
	res := drive(ctx, sys, p, inject)
	if err := context.Cause(ctx); err != nil {
		return err
	}
	fmt.Println(res)

	stored, err := sys.Stored(ctx)
	if err != nil {
		return fmt.Errorf("count records: %w", err)
	}
	if acked := int64(len(res.acks) * *batch); stored < acked {
		return fmt.Errorf("%d records acknowledged but only %d stored", acked, stored)
	}
	return nil
}

// planFault returns the members that clients should use, and the function that causes -fault.
// Clients use the leader, the shortest path. For "kill" they use the survivors,
// so that the gap is the cluster's and not a client's reconnect policy.
func planFault(ctx context.Context, sys system, p *procs, leader int) (targets []int, inject func() error, err error) {
	var followers []int
	for i := range p.count() {
		if i != leader {
			followers = append(followers, i)
		}
	}
	targets = []int{leader}
	inject = func() error { return nil }
	switch *fault {
	case "":
	case "kill":
		targets = followers
		inject = func() error {
			l, err := sys.Leader(ctx)
			if err == nil {
				p.kill(l)
			}
			return err
		}
	case "replace":
		r, ok := sys.(replacer)
		if !ok {
			return nil, nil, errors.New("this system has no Replace")
		}
		inject = func() error {
			for _, old := range followers[:2] {
				if err := r.Replace(ctx, old); err != nil {
					return err
				}
			}
			return nil
		}
	default:
		return nil, nil, fmt.Errorf("unknown -fault %q", *fault)
	}
	return targets, inject, nil
}

// retry calls f until it succeeds or ctx ends.
func retry(ctx context.Context, f func(context.Context) error) error {
	for {
		try, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := f(try)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
