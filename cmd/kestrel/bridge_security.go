package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/user"
	"strconv"

	"github.com/spf13/cobra"

	bridges "example.com/kestrel/internal/bridge"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
)

// bridgeSecurity is the flags that say who may connect to a bridge.
type bridgeSecurity struct {
	certificate, key, ca string
	insecure             bool
	localUsers           []string
	warn                 func(error) // of files that were renewed badly
}

func (f *bridgeSecurity) addFlags(cmd *cobra.Command) {
	f.warn = warnOfRenewal(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.certificate, "tls-cert", "", "use TLS, with the certificate in this PEM `FILE`")
	flags.StringVar(&f.key, "tls-key", "", "the PEM `FILE` with that certificate's key")
	flags.StringVar(&f.ca, "tls-ca", "", "the PEM `FILE` of the authority that must have signed the other side's certificate")
	// Serves systems that have no TLS. Off, since orders would cross the network in the clear, from anyone; turn it on only on a network that is protected
	// otherwise. No gain was measured. No journal entry names it.
	flags.BoolVar(&f.insecure, "insecure", false, "serve any caller without TLS, and allow addresses beyond loopback")
	flags.StringSliceVar(&f.localUsers, "local-user", nil, "without TLS, serve the processes of these `USERS` too, by name or number (default: only the bridge's own user and root)")
}

// secure returns the TLS settings, if there are any. It checks and completes each address by them.
func (f *bridgeSecurity) secure(addresses ...*string) (*tls.Config, error) {
	secure, err := f.tlsConfig()
	if err != nil {
		return nil, cli.Exit(cli.ExitUsage, err)
	}
	for _, address := range addresses {
		if *address, err = bridgeAddress(*address, secure != nil || f.insecure); err != nil {
			return nil, cli.Exit(cli.ExitUsage, err)
		}
	}
	return secure, nil
}

// listenForCallers listens for those who may act as the hospital: by TLS, or else by their user on this machine.
func (f *bridgeSecurity) listenForCallers(ctx context.Context, address string, secure *tls.Config, logger *slog.Logger) (net.Listener, error) {
	if secure != nil || f.insecure {
		if len(f.localUsers) > 0 {
			return nil, cli.Usagef("--local-user goes with neither TLS nor --insecure")
		}
		return bridgeListener(ctx, address, secure)
	}
	uids, err := userIDs(f.localUsers)
	if err != nil {
		return nil, err
	}
	listener, err := bridgeListener(ctx, address, nil)
	if err != nil {
		return nil, err
	}
	private, err := bridges.OnlyForUsers(listener, append(uids, os.Geteuid(), 0), logger) // both can read the bridge's key anyway
	switch {
	case errors.Is(err, errors.ErrUnsupported) && len(uids) == 0:
		logger.Warn("on this system, any local process can act as the hospital: beyond a trial, use TLS")
		return listener, nil
	case err != nil:
		_ = listener.Close()
		return nil, cli.Usagef("%v: allow the bridge AF_NETLINK, or give --tls-cert, --tls-key and --tls-ca, or --insecure", err)
	}
	return private, nil
}

func userIDs(names []string) (uids []int, _ error) {
	for _, name := range names {
		if known, err := user.Lookup(name); err == nil {
			name = known.Uid
		}
		uid, err := strconv.Atoi(name)
		if err != nil || uid < 0 {
			return nil, cli.Usagef("--local-user: this machine has no user %q: give its number", name)
		}
		uids = append(uids, uid)
	}
	return uids, nil
}

// bridgeListener listens with TLS, unless secure is nil.
func bridgeListener(ctx context.Context, address string, secure *tls.Config) (net.Listener, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil || secure == nil {
		return listener, err
	}
	return tls.NewListener(listener, secure), nil
}

// bridgeAddress takes a missing host to be loopback, and allows no other unless anywhere is set.
func bridgeAddress(address string, anywhere bool) (string, error) {
	if address == "" {
		return "", nil
	}
	host, port, err := net.SplitHostPort(address)
	switch {
	case err != nil || anywhere:
		return address, err
	case host == "" || host == "localhost":
		return net.JoinHostPort("127.0.0.1", port), nil
	case !net.ParseIP(host).IsLoopback():
		return "", cli.Usagef("%s is not a loopback address, and a plain connection is neither encrypted nor authenticated: give --tls-cert, --tls-key and --tls-ca, or --insecure",
			address)
	}
	return address, nil
}

// tlsConfig returns nil if no TLS flag is given. Both sides show certificates, because a sender writes as the hospital.
// The settings are a listener's, and follow the files. One who dials takes them from GetConfigForClient.
func (f *bridgeSecurity) tlsConfig() (*tls.Config, error) {
	if f.certificate+f.key+f.ca == "" {
		return nil, nil
	} else if f.certificate == "" || f.key == "" || f.ca == "" {
		return nil, cli.Usagef("--tls-cert, --tls-key and --tls-ca go together")
	}
	renewed, err := tlsFiles{f.certificate, f.key, f.ca}.renew(f.warn, func(config *tls.Config, authorities []byte) error {
		if holdsConsortiumRoot(authorities) {
			return cli.Usagef("%s holds a consortium's root, so every hospital's keys, even revoked ones, could write as yours: give --tls-ca an authority of your own", f.ca)
		}
		config.ClientCAs, config.ClientAuth = config.RootCAs, tls.RequireAndVerifyClientCert
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS12,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return renewed.Get(), nil },
	}, nil
}

func holdsConsortiumRoot(authorities []byte) bool {
	for block, rest := pem.Decode(authorities); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err == nil && enrol.IsRoot(certificate) {
			return true
		}
	}
	return false
}
