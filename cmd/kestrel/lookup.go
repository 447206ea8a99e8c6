package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func lookupCommand() *cobra.Command {
	options := client.LookupOptions{Partial: true, AcrossLinks: true}
	var receipts string
	cmd := &cobra.Command{
		Use:   "lookup KEY",
		Short: "Print a key's verified entries, and the mark to append with",
		Long: "Print a key's verified entries, and the mark to give to `kestrel append --unchanged-since`.\n" +
			"If the key is linked to others, print the whole chart, with each entry's key. The mark then begins with L.\n\n" +
			"Each entry is proved to hold its position. That none is left out is the word of two hospitals' nodes,\n" +
			"or of the one that --node names. The answer names them, and says from which position it is complete.\n" +
			"If that is later than --from, it gives no mark, and fails.\n\n" +
			"A scoped key needs --user and --purpose for entries that its hospital is not owed, such as those from before\n" +
			"it gained the patient. Every lookup is recorded.",
		Example: "  kestrel lookup patient-17 --fresh\n  kestrel lookup patient-17 --receipts proofs --json\n" +
			"  kestrel lookup patient-52 --user nurse-204 --purpose 'emergency admission'",
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	// Includes every acknowledged append. Off, since it needs a quorum and a wait for a commit; turn it on before acting on the answer. No gain was
	// measured. See "Fresh reads" in journal/design/believing-no-node.md.
	flags.BoolVar(&options.Fresh, "fresh", false, "include every append acknowledged before now")
	flags.Uint64Var((*uint64)(&options.From), "from", 0, "leave out the entries before this `POSITION`")
	flags.StringVar(&receipts, "receipts", "", "save each entry's proof as `DIR`/POSITION.json")
	flags.StringVar(&options.User, "user", "", "the `NAME` of the person who asks, for the record of access")
	flags.StringVar(&options.Purpose, "purpose", "", "why they ask, as `TEXT`")
	cmd.MarkFlagsRequiredTogether("user", "purpose")
	return withClient(cmd, func(c *client.Client, args []string) error {
		queue, err := newReceiptQueue(c, receipts)
		if err != nil {
			return err
		}
		history, err := c.Lookup(cmd.Context(), args[0], options)
		if errors.Is(err, client.ErrOutOfScope) {
			return fmt.Errorf("%w. Add --user NAME --purpose TEXT", err)
		}
		var unsaved error
		for i := 0; err == nil && i < len(history.Entries); i++ {
			queue.add(history.Entries[i].Receipt, func(err error) { unsaved = cmp.Or(unsaved, err) })
		}
		queue.close()
		if err = cmp.Or(err, unsaved); err != nil {
			return err
		}
		if history.CompleteFrom > options.From {
			return showIncomplete(cmd, history)
		}
		return showHistory(cmd, history)
	})
}

// showIncomplete prints the entries, but no mark: a script would append with it, on a history that may lack an order.
func showIncomplete(cmd *cobra.Command, history *client.History) error {
	out := cmd.OutOrStdout()
	var err error
	if cli.JSON(cmd) {
		answer := map[string]any{"entries": history.Entries, "complete_from": history.CompleteFrom, "sources": history.Sources}
		if history.Chart.Changed > 0 {
			answer["chart"] = history.Chart
		}
		err = json.NewEncoder(out).Encode(answer)
	} else {
		err = showChart(out, history)
	}
	return cmp.Or(err, fmt.Errorf("%w: it may have had entries before position %d, which are discarded or beyond the index's reach. "+
		"If none of those can matter, look it up with --from %[2]d", client.ErrIncomplete, history.CompleteFrom))
}

// showChart adds a column for each entry's key, if the entries may have several.
func showChart(out io.Writer, history *client.History) (err error) {
	for i := 0; err == nil && i < len(history.Entries); i++ {
		if e := &history.Entries[i]; history.Chart.Linked() {
			_, err = fmt.Fprintf(out, "%d\t%q\t%q\t%q\n", e.Position, e.Origin, e.Key, e.Payload)
		} else {
			err = showEntry(out, e)
		}
	}
	if err == nil && history.Chart.Linked() {
		_, err = fmt.Fprintf(out, "This is one chart of %d linked keys.\n", len(history.Chart.Keys))
	}
	return err
}

func showHistory(cmd *cobra.Command, history *client.History) error {
	out := cmd.OutOrStdout()
	if cli.JSON(cmd) {
		return json.NewEncoder(out).Encode(struct {
			*client.History
			AsOf string `json:"as_of"` // with its L
		}{history, history.AsOf.String()})
	} else if err := showChart(out, history); err != nil {
		return err
	}
	word := ""
	if len(history.Sources) > 0 {
		word = ", on the word of " + strings.Join(history.Sources, " and ")
	}
	_, err := fmt.Fprintf(out, "Complete from position %d%s. To append only if nothing has changed: --unchanged-since %v\n",
		history.CompleteFrom, word, history.AsOf)
	return err
}
