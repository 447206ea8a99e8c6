package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func appendCommand() *cobra.Command {
	a := &appending{}
	cmd := &cobra.Command{
		Use:   "append",
		Short: "Append each line of standard input, in order, and print its position",
		Long: `Append each line of standard input, in order, and print its position once its
receipt is verified. A line holds 1 byte to 1 MiB.

To send again safely after a failure, give the same --writer and the same lines.
Lines that are in the log already get their first positions.`,
		Example: "  echo 'order 17: amoxicillin 500 mg' | kestrel append --receipts receipts",
		Args:    cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("first-seq") && a.id == "" {
				return errors.New("--first-seq needs --writer")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&a.id, "writer", "", "the writer's `ID` (default a new one)")
	cmd.Flags().Uint64Var(&a.next, "first-seq", 1, "the sequence number of the first line")
	cmd.Flags().StringVar(&a.receipts, "receipts", "", "save each receipt, with its lineage, as `DIR`/POSITION.json")
	return withClient(cmd, func(c *client.Client, _ []string) error { return a.run(cmd, c) })
}

// An appending is one run of the append command.
type appending struct {
	id       string
	next     uint64 // the sequence number of the next result
	receipts string

	client *client.Client
	out    *promptWriter
	json   bool

	applied int   // lines that were in the log already, too far back to be given their positions
	failure error // of the first line that failed otherwise
}

func (a *appending) run(cmd *cobra.Command, c *client.Client) error {
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	if a.receipts != "" {
		if err := os.MkdirAll(a.receipts, 0o700); err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
	}
	writer, err := a.writer(ctx, c)
	if err != nil {
		return err
	}
	a.client, a.out, a.json = c, newPromptWriter(cmd.OutOrStdout()), cli.JSON(cmd)
	first := a.next
	done := func(receipt *ledger.Receipt, err error) {
		a.onResult(receipt, err)
		if a.failure != nil {
			stop()
		}
	}
	// A read of standard input cannot be interrupted, so a failure must not wait for the next line.
	input := make(chan error, 1)
	go func() {
		err := eachLine(cmd.InOrStdin(), func(line []byte) error { return writer.Send(ctx, "", line, done) })
		input <- cmp.Or(writer.Flush(ctx), err)
	}()
	select {
	case err = <-input:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	_ = c.Close() // after this, done has been called for the last time
	if client.Retryable(a.failure) && !errors.Is(a.failure, client.ErrGap) {
		a.failure = fmt.Errorf("%w\nTo go on safely, send line %d and those after it with: --writer %s --first-seq %d",
			a.failure, a.next-first+1, writer.ID(), a.next)
	}
	if a.applied > 0 {
		err = errors.Join(err, fmt.Errorf("%w: %d lines were in the log before, too far back to find their positions", client.ErrAlreadyApplied, a.applied))
	}
	return cmp.Or(a.failure, err, a.out.Flush())
}

func (a *appending) writer(ctx context.Context, c *client.Client) (*client.Writer, error) {
	if a.id == "" {
		return c.NewWriter(ctx)
	}
	return c.ResumeWriter(a.id, a.next)
}

func (a *appending) onResult(receipt *ledger.Receipt, err error) {
	switch {
	case a.failure != nil: // a position printed now would seem to be the failed line's
	case errors.Is(err, client.ErrAlreadyApplied):
		a.applied++
		a.next++
	case err != nil:
		a.failure = err
	default:
		a.failure = a.record(receipt)
		a.next++
	}
}

// record saves a receipt before it prints the position, so that a script that sees one finds the other.
func (a *appending) record(receipt *ledger.Receipt) error {
	if a.receipts != "" {
		if err := saveReceipt(a.receipts, a.client.WithLineage(receipt)); err != nil {
			return fmt.Errorf("entry %d holds position %d, but its receipt was not saved: %w", a.next, receipt.Position, err)
		}
	}
	if !a.json {
		_, err := fmt.Fprintln(a.out, receipt.Position)
		return err
	}
	return json.NewEncoder(a.out).Encode(struct {
		Position ledger.Position `json:"position"`
		Writer   string          `json:"writer"`
		Sequence uint64          `json:"sequence"`
	}{receipt.Position, receipt.Entry.Writer, receipt.Entry.Sequence})
}

func saveReceipt(dir string, receipt *ledger.Receipt) error {
	data, err := json.Marshal(receipt)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d.json", receipt.Position)), append(data, '\n'), 0o600)
}

// eachLine keeps every byte of a line but the newline, even a carriage return.
func eachLine(r io.Reader, visit func(line []byte) error) error {
	lines := bufio.NewReaderSize(r, ledger.MaxPayloadBytes+1)
	for number := 1; ; number++ {
		line, err := lines.ReadSlice('\n')
		last := errors.Is(err, io.EOF)
		if last && len(line) == 0 {
			return nil
		}
		line = bytes.TrimSuffix(line, []byte("\n"))
		switch {
		case len(line) > ledger.MaxPayloadBytes:
			return cli.Usagef("line %d is too large: a payload has at most %d bytes (1 MiB); nothing from there on was sent", number, ledger.MaxPayloadBytes)
		case err != nil && !last:
			return fmt.Errorf("reading line %d: %w", number, err)
		case len(line) == 0:
			return cli.Usagef("line %d is empty: a payload has at least 1 byte; nothing from there on was sent", number)
		}
		if err := visit(line); err != nil || last {
			return err
		}
	}
}
