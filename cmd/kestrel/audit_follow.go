package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/auditwatch"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/internal/tools/cli"
)

const (
	hookTimeout = time.Minute
	// repeatStatusEvery is how often a watcher prints a status whose verdict has not changed.
	repeatStatusEvery = time.Minute
)

// followFlags are those of `audit --follow`.
type followFlags struct {
	on, keepWatching   bool
	dir, metrics, hook string
	interval           time.Duration
}

func (f *followFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.on, "follow", false, "watch the profile's cluster for good; each SOURCE is then an archive, for headers that no node has")
	flags.StringVar(&f.dir, "keep", "", "with --follow: keep a copy of the evidence in the folder `DIR`")
	flags.DurationVar(&f.interval, "interval", 5*time.Second, "with --follow: how often to compare the nodes")
	flags.StringVar(&f.metrics, "metrics", "", "with --follow: serve Prometheus metrics at this `HOST:PORT`")
	flags.StringVar(&f.hook, "on-alarm", "", "with --follow: run this `PROGRAM` at each alarm, with the alarm as JSON on its standard input")
	flags.BoolVar(&f.keepWatching, "keep-watching", false, "with --follow: do not exit at a fork")
	cmd.MarkFlagsRequiredTogether("follow", "keep")
	for _, name := range []string{"out", "report", "quick", "whole", "from-block", "to-block", "source-timeout", "node"} {
		cmd.MarkFlagsMutuallyExclusive("follow", name)
	}
}

// checkArgs requires a source, and none of these flags, unless the audit follows.
func (f *followFlags) checkArgs(cmd *cobra.Command, args []string) error {
	if f.on {
		return nil
	}
	for _, name := range []string{"interval", "metrics", "on-alarm", "keep-watching"} {
		if cmd.Flags().Changed(name) {
			return cli.Usagef("--%s needs --follow", name)
		}
	}
	return cobra.MinimumNArgs(1)(cmd, args)
}

func (f *followFlags) config(from *sources, archives []string) (config auditwatch.Config, _ error) {
	profile, err := from.flags.profile()
	switch {
	case err != nil:
		return config, err
	case profile.Genesis.ID() != from.log:
		return config, cli.Usagef("the profile is of another log than --genesis")
	case f.interval <= 0 || from.flags.options.Timeout == 0:
		return config, cli.Usagef("with --follow, --interval and --timeout must be above 0")
	case f.dir == "":
		return config, cli.Usagef("--keep must name a folder")
	}
	if _, err := exec.LookPath(f.hook); f.hook != "" && err != nil {
		return config, cli.Usagef("--on-alarm must name a program, with no arguments: %v", err)
	}
	credentials := func() (*enrol.Credentials, error) {
		p, err := from.flags.profile()
		if err != nil {
			return nil, err
		}
		return enrol.NewCredentials(p.Key, enrol.Grant{Root: p.Root, Certificate: p.Certificate})
	}
	config = auditwatch.Config{
		Genesis: profile.Genesis, Dir: f.dir, Addresses: profile.Addresses, Interval: f.interval, Timeout: from.flags.options.Timeout,
		Dial: func(address string) auditwatch.Link { return auditwatch.NewLink(address, credentials) },
	}
	for _, address := range archives {
		if _, err := archive.Open(address, from.log); err != nil {
			return config, cli.Usagef("with --follow, each SOURCE must be an archive: %v", err)
		}
		config.Archives = append(config.Archives, func(ctx context.Context, heights ranges.Range, each func(audit.Record) error) error {
			return archive.ReadSelection(ctx, address, profile.Genesis, &blockstore.Selection{Heights: ranges.Ranges{heights}}, from.asRecords(each))
		})
	}
	return config, nil
}

