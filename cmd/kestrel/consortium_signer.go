package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// signerFlag keeps a root key out of every file. Off, since it needs a token; turn it on wherever there is one. See journal/design/external-signer.md.
func signerFlag(cmd *cobra.Command, command *string, usage string) {
	cmd.Flags().StringVar(command, "signer", "", usage)
}

func exportRootCommand(dir *string) *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "export-root --dir DIR --out FOLDER",
		Short: "Write the two root keys, for import into a token",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.Open(*dir)
			if err != nil {
				return setupError(err)
			}
			paths, err := c.ExportRoot(out)
			if err != nil {
				return setupError(err)
			}
			return cli.Print(cmd, map[string]any{"files": paths},
				"Wrote %s and %s. Import both, run `kestrel consortium use-signer`, and destroy them.", paths[0], paths[1])
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `FOLDER` for the keys, best one in memory")
	cli.Require(cmd, "out")
	return cmd
}

func useSignerCommand(dir *string) *cobra.Command {
	var command string
	cmd := &cobra.Command{
		Use:   "use-signer --dir DIR --signer COMMAND",
		Short: "Sign through an external signer that has this consortium's root keys",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.OpenToRecover(*dir)
			if err == nil {
				err = c.UseSigner(command)
			}
			if err != nil {
				return setupError(err)
			}
			path := filepath.Join(*dir, setup.SignerFile)
			return cli.Print(cmd, map[string]any{"signer": path},
				"The signer has both root keys, and %s names it. Destroy root-key.pem and its backups: it is no longer read, and it can still enrol anyone.", path)
		},
	}
	signerFlag(cmd, &command, "the `COMMAND` that has the root keys")
	cli.Require(cmd, "signer")
	return cmd
}
