package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func memberCommand() *cobra.Command {
	return cli.Group("member", "Change the cluster's members", replaceCommand(), cancelCommand())
}

func replaceCommand() *cobra.Command {
	var swaps []client.Swap
	cmd := &cobra.Command{
		Use:   "replace OLD=NEW...",
		Short: "Give every part of some members to others, while appends go on",
		Long: `Give every part of some members to others, in one change, while appends go on.
The command returns when the old machines may be switched off.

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
				swaps = append(swaps, client.Swap{Old: old, New: newcomer})
			}
			return nil
		},
	}
	return withClient(cmd, func(c *client.Client, _ []string) error { return replace(cmd, c, swaps) })
}

func replace(cmd *cobra.Command, c *client.Client, swaps []client.Swap) error {
	var shown client.Progress
	done, err := c.Replace(cmd.Context(), swaps, func(p client.Progress) {
		if p.Switched != shown.Switched {
			cli.Progress(cmd, "The new members took over after %.1f ms.", inMilliseconds(p.Switched))
		}
		if p.Waiting != shown.Waiting && p.Waiting != "" {
			cli.Progress(cmd, "%s", p.Waiting)
		}
		shown = p
	})
	if err != nil {
		return err
	}
	result := struct {
		Switched float64  `json:"switched_ms"`
		Released float64  `json:"released_ms"`
		Nodes    []string `json:"released"`
	}{Switched: inMilliseconds(done.Switched), Released: inMilliseconds(done.Released)}
	for _, s := range swaps {
		result.Nodes = append(result.Nodes, s.Old)
	}
	return cli.Print(cmd, result, "Switched after %.1f ms, released after %.1f ms. You may switch off %s.",
		result.Switched, result.Released, strings.Join(result.Nodes, ", "))
}

func inMilliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel OLD",
		Short: "Give a member that is being replaced, and is not yet released, its roles back",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		if err := c.Cancel(cmd.Context(), args[0]); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]string{"cancelled": args[0]}, "%s is getting its roles back. Keep it switched on.", args[0])
	})
}
