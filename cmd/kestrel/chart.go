package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/fhir"
	"example.com/kestrel/internal/orders"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func chartCommand() *cobra.Command {
	options := client.LookupOptions{Fresh: true, Partial: true, AcrossLinks: true}
	cmd := &cobra.Command{
		Use:   "chart PATIENT",
		Short: "List a patient's open, held and ended orders, and the mark to order with",
		Long: "List a patient's open, held and ended orders, in HL7 and in FHIR, from every hospital and under every linked key.\n" +
			"PATIENT is the key, as for `kestrel lookup`. The answer has every append acknowledged before now, so it needs a quorum.\n\n" +
			"An entry that cannot be read as orders is listed first, as UNREAD: it may order, change or end any drug.\n" +
			"If the log cannot show the patient's first entries, the command lists the rest, gives no mark, and fails.\n\n" +
			"A scoped key needs --user and --purpose for entries that its hospital is not owed. docs/use/orders.md has the rules.",
		Example: "  kestrel chart 9434765919\n  kestrel chart 9434765919 --json --user dr-a --purpose admission",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&options.User, "user", "", "the `NAME` of the person who asks, for the record of access")
	cmd.Flags().StringVar(&options.Purpose, "purpose", "", "why they ask, as `TEXT`")
	cmd.MarkFlagsRequiredTogether("user", "purpose")
	return withClient(cmd, func(c *client.Client, args []string) error {
		if strings.TrimSpace(args[0]) != args[0] { // a pasted blank would give an empty chart
			return cli.Usagef("the patient's key begins or ends with a blank, and no bridge takes such a key")
		}
		history, err := c.Lookup(cmd.Context(), args[0], options)
		if errors.Is(err, client.ErrOutOfScope) {
			return fmt.Errorf("%w. Add --user NAME --purpose TEXT", err)
		} else if err != nil {
			return err
		}
		shown := medicationOf(history)
		if cli.JSON(cmd) {
			err = json.NewEncoder(cmd.OutOrStdout()).Encode(shown)
		} else {
			err = shown.print(cmd.OutOrStdout())
		}
		if err == nil && history.CompleteFrom > 0 {
			return fmt.Errorf("%w: the patient may have orders from before position %d, which are discarded or beyond the index's reach",
				client.ErrIncomplete, history.CompleteFrom)
		}
		return err
	})
}

// A medication is the answer of `kestrel chart`.
type medication struct {
	Unread       []*orders.Unread           `json:"unread"`
	Open         []*orders.Order            `json:"open"`
	Held         []*orders.Order            `json:"held"`
	Ended        []*orders.Order            `json:"ended"`
	Dispenses    []*orders.Dispense         `json:"dispenses"`
	Texts        map[ledger.Position]string `json:"texts"` // of the entries that gave each item its present form
	Keys         int                        `json:"keys"`
	CompleteFrom ledger.Position            `json:"complete_from"`
	Mark         string                     `json:"mark,omitempty"` // none unless the history is whole
}

func medicationOf(history *client.History) *medication {
	chart := fhir.ChartOf(history)
	m := &medication{
		Unread: append([]*orders.Unread{}, chart.Unread...), Dispenses: append([]*orders.Dispense{}, chart.Dispenses...),
		Open: []*orders.Order{}, Held: []*orders.Order{}, Ended: []*orders.Order{},
		Texts: map[ledger.Position]string{}, Keys: max(1, len(history.Chart.Keys)), CompleteFrom: history.CompleteFrom,
	}
	if history.CompleteFrom == 0 {
		m.Mark = history.AsOf.String()
	}
	lists := map[orders.State]*[]*orders.Order{orders.Open: &m.Open, orders.Held: &m.Held, orders.Ended: &m.Ended}
	for _, o := range chart.Orders {
		*lists[o.State] = append(*lists[o.State], o)
		for _, from := range []*orders.Source{&o.Source, o.First, o.Described, o.Settled} {
			if from != nil {
				m.Texts[from.Position] = from.Text
			}
		}
	}
	for _, d := range m.Dispenses {
		m.Texts[d.Position] = d.Text
	}
	for _, u := range m.Unread {
		m.Texts[u.Position] = u.Text
	}
	return m
}

// print quotes all that a sender wrote, so that none of it can pass for a line of the chart.
func (m *medication) print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(state string, status orders.Status, from orders.Source, what ...string) {
		if m.Keys > 1 {
			what = append(what, "under "+strconv.Quote(from.Key))
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%d\t%q\t%s\n", state, status, from.Position, from.Hospital, strings.Join(what, " ")) // Flush has the error
	}
	drug := func(d orders.Drug, dosage orders.Dosage) string {
		return strconv.Quote(strings.TrimSuffix(cmp.Or(d.Text, "NO DRUG IS NAMED")+": "+dosage.Text, ": "))
	}
	for _, u := range m.Unread {
		row("UNREAD", orders.Unknown, u.Source, "It "+u.Why+":", fmt.Sprintf("%.200q", u.Text))
	}
	for _, list := range [][]*orders.Order{m.Open, m.Held, m.Ended} {
		for _, o := range list {
			row(string(o.State), o.Status, o.Source, drug(o.Drug, o.Dosage))
		}
	}
	for _, d := range m.Dispenses {
		row("dispense", d.Status, d.Source, drug(d.Drug, d.Amount))
	}
	_, _ = fmt.Fprintf(table, "%d open, %d held, %d ended, %d unread.", len(m.Open), len(m.Held), len(m.Ended), len(m.Unread))
	if m.Keys > 1 {
		_, _ = fmt.Fprintf(table, " This is one chart of %d linked keys.", m.Keys)
	}
	if m.Mark != "" {
		_, _ = fmt.Fprintf(table, " To order only if nothing has changed, give the mark %s", m.Mark)
	}
	_, _ = fmt.Fprintln(table)
	return table.Flush()
}
