package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func accessCommand() *cobra.Command {
	var key string
	cmd := &cobra.Command{
		Use:   "access --key KEY",
		Short: "Say who was given a patient's entries",
		Long: `Say who was given a patient's entries: each lookup with its user and purpose, the
reads and receipts that covered them, each link and undo, the hospitals that have gained
the patient, and the nodes that hold everything. Last, name any node whose records are missing.

A reader that is not scoped may ask about any patient. A scoped reader or an
operator may ask about its own hospital's.`,
		Example: "  kestrel access --key patient-17",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if key == "" {
				return cli.Usagef("name the patient with --key")
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&key, "key", "", "the patient's `KEY`")
	cmd.AddCommand(accessImportCommand(), accessExportCommand(), accessRenewalsCommand())
	return withClient(cmd, func(c *client.Client, _ []string) error {
		disclosures, err := c.Disclosures(cmd.Context(), key)
		for _, d := range disclosures {
			err = cmp.Or(err, cli.Print(cmd, d, "%s", strings.Map(visible, describeDisclosure(d))))
		}
		return err
	})
}

// visible keeps what any node has recorded from steering a terminal, or from passing for another line.
func visible(r rune) rune {
	if unicode.IsPrint(r) {
		return r
	}
	return unicode.ReplacementChar
}

func describeDisclosure(d admin.Disclosure) string {
	from, until := d.Time.Format(time.RFC3339), d.Until.Format(time.RFC3339)
	switch d.Kind {
	case admin.KeysLinked, admin.KeysUnlinked:
		return only(!d.Time.IsZero(), from+"  ") + fmt.Sprintf("%s by %s: %s", strings.ToUpper(string(d.Kind)), cmp.Or(d.Hospital, "a hospital"), d.Detail)
	case admin.PatientGained:
		if d.Detail != "" {
			return fmt.Sprintf("%s  %s gained the patient %s", from, d.Hospital, d.Detail) + only(!d.Until.IsZero(), ", until "+until)
		}
		return fmt.Sprintf("%s  %s gained the patient, and last wrote at %s", from, d.Hospital, until)
	case admin.HoldsEverything:
		return fmt.Sprintf("%s of %s can hold every entry: %s", d.Node, d.Hospital, d.Detail)
	case admin.RecordsMissing:
		return fmt.Sprintf("MISSING%s%s: %s of %s %s",
			only(!d.Time.IsZero(), " after "+from), only(!d.Until.IsZero(), " until "+until), d.Node, d.Hospital, d.Detail)
	default:
		return fmt.Sprintf("%s  %s by %s of %s, at %s", from, d.Kind, d.System, d.Hospital, d.Node) +
			only(d.Via != "", " through "+d.Via) +
			only(until != from, ", and again until "+until) +
			only(d.User+d.Purpose != "", fmt.Sprintf(": user %q, purpose %q", d.User, d.Purpose)) +
			only(d.OutOfScope, "; OUT OF SCOPE") +
			only(d.Detail != "", "; "+d.Detail)
	}
}

func only(when bool, text string) string {
	if when {
		return text
	}
	return ""
}
