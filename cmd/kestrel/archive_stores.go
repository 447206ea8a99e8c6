package main

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

const takesTwoHospitals = "It takes operators of two hospitals. A hospital's last command on the stores replaces its earlier one."

func archiveAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME",
		Short: "Give the archive another store, and fill it from the rest",
		Long: "Give the archive another store, while appends go on. First give its name an address under [history.stores]\n" +
			"in the node.toml of every full node, and restart them one at a time. kestrel status shows how far it is filled.\n" + takesTwoHospitals,
		Example: "  kestrel archive add second",
		Args:    cobra.ExactArgs(1),
	}
	return withStores(cmd, func(c *client.Client, _ *admin.ArchiveStatus, args []string) error {
		seconded, err := c.AddStore(cmd.Context(), args[0])
		return printStoreOutcome(cmd, map[string]any{"store": args[0]}, seconded, err, "The log lists the store "+args[0]+".")
	})
}

func archiveDropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drop NAME",
		Short: "Stop using a store, once the others have everything",
		Long: "Stop using a store. It stays on the list until the others have every block and every other object: keep it\n" +
			"until kestrel status no longer shows it. kestrel archive add NAME takes this back.\n" + takesTwoHospitals,
		Example: "  kestrel archive drop main",
		Args:    cobra.ExactArgs(1),
	}
	// Off, since an object that only this store had is then lost. Turn it on for a store that will never answer again. It has no gain to measure.
	// See journal/design/two-stores.md.
	gone := cmd.Flags().Bool("gone", false, "the store is lost for good: take it off the list at once, unless it had the only copy of a block")
	return withStores(cmd, func(c *client.Client, a *admin.ArchiveStatus, args []string) error {
		name := args[0]
		asked := func(ask admin.StoreAsk) bool { return ask.Command == "kestrel archive add "+name }
		if a != nil && len(a.Stores) > 0 && a.Store(name) == nil && !slices.ContainsFunc(a.Asks, asked) {
			return cli.Usagef("the log lists no store %q: kestrel status shows those that it does", name)
		}
		drop, said := c.DropStore, "The store "+name+" is leaving. Keep it until kestrel status no longer shows it."
		if *gone || a != nil && a.Store(name) == nil {
			said = "The log does not list the store " + name + "."
		}
		if *gone {
			drop = c.WriteOffStore
		}
		seconded, err := drop(cmd.Context(), name)
		return printStoreOutcome(cmd, map[string]any{"store": name}, seconded, err, said)
	})
}

func archiveWaiveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "waive NAME",
		Short: "Release leavers without a store that is away",
		Long: "Release leavers without a store that is away. Each store witnesses every change of members, so that images of the leavers' disks\n" +
			"cannot start the old group again. One waiver serves the whole outage, and ends by itself once the store has caught up.\n" +
			"Until then, start no node from an image.\n" + takesTwoHospitals,
		Example: "  kestrel archive waive second",
		Args:    cobra.ExactArgs(1),
	}
	return withStores(cmd, func(c *client.Client, a *admin.ArchiveStatus, args []string) error {
		name := args[0]
		if a != nil && a.Store(name) == nil {
			return cli.Usagef("the log lists no store %q: kestrel status shows those that it does", name)
		}
		seconded, err := c.WaiveStore(cmd.Context(), name)
		return printStoreOutcome(cmd, map[string]any{"store": name}, seconded, err, "Leavers are released without the store "+name+", until it is back.")
	})
}

