package plant

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"
)

var build = flag.Bool("build", false, "also compile a node with each bug")

func TestEveryBugStillApplies(t *testing.T) {
	for _, bug := range All() {
		t.Run(bug.Name, func(t *testing.T) {
			_, err := bug.sources(t.Context())
			if err == nil && *build {
				err = Build(t.Context(), bug.Name, filepath.Join(t.TempDir(), "node"))
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestTheShippedProgramHoldsNoFaults(t *testing.T) {
	packages, err := goCommand(t.Context(), "list", "-deps", module+"/cmd/kestrel")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(packages, module+"/internal/node") || strings.Contains(packages, module+"/internal/faults") {
		t.Errorf("kestrel should be built from internal/node and nothing of internal/faults, and is built from:\n%s", packages)
	}
}
