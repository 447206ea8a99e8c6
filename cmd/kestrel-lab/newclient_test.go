package main

import (
	"testing"

	"example.com/kestrel/internal/lab/links"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

func TestANewClientOnAThinLinkCopiesTheLineageOnce(t *testing.T) {
	slowtest.Mark(t)
	if _, err := links.Isolate(t.Context()); err != nil {
		t.Skip(err)
	}
	code, last := lab(t.Context(), t, func(string) {}, "new-client --charters 1000 --kestrel "+buildKestrel(t))
	if code != cli.ExitDone {
		t.Errorf("exit code %d, with %v", code, last)
	}
}