func archiveCopiesCommand() *cobra.Command {
	var copies int
	cmd := &cobra.Command{
		Use:   "copies NUMBER",
		Short: "Set how many stores must have an entry before it leaves the nodes",
		Long: "Set how many stores must have an entry before it leaves the nodes. A new log has 2. With 1, rot in that store\n" +
			"loses entries. It also lets disks be freed while one of two stores is away.\n" + takesTwoHospitals,
		Example: "  kestrel archive copies 2",
		Args:    cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			if copies, err = strconv.Atoi(args[0]); err != nil || copies < 1 || copies > state.MaxStores {
				return fmt.Errorf("%q is not a number of copies from 1 to %d", args[0], state.MaxStores)
			}
			return nil
		},
	}
	return withStores(cmd, func(c *client.Client, _ *admin.ArchiveStatus, _ []string) error {
		seconded, err := c.SetCopies(cmd.Context(), copies)
		return printStoreOutcome(cmd, map[string]any{"copies": copies}, seconded, err, fmt.Sprintf("Entries leave the nodes once they are in %s.", countStores(copies)))
	})
}

// withStores makes a command of a change to the log's stores. The status that it is given may be nil.
func withStores(cmd *cobra.Command, run func(*client.Client, *admin.ArchiveStatus, []string) error) *cobra.Command {
	return withClient(cmd, func(c *client.Client, args []string) error {
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		} else if status.Fresh && status.Protocol < ledger.Protocol9 {
			return cli.Usagef("the log lists its stores from protocol version 9. Until then set history.stores or history.copies in each node.toml, and then run kestrel upgrade 9")
		}
		return run(c, status.Archive, args)
	})
}

func printStoreOutcome(cmd *cobra.Command, result map[string]any, seconded bool, err error, said string) error {
	if err != nil {
		return err
	}
	result["seconded"] = seconded
	if !seconded {
		said = "Not yet changed: that takes an operator of another hospital, with the same command."
	}
	return cli.Print(cmd, result, "%s", said)
}

func countStores(n int) string {
	if n == 1 {
		return "1 store"
	}
	return fmt.Sprint(n, " stores")
}

// describeStores has a line for each store that the log lists, and for each open ask.
func describeStores(a *admin.ArchiveStatus) (text string) {
	text = describeSealing(a)
	if len(a.Stores) > 0 {
		text += fmt.Sprintf("Entries leave the nodes once they are in %s.\n", countStores(a.Copies))
	}
	for i := range a.Stores {
		text += fmt.Sprintf("  - store %s: %s\n", a.Stores[i].Name, describeStore(&a.Stores[i], a.TrimmedBlocks))
	}
	for _, ask := range a.Asks {
		text += fmt.Sprintf("  - %s has asked for `%s`, which holds once another hospital runs it too\n", ask.Hospital, ask.Command)
	}
	return text
}

func describeStore(s *admin.StoreStatus, trimmed uint64) string {
	text := "whole"
	switch {
	case s.Marker == "":
		text = "not yet found by most acceptors"
	case s.LackingBlocks > 0:
		const thousandths = 1000 // rounded down, so that a store with a hole is never at 100%
		has := trimmed - min(trimmed, s.LackingBlocks)
		text = fmt.Sprintf("has %.1f%% of the archive, and lacks %d blocks", float64(has*thousandths/max(trimmed, 1))/10, s.LackingBlocks)
	case !s.Stocked && !s.Leaving:
		text = "has every block, and is being given the other objects"
	}
	return text + only(s.DamagedBlocks > 0, fmt.Sprintf("; %d blocks were found damaged", s.DamagedBlocks)) +
		only(s.RefillSeconds > 0 && s.LackingBlocks > 0, "; filling it takes about "+roughly(s.RefillSeconds)) +
		only(s.Leaving, "; it is leaving, once the others have everything") +
		only(s.Away, "; it does not answer") +
		only(s.OnlyBackup, "; it allows deletes, so it is only a backup") +
		only(s.LagSeconds >= 1, fmt.Sprintf("; %.0f s behind", s.LagSeconds)) +
		only(s.ScrubSeconds > 0, "; a full scrub takes about "+roughly(s.ScrubSeconds))
}

// roughly words a time that may be of years.
func roughly(seconds uint64) string {
	const day = 24 * 60 * 60
	if seconds >= 2*day {
		return fmt.Sprint(seconds/day, " days")
	}
	return (time.Duration(seconds) * time.Second).String() //nolint:gosec // under two days
}
