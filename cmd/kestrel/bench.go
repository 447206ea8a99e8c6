package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	nodeconfig "example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
)

func benchCommand() *cobra.Command {
	config := bench.Defaults()
	var flags clientFlags
	var history string
	var testLog bool
	cmd := &cobra.Command{
		Use:   "bench --rate N --duration 30s",
		Short: "Offer a cluster synthetic hospital traffic, measure the waits, and check every answer",
		Long: "Offer a cluster synthetic hospital traffic, measure the waits, and check every answer.\n" +
			"The entries stay in the log for good, so any log but a `kestrel dev` cluster's needs --test-log.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			config.Node = flags.options.Node
			config.Drain = flags.options.Timeout
			if err := config.Check(); err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			profile, err := flags.profile()
			if err != nil {
				return err
			}
			if name := profile.Root.Subject.CommonName; !testLog && name != nodeconfig.DevConsortium {
				return cli.Usagef("the log of %q may hold real orders, and made-up ones would stay in it for good; nothing was sent. If it is only for tests, add --test-log", name)
			}
			config.Profile = func(string) (*client.Profile, error) { return profile, nil }
			if history != "" {
				file, createErr := os.Create(history)
				if createErr != nil {
					return cli.Exit(cli.ExitUsage, createErr)
				}
				defer func() { err = errors.Join(err, file.Close()) }()
				config.History = file
			}
			return runBench(cmd, config)
		},
	}
	flags.add(cmd)
	cmd.Flag("timeout").Usage = "how long to wait for the cluster before the load, and for the last answers after it"
	config.AddFlags(cmd.Flags())
	cmd.Flags().StringVar(&history, "history", "", "record in `FILE` all that was sent and got back")
	cmd.Flags().BoolVar(&testLog, "test-log", false, "confirm that the log is only for tests, so that made-up orders may stay in it")
	return cmd
}

func runBench(cmd *cobra.Command, config bench.Config) error {
	config.OnSecond = func(second bench.Second) { cli.Progress(cmd, "%v", second) }
	load, err := bench.Start(cmd.Context(), config)
	if err != nil {
		return withExitCode(err)
	}
	cli.Progress(cmd, bench.SecondsHeading)
	result := load.Wait()
	verdict := result.Err()
	if errors.Is(verdict, client.ErrForked) {
		verdict = cli.Exit(cli.ExitFork, verdict)
	}
	return errors.Join(verdict, cli.Print(cmd, result, "%v", result))
}
