package client_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/kestrel/audit"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/await"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// forkAtI forks the letters within one round: the log gets "i" at position 8 and goes on, and the branch that it returns gets "X".
func (f *fakeCluster) forkAtI() (abandoned *ledgertest.Log) {
	f.do(func() {
		abandoned = f.log.Fork()
		for l, payload := range map[*ledgertest.Log]string{f.log: "i", abandoned: "X"} {
			e := ledgertest.Entry(9, payload)
			e.Key = "ann"
			l.Add(state.Controls{}, e)
		}
		f.log.Append("j")
		f.log.Append("k")
	})
	return abandoned
}

// beginEra has the log go on from its last block in a new era.
func (f *fakeCluster) beginEra() {
	f.do(func() {
		group := f.log.Group(0, 1, 2)
		f.log.Open(f.log.ByRecovery(nil, f.log.Seat(0), group, group))
	})
}

func TestANodeCannotReplayTheBranchThatARecoveryAbandoned(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 3)
	abandoned := f.forkAtI()
	f.beginEra()
	f.do(func() {
		liar := &fakeNode{fakeCluster: f, view: abandoned}
		replayed := liar.selection(abandoned.Head().Height, 8, 9)
		f.nodes[0].onPage = func(r *api.ReadResponse) { r.Selection = replayed }
		lied := false
		for _, n := range f.nodes { // whichever is asked first lies
			n.onLookup = func(r *api.LookupResponse) {
				if !lied {
					r.Selections = []*api.Selection{replayed}
				}
				lied = true
			}
		}
	})
	if got, err := read(t, f.dial(client.Options{}), client.Query{From: 8, Limit: 1, Fresh: true}); got != "i" || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
	h, err := f.dial(client.Options{}).Lookup(deadline(t), "ann", client.LookupOptions{Fresh: true})
	if err != nil || len(h.Entries) != 1 || string(h.Entries[0].Payload) != "i" {
		t.Errorf("looked up %+v, %v", h, err)
	}
}

func TestARunningClientIsToldWhetherARecoveryKeptItsBranch(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	abandoned := f.forkAtI()
	f.do(func() { f.nodes[1].view = abandoned })
	onKept, onAbandoned := f.dial(client.Options{Node: "n1"}), f.dial(client.Options{Node: "n2"})
	for _, c := range []*client.Client{onKept, onAbandoned} {
		_, err := read(t, c, client.Query{From: 99})
		check(t, err)
	}
	f.beginEra()
	f.do(func() { f.nodes[1].view = nil })

	_, err := read(t, onKept, client.Query{From: 99})
	if era, ok := errors.AsType[*client.EraError](err); !ok || era.From != 11 || era.Lost {
		t.Errorf("the client of the kept branch ends with: %v", err)
	}
	_, err = read(t, onAbandoned, client.Query{From: 99})
	if fork, ok := errors.AsType[*client.ForkError](err); !ok || !fork.Abandoned {
		t.Errorf("the client that has lost position 8 ends with: %v", err)
	}
}

// Both clients have blocks beyond the recovery's base, and nothing in those says where their branch left the log.
func TestARunningClientTellsARestoreFromAForkThatNoOneSaw(t *testing.T) {
	t.Parallel()
	for name, forked := range map[string]bool{"a restore": false, "a fork": true} {
		t.Run(name, func(t *testing.T) {
			f := newLetters(t, 1)
			lost := f.forkAtI()
			f.do(func() {
				if !forked {
					lost = f.log.Fork()
				}
				f.nodes[0].view = lost
				f.nodes[0].discreet = true // or a confirmation in the background could be shown the fork
			})
			c := f.dial(client.Options{Node: "n1"})
			for range 3 {
				_, err := c.End(deadline(t), false)
				check(t, err)
				f.do(func() {
					for range 5 { // so that it verifies no block next to the base
						lost.Append("lost")
					}
				})
			}
			f.beginEra()
			f.do(func() { f.nodes[0].view = nil })

			_, err := read(t, c, client.Query{From: 99})
			era, ok := errors.AsType[*client.EraError](err)
			if !ok || !era.Lost || forked && era.From > 8 || !forked && era.From != 11 {
				t.Errorf("it ends with %v, and holds %+v", err, era)
			}
		})
	}
}

// The HL7 bridge goes on from its cursor on this answer. The recovery names no fork, and its base ends at position 11.
func TestSurvivedTellsARestoreFromAForkThatNoOneSaw(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		forked           bool
		from, read, want ledger.Position
	}{
		"a restore above the reader":  {read: 10, want: 10},
		"a restore below the reader":  {read: 14, want: 11},
		"a restore below its start":   {from: 12, read: 14, want: 11},
		"a reader that has not begun": {from: 5, read: 5, want: 5},
		"a fork, short of the base":   {forked: true, read: 10, want: 8},
		"a fork, and beyond the base": {forked: true, read: 14, want: 8},
		"a fork above the reader":     {forked: true, read: 7, want: 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newLetters(t, 1)
			lost := f.forkAtI()
			f.do(func() {
				if !c.forked {
					lost = f.log.Fork()
				}
				for range 5 {
					lost.Append("lost")
				}
				f.nodes[0].view = lost
			})
			landmarks := []client.Landmark{{Next: c.from}}
			for e, err := range f.dial(client.Options{Node: "n1"}).Read(deadline(t), client.Query{From: c.from}) {
				if check(t, err); e.Position < c.read {
					landmarks = append(landmarks, e.Landmark())
				}
			}
			f.beginEra()
			f.do(func() { f.nodes[0].view = nil })

			later := f.dial(client.Options{Node: "n1"})
			_, err := later.End(deadline(t), false)
			check(t, err)
			if survived, err := later.Survived(deadline(t), 0, landmarks); survived != c.want || err != nil {
				t.Errorf("it says that %d entries survived, and %d did: %v", survived, c.want, err)
			}
		})
	}
}

func TestAKeptBlockOfTheAbandonedBranchIsReportedBesideThoseOfTheNewEra(t *testing.T) {
	t.Parallel()
	f := newLetters(t, 2)
	abandoned := f.forkAtI()
	f.beginEra()
	f.profile.KeptDir = t.TempDir()
	f.do(func() {
		old, top := abandoned.Head().Height, f.log.Head().Height
		bundle := audit.Exhibit(f.log.Lineage, abandoned.Commit(old, old), f.log.Commit(top, top))
		check(t, os.WriteFile(filepath.Join(f.profile.KeptDir, fmt.Sprintf("%x-old%s", f.log.ID[:8], audit.BundleSuffix)), bundle, 0o600))
	})
	c := f.dial(client.Options{})
	var err error
	for ctx := deadline(t); err == nil && await.Sleep(ctx, 50*time.Millisecond); { // until it has had its commits confirmed
		_, err = read(t, c, client.Query{From: ledger.Position(99)})
	}
	if fork, ok := errors.AsType[*client.ForkError](err); !ok || !fork.Abandoned {
		t.Errorf("it ends with: %v", err)
	}
}
