package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/follow"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/scratch"
)

const (
	founders  = swapAcceptors + swapSpares
	mostNodes = 2000

	scaleDiskBytes = 12 << 30 // shared out among the nodes
	leastRetain    = 8 << 20

	watchedReplicas = 4
	lostShare       = 10 // one replica in this many is killed
	settleTimeout   = time.Minute
	censusPerNode   = 2 * time.Millisecond
	pollEvery       = 100 * time.Millisecond
)

// A scale is one run of the scale command.
type scale struct {
	loadRun
	nodes  int
	scoped bool
	idle   time.Duration

	began    time.Time
	all      []dev.Node
	replicas []dev.Node // that are never killed
	doomed   []dev.Node
	result   scaleResult
}

// A scaleResult's figures for acceptors are means over those that stay, from the start of the load to its end.
type scaleResult struct {
	loadResult
	Nodes       int     `json:"nodes"`
	StartS      float64 `json:"start_s"` // until every replica was admitted and following
	StatusMS    float64 `json:"status_ms"`
	LoadAverage float64 `json:"load_average"` // the machine's, as the load ended

	IdleCPUPercent float64 `json:"idle_replica_cpu_percent"` // the mean
	IdleMB         float64 `json:"idle_replica_mb"`          // the mean, resident
	IdleMostMB     float64 `json:"idle_replica_most_mb"`

	AcceptorCPUPercent  float64 `json:"acceptor_cpu_percent"`
	AcceptorSentMBPerS  float64 `json:"acceptor_sent_mb_per_s"`
	AcceptorConnections float64 `json:"acceptor_connections"`
	ReplicaCPUPercent   float64 `json:"replica_cpu_percent"` // the mean, of those that lived throughout
	ReplicaConnections  int     `json:"replica_connections"` // the most
}

func scaleCommand() *cobra.Command {
	s := &scale{loadRun: loadRun{config: bench.Defaults()}}
	s.config.Rate, s.config.Duration, s.config.Drain = 10, 20*time.Second, 30*time.Second
	cmd := &cobra.Command{
		Use:   "scale --nodes N --rate N --duration D",
		Short: "Have many replicas follow the log, through a replacement and the loss of a tenth of them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := s.check(); err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			return s.run(cmd.Context(), s)
		},
	}
	s.cmd = cmd
	flags := cmd.Flags()
	s.config.AddFlags(flags)
	flags.IntVar(&s.nodes, "nodes", 60, "processes in all: seven acceptors, two spares, and the rest replicas")
	flags.BoolVar(&s.scoped, "scoped", false, "make each replica the scoped node of a hospital of its own; each client is one of those hospitals")
	flags.Var(&s.retain, "retain", "how much of the log each node keeps (default: about 12 GiB in all)")
	flags.DurationVar(&s.idle, "idle", 5*time.Second, "how long replicas rest after the load, and are then measured; 0 skips it")
	// Off, since it only chooses a scenario: turn it on to run that. It has no gain to measure. Mentioned in journal/design/readers-and-recovery.md.
	flags.BoolVar(&s.control, "control", false, "replace and kill nothing, for comparison")
	cmd.MarkFlagsMutuallyExclusive("scoped", "via")
	cmd.MarkFlagsMutuallyExclusive("scoped", "watch")
	return cmd
}

// check says what is wrong with the flags.
func (s *scale) check() error {
	if s.nodes < founders || s.nodes > mostNodes {
		return fmt.Errorf("--nodes is %d, and must be at least %d and at most %d", s.nodes, founders, mostNodes)
	}
	s.cast()
	if s.scoped && s.config.Via == nil {
		return fmt.Errorf("--scoped needs a replica that stays for each of the %d clients: raise --nodes, or lower --clients", s.config.Clients)
	}
	return s.config.Check()
}

func (s *scale) start(ctx context.Context) (*scratch.Cluster, error) {
	if s.retain == 0 {
		s.retain = config.Size(min(max(scaleDiskBytes/s.nodes, leastRetain), defaultRetain))
	}
	cli.Progress(s.cmd, "starting %d nodes", s.nodes)
	s.began = time.Now()
	options := dev.Options{Acceptors: swapAcceptors, Spares: swapSpares, Replicas: s.nodes - founders, Retain: int64(s.retain)}
	if s.scoped {
		options.Replicas, options.Scoped = 0, options.Replicas
	}
	// Real replicas have machines of their own, so here they should not take the acceptors' and the writers' processors.
	options.Launched = func(node dev.Node) {
		if slices.Contains(s.replicaNames(), node.Name) && !slices.Contains(s.config.Via, node.Name) {
			scratch.Yield(node)
		}
	}
	return scratch.Start(ctx, options)
}

