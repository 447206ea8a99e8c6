package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

const (
	readersPerClient = 32
	shortReadEntries = 10
	longReadEntries  = 200_000

	// thinSourceShare is how much of its link a thinned source keeps: one part in this many.
	thinSourceShare = 8
)

// A readersResult is what a flood of readers got from one acceptor.
type readersResult struct {
	ShortReadsPerS  float64 `json:"short_reads_per_s,omitempty"`
	ReadEntriesPerS float64 `json:"read_entries_per_s,omitempty"`
}

// floodReads has readers ask one acceptor for the rest of the run. Half of them read
// the last few entries again and again, and half of them a long stretch of recent ones.
func (s *swap) floodReads(ctx context.Context, node string) error {
	cli.Progress(s.cmd, "%d readers ask %s", s.readers, node)
	length := s.config.Duration - s.load.Elapsed()
	ctx, cancel := context.WithTimeout(ctx, length)
	var reading sync.WaitGroup
	var shortReads, entries atomic.Int64
	var c *client.Client
	defer reading.Wait()
	defer cancel()
	for i := range s.readers {
		if i%readersPerClient == 0 {
			profile, err := s.cluster.Profile(bench.HospitalName(bench.Hospitals - 1 - i/readersPerClient%bench.Hospitals))
			if err == nil {
				c, err = client.Dial(ctx, profile, client.Options{Node: node})
			}
			if err != nil {
				return err
			}
			defer c.Close()
		}
		query, reader := client.Query{Last: shortReadEntries}, c
		if i%2 == 1 {
			query.Last = longReadEntries/2 + rand.Uint64N(longReadEntries/2) //nolint:gosec // no secret
		}
		reading.Go(func() {
			for ctx.Err() == nil {
				var n int64
				for _, err := range reader.Read(ctx, query) {
					if err == nil {
						n++
					}
				}
				if entries.Add(n); query.Last == shortReadEntries && n == shortReadEntries {
					shortReads.Add(1)
				}
			}
		})
	}
	reading.Wait()
	s.result.readersResult = readersResult{round(float64(shortReads.Load()) / length.Seconds()), round(float64(entries.Load()) / length.Seconds())}
	return nil
}

// failSource harms the node that the checking reader prefers, which is that of its own hospital.
func (s *swap) failSource(ctx context.Context) error {
	status, err := s.cluster.Operator.Status(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(status.Members, func(m client.Member) bool { return m.Hospital == bench.HospitalName(0) })
	if i < 0 {
		return errors.New("the checking reader's hospital has no node")
	}
	name := status.Members[i].Name
	cli.Progress(s.cmd, "the reader's node is %s, and the leader %s", name, status.Leader)
	switch s.source {
	case "kill":
		return s.kill(name)
	case "pause":
		return s.signal(syscall.SIGSTOP, name)
	}
	return s.site.network.SetSpeed(name, s.site.linkMB*1e6/thinSourceShare)
}
