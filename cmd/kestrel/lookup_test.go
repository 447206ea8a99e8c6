package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/node/config"
	"example.com/kestrel/internal/tools/cli"
)

// lookup requires the key's payloads, one a line.
func (c cluster) lookup(line, want string) client.History {
	c.t.Helper()
	var h client.History
	c.run("", "lookup --json "+line).exits(0).decode(&h)
	var got strings.Builder
	for _, e := range h.Entries {
		fmt.Fprintf(&got, "%s\n", e.Payload)
	}
	if got.String() != want {
		c.t.Fatalf("lookup %s gave %.200q, want %.200q", line, got.String(), want)
	}
	return h
}

func (c cluster) dialAs(hospital string) *client.Client {
	path, err := c.ProfileFor(hospital)
	check(c.t, err)
	profile, err := client.LoadProfile(path)
	check(c.t, err)
	hospitalClient, err := client.Dial(deadline(c.t), profile, client.Options{})
	check(c.t, err)
	c.t.Cleanup(func() { hospitalClient.Close() })
	return hospitalClient
}

func TestLookupGivesTheHistoryAndTheMarkToAppendWith(t *testing.T) {
	t.Parallel()
	c, dir := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Spares: 1, Replicas: 1, DieWithParent: true}), t.TempDir()
	c.lookup("patient-7", "")
	orders := numbered("order %d", 0, 600) // several pages
	c.run(orders, "append --key patient-7").exits(0)
	c.run("aspirin\n", "append --key patient-8").exits(0)
	for _, node := range []string{"n2", "n4", "n5"} { // an acceptor and a spare, which have kept no index, and a replica
		if h := c.lookup("patient-7 --fresh --node "+node, orders); h.AsOf.String() != "601" || h.CompleteFrom != 0 || !slices.Contains(h.Sources, node) {
			t.Errorf("%s answered as of %v, from %d, on the word of %v", node, h.AsOf, h.CompleteFrom, h.Sources)
		}
	}
	c.run("warfarin\n", "append --key patient-7 --unchanged-since 601").exits(0)
	c.run("heparin\n", "append --key patient-7 --unchanged-since 601").exits(cli.ExitCondition)
	c.lookup("patient-7 --from 600 --receipts "+dir, "warfarin\n")
	kestrel(t, "", "verify", "--genesis", c.GenesisPath(), filepath.Join(dir, "601.json")).exits(0)
	c.run("", "lookup "+strings.Repeat("k", 256)).exits(cli.ExitUsage, "key")

	if h, err := c.dialAs("st-luke").Lookup(deadline(t), "patient-7", client.LookupOptions{}); err != nil || len(h.Entries) != 601 || len(h.Sources) < 2 {
		t.Errorf("a hospital that has no node got %.200v (%v), want 601 entries on the word of two nodes", h, err)
	}
}

func TestALookupCanLeaveOutOtherHospitalsAndEndEarly(t *testing.T) {
	t.Parallel()
	const buried, own = 20_000, 600 // each is more than one page looks through
	c := startCluster(t, 3, 0)
	south, err := c.ProfileFor("south")
	check(t, err)
	kestrel(t, strings.Repeat("x\n", buried), "append", "--key", "ann", "--profile", south, "--timeout", "1m").exits(0)
	c.run(numbered("order %d", 0, own), "append --key ann").exits(0)
	kestrel(t, "x\n", "append", "--key", "ann", "--profile", south, "--timeout", "1m").exits(0)
	for _, hospital := range []string{c.hospital(), "south"} { // on one node's word, and on two hospitals'
		reader := c.dialAs(hospital)
		h, err := reader.Lookup(deadline(t), "ann", client.LookupOptions{Fresh: true, Origin: c.hospital()})
		check(t, err)
		if len(h.Entries) != own || h.Entries[0].Position != buried || h.CompleteFrom != 0 || h.AsOf.Position != buried+own+1 {
			t.Errorf("%s found %d entries, from %d up to %v", hospital, len(h.Entries), h.CompleteFrom, h.AsOf)
		}
		h, err = reader.Lookup(deadline(t), "ann", client.LookupOptions{Until: func(e client.Entry) bool { return e.Position == 7 }})
		check(t, err)
		if len(h.Entries) <= 7 || len(h.Entries) >= own || int(h.AsOf.Position) != len(h.Entries) {
			t.Errorf("%s ended early with %d entries, as of %v", hospital, len(h.Entries), h.AsOf)
		}
		var marks []int
		_, err = reader.Lookup(deadline(t), "ann", client.LookupOptions{Origin: c.hospital(), Progress: func(soFar client.History) {
			marks = append(marks, int(soFar.AsOf.Position))
			if want := min(max(int(soFar.AsOf.Position)-buried, 0), own); len(soFar.Entries) != want {
				t.Errorf("%s was told of %d entries as of %v, want %d", hospital, len(soFar.Entries), soFar.AsOf, want)
			}
		}})
		if err != nil || len(marks) < 2 || marks[0] > buried {
			t.Errorf("%s was told of pages that end at %v (%v), want the empty ones too", hospital, marks, err)
		}
	}
}

