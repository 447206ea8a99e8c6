package auditwatch

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func (w *world) wantFork(culprits ...string) {
	w.Helper()
	s := w.turn()
	if !s.Forked || s.Checked || len(s.Alarms) != 1 {
		w.Fatalf("the status is %+v", s)
	}
	var named []string
	for _, f := range s.Alarms[0].Named {
		named = append(named, f.Node)
	}
	for i := range culprits {
		culprits[i], _, _ = strings.Cut(culprits[i], ":")
	}
	if !slices.Equal(slices.Compact(named), slices.Compact(slices.Clone(culprits))) {
		w.Errorf("it names %q, want %q", named, culprits)
	}
	proof, err := os.ReadFile(s.Alarms[0].Proof)
	w.must(err)
	var verdict ledger.Verdict
	w.must(json.Unmarshal(proof, &verdict))
	w.must(ledger.NewLineage(w.config.Genesis).CheckVerdict(verdict))
	if r := w.audit(); r.Fork == nil || len(r.Verdict) == 0 {
		w.Errorf("an audit of the copy gives %+v", r)
	}
}

func TestEachOffenceIsFoundBetweenNodesAndAgainstTheCopy(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		for i, sides := range [][2]*ledgertest.Log{{attack.Left, attack.Right}, {attack.Right, attack.Left}} {
			t.Run(fmt.Sprint(attack.Name, i), func(t *testing.T) {
				// A fake would otherwise sign votes that the attack never cast, and so make more liars.
				staged := func() *world {
					w := newWorld(t, sides[0])
					for _, n := range w.nodes {
						n.tamper = func(c *ledger.Commit) {
							tip := c.Certificate.Tip
							c.Certificate = ledger.Certificate{}
							for _, r := range attack.Receipts {
								if r.Commit.Certificate.Tip == tip {
									c.Certificate = r.Commit.Certificate
								}
							}
						}
					}
					return w
				}
				w := staged()
				w.nodes[2].log = sides[1]
				w.wantFork(attack.Culprits...)

				w = staged()
				w.turn()
				w.restart()
				w.serve(sides[1], 1) // nothing is left of the first side
				w.wantFork(attack.Culprits...)

				w.restart()
				w.serve(nil, 1)
				w.wantFork(attack.Culprits...)
			})
		}
	}
}

// Heads of one round at different heights do not contradict each other. Only the headers between them can.
func TestAForkWithinARoundIsUndecidedUntilHeadersShowIt(t *testing.T) {
	for _, longerFirst := range []bool{false, true} {
		first := grow(ledgertest.New(1, 3, 0), 3, "agreed")
		second := grow(first.Fork(), 20, "50 mg")
		if grow(first, 5, "5 mg"); longerFirst {
			first, second = second, first
		}
		w := newWorld(t, first)
		w.serve(first, 100)
		w.turn()
		w.serve(second, 100)
		for range 2 {
			if s := w.turn(); s.Checked || s.Forked || s.Breaks != 1 {
				t.Fatalf("the status is %+v", s)
			}
			w.restart()
		}
		w.serve(second, 1)
		w.nodes[0].log = first
		w.wantFork("n1")
	}
}

func TestItGoesOnThroughRoundsRestartsAndLostNodes(t *testing.T) {
	log := ledgertest.New(1, 3, 2)
	w := newWorld(t, log)
	w.nodes[4].log = log.Fork() // it stays behind
	for i := range 6 {
		log.Open(log.ByYield(log.Seat(i%3), log.Charter().Acceptors))
		w.nodes[i%3].log = nil
		w.wantWhole(grow(log, 3, "order"))
		if w.nodes[i%3].log = log; i%2 == 0 {
			w.restart()
		}
	}
	if r := w.audit(); r.Fork != nil || !r.Decided() || r.Committed != len(log.Blocks) {
		t.Errorf("an audit of the copy gives %+v", r)
	}
	w.nodes[0].log, w.nodes[1].log, w.nodes[2].lists = nil, nil, nil
	w.nodes[3].log, w.nodes[4].log = nil, nil
	for range membersEvery + 1 {
		if s := w.turn(); s.Checked || len(s.Nodes) != 5 {
			t.Fatalf("with one acceptor that lists no others, the status is %+v", s)
		}
	}
}

