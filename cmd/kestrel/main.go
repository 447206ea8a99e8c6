// Kestrel runs, sets up and uses a replicated, accountable order log.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/kestrel/internal/tools/cli"
)

func main() { os.Exit(cli.Main(rootCommand())) }

func rootCommand() *cobra.Command {
	root := cli.Root("kestrel", "A replicated order log that keeps going while its members are replaced",
		// Trying it out.
		demoCommand(), devCommand(), benchCommand(),
		// Setting up.
		consortiumCommand(), joinCommand(),
		cli.Group("node", "Set up and run a node", nodeInitCommand(), nodeRunCommand(), drawSeatCommand(), applyRecoveryCommand()),
		cli.Group("profile", "Set up a client", profileInitCommand()),
		// Using the log.
		appendCommand(), readCommand(), lookupCommand(),
		cli.Group("bridge", "Connect systems that speak other protocols", mllpCommand()),
		// Operating.
		statusCommand(), consoleCommand(), memberCommand(), upgradeCommand(), vouchCommand(), revokeCommand(), shutOutCommand(), actionsCommand(),
		// Checking and blaming.
		verifyCommand(), auditCommand(), archiveCommand(), orphansCommand(),
		cli.Group("evidence", "Keep evidence for an auditor", exportCommand(), reportCommand()),
		versionCommand(),
	)
	root.PersistentPreRunE = refuseEmptyFlags
	root.Version = describeVersion()
	root.SetVersionTemplate("kestrel {{.Version}}\n")
	return root
}

// refuseEmptyFlags keeps a script's unset variable from passing for a flag that was left out, which may mean "every patient", or "no archive".
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok && len(list.GetSlice()) == 0 || f.Value.String() == "" {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name)
		}
	})
	return err
}
