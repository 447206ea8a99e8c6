package main

import (
	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch NODE",
		Short: "Swear that a node's disk is not an old one, so that a bare majority can go on",
		Long: `After most acceptors have restarted, the log waits for one more than a majority
of them, because any one might have been started from a backup. If no more can be
started, an operator may vouch for one node's disk instead.

Do so only if you know that the disk has not been restored or rolled back. If it
has, acknowledged appends can be lost. Your signature stays in the lineage, and
you, not the node, answer for it.`,
		Args: cobra.ExactArgs(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		vouched, err := c.Vouch(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		result := map[string]any{"node": args[0], "vouched": vouched}
		if !vouched {
			return cli.Print(cmd, result, "The log is going on, and needed no vouch for %s.", args[0])
		}
		return cli.Print(cmd, result, "Vouched for the disk of %s. The log is going on.", args[0])
	})
}
