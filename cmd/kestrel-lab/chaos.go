package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/chaos"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

// chaosTotals adds up the runs of several seeds.
type chaosTotals struct {
	Seeds            int            `json:"seeds"`
	Failed           []uint64       `json:"failed"`
	Violations       int            `json:"violations"`
	Appends          int            `json:"appends"`
	Acked            int            `json:"acked"`
	Resends          int            `json:"resends"`
	FreshReads       int            `json:"fresh_reads"`
	Ranges           int            `json:"ranges"`
	Races            int            `json:"races"`
	Refused          int            `json:"refused"`
	Lookups          int            `json:"lookups"`
	Linearized       int            `json:"linearized"`
	Spells           int            `json:"spells"`
	Vouches          int            `json:"vouches"`
	HalfSent         int            `json:"half_sent"`
	Faults           int            `json:"faults"`
	FaultsByKind     map[string]int `json:"faults_by_kind"`
	LongestStallMS   int64          `json:"longest_stall_ms"`
	LongestHealingMS int64          `json:"longest_healing_ms"`

	LongestReplicaStallMS int64 `json:"longest_replica_stall_ms,omitempty"`
}

func chaosCommand() *cobra.Command {
	var options chaos.Options
	var retain config.Size
	var seeds, parallel int
	cmd := &cobra.Command{
		Use:   "chaos --seed N --duration D",
		Short: "Check every promise from outside, under load and faults drawn from a seed",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Retain = int64(retain)
			switch {
			case options.Duration <= 0 || seeds < 1 || parallel < 1:
				return cli.Usagef("--duration, --seeds and --parallel must be above 0")
			case !slices.Contains([]int{0, 3, 5, 7}, options.Acceptors):
				return cli.Usagef("--acceptors must be 3, 5 or 7")
			case slices.ContainsFunc(options.Only, func(kind string) bool { return !slices.Contains(chaos.Kinds(), kind) }):
				return cli.Usagef("--only takes some of %s", strings.Join(chaos.Kinds(), ","))
			case options.Story != "" && !slices.Contains(chaos.Stories(), options.Story):
				return cli.Usagef("--story takes one of %s", strings.Join(chaos.Stories(), ", "))
			case seeds > 1:
				return runSeeds(cmd, options, seeds, parallel)
			}
			options.OnEvent = func(line string) { cli.Progress(cmd, "%s", line) }
			result, err := chaos.Run(cmd.Context(), options)
			if result == nil {
				return err
			}
			return conclude(cmd, result, chaosVerdict(result, err))
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "what the cluster's shape, the load and the faults are drawn from")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "for how long new faults begin")
	flags.IntVar(&seeds, "seeds", 1, "run this many seeds, from --seed up, and end with their totals")
	flags.IntVar(&parallel, "parallel", 1, "how many seeds to run at once")
	flags.IntVar(&options.Acceptors, "acceptors", 0, "3, 5 or 7 (default: by the seed)")
	flags.Var(&retain, "retain", "how much of the log each node keeps, with the rest in an archive (default: by the seed)")
	flags.StringSliceVar(&options.Only, "only", nil, "draw only these `kinds` of fault")
	// Off, since it only chooses a scenario: turn it on to run that. It has no gain to measure. Mentioned in journal/checks/checking-from-outside.md.
	flags.BoolVar(&options.Relay, "relay", false, "have replicas feed each other, each with clients of its own, and aim many faults at them")
	flags.IntVar(&options.Races, "races", chaos.DefaultRaces, "how many races between hospitals go on at once")
	flags.StringVar(&options.Story, "story", "", "in place of random faults, one of "+strings.Join(chaos.Stories(), ", "))
	flags.StringVar(&options.Plant, "plant", "", "build the bug with this `name` into the nodes, to see it caught")
	return cmd
}

func chaosVerdict(result *chaos.Result, err error) error {
	if result == nil {
		return err
	}
	if err = errors.Join(err, result.Err()); result.Kept != "" {
		return fmt.Errorf("%w\nits history, timeline and cluster are in %s", err, result.Kept)
	}
	return err
}

// runSeeds writes a line for each seed as it ends, and then the totals.
func runSeeds(cmd *cobra.Command, options chaos.Options, seeds, parallel int) error {
	totals := chaosTotals{Failed: []uint64{}, FaultsByKind: map[string]int{}}
	var mu sync.Mutex
	var runs errgroup.Group
	runs.SetLimit(parallel)
	for i := 0; i < seeds && cmd.Context().Err() == nil; i++ {
		options := options
		options.Seed += uint64(i)
		runs.Go(func() error {
			result, err := chaos.Run(cmd.Context(), options)
			if cmd.Context().Err() != nil {
				return cmd.Context().Err()
			}
			mu.Lock()
			defer mu.Unlock()
			totals.Seeds++
			if err := chaosVerdict(result, err); err != nil {
				totals.Failed = append(totals.Failed, options.Seed)
				cli.Progress(cmd, "seed %d failed: %v", options.Seed, err)
			}
			if result == nil {
				return nil
			}
			totals.add(result)
			return cli.Print(cmd, result, "seed %d: %d acknowledged, %d faults, %d violations", result.Seed, result.Acked, result.Faults, result.Violations)
		})
	}
	err := runs.Wait()
	if len(totals.Failed) > 0 {
		err = errors.Join(err, fmt.Errorf("seeds %v failed", totals.Failed))
	}
	return conclude(cmd, totals, err)
}

func (t *chaosTotals) add(r *chaos.Result) {
	t.Violations += r.Violations
	t.Appends += r.Appends
	t.Acked += r.Acked
	t.Resends += r.Resends
	t.FreshReads += r.FreshReads
	t.Ranges += r.Ranges
	t.Races += r.Races
	t.Refused += r.Refused
	t.Lookups += r.Lookups
	t.Linearized += r.Linearized
	t.Spells += r.Spells
	t.Vouches += r.Vouches
	t.HalfSent += r.HalfSent
	t.Faults += r.Faults
	for kind, count := range r.FaultsByKind {
		t.FaultsByKind[kind] += count
	}
	t.LongestStallMS = max(t.LongestStallMS, r.LongestStallMS)
	t.LongestReplicaStallMS = max(t.LongestReplicaStallMS, r.LongestReplicaStallMS)
	t.LongestHealingMS = max(t.LongestHealingMS, r.LongestHealingMS)
}
