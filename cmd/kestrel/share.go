package main

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/shares"
	"example.com/kestrel/internal/tools/cli"
)

func custodyFlags(cmd *cobra.Command, custody *setup.Custody) {
	cmd.Flags().StringSliceVar(&custody.Custodians, "custodians", nil, "the `NAME`s of those who keep a share each (default: custodian-1 to custodian-5)")
	cmd.Flags().IntVar(&custody.Need, "need", 0, "how many shares open the key (default: a majority)")
}

func keySourceFlags(cmd *cobra.Command, from *setup.KeySource) {
	cmd.Flags().StringSliceVar(&from.Shares, "shares", nil, "enough shares of the recovery key, as `FILE`s or folders (default: where found left them)")
	cmd.Flags().StringVar(&from.KeyFile, "key", "", "the recovery key's `FILE`, if it is not split")
}

// A shareReport is all of a share that may be shown.
type shareReport struct {
	File        string   `json:"file"`
	Custodian   string   `json:"custodian"`
	Consortium  string   `json:"consortium"`
	Holds       string   `json:"holds"`
	Public      string   `json:"public"`
	Need        int      `json:"need"`
	Custodians  []string `json:"custodians"`
	Fingerprint string   `json:"fingerprint"`
}

func readShare(path string) (shareReport, error) {
	s, err := shares.Read(path)
	if err != nil {
		return shareReport{}, err
	}
	return shareReport{path, s.Custodian(), s.Log, s.Holds, s.Public, s.Need, s.Custodians, s.Fingerprint}, nil
}

// readDealt reads back the shares that have just been written to a folder.
func readDealt(dir string) (dealt []shareReport, _ error) {
	for _, holds := range []string{shares.RecoveryKey, shares.ArchiveKey} {
		paths, err := shares.In(dir, holds)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			report, err := readShare(path)
			if err != nil {
				return nil, err
			}
			dealt = append(dealt, report)
		}
	}
	return dealt, nil
}

// handOut says what to do with new shares.
func handOut(dealt []shareReport) (text string) {
	for i, s := range dealt {
		if i == 0 || s.Fingerprint != dealt[i-1].Fingerprint {
			text += fmt.Sprintf("Any %d of these open the %s key. Their fingerprint is %s.\n", s.Need, s.Holds, s.Fingerprint)
		}
		text += "  " + s.File + "\n"
	}
	return text + "Hand each to its custodian, in private. Once `kestrel share check` has shown each of them that fingerprint, erase the shares here."
}

func splitCommand(dir *string) *cobra.Command {
	var from setup.KeySource
	var custody setup.Custody
	var out string
	cmd := &cobra.Command{
		Use:   "split --dir DIR {--key FILE | --shares FILE,...} [--custodians NAME,...] [--need N]",
		Short: "Split an existing recovery key, or split it again for other custodians",
		Long: `Write new shares of the recovery key. Run it offline, since the key is whole in memory.
It needs only root.pem and recovery-public.json of the consortium's folder.
It cancels no copy of the key and no earlier share: destroy those.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := setup.OpenToRecover(*dir)
			if err != nil {
				return setupError(err)
			}
			out := cmp.Or(out, filepath.Join(*dir, setup.SharesDir))
			if err := c.Split(from, custody, out); err != nil {
				return setupError(err)
			}
			dealt, err := readDealt(out)
			if err != nil {
				return err
			}
			return cli.Print(cmd, map[string]any{"shares": dealt},
				"%s\nThen destroy every copy of the key's file, and all its earlier shares: they still open it.", handOut(dealt))
		},
	}
	keySourceFlags(cmd, &from)
	cmd.MarkFlagsMutuallyExclusive("shares", "key")
	custodyFlags(cmd, &custody)
	cmd.Flags().StringVar(&out, "out", "", "the `FOLDER` for the new shares (default: DIR/shares)")
	return cmd
}

func checkShareCommand() *cobra.Command {
	var genesisPath string
	cmd := &cobra.Command{
		Use:   "check FILE [--genesis FILE]",
		Short: "Check one share, with no other share and no network",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := readShare(args[0])
			if errors.Is(err, fs.ErrNotExist) {
				return cli.Exit(cli.ExitUsage, err)
			} else if err != nil {
				return err
			}
			if genesisPath != "" {
				if err := s.checkAgainst(genesisPath); err != nil {
					return err
				}
			}
			return cli.Print(cmd, s, "The share is sound. It is that of %s, in the %q key of %q.\nAny %d of these open that key: %s.\n"+
				"Its fingerprint is %s, which must be the one that was printed when the key was split.",
				s.Custodian, s.Holds, s.Consortium, s.Need, strings.Join(s.Custodians, ", "), s.Fingerprint)
		},
	}
	cmd.Flags().StringVar(&genesisPath, "genesis", "", "require a share of the recovery key that this genesis `FILE` names")
	return cmd
}

func (s shareReport) checkAgainst(genesisPath string) error {
	genesis, err := config.ReadGenesis(genesisPath)
	switch {
	case err != nil:
		return cli.Exit(cli.ExitUsage, err)
	case s.Holds != shares.RecoveryKey:
		return cli.Usagef("%s is a share of the %q key, which genesis does not name: leave --genesis out", s.File, s.Holds)
	case s.Public != hex.EncodeToString(genesis.Recovery[:]):
		return fmt.Errorf("%s was made for %q, and is not of the recovery key that %s names", s.File, s.Consortium, genesisPath)
	}
	return nil
}
