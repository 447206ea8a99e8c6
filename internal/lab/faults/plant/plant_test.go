package plant

import (
	"flag"
	"path/filepath"
	"testing"
)

// Off, since it takes long: turn it on for a thorough run. Its gain was not measured. No journal entry names it.
var build = flag.Bool("build", false, "also compile a node with each bug")

func TestEveryBugStillApplies(t *testing.T) {
	for _, bug := range All() {
		t.Run(bug.Name, func(t *testing.T) {
			err := Applies(t.Context(), bug.edits)
			if err == nil && *build {
				err = Build(t.Context(), bug.Name, filepath.Join(t.TempDir(), "node"))
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
