package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"strings"

	"github.com/spf13/cobra"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/textfile"
	"example.com/kestrel/internal/tools/cli"
)

// asService makes a command one that runs for good. See [cli.Service].
func asService(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cli.Service(cmd)
		return run(cmd, args)
	}
	return cmd
}

// watchKept warns if the profile's folder for commits cannot be made, and returns a logger for a client that passes on its failures to save them.
func watchKept(cmd *cobra.Command, profile *client.Profile) *slog.Logger {
	if profile.KeptDir != "" {
		if err := kept.MakeFolder(profile.KeptDir); err != nil {
			cli.Progress(cmd, "warning: %v; so the evidence of a fork is kept in this user's cache, if at all: set kept in the profile to a folder that lasts", err)
		}
	}
	return slog.New(ofCommits{slog.NewTextHandler(cmd.ErrOrStderr(), nil)})
}

// ofCommits leaves out a client's other lines. They quote nodes' refusals, which may name a patient.
type ofCommits struct{ slog.Handler }

func (h ofCommits) Handle(ctx context.Context, r slog.Record) error {
	if !strings.HasPrefix(r.Message, "commits ") {
		return nil
	}
	return h.Handler.Handle(ctx, r)
}

// warnOfRenewal tells of renewed files that are no good.
func warnOfRenewal(cmd *cobra.Command) func(error) {
	return func(err error) { cli.Progress(cmd, "warning: the earlier text of a file stays in use: %v", err) }
}

// tlsFiles are the flags that name a certificate, its key, and the authority of the other side. The first two, or the last, may be empty.
type tlsFiles struct{ certificate, key, ca string }

// renew returns settings that follow the files. Adapt, if set, checks and completes each version of them.
func (f tlsFiles) renew(warn func(error), adapt func(config *tls.Config, authorities []byte) error) (*textfile.Renewed[*tls.Config], error) {
	return textfile.Renew(func(texts [][]byte) (*tls.Config, error) {
		certificate, key, authorities := texts[0], texts[1], texts[2]
		config := &tls.Config{MinVersion: tls.VersionTLS12}
		if f.certificate != "" {
			pair, err := tls.X509KeyPair(certificate, key)
			if err != nil {
				return nil, fmt.Errorf("reading %s and %s: %w", f.certificate, f.key, err)
			}
			config.Certificates = []tls.Certificate{pair}
		}
		if f.ca != "" {
			config.RootCAs = x509.NewCertPool()
			if !config.RootCAs.AppendCertsFromPEM(authorities) {
				return nil, fmt.Errorf("%s holds no certificate", f.ca)
			}
		}
		if adapt == nil {
			return config, nil
		}
		return config, adapt(config, authorities)
	}, warn, f.certificate, f.key, f.ca)
}
