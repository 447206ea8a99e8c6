package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/tools/cli"
)

func shutOutCommand() *cobra.Command {
	var lasts time.Duration
	cmd := &cobra.Command{
		Use:   "shut-out NODE|CERTIFICATE|KEY",
		Short: "Have nodes refuse a noisy key for a while, with no quorum",
		Long: `Have nodes refuse a key at once, on open connections too. Nothing is recorded in
the log, so it works with no leader, and each node keeps it on its own disk.

Your own hospital's nodes obey for any key. The other acceptors and spares obey
only if the key is your hospital's. An operator, or a node with a seat, cannot be
shut out. The lasting cure is to revoke the key.`,
		Example: "  kestrel shut-out consortium/issued/kiosk/certificate.pem\n  kestrel shut-out n9 --for 0",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().DurationVar(&lasts, "for", time.Hour, "how long, up to 24h; 0 lets the key in again")
	return withClient(cmd, func(c *client.Client, args []string) error {
		id, err := identify(cmd.Context(), c, args[0])
		switch {
		case err != nil:
			return err
		case lasts < 0 || lasts > budget.MaxShutOut:
			return cli.Usagef("--for may be 0 to 24h")
		case id.Operator:
			return cli.Usagef("%s is an operator, and cannot be shut out: revoke it", id.Name)
		}
		took, err := c.ShutOut(cmd.Context(), id.Key, lasts)
		if err != nil {
			return err
		}
		at, ifOwn := took.Own, took.Others
		if id.Hospital != "" || lasts == 0 {
			ifOwn = nil
			if id.Hospital == c.Hospital() || lasts == 0 {
				at = append(at, took.Others...)
			}
		}
		list := func(names []string) string {
			if len(names) == 0 {
				return "no node"
			}
			return strings.Join(names, ", ")
		}
		said := fmt.Sprintf("The key %v is shut out for %v at %s.", id.Key, lasts, list(at))
		if lasts == 0 {
			said = fmt.Sprintf("Your hospital's order about the key %v is lifted at %s.", id.Key, list(at))
		}
		if len(ifOwn) > 0 {
			said += fmt.Sprintf(" If it is a key of %s, it is also shut out at %s.", c.Hospital(), list(ifOwn))
		} else if len(at) < len(took.Own)+len(took.Others) {
			said += fmt.Sprintf(" An operator of %s can shut it out of the rest.", id.Hospital)
		}
		if len(took.Missing) > 0 {
			said += fmt.Sprintf(" The order did not reach %s.", list(took.Missing))
		}
		result := map[string]any{"key": id.Key, "seconds": lasts.Seconds(), "at": at, "if_own_at": ifOwn, "missing": took.Missing}
		return cli.Print(cmd, result, "%s", said)
	})
}
