package setup

import (
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/internal/node/config"
)

func TestOnlyAScopedNodeTakesTheRecoveryThatHasNoEntries(t *testing.T) {
	l, _, _ := forkedLog()
	restored, err := sign(t, l, Restoration{})
	if err != nil {
		t.Fatal(err)
	}
	n := new(config.Node)
	n.Genesis, n.DataDir, n.Credentials = l.Genesis, filepath.Join(t.TempDir(), "data"), new(enrol.Credentials)
	_, err = RecoverNode(withoutEntries(restored.Plan), n, t.TempDir())
	wantRefusal(t, err, "ask the registrar for recovery-1")
	n.Credentials.Scoped = true
	if outcome, err := RecoverNode(withoutEntries(restored.Plan), n, t.TempDir()); err != nil || outcome.Already {
		t.Errorf("at a scoped node it gives %+v and %v", outcome, err)
	}
}