func (s *scale) prepare(ctx context.Context) (err error) {
	s.all, err = s.cluster.Nodes()
	if err != nil {
		return err
	}
	for i, node := range s.all[founders:] {
		if s.isDoomed(i) {
			s.doomed = append(s.doomed, node)
		} else {
			s.replicas = append(s.replicas, node)
		}
	}
	if err := s.awaitCensus(ctx); err != nil {
		return err
	}
	s.result.Nodes, s.result.StartS = s.nodes, round(time.Since(s.began).Seconds())
	cli.Progress(s.cmd, "started in %.1f s", s.result.StartS)
	if !s.scoped {
		return nil
	}
	writing := slices.DeleteFunc(s.cluster.Scoped(), func(h dev.Scoped) bool { return !slices.Contains(s.config.Via, h.Node) })
	s.config.Via = nil
	return loadAsScoped(s.cluster, writing, &s.config)
}

// watch measures the nodes until the load's time is up, and so leaves out the drain.
func (s *scale) watch(ctx context.Context) (finish func() error) {
	measure := s.measureLoad(ctx)
	var measuring sync.WaitGroup
	measuring.Go(func() {
		s.load.SleepUntil(ctx, s.config.Duration)
		measure()
	})
	return func() error {
		measuring.Wait()
		return nil
	}
}

func (s *scale) judge(ctx context.Context) error {
	verdict := errors.Join(s.checkReplicas(ctx), s.awaitCensus(ctx))
	s.measureIdle(ctx)
	return verdict
}

func (s *scale) lastLine() any {
	s.result.loadResult = s.figures
	return s.result
}

func (s *scale) replicaNames() (names []string) {
	for number := founders + 1; number <= s.nodes; number++ {
		names = append(names, fmt.Sprint("n", number))
	}
	return names
}

// isDoomed reports whether the nth replica is to be killed.
func (s *scale) isDoomed(nth int) bool {
	return nth%lostShare == 0 && s.nodes > founders+1 && !s.control
}

// cast chooses, from the replicas that stay, those that clients write through and read at.
func (s *scale) cast() {
	var staying []string
	for i, name := range s.replicaNames() {
		if !s.isDoomed(i) {
			staying = append(staying, name)
		}
	}
	spread := func(count int) (names []string) { // the last is the likeliest to be far from the acceptors
		for i := range min(count, len(staying)) {
			names = append(names, staying[len(staying)-1-i*len(staying)/min(count, len(staying))])
		}
		return names
	}
	if s.config.Via == nil && len(staying) >= s.config.Clients {
		s.config.Via = spread(s.config.Clients)
	}
	if s.config.Watch == nil {
		s.config.Watch = spread(watchedReplicas)
	}
}

// measureIdle lets the replicas rest for as long as it then measures them.
func (s *scale) measureIdle(ctx context.Context) {
	if len(s.replicas) == 0 || !sleep(ctx, s.idle) {
		return
	}
	var used time.Duration
	began := time.Now()
	for _, node := range s.replicas {
		used -= scratch.UsageOf(node).CPU
	}
	sleep(ctx, s.idle-time.Since(began))
	elapsed, totalMB := time.Since(began), 0.0
	for _, node := range s.replicas {
		usage := scratch.UsageOf(node)
		mb := float64(usage.ResidentBytes) / 1e6
		used, totalMB, s.result.IdleMostMB = used+usage.CPU, totalMB+mb, max(s.result.IdleMostMB, round(mb))
	}
	s.result.IdleMB = round(totalMB / float64(len(s.replicas)))
	s.result.IdleCPUPercent = round(100 * used.Seconds() / elapsed.Seconds() / float64(len(s.replicas)))
	cli.Progress(s.cmd, "an idle replica takes %.2f%% of a core and %.0f MB; the largest, %.0f MB", s.result.IdleCPUPercent, s.result.IdleMB, s.result.IdleMostMB)
}

