//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

// devFlags are the flags of every dev command.
type devFlags struct {
	dir     string
	timeout time.Duration
}

func devCommand() *cobra.Command {
	f := new(devFlags)
	cmd := cli.Group("dev", "Run a whole cluster on this machine",
		f.upCommand(),
		f.command("status", "List the nodes and where their things are", 0, devStatus),
		f.command("start NAME", "Start one node", 1, devStart),
		f.command("stop NAME", "Stop one node", 1, devStop),
		f.command("add", "Enrol and start one new, empty spare", 0, devAdd),
		f.restoreCommand(),
		f.command("down", "Stop every node, and keep the folder", 0, devDown),
	)
	for _, child := range cmd.Commands() {
		child.Flags().StringVar(&f.dir, "dir", "", "the cluster's folder")
		child.Flags().DurationVar(&f.timeout, "timeout", 2*time.Minute, "how long to wait for nodes to be ready")
		cli.Require(child, "dir")
	}
	return cmd
}

func (f *devFlags) upCommand() *cobra.Command {
	var o dev.Options
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Make a cluster, or start an existing one again",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			o.Dir = f.dir
			if dev.Exists(o.Dir) {
				cli.Progress(cmd, "Starting the cluster in %s again, with the nodes and settings that it has.", o.Dir)
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
			defer cancel()
			cluster, err := dev.Up(ctx, o)
			if err != nil {
				return devError(err)
			}
			if err := cluster.AllowOwnLinks(ctx); err != nil {
				cli.Progress(cmd, "warning: the cluster's own profile may not be able to link keys: %v", err)
			}
			profile := cluster.ProfilePath()
			return cli.Print(cmd, map[string]string{"profile": profile, "genesis": cluster.GenesisPath()},
				"The cluster is up. To use it:\n  export KESTREL_PROFILE=%s\nTo stop it:\n  kestrel dev down --dir %s", profile, o.Dir)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Acceptors, "acceptors", 7, "how many acceptors, which are also the matchmakers")
	flags.IntVar(&o.Spares, "spares", 2, "how many spares")
	flags.IntVar(&o.Replicas, "replicas", 0, "how many replicas")
	flags.IntVar(&o.Scoped, "scoped", 0, "how many scoped nodes, each of a hospital of its own; dev status lists their profiles")
	flags.BoolVar(&o.Light, "light", false, "make the scoped nodes light ones, which take no outlines") // off as light is in node.toml
	// Shows scopes as a real consortium has them. Off, so that a trial can show the step, and serve earlier releases. See journal/design/outlines-off.md.
	flags.BoolVar(&o.OutlinesOff, "outlines-off", false, "begin a new cluster with outlines off; its scoped nodes are then light")
	flags.Var((*config.Size)(&o.Retain), "retain", "how much of the log each node keeps; without --archive, the rest is discarded for good")
	stores := &storesFlag{main: &o.Archive, others: &o.Stores}
	// Shows sealing as a real consortium has it. Off, so that a trial's archive can be read with no key. See journal/design/sealed-archive.md.
	flags.BoolVar(&o.Sealed, "sealed", false, "seal a new cluster's archive; consortium/archive-key.pem in --dir then opens it")
	stores.addFlags(flags, &o.Copies, "a store for old entries, such as file:///PATH; given once and with no --copies, a second is kept in --dir")
	flags.DurationVar(&o.ReplaceAfter, "replace-after", 0, "give a spare the roles of a member that is dead for this long (default never)")
	return cmd
}

// A devAction acts on an existing cluster.
type devAction func(ctx context.Context, cmd *cobra.Command, cluster *dev.Cluster, args []string) error

func (f *devFlags) command(use, short string, argCount int, act devAction) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args:  cobra.ExactArgs(argCount),
		RunE: func(cmd *cobra.Command, args []string) error {
			cluster, err := dev.Open(f.dir)
			if err != nil {
				return devError(err)
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), f.timeout)
			defer cancel()
			return devError(act(ctx, cmd, cluster, args))
		},
	}
}

func devError(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return cli.Exit(cli.ExitLater, err)
	}
	return setupError(err)
}

func devStatus(_ context.Context, cmd *cobra.Command, cluster *dev.Cluster, _ []string) error {
	nodes, err := cluster.Nodes()
	if err != nil {
		return err
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "NODE\tPROCESS\tCLIENTS\tLOG")
	for _, n := range nodes {
		process := "stopped"
		if n.PID != 0 {
			process = strconv.Itoa(n.PID)
		}
		fmt.Fprintf(table, "\n%s\t%s\t%s\t%s", n.Name, process, n.ClientURL, n.LogFile)
	}
	scoped := cluster.Scoped()
	if len(scoped) > 0 {
		fmt.Fprint(table, "\n\nSCOPED HOSPITAL\tNODE\tPROFILE")
	}
	for _, s := range scoped {
		fmt.Fprintf(table, "\n%s\t%s\t%s", s.Hospital, s.Node, s.Profile)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return cli.Print(cmd, map[string]any{"nodes": nodes, "scoped": scoped}, "%s", &text)
}

func devStart(ctx context.Context, cmd *cobra.Command, cluster *dev.Cluster, args []string) error {
	if err := cluster.Start(ctx, args[0]); err != nil {
		return err
	}
	node, err := cluster.Node(args[0])
	if err != nil {
		return err
	}
	return cli.Print(cmd, node, "%s is running, as process %d.", node.Name, node.PID)
}

func devStop(_ context.Context, cmd *cobra.Command, cluster *dev.Cluster, args []string) error {
	if err := cluster.Stop(args[0]); err != nil {
		return err
	}
	return cli.Print(cmd, map[string]string{"name": args[0]}, "%s is stopped.", args[0])
}

func devAdd(ctx context.Context, cmd *cobra.Command, cluster *dev.Cluster, _ []string) error {
	node, err := cluster.Add(ctx)
	if err != nil {
		return err
	}
	return cli.Print(cmd, node, "%s is a new spare.", node.Name)
}

func devDown(_ context.Context, cmd *cobra.Command, cluster *dev.Cluster, _ []string) error {
	if err := cluster.Down(); err != nil {
		return err
	}
	return cli.Print(cmd, map[string]bool{"stopped": true}, "Every node is stopped.")
}
