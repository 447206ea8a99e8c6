package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func actionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "actions",
		Short: "List what operators have done, as the log records it",
		Args:  cobra.NoArgs,
	}
	return withClient(cmd, func(c *client.Client, _ []string) error {
		actions, forgotten, err := c.Actions(cmd.Context())
		if forgotten > 0 {
			cli.Progress(cmd, "%d earlier actions are only in the log's blocks.", forgotten)
		}
		for _, a := range actions {
			err = cmp.Or(err, cli.Print(cmd, a, "%s  %s: %s", a.Time.Format(time.RFC3339), cmp.Or(a.Operator, "(self-healing)"), a.Command))
		}
		return err
	})
}
