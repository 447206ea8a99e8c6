//go:build unix

package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/ledger"
)

// The hospital's earlier writers fill its part of the session table, so sessions expire while the new ones begin.
// Then every new writer has an entry in flight at the same moment, behind a frozen majority. Last, the hospital's node dies with many unanswered.
func TestAHospitalHasAHundredThousandWritersAtOnce(t *testing.T) {
	slowtest.Mark(t)
	const atOnce, clients = 100_000, 4 // one client has no room for so many entries: see client.MaxInFlightBytes
	c, ctx := startCluster(t, 3, 0), t.Context()
	profile, err := client.LoadProfile(c.ProfilePath())
	check(t, err)
	var hospital [clients]*client.Client
	for i := range hospital {
		hospital[i], err = client.Dial(ctx, profile, client.Options{Timeout: time.Minute})
		check(t, err)
		defer hospital[i].Close()
	}

	newWriters := func(count int) (writers []*client.Writer) {
		for i := range count {
			w, err := hospital[i%clients].NewWriter(ctx)
			check(t, err)
			writers = append(writers, w)
		}
		return writers
	}
	var acked sync.Map // of payloads, by position
	var failures atomic.Int64
	done := func(receipt *ledger.Receipt, err error) {
		if err == nil {
			acked.Store(receipt.Position, string(receipt.Entry.Payload))
		} else if failures.Add(1) == 1 {
			t.Error(err)
		}
	}
	// wave has each writer send one entry, and calls meanwhile before it waits for the results.
	wave := func(writers []*client.Writer, sequence int, meanwhile func()) {
		began := time.Now()
		for _, w := range writers {
			check(t, w.Send(ctx, "", fmt.Append(nil, w.ID(), " ", sequence), done))
		}
		meanwhile()
		for _, w := range writers {
			check(t, w.Flush(ctx))
		}
		t.Logf("entry %d of %d writers took %v", sequence, len(writers), time.Since(began).Round(time.Millisecond))
	}

	earlier := newWriters(state.MaxSessions - atOnce/2)
	wave(earlier, 1, func() {})
	for _, system := range hospital {
		_, err = system.End(ctx, true) // the later writers get a later date
		check(t, err)
	}
	writers := newWriters(atOnce)
	wave(writers, 1, func() {})
	c.signal("n2", syscall.SIGSTOP)
	c.signal("n3", syscall.SIGSTOP)
	wave(writers, 2, func() {
		c.signal("n2", syscall.SIGCONT)
		c.signal("n3", syscall.SIGCONT)
	})
	wave(writers, 3, func() { c.signal("n1", syscall.SIGKILL) })

	last, total := map[string]uint64{}, 0
	for entry, err := range hospital[0].Read(ctx, client.Query{Fresh: true}) {
		check(t, err)
		payload, _ := acked.Load(entry.Position)
		if payload != string(entry.Payload) || entry.Sequence != last[entry.Writer]+1 {
			t.Fatalf("position %d holds %q after sequence number %d; its receipt says %q", entry.Position, entry.Payload, last[entry.Writer], payload)
		}
		last[entry.Writer] = entry.Sequence
		total++
	}
	if len(last) != len(earlier)+atOnce || total != len(earlier)+3*atOnce {
		t.Errorf("the log has %d entries of %d writers", total, len(last))
	}
}
