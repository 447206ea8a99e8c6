package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/enrol"
)

// forget leaves the consortium with no valid certificate for a name, as when that has expired.
func (w *world) forget(name string) {
	w.must(os.Remove(filepath.Join(w.Issued(name), certificateFile)))
}

func TestNoRenewalMakesAnOperator(t *testing.T) {
	w := newWorld(t)
	w.reader()
	if err := w.Enrol(w.request("app"), "mercy", []string{"reader", "operator"}); err == nil || !strings.Contains(err.Error(), "new key") {
		t.Errorf("it ended in %v", err)
	}
}

func TestNoRenewalSeemsToTakeARightThatAValidCertificateGives(t *testing.T) {
	w := newWorld(t)
	w.reader()
	w.forget("app")
	w.issueAgain("reader", "writer", "operator")
	for _, rights := range []string{"reader,writer,operator,scoped", "writer,operator", "reader,operator", "reader,writer"} {
		if err := w.Enrol(w.request("app"), "mercy", strings.Split(rights, ",")); err == nil || !strings.Contains(err.Error(), "kestrel revoke") {
			t.Fatalf("a renewal as %s: %v", rights, err)
		}
	}
	expired, err := w.holder("app")
	w.must(err)
	expired.expires = time.Now().Add(-time.Second)
	w.must(expired.checkKeepsRights(enrol.Identity{Reader: true, Scoped: true}))
}
