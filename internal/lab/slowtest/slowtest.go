// Package slowtest keeps the dearest tests out of a plain `go test ./...`, which has to fit on two cores.
// `make test-all`, `make race` and .ci/run leave none of them out.
package slowtest

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"testing"
)

// Variable names the environment variable that asks for every slow test. A flag would have to be defined in every package.
const Variable = "KESTREL_SLOW_TESTS"

// ListVariable names the environment variable that gives the path of a list. Each test that Mark skips adds a line to it:
// the folder of its package, a tab and its name. CI runs those tests after a plain run, and so runs no test twice.
const ListVariable = "KESTREL_SLOW_TESTS_LIST"

// Mark skips the test, unless slow tests are asked for or -run has chosen it.
func Mark(t *testing.T) {
	t.Helper()
	chosen := flag.Lookup("test.run").Value.String() != ""
	if chosen || os.Getenv(Variable) != "" {
		return
	}
	if path := os.Getenv(ListVariable); path != "" {
		if err := list(path, t.Name()); err != nil {
			t.Fatal(err)
		}
	}
	t.Skipf("it is slow: set %s=1, or name it with -run", Variable)
}

// packageDir is read before any test can change the working folder.
var packageDir, errPackageDir = os.Getwd()

func list(path, test string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s\t%s\n", packageDir, test)
	return errors.Join(errPackageDir, err, file.Close())
}

// MarkUnless is Mark for the cases of a table, of which a few stand for the rest in a plain run.
func MarkUnless(t *testing.T, alwaysRuns bool) {
	t.Helper()
	if !alwaysRuns {
		Mark(t)
	}
}
