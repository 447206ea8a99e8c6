package main

import (
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/tools/cli"
)

func TestTheChartsInTheDocumentsComeFromTheirFigures(t *testing.T) {
	for kind, path := range map[string]string{"seconds": "../../journal/superseded/replacement"} {
		figures, err := os.ReadFile(path + ".jsonl")
		if err != nil {
			t.Fatal(err)
		}
		var got strings.Builder
		root := rootCommand()
		root.SetIn(strings.NewReader(string(figures)))
		root.SetOut(&got)
		code := cli.Run(t.Context(), root, []string{"chart", kind})
		if want, err := os.ReadFile(path + ".svg"); code != cli.ExitDone || err != nil || got.String() != string(want) {
			t.Errorf("%s.svg is not what `kestrel-lab chart %s` draws (exit code %d, %v)", path, kind, code, err)
		}
	}
}
