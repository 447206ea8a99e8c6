//go:build !unix

package main

import (
	"github.com/spf13/cobra"

	"example.com/kestrel/internal/tools/cli"
)

func demoCommand() *cobra.Command    { return needsUnix("demo") }
func devCommand() *cobra.Command     { return needsUnix("dev") }
func nodeRunCommand() *cobra.Command { return needsUnix("run") }

// needsUnix stands in for a command that runs nodes, which lock and sync folders as only Unix can.
func needsUnix(name string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: "Needs Linux or macOS", DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error {
			return cli.Usagef("nodes do not run on this system: use Linux or macOS. The client commands work here")
		},
	}
}
