package main

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

func TestANodeWarnsOfAnAddressThatItsCertificateLacksUntilThatIsCertified(t *testing.T) {
	t.Parallel()
	o := &operation{cluster: startCluster(t, 3, 0)}
	node := o.member("n2")
	before, err := config.Load(node.Config)
	check(t, err)
	text, err := os.ReadFile(node.Config)
	check(t, err)
	moved := strings.Replace(before.ClientAdvertise, "127.0.0.1", "localhost", 1)
	text = []byte(strings.Replace(string(text), `advertise = "`+before.ClientAdvertise, `advertise = "`+moved, 1))
	check(t, o.Kill("n2"))
	check(t, os.WriteFile(node.Config, text, 0o600))
	check(t, o.Start(deadline(t), "n2"))

	const warning = "n2: its certificate does not name localhost"
	warns := func(s *client.Status) bool { return strings.Contains(strings.Join(s.Problems, "\n"), warning) }
	o.statusUntil("the status warns", warns)
	if log, err := os.ReadFile(node.LogFile); err != nil || !strings.Contains(string(log), warning) {
		t.Errorf("the log does not warn: %v\n%s", err, log)
	}

	dir := filepath.Join(filepath.Dir(o.ProfilePath()), "consortium")
	issued := filepath.Join(dir, "issued", "n2")
	hosts := func(args ...string) outcome {
		return kestrel(t, "", append([]string{"consortium", "hosts", "--dir", dir}, args...)...)
	}
	wantNames := func(want ...string) (last *x509.Certificate) {
		t.Helper()
		for _, file := range []string{enrol.P256CertificateFile, "certificate.pem"} {
			last, err = enrol.ReadCertificate(filepath.Join(issued, file))
			check(t, err)
			if !slices.Equal(last.DNSNames, want) || last.VerifyHostname("127.0.0.1") != nil {
				t.Errorf("%s names %v and %v", file, last.DNSNames, last.IPAddresses)
			}
		}
		return last
	}
	hosts("n2", "log.example:7400").exits(cli.ExitUsage, "no port")
	hosts("n9", "log.example").exits(cli.ExitUsage, "no node named n9")
	hosts("n2", "Log.Example").exits(cli.ExitDone)
	hosts("n2", "localhost").exits(cli.ExitDone)
	kestrel(t, "", "consortium", "enrol", "--dir", dir, "--hospital", before.Credentials.Hospital, "--rights", "node,seat",
		filepath.Join(issued, setup.RequestFile)).exits(cli.ExitDone) // a renewal keeps them
	certificate := wantNames("localhost", "log.example")
	check(t, os.WriteFile(filepath.Join(filepath.Dir(node.Config), "certificate.pem"), enrol.EncodeCertificate(certificate), 0o600))
	o.statusUntil("the warning is gone", func(s *client.Status) bool { return s.Healthy && !warns(s) })

	hosts("n2", "localhost", "--replace").exits(cli.ExitDone)
	wantNames("localhost")
}
