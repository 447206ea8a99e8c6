package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func TestACopiedCertificateDoesNotShowThatARevocationIsInForce(t *testing.T) {
	c := startCluster(t, 3, 0)
	profile, err := c.ProfileFor("south")
	check(t, err)
	certificate, err := os.ReadFile(filepath.Join(filepath.Dir(profile), "certificate.pem"))
	check(t, err)
	path := filepath.Join(t.TempDir(), "copy.pem")
	check(t, os.WriteFile(path, certificate, 0o600))
	var result struct {
		Name    string `json:"name"`
		InForce bool   `json:"in_force"`
	}
	if c.runAs("south", "revoke --json "+path).decode(&result); result.InForce {
		t.Error("a copy was taken to show that the key has never been an operator's")
	}
	if said := c.runAs("south", "revoke "+path).exits(cli.ExitDone).stdout; !strings.Contains(said, "has ever been an operator's") {
		t.Errorf("the operator is told: %s", said)
	}

	path = filepath.Join(t.TempDir(), "issued", result.Name, "certificate.pem")
	check(t, os.MkdirAll(filepath.Dir(path), 0o700))
	check(t, os.WriteFile(path, certificate, 0o600))
	if c.runAs("south", "revoke --json "+path).decode(&result); !result.InForce {
		t.Error("the registrar's folder was not believed")
	}
}

func TestRevokingAColleagueSaysWhatIsLost(t *testing.T) {
	c := startCluster(t, 3, 0)
	path := filepath.Join(filepath.Dir(c.ProfilePath()), "certificate.pem")
	certificate, err := enrol.ReadCertificate(path)
	check(t, err)
	id, err := enrol.IdentityOf(certificate)
	check(t, err)
	said := c.runAs(id.Hospital, "revoke "+path).exits(cli.ExitDone).stdout
	if !strings.Contains(said, "lost its reads and appends for good") || !strings.Contains(said, "until two hospitals") {
		t.Errorf("the operator is told: %s", said)
	}
}

// Its hospital has no node, so its client signs its own packs.
func TestAnOperatorThatItsHospitalRevokedIsToldSoWhenItAppends(t *testing.T) {
	c := startCluster(t, 3, 0)
	dir := t.TempDir()
	check(t, setup.InitClient(dir, "bob"))
	request, err := setup.ReadRequest(filepath.Join(dir, setup.RequestFile))
	check(t, err)
	check(t, c.Consortium().Enrol(request, "east", []string{"operator", "writer"}))
	check(t, setup.Deliver(c.Consortium().Issued("bob"), dir))
	c.runAs("east", "revoke "+filepath.Join(dir, "certificate.pem")).exits(cli.ExitDone)
	kestrel(t, "order\n", "append", "--timeout", "45s", "--profile", filepath.Join(dir, setup.ProfileFile)).exits(cli.ExitFailed, "revoked")
}