// outgrow appends until the nodes have dropped enough.
func (c cluster) outgrow(dropped func() bool) {
	for ctx := deadline(c.t); !dropped(); time.Sleep(100 * time.Millisecond) {
		check(c.t, ctx.Err())
		c.run("", "bench --rate 4000 --duration 500ms --payload random --clients 1 --writers 1").exits(0)
	}
}

func TestLookupReachesTheArchiveWithANewIndex(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, Retain: 1 << 20, Archive: "file://" + t.TempDir(), DieWithParent: true})
	c.run("warfarin\n", "append --key ann").exits(0)
	nodes, err := c.Nodes()
	check(t, err)
	c.outgrow(func() bool {
		return c.metric(nodes[0], "held_from_height") > 20 && c.metric(nodes[1], "held_from_height") > 20
	})
	c.run("stop warfarin\n", "append --key ann").exits(0)
	c.lookup("ann --node n1", "warfarin\nstop warfarin\n")
	check(t, c.Kill("n1"))
	if places, _ := filepath.Glob(filepath.Join(nodes[0].DataDir, index.Folder, "*.places")); len(places) > 0 {
		t.Fatalf("the block store keeps %v in the folder that a rebuild deletes", places)
	}
	check(t, os.RemoveAll(filepath.Join(nodes[0].DataDir, index.Folder)))
	kestrel(t, "", "dev", "start", "n1", "--dir", filepath.Dir(c.ProfilePath())).exits(0)
	if h := c.lookup("ann --node n1", "warfarin\nstop warfarin\n"); h.CompleteFrom != 0 {
		t.Errorf("it is complete from %d", h.CompleteFrom)
	}
	if log, err := os.ReadFile(nodes[0].LogFile); err != nil || strings.Contains(string(log), "damage found") {
		t.Errorf("more than the index was lost with its folder (%v):\n%s", err, log)
	}
}

func (c cluster) metric(node dev.Node, name string) float64 {
	request, err := http.NewRequestWithContext(deadline(c.t), http.MethodGet, node.MetricsURL, nil)
	check(c.t, err)
	response, err := http.DefaultClient.Do(request)
	check(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(c.t, err)
	_, rest, _ := strings.Cut(string(text), "\nkestrel_"+name+" ")
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	check(c.t, err)
	return value
}

func TestUpdateDecidesAgainAndRefusesAShortHistory(t *testing.T) {
	t.Parallel()
	const hospitals, each, indexed = 3, 8, 100
	c := startClusterWith(t, dev.Options{Dir: t.TempDir(), Acceptors: 3, DieWithParent: true, Configure: func(_ string, f *config.File) error {
		f.Index.RetainEntries = indexed
		f.History.Discard, f.History.RetainBytes = true, 1<<30 // or else the index would forget nothing
		return nil
	}})
	count := func(h *client.History) ([]byte, error) { return fmt.Append(nil, len(h.Entries)), nil }
	update := func(ctx context.Context, hospital *client.Client, times int) error {
		w, err := hospital.NewWriter(ctx)
		for i := 0; i < times && err == nil; i++ {
			_, err = w.Update(ctx, "counter", 0, count)
		}
		return err
	}
	racers, ctx := errgroup.WithContext(deadline(t))
	for i := range hospitals {
		hospital := c.dialAs(fmt.Sprintf("hospital-%02d", i+1))
		racers.Go(func() error { return update(ctx, hospital, each) })
	}
	check(t, racers.Wait())
	c.lookup("counter --fresh", numbered("%d", 0, hospitals*each))

	c.run(numbered("other %d", 0, indexed-4), "append").exits(0)
	var h client.History
	short := c.run("", "lookup counter --fresh --json").exits(cli.ExitFailed, fmt.Sprint("--from ", hospitals*each-4))
	check(t, json.Unmarshal([]byte(short.stdout), &h))
	if h.CompleteFrom != hospitals*each-4 || len(h.Entries) != 4 || strings.Contains(short.stdout, "as_of") {
		t.Errorf("a history that is cut short is printed as %s", short.stdout)
	}
	c.lookup(fmt.Sprint("counter --fresh --from ", h.CompleteFrom), numbered("%d", hospitals*each-4, hospitals*each))
	if err := update(deadline(t), c.dialAs("hospital-01"), 1); !errors.Is(err, client.ErrIncomplete) {
		t.Errorf("an update on a short history ended in %v", err)
	}
}
