package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/dev"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	// defaultRetain is four seconds of log at 240,000 appends a second, which is
	// room enough for the reader to lag, and about 12 GB over nine nodes.
	defaultRetain = 1 << 30

	// releaseTimeout is how long after the load a replacement may still finish.
	releaseTimeout = 2 * time.Minute
)

// A swap is one run of the swap command.
type swap struct {
	config                          bench.Config
	retain                          config.Size
	control, killLeader, deadLeaver bool
	killOther, pauseOther, flooded  bool
	slowOther, thinOther            bool

	cmd      *cobra.Command
	cluster  *scratch.Cluster
	machines *faults.Cluster // the same nodes, if their disks and links are simulated
	thinNode string
	load     *bench.Load
	killed   []string
	result   swapResult
}

type swapResult struct {
	*bench.Result
	EventS        float64 `json:"event_s,omitempty"` // when the replacement was asked for, or the leader killed
	SwitchedMS    float64 `json:"switched_ms,omitempty"`
	ReleasedMS    float64 `json:"released_ms,omitempty"`
	CPUPerMillion float64 `json:"server_cpu_s_per_million,omitempty"`
	FloodPerS     float64 `json:"flood_acked_per_s,omitempty"`
	ResidentMiB   []int64 `json:"resident_mib,omitempty"` // of the largest node, each second
}

func swapCommand() *cobra.Command {
	s := &swap{config: bench.Defaults(), retain: defaultRetain}
	s.config.Rate, s.config.Duration = 20_000, 20*time.Second
	cmd := &cobra.Command{
		Use:   "swap --rate N --duration D",
		Short: "Replace the leader and one more of seven acceptors, half way through a run of load",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { s.cmd = cmd; return s.run(cmd.Context()) },
	}
	flags := cmd.Flags()
	s.config.AddFlags(flags)
	flags.Var(&s.retain, "retain", "how much of the log each node keeps")
	flags.BoolVar(&s.control, "control", false, "replace nothing, for comparison")
	flags.BoolVar(&s.killLeader, "kill-leader", false, "kill the leader instead of replacing anything")
	flags.BoolVar(&s.deadLeaver, "dead-leaver", false, "kill the other leaver a quarter of the way through")
	flags.BoolVar(&s.killOther, "kill-other", false, "kill an acceptor that does not lead, instead of replacing anything")
	flags.BoolVar(&s.pauseOther, "pause-other", false, "freeze an acceptor that does not lead, instead of replacing anything")
	flags.BoolVar(&s.flooded, "flood", false, "have one more hospital append as fast as it can, instead of replacing anything")
	flags.BoolVar(&s.slowOther, "slow-other", false, "give an acceptor that does not lead a very slow disk, instead of replacing anything")
	flags.BoolVar(&s.thinOther, "thin-other", false, "have one more hospital flood through a gateway with thin links, instead of replacing anything")
	cmd.MarkFlagsMutuallyExclusive("control", "kill-leader", "dead-leaver", "kill-other", "pause-other", "flood", "slow-other", "thin-other")
	cmd.MarkFlagsMutuallyExclusive("thin-other", "via")
	return cmd
}

func (s *swap) run(ctx context.Context) (err error) {
	if err := s.config.Check(); err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	const acceptors, spares = 7, 2
	if s.slowOther || s.thinOther {
		if s.machines, err = faults.Start(ctx, faults.Options{Acceptors: acceptors, Spares: spares, Retain: int64(s.retain)}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.machines.Remove()) }()
		s.cluster, err = scratch.Adopt(ctx, s.machines.Dir())
	} else {
		s.cluster, err = scratch.Start(ctx, dev.Options{Acceptors: acceptors, Spares: spares, Retain: int64(s.retain)})
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.cluster.Remove()) }()
	if s.thinOther {
		if err := s.setAsideGateway(ctx); err != nil {
			return err
		}
	}

	cli.Progress(s.cmd, bench.SecondsHeading)
	s.config.OnSecond = func(second bench.Second) { cli.Progress(s.cmd, "%v", second) }
	idle := s.cluster.CPU()
	if s.load, err = s.cluster.Load(ctx, s.config); err != nil {
		return err
	}
	memory := watchMemory(s.cluster)
	disturbed := s.disturb(ctx)
	s.result.Result = s.load.Wait()
	s.result.ResidentMiB = memory()
	if ctx.Err() != nil {
		return conclude(s.cmd, s.result, s.result.Err())
	}
	if s.result.Acked > 0 {
		s.result.CPUPerMillion = math.Round((s.cluster.CPU()-idle).Seconds()/float64(s.result.Acked)*1e7) / 10
	}
	cli.Progress(s.cmd, "%v", s.result.Result)
	return conclude(s.cmd, s.result, errors.Join(s.result.Err(), disturbed, s.cluster.CheckRunning(s.killed...)))
}

// disturb does to the cluster what the flags ask for.
func (s *swap) disturb(ctx context.Context) error {
	if s.control {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Duration+releaseTimeout)
	defer cancel()
	if s.deadLeaver {
		s.load.SleepUntil(ctx, s.config.Duration/4)
	} else {
		s.load.SleepUntil(ctx, s.config.Duration/2)
	}
	swaps, err := s.cluster.LeaderAndAnother(ctx)
	if err != nil {
		return err
	}
	leader, other := swaps[0], swaps[1]
	if s.deadLeaver {
		if err := s.kill(other.Old); err != nil {
			return err
		}
		s.load.SleepUntil(ctx, s.config.Duration/2)
	}
	s.result.EventS = s.load.Elapsed().Round(time.Millisecond).Seconds()
	switch {
	case s.killLeader:
		return s.kill(leader.Old)
	case s.killOther:
		return s.kill(other.Old)
	case s.pauseOther:
		return s.pause(other.Old)
	case s.flooded:
		return s.flood(ctx)
	case s.slowOther:
		return s.machines.SetDisk(faults.Disk{SyncDelay: slowSync}, other.Old)
	case s.thinOther:
		return s.floodThinLinks(ctx)
	}
	cli.Progress(s.cmd, "replacing %s, the leader, by %s, and %s by %s", leader.Old, leader.New, other.Old, other.New)
	progress, err := s.cluster.Operator.Replace(ctx, swaps, nil)
	s.result.SwitchedMS, s.result.ReleasedMS = bench.Milliseconds(progress.Switched), bench.Milliseconds(progress.Released)
	if err != nil {
		return fmt.Errorf("the replacement did not finish: %w", err)
	}
	cli.Progress(s.cmd, "switched after %.1f ms, released after %.1f ms", s.result.SwitchedMS, s.result.ReleasedMS)
	// Released nodes may be switched off, so the rest of the run does without them.
	return errors.Join(s.cluster.CheckRunning(s.killed...), s.kill(leader.Old), s.kill(other.Old), s.cluster.CheckSwapped(ctx, swaps))
}

func (s *swap) kill(name string) error {
	cli.Progress(s.cmd, "killing %s", name)
	s.cluster.CPU()
	s.killed = append(s.killed, name)
	return s.cluster.Kill(name)
}
