package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	// flooder is a hospital that none of the measured clients belongs to, unless there are sixty of them.
	flooder = "hospital-60"

	thinBytesPerSecond = 1_250_000 // 10 Mbit/s
)

// flood has one more hospital append as fast as it can for the rest of the run.
func (s *swap) flood(ctx context.Context, via ...string) error {
	config := bench.Defaults()
	config.Via = via
	config.Rate, config.Duration, config.Payload = 0, s.config.Duration/2, s.config.Payload
	config.Profile = func(string) (*client.Profile, error) { return s.cluster.Profile(flooder) }
	load, err := bench.Start(ctx, config)
	if err != nil {
		return err
	}
	result := load.Wait()
	s.result.FloodPerS = result.AckedPerS
	if result.Err() != nil {
		return errors.Join(errors.New("the flood went wrong"), result.Err())
	}
	return nil
}

// setAsideGateway picks an acceptor that does not lead, and ties the measured writers to the others.
// It is the last one, since the measured reader prefers the first.
func (s *swap) setAsideGateway(ctx context.Context) error {
	status, err := s.cluster.Operator.Status(ctx)
	if err != nil {
		return err
	}
	for _, name := range status.Acceptors {
		if name != status.Leader {
			s.thinNode = name
		}
	}
	s.config.Via = slices.DeleteFunc(status.Acceptors, func(name string) bool { return name == s.thinNode })
	return nil
}

// floodThinLinks floods through a gateway that can send little to any node. The
// links are mended when the load ends, so that the flood can be drained and checked.
func (s *swap) floodThinLinks(ctx context.Context) error {
	cli.Progress(s.cmd, "flooding through %s, whose links are thin", s.thinNode)
	if err := s.machines.SetLink([]string{s.thinNode}, s.machines.Names(), faults.Link{BytesPerSecond: thinBytesPerSecond}); err != nil {
		return err
	}
	flooded := make(chan error, 1)
	go func() { flooded <- s.flood(ctx, s.thinNode) }()
	s.load.SleepUntil(ctx, s.config.Duration)
	return errors.Join(s.machines.HealNetwork(), <-flooded)
}

// watchMemory samples the largest node's resident MiB each second, until the function that it returns is called.
func watchMemory(cluster *scratch.Cluster) func() []int64 {
	done := make(chan []int64)
	go func() {
		var samples []int64
		for tick := time.Tick(time.Second); ; {
			select {
			case done <- samples:
				return
			case <-tick:
			}
			var most int64
			nodes, _ := cluster.Nodes() // without them, the sample is 0
			for _, node := range nodes {
				most = max(most, scratch.UsageOf(node).ResidentBytes>>20)
			}
			samples = append(samples, most)
		}
	}()
	return func() []int64 { return <-done }
}
