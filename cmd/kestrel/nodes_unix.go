//go:build unix

package main

import (
	"github.com/spf13/cobra"

	"example.com/kestrel/internal/tools/cli/noderun"
)

func nodeRunCommand() *cobra.Command { return noderun.Command() }
