package main

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/tools/cli"
)

func accessRenewalsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renewals CERTIFICATE...",
		Short: "Tell the nodes of keys' latest certificates",
		Long: `Tell the nodes of keys' latest certificates. Each node then refuses an older
certificate that gives a right which its key's latest lacks.

The nodes tell each other of every certificate that they are shown. This is for a
key whose rights an earlier release took away, and whose holder shows only the old.`,
		Example: "  kestrel access renewals consortium/issued/*/certificate.pem",
		Args:    cobra.MinimumNArgs(1),
	}
	return withClient(cmd, func(c *client.Client, paths []string) error {
		var result struct {
			Announced int `json:"announced"`
			Expired   int `json:"expired"`
		}
		for _, path := range paths {
			certificate, err := readCertificateFile(path)
			if err != nil {
				return cli.Usagef("%s: %v", path, err)
			} else if time.Now().After(certificate.NotAfter) {
				result.Expired++
				continue
			} else if err := c.AnnounceCertificate(cmd.Context(), certificate.Raw); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			result.Announced++
		}
		return cli.Print(cmd, result, "Announced %d certificates, and passed over %d that have expired.", result.Announced, result.Expired)
	})
}

func readCertificateFile(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		text = block.Bytes
	}
	return x509.ParseCertificate(text)
}
