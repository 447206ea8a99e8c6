package main

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/lab/mutate"
	"example.com/kestrel/internal/tools/cli"
)

type mutateResult struct {
	Mutants  int             `json:"mutants"`
	Noticed  int             `json:"noticed"`
	Excused  int             `json:"excused"`
	Survived []mutate.Mutant `json:"survived"`
}

func mutateCommand() *cobra.Command {
	var names []string
	for _, target := range mutate.Targets {
		names = append(names, target.Name)
	}
	parallel := max(1, runtime.NumCPU()/3)
	cmd := &cobra.Command{
		Use:       "mutate [TARGET...]",
		Short:     "Take out one safety check or sync at a time, and require that a test fails",
		Long:      fmt.Sprintf("Take out one safety check or sync at a time, and require that a test fails.\nIt needs Go, and the source tree as the working folder. The targets are %v.", names),
		ValidArgs: names,
		Args:      cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			result := &mutateResult{Survived: []mutate.Mutant{}}
			for _, target := range mutate.Targets {
				if err == nil && (len(args) == 0 || slices.Contains(args, target.Name)) {
					err = result.try(cmd, target, max(1, parallel))
				}
			}
			if n := len(result.Survived); n > 0 {
				err = errors.Join(err, fmt.Errorf("no test noticed %d of %d mutants", n, result.Mutants))
			}
			return conclude(cmd, result, err)
		},
	}
	cmd.Flags().IntVar(&parallel, "parallel", parallel, "how many mutants to test at once")
	return cmd
}

func (r *mutateResult) try(cmd *cobra.Command, target mutate.Target, parallel int) error {
	mutants, err := target.Mutants(cmd.Context())
	if err = errors.Join(err, target.Check(cmd.Context())); err != nil {
		return err
	}
	cli.Progress(cmd, "%s: %d mutants", target.Name, len(mutants))
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(parallel)
	for _, m := range mutants {
		group.Go(func() (err error) {
			noticed := false
			if m.Excuse == "" {
				noticed, err = m.Noticed(ctx)
			}
			mu.Lock()
			defer mu.Unlock()
			switch r.Mutants++; {
			case err != nil:
			case noticed:
				r.Noticed++
			case m.Excuse != "":
				r.Excused++
			default:
				r.Survived = append(r.Survived, m)
				cli.Progress(cmd, "SURVIVED %s, in %s: %s", m.Place, m.Func, m.Removed)
			}
			return err
		})
	}
	return group.Wait()
}
