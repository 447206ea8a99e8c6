package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/cluster/peer"
	"example.com/kestrel/internal/tools/cli"
)

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			result := map[string]any{"version": version(), "wire_version": peer.WireVersion, "go": runtime.Version()}
			return cli.Print(cmd, result, "kestrel %s", describeVersion())
		},
	}
}

func version() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		return build.Main.Version
	}
	return "(unknown)"
}

func describeVersion() string {
	return fmt.Sprintf("%s, wire version %d, built with %s", version(), peer.WireVersion, runtime.Version())
}
