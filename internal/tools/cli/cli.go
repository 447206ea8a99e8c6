// Package cli is the frame that kestrel and kestrel-lab share: exit codes,
// signals, and output for people or for scripts.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// Scripts rely on these exit codes.
const (
	ExitDone      = 0
	ExitFailed    = 1
	ExitUsage     = 2 // bad usage or input
	ExitFork      = 3
	ExitCondition = 4  // a condition failed
	ExitLater     = 75 // try again later
)

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// Exit makes err end the program with the given code. It returns nil for nil.
// Any other error ends it with ExitFailed.
func Exit(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

// Usagef returns an error that ends the program with ExitUsage.
func Usagef(format string, args ...any) error { return Exit(ExitUsage, fmt.Errorf(format, args...)) }

// Root returns a program's top command, with the --json flag.
func Root(name, short string, commands ...*cobra.Command) *cobra.Command {
	root := Group(name, short, commands...)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(explainFlag)
	// Gives output that programs can parse. Off, since people read the default; turn it on in scripts. No gain was measured. No journal entry is about it.
	root.PersistentFlags().Bool(jsonFlag, false, "print JSON, one object a line")
	return root
}

// Group returns a command that only holds others.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: short,
		Args:  noSuchCommand,

		SuggestionsMinimumDistance: 2,
		RunE:                       func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(commands...)
	return group
}

// noSuchCommand refuses a word after a group that names none of its commands.
func noSuchCommand(group *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	if near := group.SuggestionsFor(args[0]); len(near) > 0 {
		return fmt.Errorf("there is no command %q: did you mean %q?", args[0], near[0])
	}
	return fmt.Errorf("there is no command %q", args[0])
}

// explainFlag looks behind an error in the flags. After a mistyped command, all of that command's flags are unknown.
func explainFlag(cmd *cobra.Command, err error) error {
	switch {
	case cmd.HasSubCommands() && cmd.Flags().NArg() > 0:
		return noSuchCommand(cmd, cmd.Flags().Args())
	case strings.Contains(err.Error(), `unknown unit "d"`):
		return fmt.Errorf("%w: write days as hours, such as 720h for 30 days", err)
	}
	return err
}

// Require marks flags that cmd cannot run without.
func Require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		if err := cmd.MarkFlagRequired(flag); err != nil {
			panic(err)
		}
	}
}

// Main runs the program. The first SIGINT or SIGTERM cancels the command's
// context, and a second ends the program at once.
func Main(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Run(context.WithValue(ctx, stopKey{}, stop), root, os.Args[1:])
}

// Run runs one command line, reports its error, and returns its exit code.
func Run(ctx context.Context, root *cobra.Command, args []string) int {
	failByDefault(root)
	root.SetArgs(args)
	defer func() { _, _ = flush(root.OutOrStdout()), flush(root.ErrOrStderr()) }() // there is nowhere left to complain
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitDone
	}
	root.PrintErrf("%s: %v\n", root.Name(), HidePasswords(err.Error(), args...))
	if exit, ok := errors.AsType[exitError](err); ok {
		if exit.code == ExitUsage && IsService(root) && mayPass(err) {
			return ExitFailed
		}
		return exit.code
	}
	root.PrintErrf("See: %s --help\n", cmd.CommandPath())
	return ExitUsage
}

// failByDefault gives every error of a running command a code, so that those
// without one are known to be about the command line.
func failByDefault(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			err := run(cmd, args)
			if _, coded := errors.AsType[exitError](err); coded {
				return err
			}
			return Exit(ExitFailed, err)
		}
	}
	for _, child := range cmd.Commands() {
		failByDefault(child)
	}
}
