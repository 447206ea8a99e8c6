package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

// drainPatience is how long the commands of a drain go on with no progress. Time in line is progress.
const drainPatience = 30 * time.Second

func drainCommand() *cobra.Command {
	var length time.Duration
	cmd := &cobra.Command{
		Use:   "drain {NAME | --config FILE}",
		Short: "Wait until one of your hospital's nodes can be spared, and hold the right to stop it",
		Long: `Wait until the quorum, the copies and your hospital's own service can spare a node.
When the command returns, the node may be stopped. Hospitals take turns.

Until the lease ends the node does not lead, takes no packs, sends its clients on, and
is not replaced by self-healing. End it with kestrel node undrain. To repeat this
command does not lengthen a lease; if that is about to end, it waits for a new turn.
If it gives up, the node leaves the line.`,
		Example: "  kestrel node drain n3 --for 30m",
		PreRunE: func(*cobra.Command, []string) error {
			if length < time.Second || length > state.MaxDrain {
				return fmt.Errorf("--for is %v, and must be from 1s to %v", length, state.MaxDrain)
			}
			return nil
		},
	}
	cmd.Flags().DurationVar(&length, "for", 30*time.Minute, "how long the lease lasts once it is granted")
	return withOwnNode(cmd, func(ctx context.Context, c *client.Client, name string) error {
		var shown admin.Progress
		lease, err := c.Drain(ctx, name, length, func(p admin.Progress) {
			if p.Waiting != shown.Waiting && p.Waiting != "" {
				cli.Progress(cmd, "%s", p.Waiting)
			}
			shown = p
		})
		if err != nil && ctx.Err() != nil && shown.Switched == 0 { // a lease that no one awaits would only hold the others up
			return leaveLine(ctx, c, name, cmp.Or(shown.Waiting, "no acceptor had answered"))
		} else if err != nil {
			return err
		}
		said := name + " is released, and may be stopped."
		if !lease.Until.IsZero() {
			said = fmt.Sprintf("%s is drained until %s, and may be stopped.", name, lease.Until.Local().Format("15:04:05 MST")) +
				only(lease.OnlyNode, " It is its hospital's only node: until it is back, only Go clients can append there.")
		}
		return cli.Print(cmd, struct {
			Drained string `json:"drained"`
			admin.Lease
		}{name, lease}, "%s", said)
	})
}

// leaveLine takes back a drain after its context has ended.
func leaveLine(ctx context.Context, c *client.Client, name, waiting string) error {
	const limit = 5 * time.Second
	err := fmt.Errorf("%w (%s)", context.Cause(ctx), waiting)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	if c.Undrain(ctx, name) != nil {
		return fmt.Errorf("%w: %s may still be in line, so run kestrel node undrain --now", err, name)
	}
	return fmt.Errorf("%w: %s is not drained, and has left the line", err, name)
}

func undrainCommand() *cobra.Command {
	var now bool
	cmd := &cobra.Command{
		Use:   "undrain {NAME | --config FILE}",
		Short: "Wait until a drained node is ready again, and end its lease",
	}
	cmd.Flags().BoolVar(&now, "now", false, "do not wait for the node; if it stays away, self-healing replaces it")
	return withOwnNode(cmd, func(ctx context.Context, c *client.Client, name string) error {
		if !now {
			if err := c.AwaitReady(ctx, name); err != nil {
				return err
			}
		}
		if err := c.Undrain(ctx, name); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]string{"undrained": name}, "%s is not drained.", name)
	})
}

// withOwnNode makes a command on one node, which is signed by an operator of its hospital or by the node itself.
func withOwnNode(cmd *cobra.Command, run func(ctx context.Context, c *client.Client, name string) error) *cobra.Command {
	flags := clientFlags{cmd: cmd}
	var path string
	var limit time.Duration
	cmd.Args = cobra.MaximumNArgs(1)
	cmd.Flags().StringVar(&flags.path, "profile", "", "the `FILE` of an operator of the node's hospital (default $KESTREL_PROFILE)")
	cmd.Flags().StringVar(&path, "config", "", "sign with the key of the node that this `FILE` configures, and need no operator")
	cmd.Flags().DurationVar(&limit, "timeout", 0, "give up after this long in all; 0 is never. It also gives up if no quorum takes the request in 30s")
	cmd.MarkFlagsMutuallyExclusive("profile", "config")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if (len(args) == 0) == (path == "") || limit < 0 {
			return cli.Usagef("give either a node's name or --config, and no negative --timeout")
		}
		name, load := strings.Join(args, ""), flags.profile
		if path != "" {
			node, err := config.Load(path)
			if err != nil {
				return cli.Exit(cli.ExitUsage, err)
			}
			name, load = node.Name, func() (*client.Profile, error) { return profileOfNode(node), nil }
		}
		profile, err := load()
		if err != nil {
			return err
		}
		ctx := cmd.Context()
		if limit > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, limit, fmt.Errorf("%w: not done after %v", client.ErrUnavailable, limit))
			defer cancel()
		}
		c, err := client.Dial(ctx, profile, client.Options{Timeout: drainPatience})
		if err != nil {
			return withExitCode(err)
		}
		return withExitCode(errors.Join(run(ctx, c, name), c.Close()))
	}
	return cmd
}

// profileOfNode finds the cluster through the node itself, or the founders.
func profileOfNode(node *config.Node) *client.Profile {
	c := node.Credentials
	return &client.Profile{
		Genesis: node.Genesis, Root: c.Root, Certificate: c.Certificate, Key: c.PrivateKey, Enrolment: c.Enrolment, Addresses: []string{node.ClientAdvertise},
	}
}

// describeDrains says who holds a lease, and who is in line.
func describeDrains(s *admin.Status) (text string) {
	var waiting []string
	for _, m := range s.Members {
		if !m.DrainedUntil.IsZero() {
			text += fmt.Sprintf("%s is drained until %s.\n", m.Name, m.DrainedUntil.Local().Format("15:04:05 MST"))
		} else if m.AwaitsDrain {
			waiting = append(waiting, m.Name)
		}
	}
	if len(waiting) > 0 {
		text += "In line for a drain: " + someOf(waiting) + ".\n"
	}
	return text
}
