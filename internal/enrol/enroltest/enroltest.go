// Package enroltest makes credentials for tests.
package enroltest

import (
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

// Authority founds a consortium.
func Authority(t testing.TB) *enrol.Authority {
	t.Helper()
	return AuthorityOf(t, enrol.NewKey())
}

// AuthorityOf founds a consortium on a given root key.
func AuthorityOf(t testing.TB, root ed25519.PrivateKey) *enrol.Authority {
	t.Helper()
	authority, err := enrol.NewAuthority("test", root)
	if err != nil {
		t.Fatal(err)
	}
	return authority
}

// Credentials draws a key and enrols it as id, on loopback.
func Credentials(t testing.TB, authority *enrol.Authority, id enrol.Identity) *enrol.Credentials {
	t.Helper()
	key := enrol.NewKey()
	id.Key = ledger.KeyOf(key)
	grant, err := authority.Issue(id, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := enrol.NewCredentials(key, *grant)
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

// Save writes credentials to a temporary folder.
func Save(t testing.TB, c *enrol.Credentials) enrol.Files {
	t.Helper()
	dir := t.TempDir()
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	files := enrol.Files{
		Root:        write("root.pem", enrol.EncodeCertificate(c.Root)),
		Certificate: write("certificate.pem", enrol.EncodeCertificate(c.Certificate)),
		Key:         write("key.pem", enrol.EncodeKey(c.PrivateKey)),
	}
	if c.Enrolment != nil {
		data, err := json.Marshal(c.Enrolment)
		if err != nil {
			t.Fatal(err)
		}
		files.Enrolment = write("enrolment.json", data)
	}
	return files
}
