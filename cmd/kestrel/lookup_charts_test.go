package main

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/chartstore"
)

// Neither hospital's node can read a block: the first has the entries in its charts, and the second gives positions.
func TestAHospitalLooksUpItsPatientsWhileTheArchiveIsAway(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	archive := t.TempDir()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Scoped: 1, Retain: 1 << 20, Archive: "file://" + archive, Copies: 1, DieWithParent: true})
	scoped := c.Scoped()[0]
	node, err := c.Node(scoped.Node)
	check(t, err)
	as := func(stdin, line string) outcome {
		return kestrel(t, stdin, append(strings.Fields(line), "--profile", scoped.Profile, "--timeout", "1m")...).exits(0)
	}
	c.run("STRANGER\n", "append --key bob").exits(0)
	as("warfarin\n", "append --key ann")
	c.run("INR-high\n", "append --key ann").exits(0)
	as("", "lookup --fresh bob --user u --purpose p")
	for _, acceptor := range []string{"n1", "n2", "n3"} { // each begins its index
		c.run("", "lookup --fresh ann --timeout 1m --node "+acceptor).exits(0)
	}
	height := c.metric(node, "committed_height")
	await(t, "the scoped node keeps the charts", func() bool {
		return c.metric(node, "charts_from_height") == 1 && c.metric(node, "charts_through_height") >= height
	})
	c.takeArchiveAway(archive)
	check(t, c.Stop(scoped.Node))
	check(t, c.Start(deadline(t), scoped.Node))

	var h client.History
	as("", "lookup --fresh --json ann").decode(&h)
	if got := fmt.Sprintf("%d %s", len(h.Sources), payloadsOf(h.Entries)); got != "2 [warfarin INR-high]" {
		t.Errorf("the number of sources and the chart are %s", got)
	}
	check(t, c.Stop(scoped.Node))
	var stored []byte
	check(t, filepath.WalkDir(filepath.Join(node.DataDir, chartstore.Folder), func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		stored = append(stored, data...)
		return err
	}))
	if !strings.Contains(string(stored), "INR-high") || strings.Contains(string(stored), "STRANGER") {
		t.Error("the charts must have the patient's entries, and not the stranger's that was looked up")
	}
}

func payloadsOf(entries []client.Entry) (payloads [][]byte) {
	for i := range entries {
		payloads = append(payloads, entries[i].Payload)
	}
	return payloads
}
