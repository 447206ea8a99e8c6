package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/lab/faults/plant"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/node/config"
)

// The nodes here are built with stretches of 4,096 positions, and keep 2,000 on their disks.
func TestLookupsAndResendsAreWholeAtAnyAgeOfTheLog(t *testing.T) {
	slowtest.Mark(t)
	t.Parallel()
	binary, main := filepath.Join(t.TempDir(), "kestrel"), t.TempDir()
	short := []plant.Edit{{File: "internal/stretch/stretch.go", Old: "Bits = 28", New: "Bits = 12"}}
	check(t, plant.Go(t.Context(), short, "build", "-buildvcs=false", "-o", binary, plant.Module+"/cmd/kestrel"))
	c := startClusterWith(t, dev.Options{
		Dir: t.TempDir(), Binary: binary, Acceptors: 3, Scoped: 1, Archive: "file://" + main, DieWithParent: true,
		Configure: func(_ string, f *config.File) error {
			f.Index.RetainEntries = 2000
			return nil
		},
	})
	scoped := c.Scoped()[0]
	sendEach := func(year, answer string) {
		for position, profile := range []string{c.ProfilePath(), scoped.Profile} {
			message := strings.Replace(hl7Message("RDE^O11", "m1", fmt.Sprint("ann", position), "ORC|NW|1"), "|2027", "|"+year, 1)
			wantAck(t, c.inbound(profile).insist(message), answer, fmt.Sprintf("\rZKR|%d|", position))
		}
	}
	sendEach("2027", "\rMSA|AA|")
	post := func(patient string) (created struct{ ID string }) {
		got := c.insistOnFHIR(http.MethodPost, "MedicationRequest", fhirOrder(patient, "1", ""))
		check(t, json.Unmarshal([]byte(got), &created))
		return created
	}
	order := post("bob")
	c.run("first\n", "append --key cy").exits(0)
	c.run(numbered("other %d", 0, 4500), "append --key dee").exits(0)
	c.run("second\n", "append --key cy").exits(0)
	c.run(numbered("other %d", 0, 6000), "append --key dee").exits(0)
	c.run("third\n", "append --key cy").exits(0)

	nodes, err := c.Nodes()
	check(t, err)
	for _, n := range nodes {
		await(t, n.Name+" has left two stretches to the stores", func() bool {
			log, err := os.ReadFile(n.LogFile)
			return err == nil && strings.Count(string(log), "left part of the index to the stores") >= 2
		})
	}
	isWhole := func() {
		t.Helper()
		c.lookup("cy --fresh --node n1", "first\nsecond\nthird\n")
		c.lookup("nobody --fresh --node n1", "")
		kestrel(t, "", "lookup", "SECRET-ann1", "--fresh", "--node", scoped.Node, "--profile", scoped.Profile, "--timeout", "1m").exits(0)
		sendEach("2037", "|already")
		newPatient := fmt.Sprint("new", time.Now().UnixNano())
		c.insistOnFHIR(http.MethodPut, "MedicationRequest?identifier=urn:orders%7C1", fhirOrder(newPatient, "1", "")) // which matches nothing
		if again := post("bob"); again != order || !strings.Contains(c.insistOnFHIR(http.MethodGet, "MedicationRequest/"+order.ID, ""), "warfarin") {
			t.Errorf("the order %s was stored again as %s, or cannot be read", order.ID, again.ID)
		}
	}
	isWhole()

	// One store loses the index, and so does a node.
	lost, err := filepath.Glob(main + "/*/index")
	check(t, err)
	check(t, os.Rename(lost[0], t.TempDir()+"/lost"))
	check(t, c.Kill("n1"))
	check(t, os.RemoveAll(filepath.Join(nodes[0].DataDir, index.Folder)))
	check(t, c.Start(deadline(t), "n1"))
	isWhole()
}

// insistOnFHIR calls a new bridge until it answers, and requires success.
func (c cluster) insistOnFHIR(method, path, body string) string {
	c.t.Helper()
	b := c.fhirBridge(c.ProfilePath())
	defer b.kill()
	var got fhirAnswer
	await(c.t, "the FHIR bridge answers", func() bool {
		got = callFHIR(deadline(c.t), http.DefaultClient, method, strings.TrimSuffix(b.address, "/")+"/"+path, body, "")
		return got.status != http.StatusServiceUnavailable
	})
	if got.status != http.StatusOK && got.status != http.StatusCreated {
		c.t.Fatalf("%s %s: %d %s", method, path, got.status, got.body)
	}
	return got.body
}
