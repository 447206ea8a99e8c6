package main

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/scope"
	"example.com/kestrel/ledger"
)

func TestTheLastCopyOfTheSetsIsTakenOnASecondHospitalsWord(t *testing.T) {
	slowtest.Mark(t)
	cluster := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, Retain: 1 << 20, DieWithParent: true})
	c := scopedCluster{cluster, cluster.Scoped()[0]}
	dir := filepath.Dir(c.ProfilePath())
	c.runScoped("admitted\n", "append --key ann").exits(0)
	filler := make([]byte, 200_000)
	check(t, c.Stop("n3")) // so that each discard takes the word of n1, which first has its sets countersigned
	for _, name := range []string{"n1", "n2"} {
		for ctx := deadline(t); !strings.Contains(c.run("", "read --limit 1 --node "+name).stderr, "discarded"); check(t, ctx.Err()) {
			rand.Read(filler)
			c.run(hex.EncodeToString(filler)+"\n", "append --key bob").exits(0)
		}
	}
	loseAllButN1s := func(alsoOfN1 ...string) {
		check(t, c.Down())
		for _, name := range []string{"n2", "n3"} {
			check(t, os.RemoveAll(filepath.Join(dir, name, "data", scope.Folder)))
		}
		check(t, os.RemoveAll(filepath.Join(dir, c.scoped.Node, "data"))) // it may still have the first outlines
		for _, file := range alsoOfN1 {
			check(t, os.Remove(filepath.Join(dir, "n1", "data", scope.Folder, file)))
		}
		_, err := dev.Up(deadline(t), dev.Options{Dir: dir, DieWithParent: true})
		check(t, err)
	}
	wantNewOrder := func() {
		var first struct{ Position ledger.Position }
		c.run("another's\n", "append --key bob --json").decode(&first)
		c.run("warfarin\n", "append --key ann").exits(0)
		c.runScoped("", fmt.Sprint("read --fresh --raw --node n3 --from ", first.Position)).exits(0).prints("warfarin\n")
	}

	loseAllButN1s()
	wantNewOrder()

	loseAllButN1s("countersigned")
	await(t, "the status names the holder", func() bool {
		return strings.Contains(c.run("", "status").stdout, "no second hospital bears out the sets of patients that n1 has")
	})
}
