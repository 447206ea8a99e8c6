package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	// Every load is offered to this many acceptors, and a replacement takes both spares.
	swapAcceptors, swapSpares = 7, 2

	// defaultRetain is four seconds of log at 240,000 appends a second, which is
	// room enough for the reader to lag, and about 12 GB over nine nodes.
	defaultRetain = 1 << 30

	// releaseTimeout is how long after the load a replacement may still finish.
	releaseTimeout = 2 * time.Minute
)

// A loadRun offers load to a throwaway cluster, disturbs the cluster, and checks every answer.
// The commands swap and scale are each a loadRun and a [loadStory].
type loadRun struct {
	config  bench.Config
	retain  config.Size
	control bool // disturb nothing

	cmd        *cobra.Command
	cluster    *scratch.Cluster
	load       *bench.Load
	killed     []string
	beforeKill func(names []string) // may be nil
	figures    loadResult
}

// A loadStory is what one command adds to a loadRun. Its methods are called in this order.
type loadStory interface {
	// start returns a healthy cluster, which the run removes.
	start(context.Context) (*scratch.Cluster, error)
	// prepare does what must come before the load.
	prepare(context.Context) error
	// watch begins the story's own measurements. Its result is called once the load has drained.
	watch(context.Context) (finish func() error)
	// disturb runs beside the load, unless the run is a control.
	disturb(context.Context) error
	// judge makes the story's own checks, unless the run was interrupted.
	judge(context.Context) error
	// lastLine joins the story's figures to the run's.
	lastLine() any
}

// A loadResult is the figures that every load has.
type loadResult struct {
	*bench.Result
	SwitchedMS    float64 `json:"switched_ms,omitempty"`
	ReleasedMS    float64 `json:"released_ms,omitempty"`
	CPUPerMillion float64 `json:"server_cpu_s_per_million,omitempty"`
}

// run tells the story, writes the last line, and returns an error unless every promise held.
func (r *loadRun) run(ctx context.Context, story loadStory) (err error) {
	r.cluster, err = story.start(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.cluster.Remove()) }()
	r.config.Profile = r.cluster.Profile
	if err := story.prepare(ctx); err != nil {
		return err
	}

	cli.Progress(r.cmd, bench.SecondsHeading)
	r.config.OnSecond = func(second bench.Second) { cli.Progress(r.cmd, "%v", second) }
	idle := r.cluster.CPU()
	r.load, err = bench.Start(ctx, r.config)
	if err != nil {
		return err
	}
	finishWatching := story.watch(ctx)
	disturbed := r.disturbUnlessControl(ctx, story)
	result := r.load.Wait()
	r.figures.Result = result
	watched := finishWatching()
	if ctx.Err() != nil {
		return conclude(r.cmd, story.lastLine(), result.Err())
	}

	if result.Acked > 0 {
		perAppend := (r.cluster.CPU() - idle).Seconds() / float64(result.Acked)
		r.figures.CPUPerMillion = math.Round(perAppend*1e7) / 10
	}
	cli.Progress(r.cmd, "%v", result)
	judged := story.judge(ctx)
	crashed := r.cluster.CheckRunning(r.killed...)
	return conclude(r.cmd, story.lastLine(), errors.Join(result.Err(), watched, disturbed, judged, crashed))
}

func (r *loadRun) disturbUnlessControl(ctx context.Context, story loadStory) error {
	if r.control {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.config.Duration+releaseTimeout)
	defer cancel()
	return story.disturb(ctx)
}

// replace makes the swaps of [scratch.Cluster.LeaderAndAnother].
// Released nodes may be switched off, so the rest of the run does without them.
func (r *loadRun) replace(ctx context.Context, swaps []client.Swap) error {
	leader, other := swaps[0], swaps[1]
	cli.Progress(r.cmd, "replacing %s, the leader, by %s, and %s by %s", leader.Old, leader.New, other.Old, other.New)
	progress, err := r.cluster.Operator.Replace(ctx, swaps, nil)
	r.figures.SwitchedMS = bench.Milliseconds(progress.Switched)
	r.figures.ReleasedMS = bench.Milliseconds(progress.Released)
	if err != nil {
		return fmt.Errorf("the replacement did not finish: %w", err)
	}
	cli.Progress(r.cmd, "switched after %.1f ms, released after %.1f ms", r.figures.SwitchedMS, r.figures.ReleasedMS)
	return errors.Join(r.cluster.CheckRunning(r.killed...), r.kill(leader.Old, other.Old), r.cluster.CheckSwapped(ctx, swaps))
}

func (r *loadRun) kill(names ...string) error {
	cli.Progress(r.cmd, "killing %v", names)
	r.cluster.CPU() // which counts a dead process as it was last seen
	if r.beforeKill != nil {
		r.beforeKill(names)
	}
	r.killed = append(r.killed, names...)
	return r.cluster.Kill(names...)
}

// sleep reports whether ctx outlasted a time that was not zero.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return d > 0
	case <-ctx.Done():
		return false
	}
}

func round(x float64) float64 { return math.Round(100*x) / 100 }
