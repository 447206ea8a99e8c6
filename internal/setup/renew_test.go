package setup

import (
	"crypto/rand"
	"crypto/x509"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/enrol"
)

// reader returns a joiner for the folder of a client that has been enrolled to read.
func (w *world) reader() *Joiner {
	w.node("n1", "mercy")
	w.must(w.begin("n1"))
	w.must(InitClient(w.path("app"), "app"))
	w.must(w.Enrol(w.request("app"), "mercy", []string{"reader"}))
	w.must(Deliver(w.Issued("app"), w.path("app")))
	return &Joiner{Dir: w.path("app")}
}

func (w *world) issueAgain(rights ...string) map[string][]byte {
	w.must(w.Enrol(w.request("app"), "mercy", rights))
	issued, err := readFolder(w.Issued("app"))
	w.must(err)
	return issued
}

func TestARenewalKeepsTheProfilesOwnSettings(t *testing.T) {
	w := newWorld(t)
	j, path := w.reader(), w.path("app", ProfileFile)
	text, err := os.ReadFile(path)
	w.must(err)
	w.must(os.WriteFile(path, []byte(strings.Replace(string(text), `"n1:1"`, `"n1:1", "proxy:1"`, 1)+`kept = "/backed-up"`), 0o600))
	w.node("n2", "st-luke")
	_, err = j.save(w.issueAgain("reader"))
	w.must(err)
	profile, err := client.LoadProfile(path)
	if w.must(err); profile.KeptDir != "/backed-up" || !slices.Equal(profile.Addresses, []string{"n2:1", "n1:1", "proxy:1"}) {
		t.Errorf("the profile keeps evidence in %s, and has the addresses %q", profile.KeptDir, profile.Addresses)
	}
}

func TestARenewalInstallsNoCertificateThatIsNotYetValid(t *testing.T) {
	w := newWorld(t)
	j := w.reader()
	issued := w.issueAgain("reader")
	certificate, err := enrol.ParseCertificate(issued[certificateFile])
	w.must(err)
	certificate.NotBefore = time.Now().Add(48 * time.Hour)
	certificate.Raw, err = x509.CreateCertificate(rand.Reader, certificate, w.authority.Root, certificate.PublicKey, w.authority.PrivateKey)
	w.must(err)
	issued[certificateFile] = enrol.EncodeCertificate(certificate)
	key, err := enrol.ReadKey(w.path("app", keyFile))
	w.must(err)
	_, err = j.checkRenewal(key, issued)
	wantRefusal(t, err, "the old certificate is kept")
}

func TestARunningClientTakesUpARenewalWithAnotherRight(t *testing.T) {
	w := newWorld(t)
	j := w.reader()
	running, err := enrol.Load(enrol.Files{Root: w.path("app", rootFile), Certificate: w.path("app", certificateFile), Key: w.path("app", keyFile)})
	w.must(err)
	_, err = j.save(w.issueAgain("reader", "writer"))
	w.must(err)
	current, err := running.Current()
	w.must(err)
	if id, err := enrol.IdentityOf(current); err != nil || !id.Writer {
		t.Errorf("it goes on as %+v: %v", id, err)
	}
}

func TestAProfileLoadsAsRenewalsGiveAndTakeTheOperatorsRight(t *testing.T) {
	w := newWorld(t)
	j := w.reader()
	for _, rights := range [][]string{{"reader", "operator"}, {"reader"}, {"reader", "operator"}} {
		w.forget("app")
		_, err := j.save(w.issueAgain(rights...))
		w.must(err)
		if _, err := client.LoadProfile(w.path("app", ProfileFile)); err != nil {
			t.Errorf("as %v: %v", rights, err)
		}
	}
}
