package main

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// clientFlags are the flags that every client command takes.
type clientFlags struct {
	path    string
	options client.Options
	cmd     *cobra.Command // that has the flags, or nil
	warning sync.Once
}

func (f *clientFlags) add(cmd *cobra.Command) {
	f.cmd = cmd
	flags := cmd.Flags()
	flags.StringVar(&f.path, "profile", "", "the `FILE` with the trust root, credentials and addresses (default $KESTREL_PROFILE)")
	flags.StringVar(&f.options.Node, "node", "", "use the node with this `NAME`; another hospital's gains no trust by it")
	flags.DurationVar(&f.options.Timeout, "timeout", 10*time.Second, "give up after this long without progress; 0 is never")
}

// flagsOf returns the values of those client flags that a command has.
func flagsOf(cmd *cobra.Command) *clientFlags {
	f := new(clientFlags)
	f.path, _ = cmd.Flags().GetString("profile")
	f.options.Node, _ = cmd.Flags().GetString("node")
	f.options.Timeout, _ = cmd.Flags().GetDuration("timeout")
	return f
}

func (f *clientFlags) profile() (*client.Profile, error) {
	path := cmp.Or(f.path, os.Getenv("KESTREL_PROFILE"))
	switch {
	case path == "":
		return nil, cli.Usagef("name a profile with --profile or KESTREL_PROFILE")
	case f.options.Timeout < 0:
		return nil, cli.Usagef("--timeout must not be negative")
	}
	profile, err := client.LoadProfile(path)
	if errors.Is(err, enrol.ErrOutOfDate) { // the clock may yet be set, or the certificate renewed
		return nil, cli.Exit(cli.ExitLater, err)
	}
	if err == nil && f.cmd != nil {
		f.warning.Do(func() { warnOfExpiry(f.cmd, profile) })
	}
	return profile, cli.Exit(cli.ExitUsage, err)
}

// warnOfExpiry warns at once of a certificate that expires soon, and each day for as long as the command runs.
func warnOfExpiry(cmd *cobra.Command, profile *client.Profile) {
	warn := func(at time.Time) {
		cli.Progress(cmd, "warning: this profile's certificate expires on %s: renew it, as docs/operate/deployment.md says", at.Format(time.DateOnly))
	}
	if at, soon := profile.ExpiresSoon(); soon {
		warn(at)
	}
	go profile.WatchExpiry(cmd.Context(), warn)
}

// withClient makes cmd a client command: it adds their flags, connects before
// run, and gives run's error its exit code.
func withClient(cmd *cobra.Command, run func(c *client.Client, args []string) error) *cobra.Command {
	return withOptions(cmd, client.Options{}, run)
}

// withBridgeClient is withClient for a service whose own callers keep no evidence.
func withBridgeClient(cmd *cobra.Command, run func(c *client.Client, args []string) error) *cobra.Command {
	return asService(withOptions(cmd, client.Options{Covered: true}, run))
}

func withOptions(cmd *cobra.Command, options client.Options, run func(c *client.Client, args []string) error) *cobra.Command {
	flags := clientFlags{options: options}
	flags.add(cmd)
	evidence := cmd.Flags().String("evidence", "", "add the evidence for all that is verified to this bundle `FILE`, and require the log that it shows")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		profile, err := flags.profile()
		if err != nil {
			return err
		}
		if *evidence != "" {
			bundle, failed := openBundle(*evidence)
			if failed != nil {
				return failed
			}
			defer func() { err = cmp.Or(err, closeSaved(bundle)) }()
			flags.options.Evidence = bundle
			if info, err := bundle.Stat(); err == nil && info.Mode().IsRegular() {
				flags.options.Seen = io.NewSectionReader(bundle, 0, info.Size())
			}
		}
		flags.options.OnLineage = reportLineage(cmd)
		if cli.IsService(cmd) {
			flags.options.Logger = watchKept(cmd, profile)
		}
		c, err := client.Dial(cmd.Context(), profile, flags.options)
		if err != nil {
			return withExitCode(err)
		}
		err = run(c, args)
		if closing := c.Close(); err == nil || errors.Is(closing, client.ErrForked) && !errors.Is(err, client.ErrForked) {
			err = errors.Join(closing, err)
		}
		if lost := c.Overridden(); lost != nil && !errors.Is(err, client.ErrNewEra) {
			cli.Progress(cmd, "warning: %v", lost)
		}
		if commits, file := c.Unconfirmed(); commits > 0 && file != "" && !errors.Is(err, client.ErrForked) {
			cli.Progress(cmd, "two hospitals have not yet confirmed what this command verified; the evidence is kept in %s", file)
		}
		return withExitCode(err)
	}
	return cmd
}

// reportLineage says, once a second, how a long copy of the lineage is getting on.
func reportLineage(cmd *cobra.Command) func(ledger.Round, int) {
	last := time.Now()
	return func(reached ledger.Round, bytes int) {
		if time.Since(last) >= time.Second {
			last = time.Now()
			cli.Progress(cmd, "Verifying the log's lineage, which is done only once: %.1f MB so far, up to round %v. An anchor would spare new clients this.",
				float64(bytes)/1e6, reached)
		}
	}
}

func withExitCode(err error) error {
	switch {
	case errors.Is(err, client.ErrForked):
		return cli.Exit(cli.ExitFork, err)
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrConflict), errors.Is(err, client.ErrUnlinked):
		return cli.Exit(cli.ExitUsage, err)
	case errors.Is(err, client.ErrConditionFailed):
		return cli.Exit(cli.ExitCondition, err)
	case client.Retryable(err):
		return cli.Exit(cli.ExitLater, err)
	}
	return err
}
