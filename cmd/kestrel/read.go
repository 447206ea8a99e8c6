package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

func readCommand() *cobra.Command {
	var query client.Query
	var raw, nodeless bool
	var receipts, since string
	cmd := &cobra.Command{
		Use:   "read",
		Short: "Print verified entries, in order and with no gaps",
		Long: "Print verified entries, in order and with no gaps.\n\n" +
			"With --hospital or --key, the command checks the entries against the range's outlines, so none is left out.\n" +
			"With your own hospital's --node, it fetches no outlines, which is quicker and rests on that node's word.\n" +
			"A scoped key is given only its hospital's entries, and others' on its patients. --last counts every entry of the log.",
		Example: "  kestrel read --fresh --last 10\n  kestrel read --key patient-17 --receipts proofs\n  kestrel read --from 5000 --follow --raw",
		Args:    cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if raw && cli.JSON(cmd) {
				return errors.New("choose one of --raw and --json")
			}
			if receipts != "" && query.Origin+query.Key == "" {
				return errors.New("--receipts needs --hospital or --key")
			}
			if flags := cmd.Flags(); flags.Changed("last") && query.Last == 0 {
				return errors.New("--last must be at least 1")
			}
			var err error
			query.Since, err = parseSince(since)
			return err
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var((*uint64)(&query.From), "from", 0, "the first `POSITION` to read")
	flags.Uint64Var(&query.Last, "last", 0, "start `N` entries before the end")
	flags.StringVar(&since, "since", "", "start at a `TIME`, such as 2027-01-04T08:00:00Z, or this long ago, such as 90m or 30d")
	flags.Uint64Var(&query.Limit, "limit", 0, "stop after `N` entries; 0 is no limit")
	flags.BoolVar(&query.Fresh, "fresh", false, "include every append acknowledged before now")
	flags.BoolVar(&query.Follow, "follow", false, "wait for new entries, until interrupted")
	flags.StringVar(&query.Origin, "hospital", "", "only the entries from this hospital")
	addNodelessFlag(cmd, &nodeless)
	flags.StringVar(&query.Key, "key", "", "only the entries with this key")
	flags.StringVar(&receipts, "receipts", "", "with --hospital or --key, save each entry's proof as `DIR`/POSITION.json")
	flags.BoolVar(&raw, "raw", false, "print only payloads, one a line")
	cmd.MarkFlagsMutuallyExclusive("from", "last", "since")
	return withClient(cmd, func(c *client.Client, _ []string) error {
		if !nodeless {
			if err := checkHospital(cmd.Context(), c, query.Origin); err != nil {
				return err
			}
		}
		if query.Key != "" && c.Scoped() {
			cmd.PrintErrln("This key is scoped, so entries from outside its hospital's care of the patient are left out. `kestrel lookup` gives the whole history.")
		}
		return read(cmd, c, query, raw, receipts)
	})
}

func parseSince(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	var ago config.Age
	err := ago.Set(text)
	if err == nil && ago > 0 {
		return time.Now().Add(-time.Duration(ago)), nil
	}
	since, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return since, fmt.Errorf("--since %q is neither a time, such as 2027-01-04T08:00:00Z, nor a duration, such as 90m or 30d", text)
	}
	return since, nil
}

// read prints the entries, and saves their receipts in a folder if one is named.
func read(cmd *cobra.Command, c *client.Client, query client.Query, raw bool, receipts string) error {
	out := newPromptWriter(cmd.OutOrStdout())
	show := shower(cmd, raw)
	queue, err := newReceiptQueue(c, receipts)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	var unshown, unread error
	for entry, err := range c.Read(ctx, query) {
		unread = cmp.Or(err, ctx.Err())
		if unread != nil {
			break
		}
		queue.add(entry.Receipt, func(unsaved error) {
			unshown = cmp.Or(unshown, unsaved)
			if unshown == nil {
				unshown = show(out, &entry)
			}
			if unshown != nil {
				stop()
			}
		})
	}
	queue.close()
	if query.Follow && cmd.Context().Err() != nil {
		unread = nil // an interrupt is how following ends
	}
	return cmp.Or(unshown, unread, out.Flush())
}

// shower returns the way to print an entry that the flags ask for.
func shower(cmd *cobra.Command, raw bool) func(io.Writer, *client.Entry) error {
	if raw {
		return showPayload
	} else if cli.JSON(cmd) {
		return func(w io.Writer, e *client.Entry) error { return json.NewEncoder(w).Encode(e) }
	}
	return showEntry
}

// showEntry quotes what writers chose, so that none can send codes to a terminal.
func showEntry(w io.Writer, e *client.Entry) error {
	_, err := fmt.Fprintf(w, "%d\t%q\t%q\n", e.Position, e.Origin, e.Payload)
	return err
}

func showPayload(w io.Writer, e *client.Entry) error {
	_, err := fmt.Fprintf(w, "%s\n", e.Payload)
	return err
}
