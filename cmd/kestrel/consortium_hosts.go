package main

import (
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func hostsCommand(dir *string) *cobra.Command {
	var replace bool
	cmd := &cobra.Command{
		Use:   "hosts --dir DIR NODE HOST...",
		Short: "Certify further host names for a node, such as a new address or a load balancer's",
		Long: `Issue a node's certificates again, for further host names or IP addresses. Renewals
keep them. Clients that check host names, such as curl and Prometheus, need this
when a node has moved, or is reached by another name.`,
		Example: "  kestrel consortium hosts --dir meridian log2 log.mercy.example 10.1.2.3",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := setup.Open(*dir)
			if err != nil {
				return setupError(err)
			}
			name := args[0]
			hosts, err := c.CertifyHosts(name, args[1:], replace)
			if err != nil {
				return setupError(err)
			}
			return cli.Print(cmd, map[string]any{"name": name, "hosts": hosts, "issued": c.Issued(name)},
				"Certified %s for %s.\nCopy certificate.pem and p256-certificate.pem from %s to its folder. It needs no restart.",
				name, strings.Join(hosts, ", "), c.Issued(name))
		},
	}
	cmd.Flags().BoolVar(&replace, "replace", false, "drop the hosts that this command added before")
	return cmd
}
