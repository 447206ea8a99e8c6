package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/setup"
	"example.com/kestrel/internal/tools/cli"
)

// replaceRoot brings every stopped node into an era with a new root key. It returns a backup of the registrar's folder from before that.
func (d disaster) replaceRoot() (backup string) { return d.replaceRootOf("n1", "n2", "n3", "n4") }

func (d disaster) replaceRootOf(names ...string) (backup string) {
	d.run("first\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(d.t, d.Down())
	backup = d.t.TempDir()
	check(d.t, os.CopyFS(backup, os.DirFS(filepath.Join(d.options.Dir, "consortium"))))
	var r restored
	d.consortium("recover", "--json", "--nodes", "n1,n2,n3", "--keep", d.node("n1").DataDir, "--new-root").decode(&r)
	for _, name := range names {
		check(d.t, setup.Deliver(d.Consortium().Issued(name), filepath.Dir(d.node(name).Config)))
		kestrel(d.t, "", "node", "recover", "--config", d.node(name).Config, r.Recovery).exits(cli.ExitDone)
	}
	check(d.t, setup.Deliver(d.Consortium().Issued("dev"), d.options.Dir))
	return backup
}

// recoverFrom signs an era from n1's disk, in the given folder of the registrar's.
func (d disaster) recoverFrom(dir string, more ...string) outcome {
	seats := drawSeats(d.t, d.node, []string{"n1", "n2", "n3"})
	return kestrel(d.t, "", append([]string{"consortium", "recover", "--json", "--dir", dir, "--keep", d.node("n1").DataDir, "--nodes", seats}, more...)...)
}

func TestARecoveryDoesNotPutAReplacedRootKeyBack(t *testing.T) {
	d := newDisaster(t, 3, false)
	backup := d.replaceRoot()
	present := filepath.Join(d.options.Dir, "consortium")
	d.recoverFrom(backup, "--dry-run").exits(cli.ExitUsage, "root key") // the era has yet to commit a block
	d.up()
	d.run("second\n", "append").exits(cli.ExitDone)
	d.run("", "read --fresh --node n1").exits(cli.ExitDone)
	check(t, d.Down())
	d.recoverFrom(backup).exits(cli.ExitUsage, "is not that of era 1")
	d.recoverFrom(backup, "--new-root", "--dry-run").exits(cli.ExitDone)
	d.recoverFrom(present, "--dry-run").exits(cli.ExitDone)

	// Only the key is restored.
	key, err := os.ReadFile(filepath.Join(backup, "root-key.pem"))
	check(t, errors.Join(err, os.WriteFile(filepath.Join(present, "root-key.pem"), key, 0o600)))
	d.recoverFrom(present).exits(cli.ExitUsage, "root key")
}

func TestNodesThatAreNotEnrolledInTheirEraAreNotHealthy(t *testing.T) {
	d := newDisaster(t, 3, false)
	_, keep := d.staleAndBetter()
	var r restored
	d.consortium("recover", "--json", "--nodes", "n1,n2,n3", "--keep", keep, "--new-root").decode(&r)
	for _, name := range []string{"n1", "n2", "n3"} { // none is given its new files
		kestrel(t, "", "node", "recover", "--config", d.node(name).Config, r.Recovery).exits(cli.ExitDone)
		check(t, d.Start(deadline(t), name))
	}
	await(t, "the status says that a node is not enrolled", func() bool {
		var s client.Status
		_ = json.Unmarshal([]byte(d.run("", "status --json").stdout), &s) // there may be none yet
		return s.Fresh && !s.Healthy && slices.ContainsFunc(s.Problems, func(p string) bool { return strings.Contains(p, "enrolment is not valid") })
	})
}

// The survivor missed the era, but the registrar's folder still has its record.
func TestARecoveryDoesNotPutBackARootKeyThatItsOwnRecordsShowReplaced(t *testing.T) {
	d := newDisaster(t, 3, false)
	backup := d.replaceRootOf()
	check(t, os.CopyFS(filepath.Join(backup, "eras"), os.DirFS(filepath.Join(d.options.Dir, "consortium", "eras"))))
	d.recoverFrom(backup, "--dry-run").exits(cli.ExitUsage, "is not that of era 1")
}
