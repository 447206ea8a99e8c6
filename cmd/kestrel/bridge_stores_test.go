package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/chartstore"
	"example.com/kestrel/internal/tools/cli"
)

// withTwoStores gives a cluster that retains little the folders of its stores main and second.
func withTwoStores(t *testing.T, o dev.Options) (_ dev.Options, folders [2]string) {
	folders = [2]string{t.TempDir(), t.TempDir()}
	o.Dir, o.Retain, o.DieWithParent = t.TempDir(), 1<<20, true
	o.Archive, o.Stores = "file://"+folders[0], map[string]string{"second": "file://" + folders[1]}
	return o, folders
}

// block puts a file where a store's folder was, so that the store fails, and is not taken for wiped and filled again.
func block(t *testing.T, folder string) {
	check(t, errors.Join(os.RemoveAll(folder), os.WriteFile(folder, nil, 0o600)))
}

// Each resend goes once, to a bridge and a node that have just started.
func TestAnOldResendGetsAAWhileOneOfTwoStoresIsAway(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	for away, name := range []string{"main", "second"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options, folders := withTwoStores(t, dev.Options{Acceptors: 1})
			c, left := startClusterWith(t, options), folders[1-away]
			first := hl7Message("RDE^O11", "m1", "ann", "ORC|NW|1")
			wantAck(t, c.inbound(c.ProfilePath()).insist(first), "\rZKR|0|")
			c.awaitDigests("SECRET-ann", 1)
			c.awaitStoredDigest("n1", 0)
			restart := func(withNoStore bool) {
				n1, err := c.Node("n1")
				check(t, errors.Join(err, c.Stop("n1")))
				check(t, os.RemoveAll(filepath.Join(n1.DataDir, chartstore.Folder))) // so that only a store has the first copy
				check(t, c.Start(deadline(t), "n1"))
				await(t, "n1 is vouched for", func() bool { return !withNoStore || c.run("", "vouch n1").code == cli.ExitDone })
				c.awaitDigests("SECRET-ann", 1)
			}
			for try := 1; ; try++ { // a small order rides in its block, whose file can outlast the packs'
				c.takeArchiveAway(folders[away])
				check(t, os.Rename(left, left+"-away"))
				restart(true)
				read := kestrel(t, "", "read", "--raw", "--limit", "1", "--profile", c.ProfilePath(), "--timeout", "3s")
				check(t, os.Rename(left+"-away", left))
				if read.stdout == "" {
					break
				} else if try == 3 {
					t.Fatal("n1 still has the first copy")
				}
				check(t, os.Rename(folders[away]+"-away", folders[away]))
			}
			block(t, folders[away])
			restart(false)

			b := c.inbound(c.ProfilePath())
			b.answers(strings.Replace(first, "120000", "120500", 1), "\rMSA|AA|m1|already", "\rZKR|0|")
			b.answers(hl7Message("RDE^O11", "m1", "ann", "NTE|other"), "\rMSA|AE|m1|", "ERR|||205^")
			b.answers(hl7Message("RDE^O11", "m2", "ann", "ORC|NW|2"), "|appended")
		})
	}
}

func TestAScopedHospitalsResendGetsAAWhileOneOfTwoStoresIsAway(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	options, folders := withTwoStores(t, dev.Options{Acceptors: 3, Scoped: 1})
	c := startClusterWith(t, options)
	scoped := c.Scoped()[0]
	wantAck(t, c.inbound(scoped.Profile).insist(hl7Message("RDE^O11", "m0", "bob")), "\rZKR|0|")
	kestrel(t, "", "lookup", "SECRET-bob", "--fresh", "--node", scoped.Node, "--profile", scoped.Profile, "--timeout", "1m").exits(0) // it follows the log
	first := hl7Message("RDE^O11", "m1", "ann", "ORC|CA|1")
	wantAck(t, c.inbound(scoped.Profile).insist(first), "\rZKR|1|")
	c.awaitDigestsAs(scoped.Profile, scoped.Node, "SECRET-ann", 1)
	c.awaitStoredDigest(scoped.Node, 1)
	c.takeArchiveAway(folders[0])
	block(t, folders[0])
	own, err := c.Node(scoped.Node)
	check(t, errors.Join(err, c.Stop(scoped.Node)))
	check(t, os.RemoveAll(filepath.Join(own.DataDir, chartstore.Folder))) // so that only a store has the first copy
	check(t, c.Start(deadline(t), scoped.Node))
	c.awaitDigestsAs(scoped.Profile, scoped.Node, "SECRET-ann", 1)

	c.inbound(scoped.Profile).answers(first, "\rMSA|AA|m1|already", "\rZKR|1|")
}
