package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseEmptyFlags keeps a script's unset variable from passing for a flag that was left out, which may mean "every patient", or "no archive".
func refuseEmptyFlags(cmd *cobra.Command, _ []string) (err error) {
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if list, ok := f.Value.(pflag.SliceValue); ok && (len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")) || f.Value.String() == "" {
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name)
		}
	})
	return err
}

// refuseSecondNames makes every flag that names one thing or one position, in cmd and below it, refuse another.
// Whoever gives two keys or two hospitals means both, and must not get only the last.
func refuseSecondNames(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if kind := f.Value.Type(); kind == "string" || kind == "uint64" {
			f.Value = oneName{f.Value, f}
		}
	})
	for _, child := range cmd.Commands() {
		refuseSecondNames(child)
	}
}

type oneName struct {
	pflag.Value
	flag *pflag.Flag
}

func (n oneName) Set(name string) error {
	if n.flag.Changed && name != n.String() {
		return fmt.Errorf("it takes one value, and already has %q", n.String())
	}
	return n.Value.Set(name)
}
