package main

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func nodeInitCommand() *cobra.Command {
	var dir, name, dataDir string
	var deletable bool
	f := config.Defaults()
	cmd := &cobra.Command{
		Use:   "init --dir DIR --name NAME --peer HOST:PORT --client HOST:PORT",
		Short: "Make a node's key, configuration file and request, to be enrolled by hand",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			setup.ListenByDefault(f)
			if dataDir != "" {
				if f.DataDir, err = filepath.Abs(dataDir); err != nil {
					return err
				}
			}
			if deletable {
				f.History.DeletableArchive = &deletable
			}
			if setup.HasUnacceptedFolder(f) {
				return cli.Usagef("a store of the archive is a folder, which any one node can destroy: use a bucket with the runbook's policy, or accept that with --deletable-archive")
			}
			if setup.NeverDrops(f) {
				cli.Progress(cmd, "warning: entries leave a node only for two stores, so this one may never meet its retention: add a second --archive, or --copies 1")
			}
			if err := setup.InitNode(dir, name, f); err != nil {
				return setupError(err)
			}
			warnOfVolume(cmd, dir)
			return printRequest(cmd, dir, "kestrel node run --config "+filepath.Join(dir, setup.ConfigFile))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "", "the folder for the node's key and configuration")
	flags.StringVar(&name, "name", "", "the node's name, never used before in this consortium")
	flags.StringVar(&f.Peer.Advertise, "peer", "", "the address that other nodes dial")
	flags.StringVar(&f.Client.Advertise, "client", "", "the address that clients dial")
	flags.StringVar(&f.Peer.Listen, "peer-listen", "", "the address to bind for nodes (default: the port of --peer, on every interface)")
	flags.StringVar(&f.Client.Listen, "client-listen", "", "the address to bind for clients (default: the port of --client, on every interface)")
	flags.StringVar(&dataDir, "data-dir", "", "the folder for the log (default DIR/data)")
	flags.StringSliceVar(&f.Peer.Seeds, "seeds", nil, "peer addresses of running nodes, needed once the founders are gone")
	// These set node.toml's switches. [config.File] says of each what it gains, why it is off, when to turn it on, and which journal entry has it.
	flags.StringVar((*string)(&f.EncryptedVolume), "encrypted-volume", "", "required, declared or no (default: warn unless the folders are on dm-crypt)")
	flags.BoolVar(&f.Replica, "replica", false, "follow and serve the log, instead of waiting as a spare")
	flags.BoolVar(&f.GatewayOnly, "gateway-only", false, "hold no log: only pass clients' calls on to an acceptor")
	flags.StringVar(&f.Site, "site", "", "where the node runs; no site gets a majority, and replicas prefer parents of their own (default: its hospital)")
	flags.Var(&f.History.RetainBytes, "retain", "how much of the log to keep on this disk, such as 2TB (default all)")
	flags.Var(&f.History.RetainAge, "retain-age", "for how long to keep entries on this disk, such as 30d (default for ever)")
	stores := &storesFlag{main: &f.History.Archive, others: &f.History.Stores}
	stores.addFlags(flags, &f.History.Copies, "a store for older entries: file:///PATH or s3://BUCKET/PREFIX. Give two, as on every node: they are named main and second, or by NAME=URL")
	// Off, since any one node could then destroy the only copy: see DeletableArchive in [config.File].
	flags.BoolVar(&deletable, "deletable-archive", false, "let entries leave the disk for an archive whose store allows deletes, as every folder does")
	// Off, since entries are lost for good: see Discard in [config.File].
	flags.BoolVar(&f.History.Discard, "discard", false, "let older entries be lost for good, if a majority of the acceptors do")
	flags.StringVar(&f.Access.File, "access-record", "", "record who reads, writes and is denied in this `FILE`, relative to --dir (default: no record)")
	flags.DurationVar(&f.ReplaceAfter, "replace-after", f.ReplaceAfter, "agree to give a spare the roles of a member that is dead for this long; 0 is never")
	cli.Require(cmd, "dir", "name", "peer", "client")
	return cmd
}

func profileInitCommand() *cobra.Command {
	var dir, name string
	cmd := &cobra.Command{
		Use:   "init --dir DIR --name NAME",
		Short: "Make the key and request of a hospital's system or operator, to be enrolled by hand",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := setup.InitClient(dir, name); err != nil {
				return setupError(err)
			}
			return printRequest(cmd, dir, "kestrel status --profile "+filepath.Join(dir, setup.ProfileFile))
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the folder for the key and the profile")
	cmd.Flags().StringVar(&name, "name", "", "the name of the system or person, never used before in this consortium")
	cli.Require(cmd, "dir", "name")
	return cmd
}

func printRequest(cmd *cobra.Command, dir, next string) error {
	path := filepath.Join(dir, setup.RequestFile)
	request, err := setup.ReadRequest(path)
	if err != nil {
		return err
	}
	return cli.Print(cmd, map[string]any{"name": request.Name, "key": request.Key, "request": path},
		"Made %s, with key %x.\nSend %s to the consortium, and copy the files that come back into %s. Then:\n  %s",
		request.Name, request.Key[:], path, dir, next)
}

func setupError(err error) error {
	if errors.Is(err, setup.ErrInput) || errors.Is(err, fs.ErrNotExist) {
		return cli.Exit(cli.ExitUsage, err)
	}
	return err
}
