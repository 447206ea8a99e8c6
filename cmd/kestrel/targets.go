package main

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	waiting "example.com/kestrel/internal/await"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
)

// A targetGroup is one item of a file for Prometheus's file_sd_configs.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func targetsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "targets [--out FILE [--every 30s]]",
		Short: "List the members for Prometheus to scrape",
		Long: `List the members' client addresses, in JSON for Prometheus's file_sd_configs.
A member that is down is listed. One that is released or barred is not.
If no quorum answers, it leaves FILE as it is, and exits with 75 or, with --every, tries again.`,
		Args: cobra.NoArgs,
	}
	out := cmd.Flags().String("out", "", "replace this `FILE`, in one step (default: standard output)")
	every := cmd.Flags().Duration("every", 0, "write the file again this often, until interrupted")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if cmd.Flags().Changed("every") && (*every <= 0 || *out == "") {
			return cli.Usagef("--every must be above 0, and needs --out")
		}
		if *every > 0 {
			cli.Service(cmd)
		}
		return checkTargetsPath(*out)
	}
	return withClient(cmd, func(c *client.Client, _ []string) error {
		if *every == 0 {
			return writeTargets(cmd, c, *out)
		}
		for ctx := cmd.Context(); ctx.Err() == nil; waiting.Sleep(ctx, *every) {
			switch err := writeTargets(cmd, c, *out); {
			case err == nil, ctx.Err() != nil:
			case client.Retryable(err):
				cli.Progress(cmd, "warning: %s is left as it is: %v", *out, err)
			default:
				return err
			}
		}
		return nil
	})
}

// checkTargetsPath keeps a slip from writing the targets over a key, or any other kind of file.
func checkTargetsPath(path string) error {
	if !hasContent(path) {
		return nil
	}
	text, err := textfile.Read(path)
	if err != nil {
		return cli.Exit(cli.ExitUsage, err)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if decoder.Decode(new([]targetGroup)) != nil {
		return cli.Usagef("--out would overwrite %s, which is no list of targets: choose another name", path)
	}
	return nil
}

func writeTargets(cmd *cobra.Command, c *client.Client, path string) error {
	status, err := c.Status(cmd.Context())
	switch {
	case err != nil:
		return err
	case status.Fork:
		return client.ErrForked
	case !status.Fresh: // a node that is behind may not know every member
		return fmt.Errorf("%w: no quorum answered in time", client.ErrUnavailable)
	}
	text, err := json.Marshal(targetsOf(status))
	if err != nil {
		return err
	}
	text = append(text, '\n')
	if path != "" {
		return setup.WriteFile(path, text)
	}
	_, err = cmd.OutOrStdout().Write(text)
	return err
}

// targetsOf names its labels apart from those of the metrics, which Prometheus would otherwise rename.
func targetsOf(status *admin.Status) []targetGroup {
	groups := []targetGroup{}
	for _, m := range status.Members {
		if m.Standing != "released" && !m.Barred {
			labels := map[string]string{"member": m.Name, "member_hospital": m.Hospital}
			groups = append(groups, targetGroup{[]string{m.Address}, labels})
		}
	}
	return groups
}
