package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func upgradeCommand() *cobra.Command {
	var to ledger.Protocol
	var leaveBehind bool
	cmd := &cobra.Command{
		Use:   "upgrade VERSION",
		Short: "Switch the log to its next protocol version, once the nodes have it",
		Long: `Switch the log to its next protocol version, while appends go on. First install
the new program on every node, one at a time: kestrel status shows what each has.

Until the switch, any node can go back to the old program. After it, the old program
refuses to start, and that cannot be undone. So the log switches only once
operators of two hospitals have run this command.`,
		Example: fmt.Sprint("  kestrel upgrade ", ledger.LatestProtocol),
		Args:    cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error {
			number, err := strconv.ParseUint(args[0], 10, 8)
			if err != nil || number == 0 {
				return fmt.Errorf("%q is not a protocol version: kestrel version prints this program's", args[0])
			}
			to = ledger.Protocol(number)
			return nil
		},
	}
	// Switches without waiting for nodes that have no seat. Off, since those then cannot follow the log; turn it on if they can be upgraded later. No gain
	// was measured. journal/design/upgrades.md tells of such nodes, and does not name the flag.
	cmd.Flags().BoolVar(&leaveBehind, "leave-behind", false, "switch even though some spares, replicas or gateways lack the version")
	return withClient(cmd, func(c *client.Client, _ []string) error {
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		seated, others := lacking(status, to)
		if to > status.Protocol && len(seated) == 0 && len(others) > 0 && !leaveBehind { // the log itself refuses for a seated member
			return cli.Usagef("these lack protocol version %d, and would stop following the log: %s. Upgrade them first, or add --leave-behind",
				to, someOf(others))
		}
		switched, err := c.Upgrade(cmd.Context(), to)
		if err != nil {
			return err
		}
		said := "The log is at protocol version %d."
		if !switched {
			said = "Not yet switched: the log goes to protocol version %d once an operator of another hospital runs this command too."
		}
		return cli.Print(cmd, map[string]any{"protocol": to, "switched": switched}, said, to)
	})
}

// lacking names the members in service whose programs lack a version: those with a seat, and the others.
func lacking(s *admin.Status, p ledger.Protocol) (seated, others []string) {
	for _, m := range s.Members {
		switch {
		case m.Protocol >= p, m.Standing == "released":
		case m.Acceptor, m.Matchmaker, m.Standing != "serving":
			seated = append(seated, m.Name)
		default:
			others = append(others, m.Name)
		}
	}
	return seated, others
}

// describeProtocol says nothing unless an upgrade is under way, or has left members behind.
func describeProtocol(s *admin.Status) string {
	_, behind := lacking(s, s.Protocol)
	seated, _ := lacking(s, s.Protocol+1)
	text := ""
	if len(behind) > 0 {
		text = fmt.Sprintf("These lack the log's protocol version, %d, and cannot follow it until they are upgraded: %s.\n", s.Protocol, someOf(behind))
	}
	switch {
	case s.UpgradeAskedBy != "":
		text += fmt.Sprintf("%s has asked for protocol version %d. The log switches when another hospital runs kestrel upgrade %[2]d.\n",
			s.UpgradeAskedBy, s.Protocol+1)
	case len(seated) == 0 && len(s.Members) > 0:
		text += fmt.Sprintf("The log is at protocol version %d, and every seated member has the next. To switch, for good: kestrel upgrade %d\n",
			s.Protocol, s.Protocol+1)
	}
	return text
}

// someOf lists the first few names, and counts the rest.
func someOf(names []string) string {
	text := strings.Join(names[:min(len(names), maxNamed)], ", ")
	if len(names) > maxNamed {
		text += fmt.Sprintf(" and %d more", len(names)-maxNamed)
	}
	return text
}
