//go:build unix

package main

import (
	"context"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
)

func (f *devFlags) restoreCommand() *cobra.Command {
	var r setup.Restoration
	var losses *lossFlags
	cmd := f.command("restore", "The last resort: begin a new era from whatever disks and archive a stopped cluster has left", 0,
		func(ctx context.Context, cmd *cobra.Command, cluster *dev.Cluster, _ []string) error {
			genesis, err := config.ReadGenesis(cluster.GenesisPath())
			if err != nil {
				return err
			}
			if err := losses.readEvidence(cmd, genesis.ID()); err != nil {
				return err
			}
			if !cmd.Flags().Changed("timeout") { // the default is for starting nodes, and an old archive alone is read for a minute
				ctx = cmd.Context()
			}
			restored, err := cluster.Restore(ctx, r)
			if err != nil {
				return err
			}
			return printRestored(cmd, restored, "Every node has it: run `kestrel dev up`.")
		})
	losses = addLossFlags(cmd, &r)
	return withKeys(cmd)
}
