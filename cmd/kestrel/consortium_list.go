package main

import (
	"fmt"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

type listedCertificate struct {
	setup.Certificate
	DaysLeft int `json:"days_left"` // negative once it has expired
}

func listCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "list --dir DIR",
		Short: "List the certificates that were issued, the soonest to expire first",
		Long: `List each name's latest certificate, the soonest to expire first. It does not need the root key.
The folder does not know which keys are revoked, or whether a holder has installed its renewal.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			certificates, err := setup.Certificates(*dir)
			if err != nil {
				return setupError(err)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			if !cli.JSON(cmd) {
				fmt.Fprintln(table, "NAME\tHOSPITAL\tRIGHTS\tEXPIRES\tDAYS LEFT")
			}
			for _, c := range certificates {
				days := int(math.Floor(time.Until(c.Expires).Hours() / 24))
				if !cli.JSON(cmd) {
					fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n",
						c.Name, c.Hospital, strings.Join(c.Rights, ","), c.Expires.Format(time.DateOnly), days)
				} else if err := cli.Print(cmd, listedCertificate{c, days}, ""); err != nil {
					return err
				}
			}
			return table.Flush()
		},
	}
}
