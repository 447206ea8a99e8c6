package setup

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestADescriptionCanEnrolAnOutsideAuditor(t *testing.T) {
	w := newWorld(t)
	example, err := os.ReadFile("../../deploy/consortium.toml")
	w.must(err)
	text := strings.Replace(string(example), "\nhospitals = [", "\nhospitals = [\"regulator\", ", 1)
	w.joinAll(w.describe(strings.Replace(text, "\n[clients]", "\n[clients]\nwatch = { hospital = \"regulator\", rights = [\"auditor\"] }", 1)))
	h, err := w.holder("watch")
	if w.must(err); !slices.Equal(h.Rights(), []string{"auditor"}) {
		t.Errorf("it is enrolled as %+v", h.Identity)
	}
}
