package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

const outlinesAreOff = "Outlines are off: a scoped key learns of other hospitals' patients only by a recorded lookup."

func outlinesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "outlines",
		Short: "Show whether scoped keys are given outlines, and who still asks for them",
		Args:  cobra.NoArgs,
	}
	cmd.AddCommand(outlinesOffCommand(), outlinesKeepCommand())
	return withClient(cmd, func(c *client.Client, _ []string) error {
		outlines, err := c.Outlines(cmd.Context())
		if err != nil {
			return err
		}
		text := outlinesAreOff
		if !outlines.Off {
			text = "Outlines are on: a scoped key can tell where any patient was treated. To end that, run kestrel outlines off."
		}
		return cli.Print(cmd, outlines, "%s", strings.TrimSpace(text+"\n"+describeOutlinesAsk(outlines.AskedBy)+describeOutlineUsers(outlines)))
	})
}

func outlinesOffCommand() *cobra.Command {
	var anyway bool
	cmd := &cobra.Command{
		Use:   "off",
		Short: "Stop giving scoped keys outlines, for good",
		Long: `Stop giving scoped keys outlines, which tell where any patient was treated. That holds once
operators of two hospitals have run this command. It cannot be undone, even by a restore.

A scoped program of an earlier release can then no longer read. So this command asks every
member, and fails if any such program has read in the last week. Upgrade those first.`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&anyway, "anyway", false, "go on though some programs ask for outlines")
	return withClient(cmd, func(c *client.Client, _ []string) error {
		outlines, err := c.Outlines(cmd.Context())
		if err != nil {
			return err
		}
		users := strings.TrimSpace(describeOutlineUsers(outlines))
		if len(outlines.Systems) > 0 && !outlines.Off && !anyway {
			return fmt.Errorf("that would stop programs that are in use. Upgrade them, or add --anyway if that is done:\n%s", users)
		} else if users != "" {
			cli.Progress(cmd, "%s", users)
		}
		off, err := c.TurnOutlinesOff(cmd.Context())
		if err != nil {
			return err
		}
		said := outlinesAreOff
		if !off {
			said = "Not yet changed: outlines are off once an operator of another hospital runs this command too."
		}
		return cli.Print(cmd, map[string]any{"seconded": off}, "%s", said)
	})
}

func outlinesKeepCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keep", Short: "Take back your hospital's ask to turn outlines off", Args: cobra.NoArgs}
	return withClient(cmd, func(c *client.Client, _ []string) error {
		if err := c.KeepOutlines(cmd.Context()); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]any{"asked": false}, "Your hospital does not ask to turn outlines off.")
	})
}

func describeOutlinesAsk(hospital string) string {
	return only(hospital != "", hospital+" has asked to turn outlines off. That holds once another hospital runs kestrel outlines off\n")
}

func describeOutlineUsers(o *admin.Outlines) (text string) {
	for _, l := range o.Systems {
		text += fmt.Sprintf("%s asked for outlines, at %s, at or after %s.\n", strings.Map(visible, l.System), l.Node, l.Time.Format(time.RFC3339))
	}
	return text + only(len(o.Nodes) > 0, "These nodes take outlines, and must become light nodes: "+strings.Join(o.Nodes, ", ")+".\n") +
		only(len(o.Silent) > 0, "These members did not say which programs ask for outlines: "+strings.Join(o.Silent, ", ")+".\n")
}
