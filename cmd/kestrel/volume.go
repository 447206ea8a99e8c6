package main

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/internal/volume"
)

// warnOfVolume follows the setting up of a node, which has refused already if it had to.
func warnOfVolume(cmd *cobra.Command, dir string) {
	f, err := config.Read(filepath.Join(dir, setup.ConfigFile))
	if err == nil {
		err = volume.Kernel.Doubt(f.EncryptedVolume, f.Folders(dir)...)
	}
	if err != nil {
		cli.Progress(cmd, "warning: %v", err)
	}
}

// describeVolumes names every member that is not released, under its answer.
func describeVolumes(s *admin.Status) string {
	byAnswer := map[string][]string{}
	for _, m := range s.Members {
		if m.Standing != "released" {
			answer := cmp.Or(m.Volume, "no answer")
			byAnswer[answer] = append(byAnswer[answer], m.Name)
		}
	}
	text := "\nVolumes, by each node's own word:"
	for _, answer := range slices.Sorted(maps.Keys(byAnswer)) {
		text += "\n  " + answer + ": " + strings.Join(byAnswer[answer], ", ")
	}
	return text
}
