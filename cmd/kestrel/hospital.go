package main

import (
	"context"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

// recentEntries is how far back checkHospital looks for an entry of a hospital that has no node.
const recentEntries = 10_000

// addNodelessFlag adds the flag with which a command skips checkHospital. A hospital whose clients sign for themselves
// needs no node, and the log keeps no list of such hospitals.
func addNodelessFlag(cmd *cobra.Command, nodeless *bool) {
	cmd.Flags().BoolVar(nodeless, "hospital-has-no-node", false, "take --hospital as spelled, though no member of the log belongs to it")
}

// checkHospital refuses a --hospital that the log does not know, since a mistyped filter would pass over every entry in silence.
// An empty name is no filter.
func checkHospital(ctx context.Context, c *client.Client, name string) error {
	if name == "" || name == c.Hospital() {
		return nil
	}
	status, err := c.Status(ctx)
	if err != nil {
		return err
	}
	known := []string{c.Hospital()}
	for _, member := range status.Members {
		known = append(known, member.Hospital)
	}
	if slices.Contains(known, name) {
		return nil
	}
	for _, err := range c.Read(ctx, client.Query{Last: recentEntries, Fresh: true, Origin: name, Limit: 1}) {
		if err == nil {
			return nil
		}
	}
	slices.Sort(known)
	return cli.Usagef("--hospital %q has no node in this log, and no recent entry. Give one of: %s. If it writes with no node of its own, add --hospital-has-no-node",
		name, strings.Join(slices.Compact(known), ", "))
}
