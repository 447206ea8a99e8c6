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

	"example.com/kestrel/internal/lab/attack"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/tools/cli"
)

// attackCommand gives cmd the flags --list and --attack, and has it run one attack of the catalogue.
func attackCommand(cmd *cobra.Command, catalogue attack.Catalogue, run func(attack.Attack) (*attack.Result, error)) {
	name := cmd.Flags().String("attack", "", "the `NAME` of the attack")
	// Off, since it only chooses an output: turn it on to get that. It has no gain to measure. No journal entry names it.
	list := cmd.Flags().Bool("list", false, "print the attacks' names")
	cmd.MarkFlagsOneRequired("attack", "list")
	cmd.MarkFlagsMutuallyExclusive("attack", "list")
	cmd.Args = cobra.NoArgs
	cmd.Long = cmd.Short + ". The attacks are:\n"
	for _, a := range catalogue {
		cmd.Long += fmt.Sprintf("\n  %-19s %s", a.Name, a.Story)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *list {
			return listAttacks(cmd, catalogue)
		}
		a, err := catalogue.Named(*name)
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		result, err := run(a)
		if result == nil {
			return err
		}
		return conclude(cmd, result, errors.Join(err, result.Err()))
	}
}

func listAttacks(cmd *cobra.Command, catalogue attack.Catalogue) (err error) {
	for _, a := range catalogue {
		line := map[string]any{"name": a.Name, "story": a.Story}
		if a.Fork != nil {
			line["offence"] = a.Fork.Offence
		}
		err = errors.Join(err, cli.Print(cmd, line, "%s", a.Name))
	}
	return err
}

func runAttack(cmd *cobra.Command, a attack.Attack) (*attack.Result, error) {
	cli.Progress(cmd, "%s: %s", a.Name, a.Story)
	return a.Run(cmd.Context(), func(line string) { cli.Progress(cmd, "%s", line) })
}

func forkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fork --attack NAME --keep DIR",
		Short: "Have corrupt nodes fork the log, and see whom an audit names",
	}
	keep := cmd.Flags().String("keep", "", "write genesis.json and sources/, for kestrel audit, into `DIR`")
	attackCommand(cmd, attack.Forks(), func(a attack.Attack) (*attack.Result, error) {
		_, err := os.Stat(filepath.Join(*keep, "sources"))
		if *keep != "" && err == nil {
			return nil, cli.Usagef("%s holds sources already: give --keep another folder", *keep)
		}
		a.Keep = *keep
		return runAttack(cmd, a)
	})
	return cmd
}

func abuseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "abuse --attack NAME",
		Short: "Set one corrupt key against honest nodes and writers, and see whether any harm lasts",
	}
	flags := cmd.Flags()
	// Off, since it builds a faulty program: turn it on to see that the attack does harm. It has no gain to measure. Mentioned in journal/design/archive.md.
	withoutFix := flags.Bool("without-fix", false, "build nodes and clients that lack the attack's fix; needs Go, and the source tree as the working folder")
	rate := flags.Float64("rate", 0, "appends a second from the honest hospitals, in a process of their own, in place of the attack's own light load")
	// Off, since it only chooses a scenario: turn it on to run that. It has no gain to measure. Mentioned in journal/design/fair-shares.md.
	defaultLimits := flags.Bool("default-limits", false, "keep the nodes' default rates, which the floods otherwise lower")
	cmd.MarkFlagsMutuallyExclusive("without-fix", "rate")
	cmd.MarkFlagsMutuallyExclusive("without-fix", "default-limits")
	attackCommand(cmd, attack.Abuses(), func(a attack.Attack) (*attack.Result, error) {
		if *withoutFix {
			return runWithoutFix(cmd, a)
		}
		if *rate > 0 {
			a.Rate = *rate
			a.Timed = true
		}
		if *defaultLimits {
			a.Cluster.Configure = nil
		}
		return runAttack(cmd, a)
	})
	return cmd
}

// runWithoutFix builds this program again without the attack's fix, and has that one run the attack.
func runWithoutFix(cmd *cobra.Command, a attack.Attack) (*attack.Result, error) {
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
	ended, result := unfixed.Run(), &attack.Result{}
	if err := json.Unmarshal(out.Bytes(), result); err != nil {
		return nil, fmt.Errorf("the build without the fix gave no result: %w", errors.Join(ended, err))
	}
	return result, nil
}
