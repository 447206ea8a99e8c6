package main

import (
	"crypto/rand"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/tools/cli"
)

func TestACommandWarnsThatItsCertificateWillExpire(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	root, err := enrol.ReadKey(filepath.Join(filepath.Dir(c.ProfilePath()), "consortium", "root-key.pem"))
	check(t, err)
	old := *profile.Certificate
	old.NotAfter, old.ExtraExtensions = time.Now().Add(72*time.Hour), old.Extensions
	old.Raw, err = x509.CreateCertificate(rand.Reader, &old, profile.Root, old.PublicKey, root)
	check(t, err)
	check(t, os.WriteFile(profile.CertificateFile, enrol.EncodeCertificate(&old), 0o600))
	c.run("", "read").exits(cli.ExitDone, "certificate expires on "+old.NotAfter.UTC().Format(time.DateOnly))
}
