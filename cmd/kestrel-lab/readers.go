package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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

	// A late reader has caught up once it gets an entry that is younger than this.
	caughtUp = time.Second
)

// A readersResult is what a flood of readers, or a late one, got.
type readersResult struct {
	ShortReadsPerS  float64 `json:"short_reads_per_s,omitempty"`
	ReadEntriesPerS float64 `json:"read_entries_per_s,omitempty"`

	LateReaderMBPerS float64 `json:"late_reader_mb_per_s,omitempty"` // of payloads
	LateReaderS      float64 `json:"late_reader_s,omitempty"`        // until it had caught up; 0 if it had not when the load ended
}

// replaceAmongReaders makes the usual replacement while readers flood an acceptor that stays.
func (s *swap) replaceAmongReaders(ctx context.Context) error {
	s.load.SleepUntil(ctx, s.config.Duration/4)
	_, others, err := s.followers(ctx)
	if err != nil {
		return err
	}
	flooded := make(chan error, 1)
	go func() { flooded <- s.floodReads(ctx, others[len(others)-1]) }()
	s.load.SleepUntil(ctx, s.config.Duration/2)
	swaps, err := s.cluster.LeaderAndAnother(ctx)
	if err == nil {
		s.result.EventS = round(s.load.Elapsed().Seconds())
		err = s.replace(ctx, swaps)
	}
	return errors.Join(err, <-flooded)
}

// readLate reads the log from its start, as the checking reader's hospital, until it has caught up or the load ends.
func (s *swap) readLate(ctx context.Context) error {
	profile, err := s.config.Profile(bench.HospitalName(s.config.Clients - 1))
	if err != nil {
		return err
	}
	reader, err := client.Dial(ctx, profile, client.Options{Node: s.config.Reader})
	if err != nil {
		return err
	}
	defer reader.Close()
	s.load.SleepUntil(ctx, s.lateReader)
	cli.Progress(s.cmd, "a reader begins at the start of the log")
	reading, cancel := context.WithTimeout(ctx, s.config.Duration-s.load.Elapsed())
	defer cancel()
	began := time.Now()
	bytes := 0
	for entry, err := range reader.Read(reading, client.Query{Follow: true}) {
		if reading.Err() != nil {
			break
		}
		if err != nil {
			return fmt.Errorf("the late reader: %w", err)
		}
		bytes += len(entry.Payload)
		if time.Since(entry.Time) < caughtUp {
			s.result.LateReaderS = round(time.Since(began).Seconds())
			break
		}
	}
	s.result.LateReaderMBPerS = round(float64(bytes) / 1e6 / time.Since(began).Seconds())
	return nil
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
	s.result.ShortReadsPerS = round(float64(shortReads.Load()) / length.Seconds())
	s.result.ReadEntriesPerS = round(float64(entries.Load()) / length.Seconds())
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
