package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result := map[string]any{"version": cli.Version(), "protocol": ledger.LatestProtocol, "go": runtime.Version()}
			return cli.Print(cmd, result, "kestrel %s", describeVersion())
		},
	}
}

func describeVersion() string {
	return fmt.Sprintf("%s, protocol version %d, built with %s", cli.Version(), ledger.LatestProtocol, runtime.Version())
}
