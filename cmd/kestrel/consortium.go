package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func consortiumCommand() *cobra.Command {
	dir := new(string)
	cmd := cli.Group("consortium", "Hold the root key: enrol nodes and clients, and begin the log",
		foundCommand(dir), inviteCommand(dir), enrolCommand(dir), listCommand(dir), hostsCommand(dir),
		genesisCommand(dir), anchorCommand(dir), withKeys(signRecoveryCommand(dir)), splitCommand(dir), archiveKeyCommand(dir), exportRootCommand(dir), useSignerCommand(dir))
	for _, child := range cmd.Commands() {
		child.Flags().StringVar(dir, "dir", "", "the consortium's folder")
		cli.Require(child, "dir")
	}
	return cmd
}

func foundCommand(dir *string) *cobra.Command {
	var name string
	var founding setup.Founding
	var inClear, withOutlines bool
	cmd := &cobra.Command{
		Use:   "found --dir DIR --name NAME",
		Short: "Make a consortium's root key, and the shares of its recovery and archive keys",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			founding.Sealed, founding.OutlinesOff = !inClear, !withOutlines
			c, err := founding.Found(*dir, name)
			if err != nil {
				return setupError(err)
			}
			dealt, err := readDealt(filepath.Join(*dir, setup.SharesDir))
			if err != nil {
				return err
			}
			key := c.RootKey()
			return cli.Print(cmd, map[string]any{"root": key, "shares": dealt},
				"Founded %s, with root key %x.\n%s\nOnly the recovery key can begin a new era, and it cannot be replaced.\n"+
					"Then back %s up, and keep it off the nodes: whoever holds the root key can enrol anyone.\n"+
					"Next, describe the nodes and clients in a file, and run `kestrel consortium invite`.", name, key[:], handOut(dealt), *dir)
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "the consortium's name")
	signerFlag(cmd, &founding.Signer, "the `COMMAND` that has the root keys, such as \"kestrel-pkcs11 token.toml\" (default: the key is a file)")
	custodyFlags(cmd, &founding.Custody)
	// Saves a fifth of a core at the peak, and the archive key's shares. Off, since any credential for a store then reads every order; turn it on
	// only where the stores are trusted as the nodes are. See journal/design/sealed-archive.md.
	cmd.Flags().BoolVar(&inClear, "unsealed", false, "make no archive key: the stores are given entries in the clear")
	// Lets scoped programs of 55d34d04 read. Off, since any hospital can then tell where any patient was treated; turn it on
	// only until those programs are upgraded. See journal/design/outlines-off.md.
	cmd.Flags().BoolVar(&withOutlines, "outlines", false, "give scoped keys outlines, which earlier releases need, until kestrel outlines off")
	cli.Require(cmd, "name")
	return cmd
}

func enrolCommand(dir *string) *cobra.Command {
	var hospital string
	var rights []string
	var newHospital, wholeLog bool
	cmd := &cobra.Command{
		Use:   "enrol --dir DIR --hospital NAME --rights RIGHTS REQUEST",
		Short: "Grant a node's or a client's request by hand, or renew its certificate",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := setup.Open(*dir)
			if err != nil {
				return setupError(err)
			}
			request, err := setup.ReadRequest(args[0])
			if err != nil {
				return setupError(err)
			}
			if err := c.CheckSpelling(hospital); err != nil && !newHospital {
				return setupError(err)
			}
			if err := c.CheckScope(request, rights, wholeLog); err != nil {
				return setupError(err)
			}
			if err := c.Enrol(request, hospital, rights); err != nil {
				return setupError(err)
			}
			genesis, err := c.Genesis()
			if err != nil {
				return err
			}
			as, when := strings.Join(rights, ", "), "Send"
			if node := request.Node; node != nil {
				as = fmt.Sprintf("a node with no right to a seat, at %s and %s", node.PeerAddress, node.ClientAddress)
				if slices.Contains(rights, "seat") {
					as = fmt.Sprintf("a node that may be seated, at %s and %s", node.PeerAddress, node.ClientAddress)
				} else if slices.Contains(rights, "scoped") {
					as = fmt.Sprintf("a scoped node, at %s and %s", node.PeerAddress, node.ClientAddress)
				}
			}
			if genesis == nil {
				when = "After `kestrel consortium genesis`, send"
			}
			issued := c.Issued(request.Name)
			return cli.Print(cmd, map[string]any{"name": request.Name, "key": request.Key, "issued": issued},
				"Enrolled %s of %s as %s, with key %x.\n%s back the files in %s.", request.Name, hospital, as, request.Key[:], when, issued)
		},
	}
	cmd.Flags().StringVar(&hospital, "hospital", "", "the hospital that answers for the key")
	cmd.Flags().StringSliceVar(&rights, "rights", nil,
		"node,seat for a spare, acceptor or matchmaker; node for a replica; or any of writer, reader, operator, monitor and auditor; "+
			"add scoped to keep a replica or a reader to its hospital's patients, at each renewal too")
	// Admits a name that is close to another hospital's. Off, so that a misspelling does not make a new hospital; turn it on if it really is one. No gain
	// was measured. No journal entry names it.
	cmd.Flags().BoolVar(&newHospital, "new-hospital", false, "the hospital is a new one, though its name is close to another's")
	cmd.Flags().BoolVar(&wholeLog, "whole-log", false, "let a key that is scoped, now or by default, have every patient's entries")
	cli.Require(cmd, "hospital", "rights")
	return cmd
}

func genesisCommand(dir *string) *cobra.Command {
	var founders setup.Founders
	cmd := &cobra.Command{
		Use:   "genesis --dir DIR --acceptors NAME,...",
		Short: "Begin the log, with nodes that were enrolled by hand as its first members",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.Open(*dir)
			if err != nil {
				return setupError(err)
			}
			genesis, err := c.WriteGenesis(founders)
			if err != nil {
				return setupError(err)
			}
			id := genesis.ID()
			path := filepath.Join(*dir, setup.GenesisFile)
			return cli.Print(cmd, map[string]any{"log": id, "genesis": path},
				"Wrote %s. The log's id is %x.\nSend each node and client the files in %s.", path, id[:], c.Issued("NAME"))
		},
	}
	cmd.Flags().StringSliceVar(&founders.Acceptors, "acceptors", nil, "the first acceptors")
	cmd.Flags().StringSliceVar(&founders.Matchmakers, "matchmakers", nil, "the first matchmakers (default: the acceptors)")
	cli.Require(cmd, "acceptors")
	return cmd
}
