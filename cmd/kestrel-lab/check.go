package main

import (
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/tools/cli"
)

// readBackTimeout is how long reading a log back may go without progress.
const readBackTimeout = time.Minute

func checkCommand() *cobra.Command {
	var profile string
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Judge the histories that `kestrel bench --history` recorded of one log",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var record check.Record
			for _, path := range paths {
				if err := addHistory(&record, path); err != nil {
					return cli.Exit(cli.ExitUsage, err)
				}
			}
			if profile != "" {
				if err := readBack(cmd.Context(), &record, profile); err != nil {
					return err
				}
			}
			report := record.Judge()
			return conclude(cmd, report, report.Err())
		},
	}
	cmd.Flags().StringVar(&profile, "read-back", "", "also read the log again with this `profile`, to show that it still holds what the histories saw")
	return cmd
}

func addHistory(record *check.Record, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return record.Add(path, file)
}

func readBack(ctx context.Context, record *check.Record, path string) error {
	profile, err := client.LoadProfile(path)
	if err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	c, err := client.Dial(ctx, profile, client.Options{Timeout: readBackTimeout})
	if err != nil {
		return err
	}
	defer c.Close()
	return record.ReadBack(ctx, c, profile.Genesis.ID())
}
