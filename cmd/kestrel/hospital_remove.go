package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func hospitalCommand() *cobra.Command {
	return cli.Group("hospital", "Take a hospital out of the consortium", removeHospitalCommand(), keepHospitalCommand())
}

func removeHospitalCommand() *cobra.Command {
	var noNodes bool
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Refuse a hospital's keys for good, and give its seats to spares",
		Long: `Remove a hospital, for good, once operators of two other hospitals have run this command.
From then on its clients, its operators and its nodes without a seat are refused. The
second command gives its seats to other hospitals' spares, and each of those nodes is
refused once it is released. The hospital's entries stay.

If the command is interrupted, or finds no spare, run it again.`,
		Example: "  kestrel hospital remove mercy",
		Args:    cobra.ExactArgs(1),
	}
	// Removes a hospital that has only clients. Off, so that a misspelt name is not taken for done; turn it on for such a hospital. No gain was measured.
	// See journal/design/removing-a-hospital.md.
	cmd.Flags().BoolVar(&noNodes, "no-nodes", false, "go on though no member belongs to the hospital")
	return withOperator(cmd, func(c *client.Client, args []string) error {
		hospital := args[0]
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		} else if !noNodes && !knowsHospital(status, hospital) {
			return fmt.Errorf("%w: no member belongs to %q: check the spelling, or add --no-nodes", client.ErrInvalid, hospital)
		}
		seconded, err := c.RemoveHospital(cmd.Context(), hospital)
		if err != nil {
			return err
		}
		result := map[string]any{"hospital": hospital, "seconded": seconded}
		if !seconded {
			return cli.Print(cmd, result, "Not yet removed: %s will be once an operator of another hospital runs this command too.", hospital)
		}
		swaps, err := c.UnseatHospital(cmd.Context(), hospital, showProgress(cmd))
		if err != nil {
			return fmt.Errorf("%s is removed, but may still have seats: %w", hospital, err)
		}
		replaced, said := map[string]string{}, ""
		for _, s := range swaps {
			replaced[s.Old] = s.New
			said += fmt.Sprintf("%s has the roles of %s.\n", s.New, s.Old)
		}
		result["replaced"] = replaced
		return cli.Print(cmd, result, "%s%s is removed. Its nodes and keys are refused, and its entries stay.", said, hospital)
	})
}

func knowsHospital(s *admin.Status, hospital string) bool {
	return slices.ContainsFunc(s.Members, func(m admin.Member) bool { return m.Hospital == hospital }) ||
		slices.Contains(s.Removals, admin.Removal{Hospital: hospital})
}

func keepHospitalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keep NAME",
		Short: "Take back your hospital's ask that another be removed",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		if err := c.KeepHospital(cmd.Context(), args[0]); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]string{"kept": args[0]}, "Your hospital does not ask that %s be removed.", args[0])
	})
}

func describeRemovals(removals []admin.Removal) (text string) {
	var removed []string
	for _, r := range removals {
		if r.AskedBy == "" {
			removed = append(removed, r.Hospital)
		} else {
			text += fmt.Sprintf("%s has asked that %s be removed. That holds once another hospital runs kestrel hospital remove %[2]s\n", r.AskedBy, r.Hospital)
		}
	}
	return only(len(removed) > 0, "Removed hospitals: "+strings.Join(removed, ", ")+".\n") + text
}
