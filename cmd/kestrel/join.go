package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

func inviteCommand(dir *string) *cobra.Command {
	var listen string
	cmd := &cobra.Command{
		Use:   "invite --dir DIR DESCRIPTION [NAME...]",
		Short: "Invite the nodes and clients that a file describes, and enrol each as it joins",
		Long: `Write an invitation for each node and client of the description that has not joined, and wait until they all have.
The log begins once its first acceptors have joined. With names, invite just those: that renews their certificates.
It may be interrupted and run again. docs/operate/deployment.md has a description.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return setupError(invite(cmd, *dir, listen, args[0], args[1:]))
		},
	}
	cmd.Flags().StringVar(&listen, "listen", "", "the address to bind (default: the port of the description's registrar, on every interface)")
	return cmd
}

func invite(cmd *cobra.Command, dir, listen, path string, names []string) error {
	description, err := setup.ReadDescription(path)
	if err != nil {
		return err
	}
	c, err := setup.Open(dir)
	if err != nil {
		return err
	}
	err = c.CheckArchives(cmd.Context(), description, func(err error) {
		cli.Progress(cmd, "warning: this machine cannot tell whether the archive's store refuses deletes: %v\n"+
			"Each node will try for itself, and free no disk unless it does.", err)
	})
	if err != nil {
		return err
	}
	// Listening comes first, so that an invitation can be used as soon as it is there.
	listener, err := new(net.ListenConfig).Listen(cmd.Context(), "tcp", cmp.Or(listen, setup.EveryInterface(description.Registrar)))
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	registrar, err := c.Invite(description, names)
	if err != nil {
		return err
	}
	registrar.OnEnrol = func(name string, member setup.Member, key ledger.Key) {
		_ = cli.Print(cmd, map[string]any{"name": name, "key": key},
			"Enrolled %s of %s as %s, with key %x.", name, member.Hospital, strings.Join(member.Rights, ", "), key[:])
	}
	registrar.OnGenesis = func(genesis *ledger.Genesis) {
		id := genesis.ID()
		_ = cli.Print(cmd, map[string]any{"log": id}, "Wrote genesis. The log's id is %x.", id[:])
	}
	if len(registrar.Invited()) > 0 {
		warnOfRecoveryKey(cmd, dir)
		cli.Progress(cmd, "Waiting at %s for %s.\nSend each its own %s, in private.",
			description.Registrar, someOf(registrar.Invited()), c.InvitationPath("NAME"))
	}
	err = registrar.Serve(cmd.Context(), listener)
	if errors.Is(err, context.Canceled) {
		return cli.Exit(cli.ExitLater, fmt.Errorf("still waiting for %s: run this again, and the invitations still hold", someOf(registrar.Invited())))
	}
	if err == nil {
		cli.Progress(cmd, "Everyone has joined.")
	}
	return err
}

func warnOfRecoveryKey(cmd *cobra.Command, dir string) {
	for _, path := range setup.KeysLeftIn(dir) {
		cli.Progress(cmd, "warning: %s is still on this machine: move it offline", path)
	}
}

func joinCommand() *cobra.Command {
	var joiner setup.Joiner
	cmd := &cobra.Command{
		Use:   "join --dir DIR INVITATION",
		Short: "Set up a node or a client on its own machine, or renew its certificate",
		Long: `Make a key that never leaves this machine, have the registrar enrol it, and save all that it needs in DIR.
In a new consortium, it waits until the first acceptors have all joined. It may be interrupted and run again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return setupError(join(cmd, &joiner, args[0])) },
	}
	cmd.Flags().StringVar(&joiner.Dir, "dir", "", "the folder for the key and the configuration")
	cmd.Flags().StringVar(&joiner.DataDir, "data-dir", "", "the folder for a new node's log (default: as the description says, or DIR/data)")
	cli.Require(cmd, "dir")
	return cmd
}

func join(cmd *cobra.Command, joiner *setup.Joiner, path string) error {
	invitation, err := setup.ReadInvitation(path)
	if err != nil {
		return err
	}
	if joiner.DataDir != "" {
		joiner.DataDir, err = filepath.Abs(joiner.DataDir)
		if err != nil {
			return err
		}
	}
	joiner.Invitation = invitation
	joiner.OnWait = func(acceptors []string) { cli.Progress(cmd, "Enrolled. Waiting for %s to join.", someOf(acceptors)) }
	joined, err := joiner.Join(cmd.Context())
	if errors.Is(err, setup.ErrNoRegistrar) || errors.Is(err, context.Canceled) {
		return cli.Exit(cli.ExitLater, fmt.Errorf("%w: run this again while `kestrel consortium invite` is running", err))
	}
	if err != nil {
		return err
	}
	if joined.NotClosed != nil {
		cli.Progress(cmd, "warning: the registrar may go on waiting for this member: %v", joined.NotClosed)
	}
	if joined.NeedsRestart {
		cli.Progress(cmd, "The scope or a node's rights have changed: restart whatever runs with this key. Until then it uses the old certificate.")
	}
	next := "Use it with --profile " + filepath.Join(joiner.Dir, setup.ProfileFile)
	if invitation.NodeConfig != "" {
		warnOfVolume(cmd, joiner.Dir)
		next = "Unless it is running, start it: kestrel node run --config " + filepath.Join(joiner.Dir, setup.ConfigFile)
	}
	id := joined.Genesis.ID()
	return cli.Print(cmd, map[string]any{"name": invitation.Name, "key": joined.Key, "log": id},
		"Joined as %s of %s, with key %x.\nThe log's id is %x.\n%s", invitation.Name, invitation.Hospital, joined.Key[:], id[:], next)
}
