package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/cluster/forkdetector"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/tools/recovery"
	"example.com/kestrel/internal/tools/setup"
	"example.com/kestrel/ledger"
)

func signRecoveryCommand(dir *string) *cobra.Command {
	var keep, proof string
	var nodes []string
	cmd := &cobra.Command{
		Use:   "recover --dir DIR --keep DATA --nodes NAME,...",
		Short: "After a fork, sign that the log goes on from one branch",
		Long: `Sign that the log goes on from the last block in one node's data folder, with
the named nodes as its acceptors and matchmakers, and without the convicted keys.
Stop every node first. See "A fork" in docs/runbook.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.Open(*dir)
			if err != nil {
				return setupError(err)
			}
			verdict, err := readVerdict(cmp.Or(proof, filepath.Join(keep, forkdetector.Folder, forkdetector.ProofFile)))
			if err != nil {
				return err
			}
			plan, path, err := c.Recover(keep, nodes, verdict)
			if err != nil {
				return setupError(err)
			}
			base, named := plan.Base(), audit.Findings(verdict)
			return cli.Print(cmd, map[string]any{"recovery": path, "next_position": base.End(), "height": base.Height, "named": named},
				"The log is to go on from position %d, after block %d, on this proof:%s\n"+
					"Wrote %s, which holds patient data. Run `kestrel node recover` with it on every honest node.",
				base.End(), base.Height, describeFindings(named), path)
		},
	}
	cmd.Flags().StringVar(&keep, "keep", "", "the `DATA` folder, or a copy, of a stopped node on the branch to keep")
	cmd.Flags().StringSliceVar(&nodes, "nodes", nil, "the next acceptors and matchmakers")
	cmd.Flags().StringVar(&proof, "proof", "", "the proof `FILE` (default: the one that the kept node saved)")
	cli.Require(cmd, "keep", "nodes")
	return cmd
}

func applyRecoveryCommand() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "recover --config FILE RECOVERY",
		Short: "After a fork, bring a stopped node to the branch that the consortium chose",
		Long: `Bring a stopped node's data folder to the branch that the consortium chose.
Nothing is deleted: what is not shown to be on that branch is set aside, as
evidence and for ` + "`kestrel orphans`" + `. It is safe to repeat.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := config.Load(path)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			var plan recovery.Plan
			data, err := os.ReadFile(args[0])
			if err = cmp.Or(err, ledger.Unmarshal(data, &plan)); err != nil {
				return cli.Usagef("%s is no recovery: %v", args[0], err)
			}
			outcome, err := plan.Apply(c.Genesis, c.Credentials.Key, c.DataDir)
			if err != nil {
				return err
			}
			return cli.Print(cmd, outcome, "%s", describeRecovered(c.Name, &plan, outcome))
		},
	}
	cmd.Flags().StringVar(&path, "config", "", "the node's configuration file")
	cli.Require(cmd, "config")
	return cmd
}

func describeRecovered(name string, plan *recovery.Plan, outcome recovery.Outcome) string {
	if outcome.Already {
		return name + " has been recovered already. Nothing was changed."
	}
	text := fmt.Sprintf("%s now stands at position %d of the kept branch, and may be started.", name, plan.Base().End())
	if !outcome.Seated {
		text += " It has no vote in the first election."
	}
	if outcome.SetAside != "" {
		text += fmt.Sprintf("\nIts old data is in %s. Keep it, and give it to `kestrel orphans`.", outcome.SetAside)
	}
	return text
}
