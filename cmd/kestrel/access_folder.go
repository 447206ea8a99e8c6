package main

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/disclosure"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/tools/cli"
)

func accessImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import NODE DATA_DIR",
		Short: "Add the records of access that a revoked node never handed over",
		Long: `Add the records of access that a revoked or released node never handed over, from
its data folder. They are listed as late, and the node's missing line stays:
whoever had its key may have made them, or left some out. It may be repeated.`,
		Example: "  kestrel access import north-2 /mnt/old-disk/data",
		Args:    cobra.ExactArgs(2),
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		node, dir := args[0], args[1]
		saved, err := disclosure.OpenSaved(dir)
		if err != nil {
			return cli.Usagef("%v", err)
		}
		result := struct {
			Found    int  `json:"found"`
			Imported int  `json:"imported"`
			Unsigned bool `json:"unsigned"`
		}{Unsigned: saved.Unsigned()}
		err = saved.EachPage(node, func(batches [][]byte) error {
			imported, err := c.ImportRecords(cmd.Context(), batches)
			result.Found, result.Imported = result.Found+len(batches), result.Imported+imported
			return err
		})
		if err != nil {
			return err
		} else if result.Found == 0 {
			return cli.Usagef("%s has no records of a node named %s", dir, node)
		}
		err = cli.Print(cmd, result, "Imported %d of the %d batches of %s. The acceptors had the others, or they tell of nothing.", result.Imported, result.Found, node)
		if err == nil && result.Unsigned {
			return fmt.Errorf("%s also has records that its node has yet to sign: start that node on it, stop it, and import again", dir)
		}
		return err
	})
}

func accessExportCommand() *cobra.Command {
	var key string
	cmd := &cobra.Command{
		Use:   "export DATA_DIR",
		Short: "Print the signed records of access in a node's folder, as JSON lines",
		Long: `Print the signed records of access in a node's data folder, as JSON lines like
those of its plain record. An acceptor's folder has every node's, but for those
that it has left to the archive. The node may be running.

A signed record has a hash in place of a patient's key. With --key, only the lines
that name that key are printed.`,
		Example: "  kestrel access export /var/lib/kestrel/data",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			saved, err := disclosure.OpenSaved(args[0])
			if err != nil {
				return cli.Usagef("%v", err)
			}
			hash := pack.HashKey(key)
			wanted := hex.EncodeToString(hash[:])
			out := bufio.NewWriter(cmd.OutOrStdout())
			encoder := json.NewEncoder(out)
			err = saved.EachLine(func(l *disclosure.Line) error {
				if key != "" && l.KeyHash != wanted {
					return nil
				}
				l.Key = key
				return encoder.Encode(l)
			})
			return cmp.Or(err, out.Flush())
		},
	}
	cmd.Flags().StringVar(&key, "key", "", "print only the lines that name this patient's `KEY`")
	return cmd
}
