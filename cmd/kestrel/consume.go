package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/consumer"
	"example.com/kestrel/internal/tools/cli"
)

const (
	// redialAfter is the pause between tries to reach a restored log.
	redialAfter = time.Second
	// scrapeTimeout bounds one request for a consumer's metrics.
	scrapeTimeout = 30 * time.Second
)

type consumeFlags struct {
	config           consumer.Config
	sink             sinkFlags
	metrics          string
	status, nodeless bool
}

func consumeCommand() *cobra.Command {
	var f consumeFlags
	cmd := &cobra.Command{
		Use:   "consume NAME",
		Short: "Deliver the log to a webhook or to Kafka, until interrupted",
		Long: `Run one instance of the hospital's consumer NAME, which keeps its place in the log. Instances with
one name share the work, and take over from one that fails. Each key's entries come in order, and at least once.
The profile needs the rights to read and to write. docs/use/consumers.md has the rest.`,
		Example: "  kestrel consume pharmacy --webhook http://127.0.0.1:8080/orders\n  kestrel consume warehouse --kafka 127.0.0.1:9092 --topic orders\n" +
			"  kestrel consume pharmacy --status",
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	f.sink.add(cmd)
	addFilterFlags(cmd, &f.config.Filter)
	addNodelessFlag(cmd, &f.nodeless)
	flags.Uint64Var((*uint64)(&f.config.From), "from", 0, "begin a new consumer at this `POSITION`")
	addStartFlags(cmd, &f.config)
	flags.IntVar(&f.config.Shards, "shards", 0, "give a new consumer this many shards of keys, each delivered by itself (default 16)")
	flags.StringVar(&f.metrics, "metrics", "", "serve Prometheus metrics at this `HOST:PORT`")
	flags.BoolVar(&f.status, "status", false, "print the consumer's saved place, lag and instances, and deliver nothing")
	// A webhook or a topic keeps no evidence, so each entry waits for a second hospital.
	once := withOptions(cmd, client.Options{Covered: true}, func(c *client.Client, _ []string) error { return f.run(cmd, c) }).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !f.status {
			cli.Service(cmd)
		}
		f.config.Name = args[0]
		if err := errors.Join(f.config.Check(), f.sink.check(f.status)); err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		return throughRestores(cmd, func() error { return once(cmd, args) })
	}
	return cmd
}

// throughRestores runs a client's command again after each restore. A new client meets the same era again only if it is given evidence of the old log.
func throughRestores(cmd *cobra.Command, run func() error) error {
	met := uint64(0)
	for {
		err := run()
		switch restore, restored := errors.AsType[*client.EraError](err); {
		case restored && restore.Era > met:
			met = restore.Era
		case restored && restore.Lost && cmd.Flags().Changed("evidence"):
			return fmt.Errorf("%w; the file of --evidence shows the log that was given up: keep it, and give a new one", err)
		case !restored && (met == 0 || !client.Retryable(err)):
			return err
		}
		cli.Progress(cmd, "connecting again: %v", err)
		select {
		case <-time.After(redialAfter):
		case <-cmd.Context().Done():
			return nil
		}
	}
}

func addStartFlags(cmd *cobra.Command, config *consumer.Config) {
	flags := cmd.Flags()
	flags.Uint64Var(&config.FromEra, "from-era", 0, "the `NUMBER` of the era in which a consumer's --from was chosen, if the log has been restored")
	// Saves reading the whole log for an earlier record. Off, since a consumer that has run would then skip to --from; give it for the first start only.
	// See journal/bugs/client/bug-consumer-taken-for-new.md.
	flags.BoolVar(&config.New, "new", false, "say that the consumer has never run, where the log's index is too short to show it; for the first start only")
}

func addFilterFlags(cmd *cobra.Command, filter *consumer.Filter) {
	flags := cmd.Flags()
	flags.Bool("others-only", false, "leave out what the profile's own hospital wrote")
	flags.StringArrayVar(&filter.Origins, "hospital", nil, "deliver only what the hospital with this `NAME` wrote; a consumer takes the flag several times")
	flags.StringArrayVar(&filter.Keys, "key", nil, "deliver only what has this `KEY`; a consumer takes the flag several times")
	flags.StringSliceVar(&filter.Skip, "skip", nil, "have the consumer leave out the entries with these `IDS`, which a person has settled")
	cmd.MarkFlagsMutuallyExclusive("others-only", "hospital")
}

