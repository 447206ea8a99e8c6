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
	var every time.Duration
	cmd := &cobra.Command{
		Use:   "anchor --dir DIR",
		Short: "Sign the present charter, so that receipts, clients and newcomers need none before it",
		Long: `Verify every charter since the last anchor, add them to the published lineage,
and sign the present one. Run it each day, from a timer or with --every.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			once := func() error { return anchor(cmd, *dir, options, addresses) }
			switch {
			case every < 0:
				return cli.Usagef("--every must not be negative")
			case every == 0:
				return once()
			}
			return keepAnchoring(cmd, every, once)
		},
	}
	cmd.Flags().DurationVar(&options.Timeout, "timeout", 10*time.Second, "give up after this long without progress; 0 is never")
	cmd.Flags().StringSliceVar(&addresses, "addresses", nil, "client addresses of running nodes, needed if all have moved since the last anchor")
	cmd.Flags().DurationVar(&every, "every", 0, "keep running, and anchor again after each such period; 0 is once")
	return cmd
}

// anchor opens the registrar's folder afresh, since a new era may have changed its root key.
func anchor(cmd *cobra.Command, dir string, options client.Options, addresses []string) error {
	c, err := setup.Open(dir)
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
}

// anchorRetry is the longest wait after a cluster that was out of reach.
const anchorRetry = 10 * time.Minute

// keepAnchoring outlasts a cluster that is away. Any other failure, such as a fork, needs a person, and ends it.
func keepAnchoring(cmd *cobra.Command, every time.Duration, once func() error) error {
	for ctx := cmd.Context(); ; {
		wait := every
		switch err := once(); {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, client.ErrUnavailable):
			wait = min(every, anchorRetry)
			cli.Progress(cmd, "No anchor this time: %v. Trying again in %v.", err, wait)
		case err != nil:
			return err
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return nil
		}
	}
}
