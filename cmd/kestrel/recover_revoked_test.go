//go:build unix

package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// A missedRevocation is a cluster in which n3 is off, and a client of the hospital south.
type missedRevocation struct {
	disaster
	profile     string // the client's
	certificate string // the holder's own copy
}

func stopN3(t *testing.T) missedRevocation {
	d := newDisaster(t, 3, false)
	profile, err := d.ProfileFor("south")
	check(t, err)
	kestrel(t, "first\n", "append", "--timeout", "1m", "--profile", profile).exits(cli.ExitDone)
	d.run("", "read --fresh --node n3").exits(cli.ExitDone)
	check(t, d.Stop("n3"))
	return missedRevocation{d, profile, filepath.Join(filepath.Dir(profile), "certificate.pem")}
}

// keptBy returns the kept folder of a hospital's operator.
func (m missedRevocation) keptBy(hospital string) string {
	path, err := m.OperatorFor(hospital)
	check(m.t, err)
	return path + ".kept"
}

// recoverFromN3 goes on from the one disk that has missed the revocation, and returns what the command says of revoked keys.
func (m missedRevocation) recoverFromN3(more ...string) []setup.Revoked {
	m.strike("n3")
	var r struct {
		restored
		Revoked []setup.Revoked `json:"revoked_after_base"`
	}
	m.consortium("recover", append([]string{"--json", "--keep", m.node("n3").DataDir, "--nodes", "n1,n2,n3"}, more...)...).decode(&r)
	m.recoverNodes(r.restored)
	return r.Revoked
}

// isServed asks an acceptor that has committed all that the log has.
func (m missedRevocation) isServed() bool {
	m.run("", "read --fresh --node n1") // a client is told of an era once
	m.run("", "read --fresh --node n1").exits(cli.ExitDone)
	kestrel(m.t, "", "status", "--node", "n1", "--timeout", "1m", "--profile", m.profile)
	said := kestrel(m.t, "", "status", "--node", "n1", "--timeout", "1m", "--profile", m.profile)
	if said.stdout == "" {
		said.exits(cli.ExitFailed, "revoked")
	}
	return said.stdout != ""
}

func TestARevocationThatTheSurvivorMissedOutlivesARecovery(t *testing.T) {
	m := stopN3(t)
	issued, err := filepath.Glob(filepath.Join(m.options.Dir, "consortium", "issued", "*south*", "certificate.pem"))
	if check(t, err); len(issued) != 1 {
		t.Fatalf("the registrar has %q", issued)
	}
	m.runAs("south", "revoke "+issued[0]).exits(cli.ExitDone)
	check(t, os.RemoveAll(m.keptBy("south")))
	if revoked := m.recoverFromN3(); len(revoked) != 1 || !revoked[0].Again || m.isServed() {
		t.Errorf("the key is served, or the recovery says %+v", revoked)
	}
}

func TestARecoveryTakesRevocationsFromOperatorsKeptFolders(t *testing.T) {
	for name, c := range map[string]struct {
		by      []string
		revoked bool
	}{
		"its own hospital":    {[]string{"south"}, true},
		"two other hospitals": {[]string{"east", "west"}, true},
		"one other hospital":  {[]string{"east"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			slowtest.Mark(t)
			m := stopN3(t)
			args := []string{"--give-up", "1h"}
			for _, hospital := range c.by {
				m.runAs(hospital, "revoke "+m.certificate).exits(cli.ExitDone)
				args = append(args, "--evidence", m.keptBy(hospital))
			}
			if revoked := m.recoverFromN3(args...); len(revoked) != 1 || revoked[0].Again != c.revoked || m.isServed() == c.revoked {
				t.Errorf("the recovery says %+v", revoked)
			}
		})
	}
}

func TestLimitARevocationThatARecoveryIsNotShownWaitsForItsOperator(t *testing.T) {
	slowtest.Mark(t)
	m := stopN3(t)
	m.runAs("south", "revoke "+m.certificate).exits(cli.ExitDone)
	if revoked := m.recoverFromN3(); len(revoked) > 0 {
		t.Fatalf("the recovery has heard of %+v", revoked)
	}
	var beyond error
	if m.isServed() {
		beyond = errors.New("the key is served")
	}
	knownbug.ExpectLimit(t, beyond, "is served")
	m.runAs("south", "status --wait").exits(cli.ExitDone, "has been repeated")
	if m.isServed() {
		t.Error("the key is served")
	}
	if said := m.runAs("south", "status --wait").exits(cli.ExitDone).stderr; said != "" {
		t.Errorf("the next status says %q", said)
	}
}
