package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func anchorCommand(dir *string) *cobra.Command {
	var options client.Options
	var addresses []string
	cmd := &cobra.Command{
		Use:   "anchor --dir DIR",
		Short: "Sign the present charter, so that receipts, clients and newcomers need none before it",
		Long: `Verify every charter since the last anchor, add them to the published lineage,
and sign the present one. Run it about once a week, or every hundred charters.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.Open(*dir)
			if err != nil {
				return setupError(err)
			}
			options.OnLineage = reportLineage(cmd)
			anchored, added, err := c.Anchor(cmd.Context(), options, addresses...)
			if errors.Is(err, client.ErrUnavailable) && len(addresses) == 0 {
				err = fmt.Errorf("%w; if the nodes have moved, give one's client address with --addresses", err)
			}
			if err != nil {
				return withExitCode(setupError(err))
			}
			return cli.Print(cmd, map[string]any{"round": anchored.Round.String(), "charter": anchored.Hash(), "verified": added, "lineage": c.LineagePath()},
				"Anchored round %v, after verifying %d more charters. Publish %s: an audit across anchors needs it.", anchored.Round, added, c.LineagePath())
		},
	}
	cmd.Flags().DurationVar(&options.Timeout, "timeout", 10*time.Second, "give up after this long without progress; 0 is never")
	cmd.Flags().StringSliceVar(&addresses, "addresses", nil, "client addresses of running nodes, needed if all have moved since the last anchor")
	return cmd
}
