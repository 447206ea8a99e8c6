package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/admin"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/logkey"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
	"example.com/kestrel/ledger"
)

// withKeys lets a command open a sealed archive, at whatever depth it reads one. A command that has --shares already sorts those itself.
func withKeys(cmd *cobra.Command) *cobra.Command {
	var from setup.ArchiveKeys
	flags := cmd.Flags()
	flags.StringSliceVar(&from.Files, "keys", nil, "for a sealed archive, a `FILE` of log keys, or the data folder of a full node, or a trial's "+setup.ArchiveKeyFile)
	if given := flags.Lookup("shares"); given != nil {
		given.Usage = "enough shares of the recovery key, and of the archive key unless --keep or --keys has the log keys, as `FILE`s or folders (default: where found left them)"
	} else {
		flags.StringSliceVar(&from.Shares, "shares", nil, "for a sealed archive, enough shares of the archive key, as `FILE`s or folders")
	}
	// Lets a command go past a stray, or a key that no one has. Off, since a key that was only forgotten must not pass for a loss. No gain was measured.
	// See journal/design/sealed-archive.md.
	flags.StringSliceVar(&from.Lost, "lost-key", nil, "the `ID` of a log key that no node and no store has: its objects count as withheld")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keychain := new(archive.Keychain)
		if err := from.AddTo(keychain); err != nil {
			return setupError(err)
		}
		cmd.SetContext(keychain.Apply(cmd.Context()))
		return run(cmd, args)
	}
	return cmd
}

func archiveKeyCommand(dir *string) *cobra.Command {
	var custody setup.Custody
	var out string
	cmd := &cobra.Command{
		Use:   "archive-key --dir DIR --out FOLDER [--custodians NAME,...] [--need N]",
		Short: "Make an archive key, to seal a running log's archive or to replace its key",
		Long:  "Write the shares of a new archive key, and its public half, signed by the root key. Nothing changes until two hospitals run kestrel archive seal.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.Open(*dir)
			if err == nil {
				err = c.NewArchiveKey(custody, out)
			}
			if err != nil {
				return setupError(err)
			}
			dealt, err := readDealt(out)
			if err != nil {
				return err
			}
			public := filepath.Join(out, logkey.PublicFile)
			return cli.Print(cmd, map[string]any{"shares": dealt, "public": public},
				"%s\nThen have operators of two hospitals run `kestrel archive seal` on %s, which holds no secret.", handOut(dealt), public)
		},
	}
	custodyFlags(cmd, &custody)
	cmd.Flags().StringVar(&out, "out", "", "the `FOLDER` for the shares and the public half")
	cli.Require(cmd, "out")
	return cmd
}

func archiveSealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seal FILE",
		Short: "Seal all that the archive is given from now on, or replace its archive key",
		Long: "Seal all that the archive is given from now on. FILE is from kestrel consortium archive-key. It takes operators of two hospitals.\n" +
			"What the stores have stays in the clear: to seal that too, add a new store for each, and drop the old.\n" +
			"If the archive is sealed, this replaces its archive key, and draws a log key that the former cannot open.",
		Example: "  kestrel archive seal archive-public.json",
		Args:    cobra.ExactArgs(1),
	}
	return withStores(cmd, func(c *client.Client, _ *admin.ArchiveStatus, args []string) error {
		key, err := config.ReadArchiveKey(args[0])
		if err != nil {
			return cli.Exit(cli.ExitUsage, err)
		}
		seconded, err := c.SealArchive(cmd.Context(), key)
		return printStoreOutcome(cmd, map[string]any{"archive_key": key.Public}, seconded, err, fmt.Sprintf("The archive is sealed, to the archive key %v.", key.Public))
	})
}

func archiveRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Seal later objects under a new log key",
		Long: "Seal later objects under a new log key, while appends go on. It takes operators of two hospitals.\n" +
			"The log does this by itself each month, in each era, and when a full node is revoked. Earlier objects keep their keys.",
		Args: cobra.NoArgs,
	}
	return withStores(cmd, func(c *client.Client, a *admin.ArchiveStatus, _ []string) error {
		if a == nil {
			return cli.Usagef("no node that answers takes part in an archive")
		}
		seconded, err := c.DrawLogKey(cmd.Context(), a.LogKeys+1)
		return printStoreOutcome(cmd, map[string]any{"log_key": a.LogKeys + 1}, seconded, err,
			fmt.Sprintf("The log is drawing key %d. kestrel status shows when that is in use.", a.LogKeys+1))
	})
}

func archiveUnlockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unlock --genesis FILE URL --shares FILE,... --out FILE",
		Short: "Take a sealed archive's log keys from one store, with the archive key's shares",
		Long: "Take a sealed archive's log keys from one store, with the archive key's shares, and write a file for --keys.\n" +
			"With a store, that file opens every entry so far. Keys that the file has already are kept.",
		Example: "  kestrel archive unlock --genesis genesis.json s3://archive/log --shares a.archive.share,b.archive.share,c.archive.share --out log-keys",
	}
	out := cmd.Flags().String("out", "", "the `FILE` to add the keys to, or the data folder of a stopped full node")
	cli.Require(cmd, "out")
	return withKeys(withArchive(cmd, func(a *archive.Archive, _ *ledger.Lineage) error {
		keychain := archive.KeychainOf(cmd.Context())
		if !keychain.Expected() {
			return cli.Usagef("give the archive key's shares with --shares")
		} else if err := keychain.Unlock(cmd.Context(), a); err != nil {
			return err
		}
		ring, _, _ := keychain.Ring()
		if len(ring) == 0 {
			return errors.New("no wrap under keys/ opens with that archive key: the archive is in the clear, or is sealed to another key")
		}
		path := setup.KeyFileIn(*out)
		if err := addToKeyFile(path, ring); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]any{"log_keys": len(ring), "file": path}, "Wrote %d log keys to %s. With a store they open the archive: keep the file as you would the entries.", len(ring), path)
	}))
}

// addToKeyFile overwrites no file of another kind.
func addToKeyFile(path string, ring logkey.Ring) error {
	text, err := textfile.Read(path)
	held := logkey.Parse(text)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(text) > 0 && len(held) == 0 {
		return cli.Usagef("%s is there already, and has no log keys: choose another file, or remove that one", path)
	}
	return disk.Folder{FS: vfs.OS{}, Dir: filepath.Dir(path)}.Replace(filepath.Base(path), held.Union(ring).Encode())
}

// describeSealing has a line for a sealed archive.
func describeSealing(a *admin.ArchiveStatus) string {
	if a.ArchiveKey == "" {
		return ""
	} else if a.LogKeySince.IsZero() {
		return "The archive is sealed, and waits for its first log key.\n"
	}
	return fmt.Sprintf("The archive is sealed to the archive key %.12s, under log key %d since %s%s.\n",
		a.ArchiveKey, a.LogKeys, a.LogKeySince.Format(time.DateOnly), only(a.LogKeyDue, "; the next is being drawn"))
}
