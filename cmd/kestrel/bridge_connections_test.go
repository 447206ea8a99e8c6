package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/kestrel/internal/hl7"
)

// The listener refuses one order for a while, and leaves another unanswered until the bridge has been killed.
func TestBridgeKeepsEachPatientsOrderOnSeveralConnections(t *testing.T) {
	t.Parallel()
	const patients, each = 12, 10
	c := startCluster(t, 3, 0)
	in := c.inbound(c.ProfilePath())
	want := map[string][]string{}
	for pair := range each / 2 { // two in a row for each patient, so that the two are sent in one group
		for patient := range patients {
			for step := 2 * pair; step < 2*pair+2; step++ {
				name, note := fmt.Sprint(patient), fmt.Sprint(patient, "/", step)
				wantAck(t, in.insist(hl7Message("RDE", note, name, "NTE|"+note)), "\rMSA|AA|")
				want[name] = append(want[name], note)
			}
		}
	}

	var d dispensary
	d.refuse(func(note string) (string, bool) { return "AR", note == "3/2" })
	stalled, killed := make(chan struct{}), make(chan struct{})
	stall := sync.OnceFunc(func() { close(stalled) })
	address := listen(t, func(message string) string {
		select {
		case <-killed:
		default:
			if strings.Contains(message, "NTE|7/6") {
				stall()
				<-killed
				return ""
			}
		}
		return d.handle(message)
	})
	to := []string{"--deliver", address, "--cursor", filepath.Join(t.TempDir(), "cursor"), "--connections", "4"}
	out := c.bridge(c.ProfilePath(), to...)
	select {
	case <-stalled:
	case <-deadline(t).Done():
		t.Fatal("a refused order held up other patients")
	}
	for lag := (hl7.Lag{}); lag.Delivered == 0; { // the other connections go on meanwhile
		check(t, out.lines.Decode(&lag))
	}
	out.kill()
	close(killed)

	d.refuse(nil)
	out = c.bridge(c.ProfilePath(), append(to, "--retry-every", "20ms")...)
	for lag := (hl7.Lag{}); lag.Next < patients*each || lag.Waiting > 0; {
		check(t, out.lines.Decode(&lag))
	}
	got := map[string][]string{}
	for _, note := range d.filed() {
		name, _, _ := strings.Cut(note, "/")
		got[name] = append(got[name], note)
	}
	for name := range want {
		if !slices.Equal(got[name], want[name]) {
			t.Errorf("the listener has %q, want %q", got[name], want[name])
		}
	}
}
