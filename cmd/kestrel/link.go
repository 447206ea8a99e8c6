package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func linkCommand() *cobra.Command {
	var request client.LinkRequest
	cmd := &cobra.Command{
		Use:   "link OLD SURVIVOR --user NAME --reason TEXT",
		Short: "Say that two keys are one patient's",
		Long: `Join two keys in one chart. A lookup of either then gives the entries of both, a condition
on either is judged against both, and the hospitals of each are given the new entries of both.
No entry moves, so kestrel link undo takes the link back exactly.

Operators must have allowed this profile's system to link, and its hospital must have written
on one of the keys. Repeating the command is safe. Write -- before a key that is a command's name.`,
		Example: "  kestrel link mrn-1041 mrn-2207 --user clerk-7 --reason 'same person'",
	}
	cmd.Flags().BoolVar(&request.Again, "again", false, "link keys whose link has been undone")
	cmd.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return err }) // the first word may be a key, and no mistyped command
	cmd.AddCommand(linkUndoCommand(), linkAllowCommand(), linkBarCommand(), linkSystemsCommand())
	return changingChart(cmd, &request, (*client.Client).Link,
		"Linked %q and %q at position %d. The two charts may conflict: have the joined one reviewed.", "%q and %q are linked already, since position %d.")
}

func linkUndoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undo OLD SURVIVOR --user NAME --reason TEXT",
		Short: "Undo the link between two keys",
		Long: `Undo the link between two keys, given in either order. Each then has exactly the entries that
were written on it. Any system that may link may undo any link.

kestrel access says which hospitals were given a key's entries while the link stood.`,
		Example: "  kestrel link undo mrn-1041 mrn-2207 --user clerk-9 --reason twins",
	}
	return changingChart(cmd, new(client.LinkRequest), (*client.Client).Unlink,
		"Parted %q and %q at position %d. Orders made while they were linked may be on the wrong key: have both charts reviewed.",
		"%q and %q are parted already, since position %d.")
}

type chartChange func(*client.Client, context.Context, client.LinkRequest) (*client.LinkResult, error)

func changingChart(cmd *cobra.Command, request *client.LinkRequest, change chartChange, done, already string) *cobra.Command {
	cmd.Args = cobra.ExactArgs(2)
	cmd.Flags().StringVar(&request.User, "user", "", "the `NAME` of the person who decided")
	cmd.Flags().StringVar(&request.Reason, "reason", "", "why, as `TEXT`; both keys' hospitals are given it, so leave out demographics")
	cli.Require(cmd, "user", "reason")
	return withClient(cmd, func(c *client.Client, args []string) error {
		request.Old, request.Survivor = args[0], args[1]
		result, err := change(c, cmd.Context(), *request)
		switch {
		case errors.Is(err, client.ErrLinkUndone):
			return fmt.Errorf("%w. If they are one patient after all, add --again", err)
		case errors.Is(err, client.ErrOutcomeUnknown):
			return fmt.Errorf("%w. Repeat the command, which is safe", err)
		case err != nil:
			return err
		case result.Already:
			done = already
		}
		return cli.Print(cmd, result, done, request.Old, request.Survivor, result.Position)
	})
}
