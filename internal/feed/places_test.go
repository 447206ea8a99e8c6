package feed

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

func TestANewcomerTakesNoTruePositionsUnderFalseHeights(t *testing.T) {
	hasEntries := func(l list) bool { return len(l) > 0 }
	for name, lie := range map[string]func(lists []list){
		"the lists come late": func(lists []list) {
			owing := slices.DeleteFunc(slices.Clone(lists), func(l list) bool { return !hasEntries(l) })
			clear(lists)
			copy(lists[len(lists)-len(owing):], owing)
		},
		"a hospital's positions come a block early": func(lists []list) {
			var both []share
			for i, l := range lists[len(lists)-2:] {
				for _, runs := range l.shares() {
					both = append(both, share{hospitals[i], runs.positions(nil)})
				}
			}
			// The last block keeps its place, and owes nothing.
			last := &lists[len(lists)-1]
			_, rest := uvarint(*last)
			number, _ := uvarint(rest)
			moved := appendRuns(nil, both[0].positions[0], both[1].positions)
			lists[len(lists)-2] = append(append(lists[len(lists)-2], byte(number), byte(len(moved))), moved...)
			*last = (*last)[:len(*last)-len(rest)]
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(w *world) {
				w.idle(ledger.FeedEpoch - 2)
				w.write(hospitals[0], "")
				w.write(hospitals[1], "")
				w.grow(10)
				time.Sleep(time.Minute)
				w.publishFrom(w.log.Head().Height) // so the lists can only be copied
				var lies atomic.Int64
				w.bend.Store(new(func(_ *node, l *letter) {
					if e := new(epoch); l.answer && ledger.Unmarshal(l.body, e) == nil && e.over() && lies.Add(1) == 1 {
						lie(e.lists)
						l.body = ledger.Marshal(e)
					}
				}))
				w.replace(w.nodes[0], w.nodes[3])
				w.await("it has been lied to", func() bool { return lies.Load() > 0 })
				w.grow(5)
				w.wantAllFeeds(0)
			})
		})
	}
}

func TestANewcomerTakesNoCopyOnARevokedLeaversWord(t *testing.T) {
	tell(t, func(w *world) {
		leaver, liar, heir := w.nodes[0], w.nodes[1], w.nodes[3]
		leaver.stop()
		w.replace(leaver, heir)
		w.agree(ledger.Revoking(leaver.Enrolment.Key))
		w.write(hospitals[0], "patient-0")
		w.settle()
		w.bend.Store(new(func(_ *node, l *letter) {
			e := new(epoch)
			if !l.answer || ledger.Unmarshal(l.body, e) != nil {
				return
			}
			e.names[0] = "stranger"
			root := e.tick.Root
			e.tick = nil
			d, _ := draftOf(e)
			e.tick = NewTick(&e.last, root, d.tally())
			for _, n := range []*node{leaver, liar} {
				e.tick.Signatures = append(e.tick.Signatures, ledger.FeedSignature{Node: n.Enrolment.Key, Signature: e.tick.Root.Sign(w.lineage.ID(), n.Private)})
			}
			l.body = ledger.Marshal(e)
		}))
		if e, err := heir.feeds().copier.fetchEpoch(w.Context(), letter{subject: ofNewest}); !errors.Is(err, ledger.ErrFeedSigners) {
			w.Fatalf("it takes lists of %v: %v", e.names, err)
		}
	})
}
