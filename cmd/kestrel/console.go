package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/console"
)

const anyLoopbackPort = "127.0.0.1:0"

func consoleCommand() *cobra.Command {
	var flags clientFlags
	var listen string
	var lookups bool
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Show the cluster in a browser on this machine, until interrupted",
		Long: `Show the cluster in a browser on this machine, until interrupted. The console is
read-only, and works with any profile. It shows no entry unless you give --lookups.
Whoever has the address that it prints can then look up any key that the profile may.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			profile, err := flags.profile()
			if err != nil {
				return err
			}
			c, err := console.Start(cmd.Context(), listen, profile, flags.options)
			if err != nil {
				return withExitCode(err)
			}
			if lookups {
				c.AllowLookups()
			}
			if err = cli.Print(cmd, map[string]string{"url": c.URL}, "The console is at %s", c.URL); err == nil {
				<-cmd.Context().Done()
			}
			return cmp.Or(err, c.Close())
		},
	}
	cmd.Flags().StringVar(&listen, "listen", anyLoopbackPort, "a loopback `ADDRESS` to serve on")
	// Gives the page a box for lookups. Off, since the address is then as good as the reader's key; turn it on at a screen that only you see.
	// See journal/bugs/scopes/bug-console-showed-payloads.md.
	cmd.Flags().BoolVar(&lookups, "lookups", false, "let whoever has the address look up keys, and see their entries")
	flags.add(cmd)
	return cmd
}
