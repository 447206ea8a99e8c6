package main

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/enrol/enroltest"
	"example.com/kestrel/internal/tools/cli"
)

// The clients' unit never restarts a program that exits with 2.
func TestAClientWhoseCertificateIsOutOfDateIsToBeTriedAgain(t *testing.T) {
	t.Parallel()
	genesis := filepath.Join(filepath.Dir(startCluster(t, 1, 0).ProfilePath()), "genesis.json")
	authority := enroltest.Authority(t)
	credentials := enroltest.Credentials(t, authority, enrol.Identity{Name: "ward", Hospital: "north", Reader: true})
	early := *credentials.Certificate
	early.NotBefore = time.Now().Add(30 * 24 * time.Hour)
	der, err := x509.CreateCertificate(rand.Reader, &early, authority.Root, early.PublicKey, authority.PrivateKey)
	check(t, err)
	credentials.Certificate = &x509.Certificate{Raw: der}
	files := enroltest.Save(t, credentials)
	profile := filepath.Join(t.TempDir(), "profile.toml")
	check(t, os.WriteFile(profile, fmt.Appendf(nil, "genesis = %q\nroot = %q\ncertificate = %q\nkey = %q\n", genesis, files.Root, files.Certificate, files.Key), 0o600))
	kestrel(t, "", "read", "--profile", profile).exits(cli.ExitLater, "set this machine's clock")
}
