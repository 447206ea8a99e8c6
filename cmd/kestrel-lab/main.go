// Kestrel-lab puts throwaway clusters of real processes through their paces.
// Each command exits 0 only if every promise held, and ends with one line of JSON.
package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/attack"
	"example.com/kestrel/internal/lab/bucket"
	"example.com/kestrel/internal/lab/forks"
	"example.com/kestrel/internal/lab/links"
	"example.com/kestrel/internal/tools/cli"
)

func main() {
	divert()
	os.Exit(cli.Main(rootCommand()))
}

// divert does not return if this process is one of the lab's nodes or servers, which are copies of this program.
func divert() {
	links.Divert()
	bucket.Divert()
	forks.Divert()
	attack.Divert()
}

func rootCommand() *cobra.Command {
	return cli.Root("kestrel-lab", "Test Kestrel's promises on throwaway clusters of real processes",
		swapCommand(),
		ageCommand(),
		newClientCommand(),
		scaleCommand(),
		rehearseCommand(),
		plotCommand(),
		chartCommand(),
		chaosCommand(),
		forkCommand(),
		abuseCommand(),
		mutateCommand(),
		checkCommand(),
	)
}

// conclude writes a command's last line, which is JSON with or without --json, and returns its verdict.
func conclude(cmd *cobra.Command, result any, verdict error) error {
	return errors.Join(verdict, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
}
