package main

import (
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/rehearsal"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

func rehearseCommand() *cobra.Command {
	var dir string
	cmd := cli.Group("rehearse", "Run a consortium's day on separate machines: hospitals, an archive, and replacements",
		planCommand(&dir), playCommand(&dir), reportCommand(&dir))
	cmd.PersistentFlags().StringVar(&dir, "plan", "rehearsal", "the `folder` with the plan and all its keys")
	return cmd
}

func planCommand(dir *string) *cobra.Command {
	p := rehearsal.Plan{Retain: 1 << 30, Preallocate: 3 << 29}
	cmd := &cobra.Command{
		Use: "plan", Short: "Write the plan, which is then copied to every machine", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return p.Write(*dir) },
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&p.Seats, "seats", nil, "nine machines, as `HOST@SITE`, for the acceptors and the spares")
	flags.StringSliceVar(&p.Hospitals, "hospitals", nil, "a machine for each hospital's node and load, the busiest first; a machine may be given many times")
	flags.StringSliceVar(&p.Replicas, "replicas", nil, "a machine for each further replica")
	flags.StringVar(&p.Desk, "desk", "", "the machine for the operator")
	flags.StringSliceVar(&p.Stores, "stores", nil, "a machine for each store of the archive (default: two stores at the desk)")
	// Off, since it only chooses a scenario. journal/design/scoped-nodes.md has the figures of both.
	flags.BoolVar(&p.Scoped, "scoped", false, "the hospitals' nodes hold only their own patients, and delivery is that of other hospitals' orders on those")
	// Off likewise. journal/design/light-nodes.md has the figures.
	flags.BoolVar(&p.Light, "light", false, "with --scoped: those nodes are light ones")
	flags.Float64Var(&p.Rate, "rate", 120_000, "mean appends a second, in all")
	flags.Float64Var(&p.Checks, "checks", 0, "pharmacies' checks a second, in all: each a fresh lookup and its conditional append")
	flags.DurationVar(&p.Stay, "stay", bench.Defaults().Stay, "how long a pharmacy's patient keeps coming back; it must be under --expire")
	flags.IntVar(&p.Writers, "writers", 10_000, "ordered sequences of appends, in all")
	flags.IntVar(&p.Clients, "clients", 0, "the writers' clients, in all (default: one for each hospital)")
	flags.DurationVar(&p.Duration, "duration", 10*time.Minute, "how long to offer load")
	flags.DurationVar(&p.Ramp, "ramp", 0, "raise the rate from nothing in this time, to find the most that is carried")
	flags.DurationVar(&p.Surge.For, "surge-for", 0, "overload the log for this long")
	flags.DurationVar(&p.Surge.At, "surge-at", 10*time.Second, "when the surge begins")
	flags.Float64Var(&p.Surge.Times, "surge-times", 4, "how many times the rate is offered in the surge")
	flags.DurationVar(&p.ReplaceEvery, "replace-every", time.Minute, "the length of a slot; in one of each two, the leader and one more acceptor are replaced. 0 is never")
	flags.DurationVar(&p.WarmUp, "warm-up", 0, "how long after the start the first slot begins (default: half of a slot)")
	flags.Uint64Var(&p.Seed, "seed", 0, "draws which slots are shams (default: a new one, which the plan keeps)")
	// Off, since it only chooses a scenario: turn it on for a soak. journal/design/real-and-sham-replacements.md says what shams are for.
	flags.BoolVar(&p.NoShams, "no-shams", false, "replace in every slot")
	flags.DurationVar(&p.RestartEvery, "restart-every", 2*time.Minute, "kill and restart one hospital's node this often, the busiest first; 0 is never")
	flags.IntVar(&p.Kill.OneIn, "kill-one-in", 0, "kill the node of one hospital in this many, all at once; 0 is none")
	flags.DurationVar(&p.Kill.At, "kill-at", time.Minute, "when they are killed")
	flags.DurationVar(&p.Kill.For, "kill-for", 10*time.Second, "how long they stay down")
	flags.Var(&p.Retain, "retain", "how much of the log each node keeps")
	flags.Var(&p.Preallocate, "preallocate", "how much each acceptor and spare fills with blank files at its start")
	flags.Var(&p.Link, "link", "what each node is told that its link carries in a second; nothing is capped")
	// Off, so that a run compares with earlier ones; turn it on to measure a log as a new consortium has it. See journal/design/sealed-archive.md.
	flags.BoolVar(&p.Sealed, "sealed", false, "seal the archive")
	// Sets one_copy, to compare it with five copies. Off as it is in node.toml; journal/design/five-copies.md has the figures.
	flags.BoolVar(&p.OneCopy, "one-copy", false, "hospitals send one copy of each pack, and acceptors make the rest")
	flags.DurationVar(&p.Expire, "expire", time.Minute, "how long the archive, which is in memory, keeps entries")
	flags.IntVar(&p.Port, "port", 7400, "the first node's port; the stores take those just before")
	return cmd
}

func playCommand(dir *string) *cobra.Command {
	var m rehearsal.Machine
	var start int64
	cmd := &cobra.Command{
		Use: "play", Short: "Play one machine's roles, until the rehearsal is over", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			m.Dir, m.Start = *dir, time.Unix(start, 0)
			if m.Plan, err = rehearsal.Read(*dir); err != nil {
				return err
			}
			return m.Run(cmd.Context())
		},
	}
	cmd.Flags().StringVar(&m.Host, "host", "", "this machine, as the plan names it")
	cmd.Flags().Int64Var(&start, "start", 0, "when the load begins, in Unix `seconds`: the same on every machine, and half a minute ahead")
	cmd.Flags().StringVar(&m.Data, "data", "", "a `folder` for the nodes")
	cmd.Flags().StringVar(&m.Out, "out", "", "a `folder` for logs and results")
	// Off, since it only chooses an output: turn it on to get that. It has no gain to measure. No journal entry names it.
	cmd.Flags().BoolVar(&m.Profiles, "profiles", false, "also save a processor profile of each node, from half way through")
	cli.Require(cmd, "host", "start", "data", "out")
	return cmd
}

func reportCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "report FOLDER", Short: "Add up the results of all the machines", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := rehearsal.Read(*dir)
			if err != nil {
				return err
			}
			report, err := p.Gather(args[0])
			if err != nil {
				return err
			}
			cli.Progress(cmd, "%v", report)
			return conclude(cmd, report, report.Err())
		},
	}
}
