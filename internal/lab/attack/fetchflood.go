package attack

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/liar"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/ledger"
)

func init() {
	register(Attack{
		Name:    "fetch-flood",
		Story:   "a replica asks an acceptor for the whole log thousands of times a second, in messages of a few bytes",
		Cluster: dev.Options{Replicas: 1},
		Play:    playFetchFlood,
		WithoutFix: []plant.Edit{
			{File: "internal/node/budget.go", Old: "return m == nil || !m.Seated()", New: "return m == nil"},
		},
	})
}

const (
	floodFor        = 3 * time.Second
	floodsPerSecond = 4000
	// An acceptor lends a key without a seat 32 MiB a second, and a few replies may be on their way besides.
	mostLentBytes = 32<<20*4 + 4*paxos.FetchBytes
)

func playFetchFlood(ctx context.Context, s *Scene) error {
	c, err := s.Steal("n6")
	if err != nil {
		return err
	}
	var lent atomic.Int64
	network, err := liar.Listen(c, func(_ ledger.Key, _ peer.Topic, frame []byte) { lent.Add(int64(len(frame))) })
	if err != nil {
		return err
	}
	defer network.Close()
	status, err := s.Operator.Status(ctx) // a reply ends with its round, and the first rounds are short
	if err != nil {
		return err
	}
	time.Sleep(time.Second) // for a log that is worth asking for
	victim, frame := c.Genesis.Founders[0].Enrolment.Key, paxos.Encode(&paxos.Fetch{From: status.Height + 1})
	began := time.Now()
	for ; time.Since(began) < floodFor && ctx.Err() == nil; time.Sleep(time.Second / 100) {
		for range floodsPerSecond / 100 {
			network.Send(victim, peer.Control, frame)
		}
	}
	// A busy machine may stretch the flood, and the budget with it.
	bytes := lent.Load() * int64(floodFor/time.Millisecond) / time.Since(began).Milliseconds()
	if s.Say("n1 sent it %d MiB in %v", bytes>>20, floodFor); bytes > mostLentBytes {
		s.Harm("one key took %d MiB of an acceptor's link in %v", bytes>>20, floodFor)
	}
	return nil
}
