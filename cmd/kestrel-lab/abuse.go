package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/lab/abuse"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/cli"
)

func abuseCommand() *cobra.Command {
	var name string
	var list, withoutFix, defaultLimits bool
	var rate float64
	cmd := &cobra.Command{
		Use:   "abuse --attack NAME",
		Short: "Set one corrupt key against honest nodes and writers, and see whether any harm lasts",
		Long:  "Set one corrupt key against honest nodes and writers, and see whether any harm lasts. The attacks are:\n",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if list {
				for _, a := range abuse.All() {
					err = errors.Join(err, cli.Print(cmd, map[string]any{"name": a.Name, "story": a.Story}, "%s", a.Name))
				}
				return err
			}
			a, err := abuse.Named(name)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			if rate > 0 {
				a.Rate = rate
			}
			if defaultLimits {
				a.Cluster.Configure = nil
			}
			var result *abuse.Result
			if withoutFix {
				result, err = runWithoutFix(cmd, a)
			} else {
				cli.Progress(cmd, "%s: %s", a.Name, a.Story)
				result, err = a.Run(cmd.Context(), func(line string) { cli.Progress(cmd, "%s", line) })
			}
			if result == nil {
				return err
			}
			return conclude(cmd, result, errors.Join(err, result.Err()))
		},
	}
	for _, a := range abuse.All() {
		cmd.Long += fmt.Sprintf("\n  %-16s %s", a.Name, a.Story)
	}
	cmd.Flags().StringVar(&name, "attack", "", "the `NAME` of the attack")
	cmd.Flags().BoolVar(&list, "list", false, "print the attacks' names")
	cmd.Flags().BoolVar(&withoutFix, "without-fix", false, "build nodes and clients that lack the attack's fix; needs Go, and the source tree as the working folder")
	cmd.Flags().Float64Var(&rate, "rate", 0, "appends a second from the honest hospitals, in place of the attack's own light load")
	cmd.Flags().BoolVar(&defaultLimits, "default-limits", false, "keep the nodes' default rates, which the floods otherwise lower")
	cmd.MarkFlagsMutuallyExclusive("without-fix", "rate")
	cmd.MarkFlagsMutuallyExclusive("without-fix", "default-limits")
	cmd.MarkFlagsOneRequired("attack", "list")
	cmd.MarkFlagsMutuallyExclusive("attack", "list")
	return cmd
}

// runWithoutFix builds this program again without the attack's fix, and has that one run the attack.
func runWithoutFix(cmd *cobra.Command, a abuse.Attack) (*abuse.Result, error) {
	dir, err := os.MkdirTemp("", "kestrel-unfixed-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	binary := filepath.Join(dir, "kestrel-lab")
	cli.Progress(cmd, "building without the fix")
	if err := plant.Go(cmd.Context(), a.WithoutFix, "build", "-o", binary, plant.Module+"/cmd/kestrel-lab"); err != nil {
		return nil, err
	}
	var out bytes.Buffer
	unfixed := exec.CommandContext(cmd.Context(), binary, "abuse", "--attack", a.Name)
	unfixed.Stdout, unfixed.Stderr = &out, cmd.ErrOrStderr()
	ended, result := unfixed.Run(), &abuse.Result{}
	if err := json.Unmarshal(out.Bytes(), result); err != nil {
		return nil, fmt.Errorf("the build without the fix gave no result: %w", errors.Join(ended, err))
	}
	return result, nil
}
