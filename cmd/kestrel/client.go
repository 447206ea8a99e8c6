package main

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/cli"
)

// withClient makes cmd a client command: it adds their flags, connects before
// run, and gives run's error its exit code.
func withClient(cmd *cobra.Command, run func(c *client.Client, args []string) error) *cobra.Command {
	var path string
	var options client.Options
	flags := cmd.Flags()
	flags.StringVar(&path, "profile", "", "the `FILE` with the trust root, credentials and addresses (default $KESTREL_PROFILE)")
	flags.StringVar(&options.Node, "node", "", "use only the node with this `NAME`")
	flags.DurationVar(&options.Timeout, "timeout", 10*time.Second, "give up after this long without progress; 0 is never")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		switch path = cmp.Or(path, os.Getenv("KESTREL_PROFILE")); {
		case path == "":
			return cli.Usagef("name a profile with --profile or KESTREL_PROFILE")
		case options.Timeout < 0:
			return cli.Usagef("--timeout must not be negative")
		}
		profile, err := client.LoadProfile(path)
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		c, err := client.Dial(cmd.Context(), profile, options)
		if err != nil {
			return withExitCode(err)
		}
		defer c.Close()
		return withExitCode(run(c, args))
	}
	return cmd
}

func withExitCode(err error) error {
	switch {
	case errors.Is(err, client.ErrForked):
		return cli.Exit(cli.ExitFork, err)
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrConflict):
		return cli.Exit(cli.ExitUsage, err)
	case client.Retryable(err):
		return cli.Exit(cli.ExitLater, err)
	}
	return err
}

const (
	outputBytes = 256 << 10
	outputDelay = 2 * time.Millisecond
)

// A promptWriter gathers many small writes into one, and holds none for longer
// than outputDelay, so that a script can wait for a line.
type promptWriter struct {
	mu     sync.Mutex
	buffer *bufio.Writer
	timed  bool
}

func newPromptWriter(w io.Writer) *promptWriter {
	return &promptWriter{buffer: bufio.NewWriterSize(w, outputBytes)}
}

func (w *promptWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.timed {
		w.timed = true
		time.AfterFunc(outputDelay, func() { _ = w.Flush() }) // the buffer keeps the error for the next call
	}
	return w.buffer.Write(p)
}

func (w *promptWriter) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timed = false
	return w.buffer.Flush()
}
