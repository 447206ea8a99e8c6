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
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Show the cluster in a browser on this machine, until interrupted",
		Long: `Show the cluster in a browser on this machine, until interrupted. The console is
read-only, and works with any profile. With the right to read, it can look up a key.
Whoever has the address that it prints can do the same, so give a shared screen
a profile with only the monitor right.`,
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
			if err = cli.Print(cmd, map[string]string{"url": c.URL}, "The console is at %s", c.URL); err == nil {
				<-cmd.Context().Done()
			}
			return cmp.Or(err, c.Close())
		},
	}
	cmd.Flags().StringVar(&listen, "listen", anyLoopbackPort, "a loopback `ADDRESS` to serve on")
	flags.add(cmd)
	return cmd
}
