package setup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/node/config"
)

const oneOfEach = `registrar = "registrar.example:7399"
hospitals = ["mercy"]
[settings]
history.archive = "file:///archive"
[nodes]
log = { hospital = "mercy", role = "acceptor", peer = "a:2", client = "a:1" }
replica = { hospital = "mercy", role = "replica", peer = "b:2", client = "b:1" }
through = { hospital = "mercy", role = "gateway", peer = "c:2", client = "c:1" }
whole = { hospital = "mercy", role = "replica", peer = "d:2", client = "d:1", scoped = false }
[clients]
pump = { hospital = "mercy", rights = ["writer"] }
ward = { hospital = "mercy", rights = ["reader"] }
`

// wantScoped has every member of a description join, or join again, and requires that just the given ones are then scoped.
func (w *world) wantScoped(text string, want ...string) {
	w.t.Helper()
	d := w.describe(text)
	end := w.serve(d, d.names()...)
	for _, name := range d.names() {
		w.must(w.join(name, w.invitation(name)))
		h, err := w.holder(name)
		w.must(err)
		if h.Scoped != slices.Contains(want, name) {
			w.t.Errorf("%s has the rights %v", name, h.Rights())
		}
	}
	w.must(end(false))
}

func TestANewConsortiumsHospitalsAreScopedUnlessItsFileSaysOtherwise(t *testing.T) {
	w := newWorld(t)
	w.wantScoped(oneOfEach, "replica", "through", "ward")
	for name, hasArchive := range map[string]bool{"log": true, "replica": false, "through": false, "whole": true} {
		if n, err := config.Load(w.path(name, ConfigFile)); err != nil || (n.Archive != "") != hasArchive {
			t.Fatalf("%s is set up as %+v (%v)", name, n, err)
		}
	}
	w.wantScoped("scoped = false\n"+oneOfEach+`xray = { hospital = "mercy", rights = ["reader"] }`, "replica", "through", "ward")

	w.forget("whole")
	w.wantScoped(strings.Replace(oneOfEach, "scoped = false", "scoped = true", 1), "replica", "through", "ward", "whole")
	if _, err := config.Load(w.path("whole", ConfigFile)); err == nil || !strings.Contains(err.Error(), "remove history.archive") {
		t.Errorf("a scoped node with an archive's address: %v", err)
	}
}

func TestAWriterThatIsMadeAReaderIsScoped(t *testing.T) {
	w := newWorld(t)
	w.wantScoped(oneOfEach, "replica", "through", "ward")
	w.wantScoped(strings.Replace(oneOfEach, `["writer"]`, `["writer", "reader"]`, 1), "replica", "through", "ward", "pump")
}

func TestAnOlderConsortiumKeepsItsRights(t *testing.T) {
	w := newWorld(t)
	w.must(os.Remove(filepath.Join(w.dir, scopedFile)))
	w.wantScoped(oneOfEach)
	w.wantScoped("scoped = true\n"+oneOfEach+`xray = { hospital = "mercy", rights = ["reader"] }`, "xray")
}
