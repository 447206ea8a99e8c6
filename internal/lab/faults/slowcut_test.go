package faults_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/lab/slowtest"
)

// An overloaded log takes over a second for each commit. That may cost time, and must not stop anyone.
// These tests make the log so slow by delaying what the acceptors send to each other.

const (
	// A commit crosses such links four times, unless it begins at the leader. A node waits less for its upstream before it asks another.
	slowLink = 400 * time.Millisecond
	// oneCommit is enough for one commit over those links, and not for two.
	oneCommit = 7 * slowLink
)

func (r *trial) slowDown(acceptors []string) {
	for _, name := range acceptors {
		r.must(r.SetLink([]string{name}, except(acceptors, name), faults.Link{Delay: slowLink}))
	}
}

func (r *trial) dialAs(hospital string, options client.Options) *client.Client {
	r.Helper()
	profile, err := r.Profile(hospital)
	r.must(err)
	c, err := client.Dial(r.ctx, profile, options)
	r.must(err)
	r.Cleanup(func() { _ = c.Close() })
	return c
}

// persist repeats a call until it has succeeded some number of times.
func (r *trial) persist(what string, times int, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(r.ctx, stuckAfter)
	defer cancel()
	var last error
	for done := 0; done < times; {
		err := call(ctx)
		switch {
		case err == nil:
			done++
		case ctx.Err() != nil:
			r.Errorf("after %v, %s has succeeded %d times, want %d: %v", stuckAfter, what, done, times, last)
			return
		default:
			last = err
		}
	}
}

func TestAReplicaKeepsToItsOnlyAcceptorWhileTheLogIsSlow(t *testing.T) {
	slowtest.Mark(t)
	r := begin(t, faults.Options{Acceptors: 7, Replicas: 1})
	c := r.cast()
	r.must(r.SetLink(c.replica, except(c.acceptors, c.inner[0]), faults.Link{Cut: true}))
	r.slowDown(c.acceptors)
	var callers sync.WaitGroup
	for i := range 3 {
		reader := r.dialAs("hospital-08", client.Options{Node: c.replica[0], Timeout: oneCommit})
		callers.Go(func() {
			r.persist(fmt.Sprintf("caller %d's request for a fresh head", i), 3, func(ctx context.Context) error {
				_, err := reader.End(ctx, true)
				return err
			})
		})
	}
	callers.Wait()
}

// Each try of these writers has time for the entry's commit, and none for a fresh head before it.
func TestAWriterThatTimesOutGetsThroughASlowLog(t *testing.T) {
	r := begin(t, faults.Options{Acceptors: 3, Replicas: 1})
	replica := except(r.Names(), r.acceptors()...)[0]
	var writers sync.WaitGroup
	var clients []*client.Client
	follower := r.acceptors()[1]
	for i, name := range r.Names() {
		if name == follower || name == replica {
			hospital := fmt.Sprintf("hospital-%02d", i+1)
			clients = append(clients, r.dialAs(hospital, client.Options{Timeout: oneCommit}), r.dialAs(hospital, client.Options{Node: name, Timeout: oneCommit}))
		}
	}
	r.slowDown(r.acceptors())
	for i, c := range clients {
		id := fmt.Sprint("writer-", i)
		writers.Go(func() {
			r.persist(id+"'s append", 1, func(ctx context.Context) error {
				writer, err := c.ResumeWriter(id, 1)
				if err == nil {
					_, err = writer.Append(ctx, "", []byte("5 mg"))
				}
				return err
			})
		})
	}
	writers.Wait()
}
