// Kestrel runs, sets up and uses a replicated, accountable order log.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/tools/cli"
)

func main() { os.Exit(cli.Main(rootCommand())) }

func rootCommand() *cobra.Command {
	root := cli.Root("kestrel", "A replicated order log that keeps going while its members are replaced",
		// Trying it out.
		demoCommand(), devCommand(), benchCommand(),
		// Setting up.
		consortiumCommand(), joinCommand(),
		cli.Group("share", "Keep a share of a key", checkShareCommand()),
		cli.Group("node", "Set up and run a node", nodeInitCommand(), nodeRunCommand(), drainCommand(), undrainCommand(), drawSeatCommand(), applyRecoveryCommand()),
		cli.Group("profile", "Set up a client", profileInitCommand()),
		// Using the log.
		appendCommand(), readCommand(), lookupCommand(), chartCommand(), linkCommand(), consumeCommand(),
		cli.Group("bridge", "Connect systems that speak other protocols", mllpCommand(), fhirCommand()),
		// Operating.
		statusCommand(), targetsCommand(), consoleCommand(), memberCommand(), upgradeCommand(), vouchCommand(), revokeCommand(), shutOutCommand(), actionsCommand(),
		scopeCommand(), outlinesCommand(), limitsCommand(), hospitalCommand(), accessCommand(),
		// Checking and blaming.
		verifyCommand(), withKeys(auditCommand()), archiveCommand(), withKeys(orphansCommand()),
		cli.Group("evidence", "Keep evidence for an auditor", exportCommand(), reportCommand()),
		versionCommand(),
	)
	root.PersistentPreRunE = refuseEmptyFlags
	refuseSecondNames(root)
	root.Version = describeVersion()
	root.SetVersionTemplate("kestrel {{.Version}}\n")
	return root
}
