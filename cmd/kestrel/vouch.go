package main

import (
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch NODE...",
		Short: "Swear that nodes' disks are not old ones, so that the log can go on without the rest",
		Long: `After most acceptors have restarted, the log waits for all of them, because those
that are back might have been started from backups. If no more can be started, an
operator may vouch for the disks of those that have restarted. Name them all in
one command: ` + "`kestrel status`" + ` gives it, and warns if another node holds more.

Do so only if you know that none has been restored or rolled back. If one
has, acknowledged appends can be lost. Your signature stays in the lineage, and
you, not the node, answer for it.`,
		Args: cobra.MinimumNArgs(1),
	}
	return withOperator(cmd, func(c *client.Client, args []string) error {
		vouched, err := c.Vouch(cmd.Context(), args...)
		if err != nil {
			return err
		}
		result := map[string]any{"nodes": args, "vouched": vouched}
		names := strings.Join(args, ", ")
		if !vouched {
			return cli.Print(cmd, result, "The log is going on, and needed no vouch for %s.", names)
		}
		return cli.Print(cmd, result, "Vouched for %s. The log is going on.", names)
	})
}
