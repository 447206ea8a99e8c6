//go:build unix

package main

import (
	"os"
	"strings"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/tools/cli"
)

func TestEntriesBeyondALostSegmentKeepTheirPositions(t *testing.T) {
	slowtest.Mark(t)
	for _, kinds := range []string{"outlines bodies", "evidence outlines bodies"} {
		t.Run(kinds, func(t *testing.T) {
			d, _ := loseTheSecondOfThree(t, strings.Fields(kinds)...)
			kestrel(t, "", "dev", "restore", "--declare-lost", "--dir", d.options.Dir).succeeds("DECIDED IS UNKNOWN")
			check(t, os.RemoveAll(d.node("n4").DataDir)) // so that it must take a snapshot from its peers
			d.up()
			d.run("saved\n", "append --key anna --writer ward@0 --first-seq 3").exits(cli.ExitFailed, "expired")
			d.run("kept\n", "append --key anna --writer ward@0 --first-seq 1").exits(cli.ExitFailed, "expired")
			d.run("new\n", "append --key anna").exits(cli.ExitDone)
			wantLog := func() {
				d.run("", "read --raw --timeout 1m").exits(cli.ExitFailed, "position 2").prints("kept\n")
				d.run("", "read --raw --timeout 1m --fresh --from 2").exits(cli.ExitDone).prints("saved\nnew\n")
			}
			wantLog()
			d.run("", "lookup --timeout 1m anna").exits(cli.ExitFailed, "position 2")

			d.run("", "member replace --timeout 2m n1=n4").exits(cli.ExitDone)
			check(t, d.Down())
			d.up()
			wantLog()

			await(t, "the last entry is archived", d.archived(3, "new"))
			d.strike()
			kestrel(t, "", "dev", "restore", "--declare-lost", "--give-up", "1h", "--dir", d.options.Dir).exits(cli.ExitDone)
			d.up()
			wantLog()
		})
	}
}

// The scoped hospital gains the patient before the hole, and is owed the entry beyond it.
func TestAScopedReadLeavesNothingOutAfterARestorePastLostOutlines(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	o := dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, Archive: "file://" + t.TempDir(), DieWithParent: true}
	d := disaster{startClusterWith(t, o), o}
	scoped := scopedCluster{d.cluster, d.Scoped()[0]}
	scoped.runScoped("admitted\n", "append --key anna").exits(cli.ExitDone)
	d.loseTheSecondOfThree("outlines", "bodies")
	kestrel(t, "", "dev", "restore", "--declare-lost", "--dir", o.Dir).succeeds("scoped reads are refused")
	d.up()
	d.run("", "read --raw --timeout 1m --fresh --from 3").exits(cli.ExitDone).prints("saved\n")
	read := kestrel(t, "", "read", "--raw", "--fresh", "--from", "3", "--profile", d.Scoped()[0].Profile)
	if read.code == cli.ExitDone {
		read.prints("saved\n")
	}
}