func TestDroppedHeadersAreMissingUntilAnArchiveGivesThem(t *testing.T) {
	log := grow(ledgertest.New(1, 3, 0), 9, "order")
	w := newWorld(t, log)
	w.serve(log, 6)
	if s := w.turn(); !s.Checked || s.From != 6 || s.Missing != 5 {
		t.Fatalf("the status is %+v", s)
	}
	w.serve(grow(log, 10, "order"), 15)
	if s := w.turn(); s.Checked || s.Missing != 9 || w.audit().Decided() {
		t.Fatalf("the status is %+v", s)
	}
	w.config.Archives = []Source{(&fake{log: log, from: 1}).Evidence}
	w.restart()
	w.wantWhole(log)
}

func TestForgeriesRaiseNoAlarmAndAreNotKept(t *testing.T) {
	for _, tamper := range []func(*ledger.Commit){
		func(c *ledger.Commit) { c.Proposals[0].Root[0]++ },
		func(c *ledger.Commit) { c.Proposals = nil },
		func(c *ledger.Commit) { c.Certificate.Votes = c.Certificate.Votes[:1] },
		func(c *ledger.Commit) {
			for i := range len(c.Proposals) - 1 {
				c.Proposals[i].Signature[0]++
			}
		},
	} {
		log := grow(ledgertest.New(1, 3, 0), 9, "order")
		w := newWorld(t, log)
		w.nodes[0].tamper = tamper
		if alarms := w.wantWhole(log); len(alarms) > 0 {
			t.Errorf("it raised %+v", alarms)
		}
		for _, b := range log.Blocks {
			if *w.watcher.pages.at(b.Height) != b.Proposal {
				t.Errorf("it kept a false block %d", b.Height)
			}
		}
	}
}

func TestANewEraIsFollowedAndWhatItGaveUpIsToldOnce(t *testing.T) {
	for _, c := range []struct{ lost, other int }{{0, 0}, {4, 0}, {4, 2}, {2, 6}} {
		kept := grow(ledgertest.New(1, 3, 3), 3, "agreed")
		old := grow(kept.Fork(), c.lost, "lost")
		w := newWorld(t, old)
		w.wantWhole(old)
		grow(kept, c.other, "other")
		kept.Open(kept.ByRecovery(nil, kept.Seat(3), kept.Group(3, 4, 5), kept.Group(3, 4, 5)))
		w.serve(kept, 1)
		w.nodes[0].log = old
		alarms := w.wantWhole(kept)
		proved := slices.ContainsFunc(alarms, func(a Alarm) bool { return a.Proof != "" })
		if (len(alarms) > 0) != (c.lost > 0) || proved != (c.other > 0) {
			t.Errorf("%+v gives %+v", c, alarms)
		}
		for range 4 {
			w.restart()
			if again := w.wantWhole(grow(kept, 2, "new")); len(again) > 0 {
				t.Errorf("%+v gives again %+v", c, again)
			}
		}
		if r := w.audit(); (r.Fork != nil) != (c.lost > 0) {
			t.Errorf("%+v: an audit of the copy gives %+v", c, r)
		}
	}
}

func TestTheCopyIsMendedAfterACrash(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	w := newWorld(t, log)
	w.wantWhole(grow(log, 3, "order"))
	runs := filepath.Join(w.config.Dir, runsFile)
	before, err := os.ReadFile(runs)
	w.must(err)
	for range pageBlocks + 20 {
		log.AddUnchecked(state.Controls{})
	}
	w.wantWhole(log)
	w.must(os.WriteFile(runs, before, 0o600))
	w.must(os.Truncate(filepath.Join(w.config.Dir, pageFile(pageBlocks)), 1500))
	w.restart()
	w.wantWhole(log)
	if r := w.audit(); !r.Decided() || r.Committed != len(log.Blocks) {
		t.Errorf("an audit of the copy gives %+v", r)
	}
}

func TestAFolderThatCannotServeIsRefused(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	w := newWorld(t, log)
	w.wantWhole(log)
	if _, err := Open(w.config); err == nil {
		t.Error("two watchers share a folder")
	}
	w.must(os.RemoveAll(filepath.Join(w.config.Dir, headersFolder)))
	w.must(os.WriteFile(filepath.Join(w.config.Dir, headersFolder), nil, 0o600))
	grow(log, 1, "order")
	if s, err := w.watcher.Turn(t.Context()); err == nil || s.Checked {
		t.Errorf("with no way to write, it gives %+v and %v", s, err)
	}
	w.must(w.watcher.Close())
	w.config.Genesis = ledgertest.New(2, 3, 0).Genesis
	if _, err := Open(w.config); err == nil || !strings.Contains(err.Error(), "another log") {
		t.Errorf("another log's folder gives %v", err)
	}
}
