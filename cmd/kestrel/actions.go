package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func actionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "actions",
		Short: "List what operators have asked for, and what the cluster has done by itself",
		Args:  cobra.NoArgs,
	}
	return withClient(cmd, func(c *client.Client, _ []string) error {
		actions, forgotten, err := c.Actions(cmd.Context())
		if partial, ok := errors.AsType[*admin.VouchesError](err); ok {
			cli.Progress(cmd, "warning: %v", partial)
			err = nil
		}
		if forgotten > 0 {
			cli.Progress(cmd, "%d earlier actions are only in the log's blocks.", forgotten)
		}
		for _, a := range actions {
			err = cmp.Or(err, cli.Print(cmd, a, "%s  %s", a.Time.Format(time.RFC3339), describeAction(a)))
		}
		return err
	})
}

func describeAction(a admin.Action) string {
	switch {
	case a.Operator == "":
		return fmt.Sprintf("(the cluster): %s; witnessed by %s", a.Command, strings.Join(a.Witnesses, ", "))
	case a.Refusal != "":
		return fmt.Sprintf("%s: %s; REFUSED: %s", a.Operator, a.Command, a.Refusal)
	default:
		return a.Operator + ": " + a.Command
	}
}