// measureLoad begins to measure the nodes, and returns the way to finish.
func (s *scale) measureLoad(ctx context.Context) (finish func()) {
	type sample struct{ cpu, sent, connections float64 }
	take := func() map[string]sample {
		samples := map[string]sample{}
		for _, node := range s.all[:swapAcceptors] {
			if metrics, err := scratch.Metrics(ctx, node); err == nil { // leavers have been killed
				usage := scratch.UsageOf(node)
				samples[node.Name] = sample{usage.CPU.Seconds(), metrics["kestrel_peer_sent_bytes_total"], float64(usage.Connections)}
			}
		}
		return samples
	}
	began, before := time.Now(), take()
	replicasBefore := map[string]time.Duration{}
	for _, node := range s.replicas {
		replicasBefore[node.Name] = scratch.UsageOf(node).CPU
	}
	return func() {
		var sum sample
		after := take()
		for name, a := range after {
			sum = sample{sum.cpu + a.cpu - before[name].cpu, sum.sent + a.sent - before[name].sent, sum.connections + a.connections}
		}
		r, count, seconds := &s.result, float64(max(1, len(after))), time.Since(began).Seconds()
		r.AcceptorCPUPercent, r.AcceptorSentMBPerS = round(100*sum.cpu/seconds/count), round(sum.sent/1e6/seconds/count)
		r.AcceptorConnections = round(sum.connections / count)
		var replicasUsed time.Duration
		living := 0
		for _, node := range s.replicas {
			usage := scratch.UsageOf(node)
			r.ReplicaConnections = max(r.ReplicaConnections, usage.Connections)
			if usage.CPU > 0 {
				replicasUsed += usage.CPU - replicasBefore[node.Name]
				living++
			}
		}
		r.ReplicaCPUPercent = round(100 * replicasUsed.Seconds() / seconds / float64(max(1, living)))
		text, _ := os.ReadFile("/proc/loadavg")
		_, _ = fmt.Sscan(string(text), &r.LoadAverage) // it stays 0 on other systems
	}
}

// disturb replaces two acceptors a third of the way through, and kills replicas at two thirds.
func (s *scale) disturb(ctx context.Context) error {
	s.load.SleepUntil(ctx, s.config.Duration/3)
	swaps, err := s.cluster.LeaderAndAnother(ctx)
	if err != nil {
		return err
	}
	if err := s.replace(ctx, swaps); err != nil {
		return err
	}
	s.load.SleepUntil(ctx, 2*s.config.Duration/3)
	var names []string
	for _, node := range s.doomed {
		names = append(names, node.Name)
	}
	return s.kill(names...)
}

// awaitCensus waits until the status shows just the killed replicas as not following.
func (s *scale) awaitCensus(ctx context.Context) error {
	// Each status commits a block, which every node must take.
	return settle(ctx, max(pollEvery, time.Duration(s.nodes)*censusPerNode), func(ctx context.Context) error {
		began := time.Now()
		status, err := s.cluster.Operator.Status(ctx)
		if err != nil {
			return err
		}
		s.result.StatusMS = bench.Milliseconds(time.Since(began))
		dead := slices.DeleteFunc(slices.Clone(s.doomed), func(node dev.Node) bool { return !slices.Contains(s.killed, node.Name) })
		unnoticed := slices.ContainsFunc(dead, func(node dev.Node) bool { return !slices.Contains(status.SilentReplicas, node.Name) })
		if status.Tolerates < 0 || unnoticed || len(status.SilentReplicas) != len(dead) {
			return fmt.Errorf("%d replicas are dead, but by %s's status these are not following: %v", len(dead), status.Node, status.SilentReplicas)
		}
		return nil
	})
}

// checkReplicas requires that every replica that lives has the whole log, and that no node feeds too many.
func (s *scale) checkReplicas(ctx context.Context) error {
	status, err := s.cluster.Operator.Status(ctx)
	if err != nil {
		return err
	}
	for _, node := range s.all {
		if slices.Contains(s.killed, node.Name) || slices.Contains(status.Spares, node.Name) {
			continue
		}
		err := settle(ctx, pollEvery, func(ctx context.Context) error {
			switch metrics, err := scratch.Metrics(ctx, node); {
			case err != nil:
				return err
			case metrics["kestrel_next_position"] < float64(status.NextPosition):
				return fmt.Errorf("%s has stopped at position %.0f of %d", node.Name, metrics["kestrel_next_position"], status.NextPosition)
			case metrics["kestrel_relay_children"] > follow.MaxChildren:
				return fmt.Errorf("%s feeds %.0f replicas", node.Name, metrics["kestrel_relay_children"])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// settle repeats a check until it passes. If time runs out, it says what was last in the way.
func settle(ctx context.Context, every time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for last := check(ctx); last != nil; {
		time.Sleep(every)
		err := check(ctx)
		if err != nil && ctx.Err() != nil {
			return last
		}
		last = err
	}
	return nil
}
