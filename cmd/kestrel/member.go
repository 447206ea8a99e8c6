package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func memberCommand() *cobra.Command {
	return cli.Group("member", "Change the cluster's members", replaceCommand(), cancelCommand(), addCommand(), removeCommand(), waiveCommand())
}

// withOperator is withClient for a command that watches the cluster do something. Progress is the leader's word,
// so a --timeout that is given ends the command whatever is reported.
func withOperator(cmd *cobra.Command, run func(c *client.Client, args []string) error) *cobra.Command {
	connect := withClient(cmd, run).RunE
	flag := cmd.Flag("timeout")
	flag.Usage = "give up after this long in all; 0 is never. If it is not given, only time without progress counts"
	flag.DefValue = "30s" // so that it outlasts another change's dead newcomer, which lapses after 15 s
	cobra.CheckErr(flag.Value.Set(flag.DefValue))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if limit, _ := cmd.Flags().GetDuration(flag.Name); flag.Changed && limit > 0 {
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), limit, fmt.Errorf("%w: not done after %v", client.ErrUnavailable, limit))
			defer cancel()
			cmd.SetContext(ctx)
		}
		return connect(cmd, args)
	}
	return cmd
}

func replaceCommand() *cobra.Command {
	var swaps []admin.Swap
	cmd := &cobra.Command{
		Use:   "replace OLD=NEW...",
		Short: "Give every part of some members to others, while appends go on",
		Long: `Give every part of some members to others, in one change, while appends go on.
The command returns when the old machines may be switched off.

A newcomer that has only just been started is waited for, up to --timeout.
The cluster finishes the change even if this command is interrupted. Run it
again to go on watching.`,
		Example: "  kestrel member replace n1=n8 n2=n9",
		Args:    cobra.MinimumNArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error {
			for _, arg := range args {
				old, newcomer, _ := strings.Cut(arg, "=")
				if old == "" || newcomer == "" {
					return fmt.Errorf("%q is not of the form OLD=NEW", arg)
				}
				swaps = append(swaps, admin.Swap{Old: old, New: newcomer})
			}
			return nil
		},
	}
	return withOperator(cmd, func(c *client.Client, _ []string) error {
		var old []string
		for _, s := range swaps {
			old = append(old, s.Old)
		}
		done, err := c.Replace(cmd.Context(), swaps, showProgress(cmd))
		if err != nil {
			return err
		}
		return printReleased(cmd, c, done, old)
	})
}

func addCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NEW...",
		Short: "Make spares acceptors besides the present ones, while appends go on",
		Long: `Make spares acceptors, in one change, while appends go on. They become matchmakers
too, unless those are a group apart. The command returns when they vote. They then
copy history: wait until the status is healthy before you count on them.
A newcomer that has only just been started is waited for, up to --timeout.

Keep the number odd. Four acceptors survive no more failures than three do.`,
		Example: "  kestrel member add n4 n5 n6 n7",
		Args:    cobra.MinimumNArgs(1),
	}
	return withOperator(cmd, func(c *client.Client, names []string) error {
		done, err := c.Add(cmd.Context(), names, showProgress(cmd))
		if err != nil {
			return err
		}
		switched := inMilliseconds(done.Switched)
		return cli.Print(cmd, map[string]any{"switched_ms": switched, "added": names}, "Added %s after %.1f ms.", strings.Join(names, ", "), switched)
	})
}

func removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove OLD...",
		Short: "Take members' roles away, with no successors, while appends go on",
		Long: `Take members' roles away, in one change, while appends go on. The command returns
when their machines may be switched off. Genesis says how few may be left.`,
		Example: "  kestrel member remove n4 n5 n6 n7",
		Args:    cobra.MinimumNArgs(1),
	}
	return withOperator(cmd, func(c *client.Client, names []string) error {
		done, err := c.Remove(cmd.Context(), names, showProgress(cmd))
		if err != nil {
			return err
		}
		return printReleased(cmd, c, done, names)
	})
}

func showProgress(cmd *cobra.Command) func(admin.Progress) {
	var shown admin.Progress
	return func(p admin.Progress) {
		if p.Switched != shown.Switched {
			cli.Progress(cmd, "The new members took over after %.1f ms.", inMilliseconds(p.Switched))
		}
		if p.Waiting != shown.Waiting && p.Waiting != "" {
			cli.Progress(cmd, "%s", p.Waiting)
		}
		shown = p
	}
}

func inMilliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel OLD",
		Short: "Give a member that is being replaced or removed, and is not yet released, its roles back",
		Args:  cobra.ExactArgs(1),
	}
	return withOperator(cmd, func(c *client.Client, args []string) error {
		if err := c.Cancel(cmd.Context(), args[0]); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]string{"cancelled": args[0]}, "%s keeps its roles, and is not being replaced. Keep it switched on.", args[0])
	})
}

func waiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waive OLD",
		Short: "Let a leaver be released while the archive is failing, though entries may be lost",
		Long: `While the archive is failing, a leaver is released only once the acceptors hold all
that their retention covers. If they cannot get it, and the archive cannot be mended,
operators of two hospitals may waive that. Entries that only the leaver and the
archive had may then be lost, so keep the leaver's disk.`,
		Args: cobra.ExactArgs(1),
	}
	return withOperator(cmd, func(c *client.Client, args []string) error {
		seconded, err := c.Waive(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		said := "Waived: the release of %s no longer waits for old entries. Keep its disk until the archive is mended."
		if !seconded {
			said = "Not yet waived: %s is kept until an operator of another hospital waives its copies too."
		}
		return cli.Print(cmd, map[string]any{"waived": args[0], "seconded": seconded}, said, args[0])
	})
}
