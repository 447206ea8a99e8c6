package main

import (
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/cli"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NODE|CERTIFICATE|KEY",
		Short: "Have every node refuse a key, for good",
		Long: `Record in the log that a node's or a client's key is to be refused, on open
connections too. It cannot be undone: the holder needs a new key and a new name.

Name a member, or give the key's certificate (the consortium keeps each one in
issued/NAME), or the key in hexadecimal. A revoked node keeps its parts, like a
dead one, until it is replaced.`,
		Example: "  kestrel revoke n3\n  kestrel revoke consortium/issued/pharmacy/certificate.pem",
		Args:    cobra.ExactArgs(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		key, err := keyOf(c, args[0])
		if err != nil {
			return err
		}
		if err := c.Revoke(cmd.Context(), key); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]any{"revoked": key}, "Revoked the key %x.", key[:])
	})
}

func keyOf(c *client.Client, who string) (key ledger.Key, _ error) {
	if key, ok := c.KeyOf(who); ok {
		return key, nil
	}
	if key.UnmarshalText([]byte(who)) == nil {
		return key, nil
	}
	certificate, err := enrol.ReadCertificate(who)
	if err != nil {
		return key, cli.Usagef("%q is not a member, a key or a certificate: %v", who, err)
	}
	id, err := enrol.IdentityOf(certificate)
	return id.Key, cli.Exit(cli.ExitUsage, err)
}

func reportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report PROOF",
		Short: "Hand the cluster a proof, so that every node refuses the liar's key",
		Args:  cobra.ExactArgs(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) error {
		verdict, err := readVerdict(args[0])
		if err != nil {
			return err
		}
		if err := c.Report(cmd.Context(), verdict); err != nil {
			return err
		}
		return cli.Print(cmd, map[string]int{"reported": len(verdict)}, "The cluster has the proof. See `kestrel status`.")
	})
}

func readVerdict(path string) (verdict ledger.Verdict, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &verdict)
	}
	return verdict, cli.Exit(cli.ExitUsage, err)
}
