package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

// untilRead is how long a revoked node's disk must be kept.
const untilRead = "until `kestrel archive read` has passed: a revoked node reads nothing back, so it may have the last sound copy of old entries."

// printReleased says who is still copying history, and which machines and disks are free.
func printReleased(cmd *cobra.Command, c *client.Client, done admin.Progress, old []string) error {
	result := struct {
		Switched  float64  `json:"switched_ms"`
		Released  float64  `json:"released_ms"`
		Nodes     []string `json:"released"`
		KeepDisks []string `json:"keep_disks"` // null if no status came
	}{Switched: inMilliseconds(done.Switched), Released: inMilliseconds(done.Released), Nodes: old}
	said := fmt.Sprintf("Switched after %.1f ms, released after %.1f ms. You may switch off %s.", result.Switched, result.Released, strings.Join(old, ", "))

	ctx, cancel := context.WithTimeout(cmd.Context(), time.Second) // the status must not hold up the result
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return cli.Print(cmd, result, "%s\nIf a leaver was revoked, keep its disk %s", said, untilRead)
	}
	for _, problem := range status.Problems {
		if strings.Contains(problem, "is copying history") {
			cli.Progress(cmd, "%s. Wait for a healthy status before the next change.", problem)
		}
	}
	result.KeepDisks = unreadDisks(status, old)
	if len(result.KeepDisks) > 0 {
		said += fmt.Sprintf("\nKeep the disk of %s %s", strings.Join(result.KeepDisks, ", "), untilRead)
	}
	return cli.Print(cmd, result, "%s", said)
}

// unreadDisks returns those of some leavers that are barred, unless most acceptors are known to hold every entry.
func unreadDisks(s *admin.Status, leavers []string) []string {
	names := []string{}
	if a := s.Archive; a == nil && s.Node == s.Leader || a != nil && a.OnlyCopyBelow != nil && *a.OnlyCopyBelow == 0 {
		return names
	}
	for _, m := range s.Members {
		if m.Barred && slices.Contains(leavers, m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}
