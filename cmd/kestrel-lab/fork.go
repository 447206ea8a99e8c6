package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/attack"
	"example.com/kestrel/internal/tools/bench"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// attackTimeout is for a machine that is very busy. An attack takes a few seconds.
const attackTimeout = 3 * time.Minute

type forkResult struct {
	Attack   string           `json:"attack"`
	ForkSeen bool             `json:"fork_seen"` // two verifying clients read different entries at Position
	Position ledger.Position  `json:"position"`
	Liars    []string         `json:"liars"`
	Named    []string         `json:"named"`
	Offences []ledger.Offence `json:"offences"`
	AlarmMS  float64          `json:"alarm_ms,omitempty"` // from when the sides could talk until every honest node knew
}

func forkCommand() *cobra.Command {
	var name, keep string
	var list bool
	cmd := &cobra.Command{
		Use:   "fork --attack NAME --keep DIR",
		Short: "Have corrupt nodes fork the log, and see whom an audit names",
		Long:  "Have corrupt nodes fork the log, and see whom an audit names. The attacks are:\n",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if list {
				return listAttacks(cmd)
			}
			a, err := attack.Named(name)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			if _, err := os.Stat(filepath.Join(keep, "sources")); keep != "" && err == nil {
				return cli.Usagef("%s holds sources already: give --keep another folder", keep)
			}
			result := &forkResult{Attack: a.Name, Liars: a.Liars, Named: []string{}, Offences: []ledger.Offence{}}
			return conclude(cmd, result, runAttack(cmd, a, keep, result))
		},
	}
	for _, a := range attack.All() {
		cmd.Long += fmt.Sprintf("\n  %-19s %s", a.Name, a.Story)
	}
	cmd.Flags().StringVar(&name, "attack", "", "the `NAME` of the attack")
	cmd.Flags().StringVar(&keep, "keep", "", "write genesis.json and sources/, for kestrel audit, into `DIR`")
	cmd.Flags().BoolVar(&list, "list", false, "print the attacks' names")
	cmd.MarkFlagsOneRequired("attack", "list")
	cmd.MarkFlagsMutuallyExclusive("attack", "list")
	return cmd
}

func listAttacks(cmd *cobra.Command) (err error) {
	for _, a := range attack.All() {
		err = errors.Join(err, cli.Print(cmd, map[string]any{"name": a.Name, "offence": a.Offence, "story": a.Story}, "%s", a.Name))
	}
	return err
}

func runAttack(cmd *cobra.Command, a attack.Attack, keep string, result *forkResult) (err error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), attackTimeout)
	defer cancel()
	cli.Progress(cmd, "%s: %s", a.Name, a.Story)
	fork, err := a.Run(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fork.CheckRunning(), fork.Remove()) }()
	result.ForkSeen, result.Position = true, fork.Position
	cli.Progress(cmd, "the clients of %s and %s verified different entries at position %d", fork.Readers[0].Node, fork.Readers[1].Node, fork.Position)

	report, err := fork.Save(cmp.Or(keep, filepath.Dir(fork.GenesisPath())))
	if err != nil {
		return err
	}
	findings := audit.Findings(report.Verdict)
	for _, found := range findings {
		cli.Progress(cmd, "%s: %s", found.Offence, found.Sentence)
		result.Named, result.Offences = append(result.Named, found.Node), append(result.Offences, found.Offence)
	}
	slices.Sort(result.Offences)
	result.Named, result.Offences = slices.Compact(result.Named), slices.Compact(result.Offences)
	if err := a.Check(report.Fork != nil, findings); err != nil || !fork.Survives() {
		return err
	}
	took, err := fork.Reunite(ctx)
	if err != nil {
		return err
	}
	result.AlarmMS = bench.Milliseconds(took)
	cli.Progress(cmd, "%.0f ms after the sides could talk again, every honest node had raised the alarm", result.AlarmMS)
	return nil
}
