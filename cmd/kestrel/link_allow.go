package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

const defaultLinksPerDay = 200

func linkAllowCommand() *cobra.Command {
	var perDay uint64
	var anyway bool
	cmd := &cobra.Command{
		Use:   "allow HOSPITAL/SYSTEM",
		Short: "Let a system link keys",
		Long: `Let a system make so many links in a UTC day, and undo any. That holds once operators of two
hospitals have run this command alike. SYSTEM is the name in its certificate.

A program that does not follow links is refused every lookup of a linked patient, and an old
HL7 bridge then holds up its sender's queue. So this command asks every member, and fails if
any such program has looked a patient up in the last week. Upgrade those first.`,
		Example: "  kestrel link allow north/mpi --per-day 200",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if perDay == 0 {
				return errors.New("--per-day must be 1 or more: to stop a system, run kestrel link bar")
			}
			return nil
		},
	}
	cmd.Flags().Uint64Var(&perDay, "per-day", defaultLinksPerDay, "how many links it may make in a day")
	cmd.Flags().BoolVar(&anyway, "anyway", false, "allow it though some programs do not follow links")
	return withClient(cmd, func(c *client.Client, args []string) error {
		if !anyway {
			if err := checkPlainLookups(cmd, c, args[0]); err != nil {
				return err
			}
		}
		return setLinker(cmd, c, args[0], perDay, fmt.Sprintf("make %d links a day", perDay))
	})
}

// checkPlainLookups passes a system that may link already, since a change of its count stops no one else.
func checkPlainLookups(cmd *cobra.Command, c *client.Client, system string) error {
	linkers, err := c.Linkers(cmd.Context())
	if err != nil || slices.ContainsFunc(linkers.Systems, func(l admin.Linker) bool { return l.System == system && l.AskedBy == "" }) {
		return err
	}
	if len(linkers.PlainLookups) > 0 {
		return fmt.Errorf("a link would stop programs that are in use. Upgrade them, or add --anyway if that is done:\n%s", describePlainLookups(linkers))
	} else if len(linkers.Silent) > 0 {
		cli.Progress(cmd, "warning: %s", describePlainLookups(linkers))
	}
	return nil
}

func linkBarCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bar HOSPITAL/SYSTEM",
		Short: "Stop a system from linking keys",
		Long: `Stop a system from making and undoing links, once operators of two hospitals have run this
command. The links that it has made stand. To stop a stolen key at once, revoke it.`,
		Example: "  kestrel link bar north/mpi",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) error { return setLinker(cmd, c, args[0], 0, "not link") })
}

func setLinker(cmd *cobra.Command, c *client.Client, system string, perDay uint64, may string) error {
	seconded, err := c.AllowLinks(cmd.Context(), system, perDay)
	if err != nil {
		return err
	}
	said := "%s may %s."
	if !seconded {
		said = "Not yet changed: %s may %s once an operator of another hospital runs this command too."
	}
	return cli.Print(cmd, map[string]any{"system": system, "per_day": perDay, "seconded": seconded}, said, system, may)
}

func linkSystemsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "systems",
		Short: "List the systems that may link, and those that do not follow links",
		Args:  cobra.NoArgs,
	}
	return withClient(cmd, func(c *client.Client, _ []string) error {
		linkers, err := c.Linkers(cmd.Context())
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, l := range linkers.Systems {
			switch system := strings.Map(visible, l.System); {
			case l.AskedBy == "":
				fmt.Fprintf(&text, "%s may make %d links a day.\n", system, l.PerDay)
			case l.PerDay == 0:
				fmt.Fprintf(&text, "%s has asked to bar %s, which awaits another hospital.\n", l.AskedBy, system)
			default:
				fmt.Fprintf(&text, "%s has asked to let %s make %d links a day, which awaits another hospital.\n", l.AskedBy, system, l.PerDay)
			}
		}
		all := only(len(linkers.Systems) == 0, "No system may link.\n") + text.String() + describePlainLookups(linkers)
		return cli.Print(cmd, linkers, "%s", strings.TrimSpace(all))
	})
}

func describePlainLookups(linkers *admin.Linkers) string {
	var lines []string
	for _, l := range linkers.PlainLookups {
		lines = append(lines, fmt.Sprintf("%s looked a patient up without following links, at %s, at or after %s.",
			strings.Map(visible, l.System), l.Node, l.Time.Format(time.RFC3339)))
	}
	if len(linkers.Silent) > 0 {
		lines = append(lines, "These members did not say which programs look up without following links: "+strings.Join(linkers.Silent, ", ")+".")
	}
	return strings.Join(lines, "\n")
}