// run watches until it is interrupted, the log forks, or the copy cannot be kept.
func (f *followFlags) run(from *sources, archives []string) error {
	cmd, ctx := from.cmd, from.cmd.Context()
	config, err := f.config(from, archives)
	if err != nil {
		return err
	}
	watcher, err := auditwatch.Open(config)
	if err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	defer watcher.Close()
	metrics := new(auditwatch.Metrics)
	if f.metrics != "" {
		server, err := serveAuditMetrics(cmd, f.metrics, metrics)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	show := showWatch(cmd)
	ticker := time.NewTicker(f.interval)
	defer ticker.Stop()
	for {
		status, err := watcher.Turn(ctx)
		metrics.Note(status)
		for _, alarm := range status.Alarms {
			if err := f.sound(cmd, alarm); err != nil {
				cli.Progress(cmd, "%v", err)
			}
		}
		if err == nil && ctx.Err() == nil && (!status.Forked || f.keepWatching) {
			show(status)
			if status.Busy {
				continue
			}
			select {
			case <-ticker.C:
				continue
			case <-ctx.Done():
			}
		}
		if status.Forked {
			return cli.Exit(cli.ExitFork, errors.Join(errors.New("the log has forked"), err))
		}
		return err
	}
}

// sound prints an alarm, and runs the hook. If that fails, the next start tells the alarm again.
func (f *followFlags) sound(cmd *cobra.Command, a auditwatch.Alarm) error {
	text := fmt.Sprintf("FORK: two committed histories part at or before position %d, in block %d.", a.Position, a.Height)
	if a.Recovered {
		text = fmt.Sprintf("GIVEN UP: a recovery has left out blocks that were committed in era %d, from position %d or before.", a.Era, a.Position)
	}
	text += describeFindings(a.Named)
	if a.Proof != "" {
		text += fmt.Sprintf("\nThe proof is in %s. Anyone with genesis can check it with kestrel verify.", a.Proof)
	}
	err := cmp.Or(cli.Print(cmd, map[string]any{"alarm": a}, "%s", text), cli.Flush(cmd))
	if f.hook != "" { // it must run even if nobody reads the output
		err = f.runHook(cmd, a)
	}
	if err != nil {
		return err
	}
	return a.PassedOn()
}

func (f *followFlags) runHook(cmd *cobra.Command, a auditwatch.Alarm) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(cmd.Context()), hookTimeout)
	defer cancel()
	input, err := json.Marshal(a)
	hook := exec.CommandContext(ctx, f.hook) //nolint:gosec // the user named it
	hook.Stdin, hook.Stdout, hook.Stderr = bytes.NewReader(append(input, '\n')), cmd.ErrOrStderr(), cmd.ErrOrStderr()
	hook.WaitDelay = time.Second
	if err = cmp.Or(err, hook.Run()); err != nil {
		return fmt.Errorf("%s failed: %w", f.hook, err)
	}
	return nil
}

// showWatch returns a function that prints a status if it says something new, or the last is old.
func showWatch(cmd *cobra.Command) func(auditwatch.Status) {
	var last string
	var shownAt time.Time
	return func(s auditwatch.Status) {
		gist := fmt.Sprint(s.Checked, s.Forked, s.Quorum, s.Era, s.Missing > 0)
		for _, n := range s.Nodes {
			gist += fmt.Sprint(n.Address, n.Error == "", n.Differs)
		}
		if gist != last || time.Since(shownAt) >= repeatStatusEvery {
			last, shownAt = gist, time.Now()
			_ = cli.Print(cmd, s, "%s %s", shownAt.UTC().Format(time.RFC3339), describeWatch(s)) // the watch goes on even if nobody reads this
		}
	}
}

func describeWatch(s auditwatch.Status) (text string) {
	switch {
	case s.Forked:
		text = "FORK: the log has not been recovered."
	case s.Checked:
		text = fmt.Sprintf("No fork in blocks %d to %d, among the nodes that answer.", s.From, s.Height)
	case s.Breaks > 0:
		text = fmt.Sprintf("NOT DECIDED: no headers yet join block %d to the earlier blocks that were seen.", s.From)
	default:
		text = "NOT DECIDED: most acceptors have not given a head of the latest era."
	}
	if s.Missing > 0 {
		text += fmt.Sprintf("\n  %d blocks have not been seen. If that does not fall, name the archive as a source.", s.Missing)
	}
	if s.FetchError != "" {
		text += fmt.Sprintf("\n  A request for their headers failed: %.300q", s.FetchError)
	}
	for _, n := range s.Nodes {
		if name := cmp.Or(n.Name, n.Address); n.Error != "" {
			text += fmt.Sprintf("\n  %q gave no head: %.300q", name, n.Error)
		} else if n.Differs {
			text += fmt.Sprintf("\n  %q shows another branch than the copy's.", name)
		}
	}
	return text
}

func serveAuditMetrics(cmd *cobra.Command, address string, metrics *auditwatch.Metrics) (*http.Server, error) {
	listener, err := bridgeListener(cmd.Context(), address, nil)
	if err != nil {
		return nil, err
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics, collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout}
	go func() { _ = server.Serve(listener) }()
	_ = cli.Print(cmd, map[string]string{"metrics": listener.Addr().String()}, "Serving /metrics at %s.", listener.Addr())
	return server, nil
}
