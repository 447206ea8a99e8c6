package main

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/bench"
	"example.com/kestrel/internal/scratch"
)

// flooder is a hospital that none of the measured clients belongs to, unless there are sixty of them.
const flooder = "hospital-60"

// pause freezes a node until the cluster is removed.
func (s *swap) pause(name string) error {
	node, err := s.cluster.Node(name)
	if err != nil {
		return err
	}
	if node.PID == 0 {
		return fmt.Errorf("%s is not running", name)
	}
	return syscall.Kill(node.PID, syscall.SIGSTOP)
}

// flood has one more hospital append as fast as it can for the rest of the run.
func (s *swap) flood(ctx context.Context) error {
	config := bench.Defaults()
	config.Rate, config.Duration, config.Payload = 0, s.config.Duration/2, s.config.Payload
	config.Profile = func(string) (*client.Profile, error) { return s.cluster.Profile(flooder) }
	load, err := bench.Start(ctx, config)
	if err != nil {
		return err
	}
	result := load.Wait()
	if s.result.FloodPerS = result.AckedPerS; result.Err() != nil {
		return errors.Join(errors.New("the flood went wrong"), result.Err())
	}
	return nil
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
