package attack

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:    "read-flood",
		Story:   "a reader has every acceptor, and another hospital's replica, unpack and prove thousands of entries on all the reads that it may open",
		Cluster: dev.Options{Replicas: 1},
		Play:    playReadFlood,
		WithoutFix: []plant.Edit{
			{File: "internal/server/readqueue.go", Old: "if !s.votes() && callOf(ctx)", New: "if true || callOf(ctx)"},
		},
	})
}

const (
	// mostProcessors is half of those that a node uses.
	mostProcessors = 4
	// The kernel counts a process's time in these.
	clockTick = 10 * time.Millisecond

	dearEntries = 8000
	dearKey     = "patient 9"
)

// dearReads are the reads that cost the most to answer, given the position of the flooder's own entries.
var dearReads = []func(context.Context, *rawNode, uint64) error{
	func(ctx context.Context, node *rawNode, from uint64) error {
		_, err := node.ReadPage(ctx, &api.ReadRequest{From: from, Origin: floodHospital, Spans: true})
		return err
	},
	func(ctx context.Context, node *rawNode, from uint64) error {
		_, err := node.ReadPage(ctx, &api.ReadRequest{From: from})
		return err
	},
	func(ctx context.Context, node *rawNode, from uint64) error {
		_, err := node.ReadPage(ctx, &api.ReadRequest{From: from, Key: dearKey})
		return err
	},
	func(ctx context.Context, node *rawNode, _ uint64) error {
		_, err := node.Lookup(ctx, &api.LookupRequest{Key: dearKey, WithReceipts: true})
		return err
	},
	func(ctx context.Context, node *rawNode, from uint64) error {
		_, err := node.Receipt(ctx, &api.ReceiptRequest{Position: from + dearEntries/2, WithLineage: true})
		return err
	},
}

func playReadFlood(ctx context.Context, s *Scene) error {
	f, err := newFlooder(s)
	if err != nil {
		return err
	}
	head, err := f.nodes[0].Head(ctx, &api.HeadRequest{Fresh: true})
	if err != nil {
		return err
	}
	var entries [][]byte
	for i := range dearEntries {
		e := &ledger.Entry{Origin: f.Hospital, System: f.Name, Writer: "w", Sequence: uint64(i + 1), Payload: make([]byte, 400)}
		if i%32 == 0 {
			e.Key = dearKey
		}
		entries = append(entries, ledger.Marshal(e))
	}
	if err := f.stream(ctx, "to be read again", entries); err != nil {
		return err
	}
	var calls, served atomic.Int64
	read := func(ctx context.Context, node *rawNode) error {
		err := dearReads[int(calls.Add(1))%len(dearReads)](ctx, node, head.NextPosition)
		if err == nil {
			served.Add(1)
		}
		return err
	}
	// It begins with one node, since one machine has too few processors to show what all could be made to use.
	others := f.nodes[1:]
	f.nodes = f.nodes[:1]
	f.storm(ctx, hoardedReads, read)
	processors, err := s.processorsOf("n1", floodFor/2)
	if err != nil {
		return err
	}
	s.Say("%d reads were served, and n1 used %.1f processors", served.Load(), processors)
	if processors > mostProcessors {
		s.Harm("one key kept %.1f of n1's processors busy", processors)
	}
	f.checkNamed(ctx)
	f.nodes = others
	f.storm(ctx, hoardedReads, read)
	time.Sleep(floodFor)
	return nil
}

// processorsOf waits for a while, and says how many processors a node used meanwhile. It needs Linux.
func (s *Scene) processorsOf(name string, d time.Duration) (float64, error) {
	node, err := s.Node(name)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	before := processorTime(node.PID)
	time.Sleep(d)
	spent := processorTime(node.PID) - before
	return spent.Seconds() / time.Since(began).Seconds(), nil
}

// processorTime returns what a process has used, or 0 if it has ended.
func processorTime(pid int) time.Duration {
	const userField = 11 // after the program's name; the system's time is next
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, rest, _ := strings.Cut(string(stat), ") ")
	fields := strings.Fields(rest)
	var user, system int64
	if len(fields) > userField+1 {
		_, _ = fmt.Sscan(fields[userField]+" "+fields[userField+1], &user, &system)
	}
	return time.Duration(user+system) * clockTick
}
