package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/lab/faults"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/dev"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	swapAcceptors, swapSpares = 7, 2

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
	thinNewcomer, stallLeader       bool
	stall, pauseFor                 time.Duration
	dead, readers                   int
	source                          string
	site                            site
	aged                            bool
	age                             age.Options

	cmd      *cobra.Command
	cluster  *scratch.Cluster
	machines *faults.Cluster // the same nodes, if their disks and links are simulated
	thinNode string
	load     *bench.Load
	killed   []string
	thawed   time.Duration // when frozen nodes went on
	voter    voterWatch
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

	readersResult
	siteResult
	recoveryResult
	agedResult
}

func swapCommand() *cobra.Command {
	s := &swap{config: bench.Defaults(), retain: defaultRetain, age: age.ElevenYears}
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
	flags.BoolVar(&s.thinNewcomer, "thin-newcomer", false, "give the leader's successor half of --link")
	flags.DurationVar(&s.stall, "stall", 0, "freeze a majority of the acceptors for this long, instead of replacing anything")
	flags.BoolVar(&s.stallLeader, "stall-leader", false, "make the leader one of those that --stall freezes")
	flags.DurationVar(&s.pauseFor, "pause", 0, "freeze an acceptor that does not lead for this long, instead of replacing anything")
	flags.IntVar(&s.dead, "dead", 0, "kill this many acceptors before the load, instead of replacing anything")
	flags.IntVar(&s.readers, "readers", 0, "have this many readers ask one acceptor as fast as they can, instead of replacing anything")
	flags.StringVar(&s.source, "source", "", "kill, pause or thin the checking reader's node, instead of replacing anything")
	flags.BoolVar(&s.aged, "aged", false, "use a log that is eleven years old: 40,000 charters, as many released members and a million writers")
	flags.IntVar(&s.age.Charters, "aged-charters", s.age.Charters, "the charters, and released members, of --aged")
	flags.IntVar(&s.age.Writers, "aged-writers", s.age.Writers, "the writers of --aged")
	s.site.addFlags(flags)
	cmd.MarkFlagsMutuallyExclusive("control", "kill-leader", "dead-leaver", "kill-other", "pause-other", "flood", "slow-other", "thin-other",
		"thin-newcomer", "stall", "pause", "dead", "readers", "source")
	cmd.MarkFlagsMutuallyExclusive("source", "replicas")
	for _, flag := range []string{"link", "replicas", "archive", "aged"} { // the simulated machines have none of these
		cmd.MarkFlagsMutuallyExclusive(flag, "slow-other", "thin-other")
	}
	cmd.MarkFlagsMutuallyExclusive("thin-other", "via")
	return cmd
}

// check says what is wrong with the flags.
func (s *swap) check() error {
	switch {
	case s.stall < 0 || s.pauseFor < 0 || max(s.stall, s.pauseFor) >= s.config.Duration/2:
		return errors.New("--stall and --pause must be above 0, and under half of --duration")
	case s.stallLeader && s.stall == 0:
		return errors.New("--stall-leader needs --stall")
	case s.thinNewcomer && s.site.linkMB == 0:
		return errors.New("--thin-newcomer needs --link")
	case s.readers < 0 || !slices.Contains([]string{"", "kill", "pause", "thin"}, s.source) || s.source == "thin" && s.site.linkMB == 0:
		return errors.New("--readers must be above 0, and --source kill, pause or, with --link, thin")
	case s.dead < 0 || s.dead > swapAcceptors/2:
		return fmt.Errorf("--dead is %d, and must be 0 to %d", s.dead, swapAcceptors/2)
	}
	return s.site.check()
}

func (s *swap) run(ctx context.Context) (err error) {
	if err := cmp.Or(s.config.Check(), s.check()); err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	if ran, err := s.site.runIsolated(s.cmd); ran {
		return err
	}
	if s.slowOther || s.thinOther {
		if s.machines, err = faults.Start(ctx, faults.Options{Acceptors: swapAcceptors, Spares: swapSpares, Retain: int64(s.retain)}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, s.machines.Remove()) }()
		s.cluster, err = scratch.Adopt(ctx, s.machines.Dir())
	} else {
		defer func() { err = errors.Join(err, s.site.close()) }()
		options := dev.Options{Acceptors: swapAcceptors, Spares: swapSpares, Retain: int64(s.retain)}
		if s.aged {
			options.Created = func(c *dev.Cluster) error { return age.Cluster(c, s.age) }
		}
		s.cluster, err = s.site.start(ctx, options)
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.cluster.Remove()) }()
	if err := s.prepare(ctx); err != nil {
		return err
	}
	return s.measure(ctx)
}

// prepare does what the flags ask for before the load.
func (s *swap) prepare(ctx context.Context) error {
	s.config.Profile = s.cluster.Profile
	if s.aged {
		if err := s.measureAge(ctx); err != nil {
			return err
		}
	}
	if err := s.site.useReplicas(ctx, s.cluster, &s.config, s.cmd.Flags().Changed("clients")); err != nil {
		return err
	}
	switch {
	case s.thinOther:
		return s.setAsideGateway(ctx)
	case s.pauseFor > 0:
		s.config.OnReceipt = s.voter.see
	case s.dead > 0:
		return s.killMinority(ctx)
	case s.thinNewcomer:
		swaps, err := s.cluster.LeaderAndAnother(ctx)
		if err != nil {
			return err
		}
		return s.site.network.SetSpeed(swaps[0].New, s.site.linkMB*1e6/2)
	}
	return nil
}

// measure offers the load, disturbs the cluster, and reports.
func (s *swap) measure(ctx context.Context) (err error) {
	cli.Progress(s.cmd, bench.SecondsHeading)
	s.config.OnSecond = func(second bench.Second) { cli.Progress(s.cmd, "%v", second) }
	idle := s.cluster.CPU()
	if s.load, err = bench.Start(ctx, s.config); err != nil {
		return err
	}
	memory := watchMemory(s.cluster)
	watched := s.site.watch(ctx, s.cluster, s.load, s.config.Duration)
	disturbed := s.disturb(ctx)
	s.result.Result = s.load.Wait()
	s.result.ResidentMiB = memory()
	s.result.siteResult, err = watched()
	if ctx.Err() != nil {
		return conclude(s.cmd, s.result, s.result.Err())
	}
	if s.result.Acked > 0 {
		s.result.CPUPerMillion = math.Round((s.cluster.CPU()-idle).Seconds()/float64(s.result.Acked)*1e7) / 10
	}
	s.result.recoveryResult = s.recovery()
	cli.Progress(s.cmd, "%v%v%v", s.result.Result, s.result.siteResult, s.result.recoveryResult)
	return conclude(s.cmd, s.result, errors.Join(s.result.Err(), err, disturbed, s.cluster.CheckRunning(s.killed...)))
}

// disturb does to the cluster what the flags ask for.
func (s *swap) disturb(ctx context.Context) error {
	if s.control || s.dead > 0 {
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
		return s.signal(syscall.SIGSTOP, other.Old)
	case s.stall > 0:
		return s.stallMajority(ctx)
	case s.pauseFor > 0:
		return s.pauseVoter(ctx, other.Old)
	case s.readers > 0:
		return s.floodReads(ctx, other.Old)
	case s.source != "":
		return s.failSource(ctx)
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