// hospitalLeftOut returns the client's hospital if the command has --others-only, and otherwise "".
func hospitalLeftOut(cmd *cobra.Command, c *client.Client) string {
	if othersOnly, _ := cmd.Flags().GetBool("others-only"); othersOnly {
		return c.Hospital()
	}
	return ""
}

func checkHospitals(ctx context.Context, c *client.Client, names []string) error {
	for _, name := range names {
		if err := checkHospital(ctx, c, name); err != nil {
			return err
		}
	}
	return nil
}

func (f *consumeFlags) run(cmd *cobra.Command, c *client.Client) error {
	ctx := cmd.Context()
	if f.status {
		s, err := consumer.Inspect(ctx, c, f.config.Name)
		if err != nil {
			return err
		}
		return cli.Print(cmd, s, "At position %d, %d entries behind. %d shards, and %d instances: %s",
			s.Next, s.Entries, len(s.Shards), len(s.Instances), strings.Join(s.Instances, " "))
	}
	f.config.Filter.Except = hospitalLeftOut(cmd, c)
	open, err := f.sink.opener(cmd, c, &f.config)
	if err != nil {
		return err
	}
	var last atomic.Pointer[consumer.Lag]
	if f.metrics != "" {
		server, err := serveLag(cmd, f.metrics, f.config.Name, &last)
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if !f.nodeless {
		f.config.OnCreate = func(ctx context.Context) error { return checkHospitals(ctx, c, f.config.Filter.Origins) }
	}
	f.config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	f.config.OnLag = func(lag consumer.Lag) {
		if before := last.Swap(&lag); before == nil || *before != lag {
			_ = cli.Print(cmd, lag, "At position %d, %d entries behind. This instance has %d shards: %d delivered, %d waiting, the oldest for %d s.",
				lag.Next, lag.Entries, lag.Shards, lag.Delivered, lag.Waiting, lag.Seconds)
		}
	}
	return consumer.Run(ctx, c, f.config, open)
}

// serveLag serves /metrics until the server is closed. They say nothing of any patient.
func serveLag(cmd *cobra.Command, address, name string, last *atomic.Pointer[consumer.Lag]) (*http.Server, error) {
	listener, err := bridgeListener(cmd.Context(), address, nil)
	if err != nil {
		return nil, err
	}
	registry := prometheus.NewRegistry()
	with := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"consumer": name}, registry))
	reading := func(field func(*consumer.Lag) uint64) func() float64 {
		return func() float64 { return float64(field(cmp.Or(last.Load(), new(consumer.Lag)))) }
	}
	gauge := func(name, help string, field func(*consumer.Lag) uint64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, reading(field))
	}
	gauge("kestrel_consumer_next_position", "The consumer's place.", func(l *consumer.Lag) uint64 { return l.Next })
	gauge("kestrel_consumer_lag_entries", "Entries from there to the last known end of the log.", func(l *consumer.Lag) uint64 { return l.Entries })
	gauge("kestrel_consumer_lag_seconds", "The age of this instance's oldest undelivered entry.", func(l *consumer.Lag) uint64 { return l.Seconds })
	gauge("kestrel_consumer_shards", "Shards that this instance holds.", func(l *consumer.Lag) uint64 { return l.Shards })
	gauge("kestrel_consumer_waiting", "Entries that were not taken, and those behind them.", func(l *consumer.Lag) uint64 { return l.Waiting })
	with.NewCounterFunc(prometheus.CounterOpts{Name: "kestrel_consumer_delivered_total", Help: "Entries that this instance has delivered."},
		reading(func(l *consumer.Lag) uint64 { return l.Delivered }))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout}
	go func() { _ = server.Serve(listener) }()
	_ = cli.Print(cmd, map[string]string{"metrics": listener.Addr().String()}, "Serving /metrics at %s.", listener.Addr())
	return server, nil
}
