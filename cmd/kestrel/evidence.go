package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func exportCommand() *cobra.Command {
	var genesisPath, out string
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "export --out FILE [SOURCE...]",
		Short: "Write a node's evidence to a bundle, which holds no patient data",
		Long: "Add evidence to a bundle, which holds no patient data and can be handed to an auditor.\n" +
			"With no SOURCE, it comes from the node named by --node, or from any.\n\n" + sourcesHelp,
		Example: "  kestrel evidence export --node n3 --out n3.evidence\n" +
			"  kestrel evidence export --genesis genesis.json --out n3.evidence /var/lib/kestrel",
		RunE: func(cmd *cobra.Command, args []string) error {
			genesis, err := genesisOf(genesisPath, &flags)
			if err != nil {
				return err
			}
			if len(args) == 0 {
				args = []string{"node:" + flags.options.Node}
			}
			return export(&sources{cmd: cmd, flags: &flags, log: genesis.ID()}, args, out)
		},
	}
	cmd.Flags().StringVar(&genesisPath, "genesis", "", "the log's genesis `FILE` (default: the profile's)")
	cmd.Flags().StringVar(&out, "out", "", "the bundle `FILE`, which is added to if it exists")
	flags.add(cmd)
	cli.Require(cmd, "out")
	return cmd
}

func genesisOf(path string, flags *clientFlags) (*ledger.Genesis, error) {
	if path != "" {
		genesis, err := config.ReadGenesis(path)
		return genesis, cli.Exit(cli.ExitUsage, err)
	}
	profile, err := flags.profile()
	if err != nil {
		return nil, err
	}
	return profile.Genesis, nil
}

func export(from *sources, names []string, path string) error {
	file, err := openBundle(path)
	if err != nil {
		return err
	}
	from.skip, _ = file.Stat()
	out := bufio.NewWriter(file)
	blocks := 0
	from.each = func(r audit.Record) {
		if r.Commit != nil {
			blocks += len(r.Commit.Proposals)
		}
		_, _ = out.Write(audit.AppendRecord(nil, r)) // Flush reports the error
	}
	from.read(names)
	if from.damaged != nil {
		_, _ = out.WriteString(damageMark) // Flush reports the error
	}
	if err := cmp.Or(out.Flush(), closeSaved(file), from.failed); err != nil {
		return err
	} else if from.damaged != nil {
		return fmt.Errorf("%w. All else is in %s, with a mark of the damage", from.damaged, path)
	}
	return cli.Print(from.cmd, map[string]any{"blocks": blocks}, "Added the evidence of %d blocks to %s.", blocks, path)
}

// damageMark is no record, so a bundle that has it is as damaged to an audit as its source was.
const damageMark = "\nA source of this bundle had damaged bytes.\n"

// openBundle opens a bundle for appending. It refuses any other file, so that a mistyped name spoils no key and no evidence.
func openBundle(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644) //nolint:gosec // it holds no patient data
	if err == nil && hasContent(path) && !isBundle(path, bufio.NewReader(file)) {
		err = errors.Join(fmt.Errorf("--out would add to %s, which is no evidence bundle: choose another name", path), file.Close())
	}
	return file, cli.Exit(cli.ExitUsage, err)
}

// hasContent reports whether a path names a regular file that is not empty.
func hasContent(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular() && info.Size() > 0
}
