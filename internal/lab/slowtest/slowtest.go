// Package slowtest keeps the dearest tests out of a plain `go test ./...`, which has to fit on two cores.
// `make test-all`, `make race` and .ci/run leave none of them out.
package slowtest

import (
	"flag"
	"os"
	"testing"
)

// Variable names the environment variable that asks for every slow test. A flag would have to be defined in every package.
const Variable = "KESTREL_SLOW_TESTS"

// Mark skips the test, unless slow tests are asked for or -run has chosen it.
func Mark(t *testing.T) {
	t.Helper()
	chosen := flag.Lookup("test.run").Value.String() != ""
	if !chosen && os.Getenv(Variable) == "" {
		t.Skipf("it is slow: set %s=1, or name it with -run", Variable)
	}
}

// MarkUnless is Mark for the cases of a table, of which a few stand for the rest in a plain run.
func MarkUnless(t *testing.T, alwaysRuns bool) {
	t.Helper()
	if !alwaysRuns {
		Mark(t)
	}
}
