package packer_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder/holdertest"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/ledger"
)

func (c *cluster) orders(writer string, first, count uint64, payloadBytes int) (entries []*ledger.Entry) {
	for sequence := first; sequence < first+count; sequence++ {
		payload := make([]byte, payloadBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(sequence), byte(sequence >> 8)}).Read(payload)
		entries = append(entries, c.entry(writer, sequence, string(payload)))
	}
	return entries
}

func TestEntriesThatWaitShareAPack(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.do(func() { c.stalled = true })
	b, began := c.send(m), time.Now()
	for _, e := range c.orders("w", 1, 2000, 10) {
		b.add(e)
	}
	c.do(func() {
		if most := 4 + int(time.Since(began)/packer.PackInterval); len(c.signed) > most {
			t.Errorf("%d packs were signed, want at most %d", len(c.signed), most)
		}
		c.stalled = false
	})
	if positions := b.positions(); positions[1999] != 1999 {
		t.Errorf("the last entry is at %d", positions[1999])
	}
}

func TestNoReceiptIsGivenIfItsCommitCannotBeSaved(t *testing.T) {
	c := newCluster(t, 1)
	unsaved := errors.New("the disk hangs")
	c.do(func() { c.unsaved = unsaved })
	if a := c.send(c.newPacker(), c.entry("w", 1, "5 mg")).answers()[0]; a.Listed != nil || !errors.Is(a.Err, unsaved) {
		t.Errorf("the answer is %+v", a)
	}
}

func TestAnAnswerWaitsUntilItsCommitIsSynced(t *testing.T) {
	c := newCluster(t, 1)
	commit := c.send(c.newPacker(), c.entry("w", 1, "5 mg")).answers()[0].Listed.Commit
	c.do(func() {
		if height := commit.Certificate.Tip.Height; c.synced < height {
			t.Errorf("the answer is from block %d, and block %d is synced", height, c.synced)
		}
	})
}

func TestBadEntriesAreRefusedAlone(t *testing.T) {
	c := newCluster(t, 1)
	otherSystem, otherHospital := c.entry("w", 1, "x"), c.entry("w", 1, "x")
	otherSystem.System, otherHospital.Origin = "kiosk", "elsewhere"
	answers := c.send(c.newPacker(), otherSystem, otherHospital, c.entry("w", 1<<63, "x"), c.entry("w", 1, ""), c.entry("w@99", 1, "x"), c.entry("w", 1, "x")).answers()
	for i, want := range []error{ledger.ErrEntry, ledger.ErrEntry, ledger.ErrEntry, ledger.ErrEntry, packer.ErrExpired, nil} {
		if !errors.Is(answers[i].Err, want) {
			t.Errorf("entry %d got %v, want %v", i, answers[i].Err, want)
		}
	}
}

func TestAStalledClusterIsSentLittleAndNothingTwice(t *testing.T) {
	c := newCluster(t, 3)
	m := c.newPacker()
	c.do(func() { c.stalled = true })
	b := c.send(m, c.orders("w", 1, 1000, 10<<10)...)
	time.Sleep(1500 * time.Millisecond)
	c.do(func() {
		packs, bytes := 0, 0
		for _, h := range c.homes {
			packs, bytes = packs+h.packs, bytes+h.bytes
		}
		if packs > len(c.signed) || bytes > 4<<20 {
			t.Errorf("%d packs were signed, and %d were sent, with %d bytes", len(c.signed), packs, bytes)
		}
		c.stalled = false
	})
	b.positions()
}

func TestAHomeThatFailsOrLiesCostsOnlyTime(t *testing.T) {
	type response = api.PackStreamResponse
	listed := func(alter func(*api.Listed)) func(*home) {
		return func(h *home) {
			h.onResponse = func(r *response) error {
				for _, l := range r.GetListed() {
					alter(l)
				}
				return nil
			}
		}
	}
	placed := func(alter func(*ledger.Placement)) func(*home) {
		return listed(func(l *api.Listed) {
			var p ledger.Placement
			_ = ledger.Unmarshal(l.Placements[0], &p)
			alter(&p)
			l.Placements[0] = ledger.Marshal(&p)
		})
	}
	for name, fault := range map[string]func(*home){
		"cut off":         func(h *home) { h.cutOff = true },
		"offers nothing":  func(h *home) { h.ignoring = true },
		"says nothing":    func(h *home) { h.onResponse = func(r *response) error { *r = response{Group: 1}; return nil } },
		"breaks":          func(h *home) { h.onResponse = func(*response) error { return errors.New("lost") } },
		"keeps the proof": listed(func(l *api.Listed) { l.Placements = nil }),
		"forges a vote":   listed(func(l *api.Listed) { l.Commit[len(l.Commit)-1] ^= 1 }),
		"has no commit":   listed(func(l *api.Listed) { l.Commit = ledger.Marshal(&ledger.Commit{}) }),
		"makes up a skip": placed(func(p *ledger.Placement) { p.Skips = ledger.Skips{{Count: 1, Reason: ledger.Expired}} }),
		"moves the pack": placed(func(p *ledger.Placement) {
			p.Path = append(p.Path, ledger.Sibling{OnLeft: true, Subtree: ledger.Subtree{Count: 1}})
		}),
		"calls listed packs expired": func(h *home) {
			h.onResponse = func(r *response) error {
				for _, l := range r.GetListed() {
					for _, encoded := range l.GetPlacements() {
						var p ledger.Placement
						_ = ledger.Unmarshal(encoded, &p)
						r.Expired = append(r.Expired, p.Number)
					}
				}
				r.Listed = nil
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			m := c.newPacker()
			c.do(func() { fault(c.homes[0]) })
			c.send(m, c.orders("w", 1, 3, 10)...).wantPositions(0, 1, 2)
			c.do(func() {
				if name != "calls listed packs expired" && len(c.signed) != 1 || c.end() != 3 {
					t.Errorf("%d packs were signed, and the log has %d entries", len(c.signed), c.end())
				}
			})
		})
	}
}

func TestEntriesBehindAnExpiredPackAreSignedAgainInOrder(t *testing.T) {
	c := newCluster(t, 1)
	m, h := c.newPacker(), c.homes[0]
	c.do(func() { c.stalled = true })
	b := c.send(m)
	var sent []holdertest.Sending
	for i, e := range c.orders("w", 1, 3, 10) {
		b.add(e)
		c.waitFor("a pack", func() bool {
			sent = append(sent, slices.DeleteFunc(h.follower.Take(), func(s holdertest.Sending) bool { return s.Pack == nil })...)
			return len(sent) > i
		})
	}
	c.leader.Order(sent[1], sent[0])     // the leader gave up waiting for the first
	time.Sleep(10 * packer.PackInterval) // in which nothing may be signed, since the third is not back
	c.leader.Order(sent[2])
	c.do(func() { c.stalled = false })
	b.wantPositions(0, 1, 2)
	c.do(func() {
		if len(c.signed) != 4 {
			t.Errorf("%d packs were signed, want the three and one more", len(c.signed))
		}
	})
}

func TestAResendIsAnsweredFromTheBlockThatUsedItsNumber(t *testing.T) {
	c := newCluster(t, 1)
	first, second := c.newPacker(), c.newPacker()
	won, lost := c.entry("w", 2, "warfarin"), c.entry("w", 3, "heparin")
	won.Key, won.Condition, lost.Key, lost.Condition = "patient 7", &ledger.Mark{}, "patient 7", &ledger.Mark{}
	entries := []*ledger.Entry{c.entry("w", 1, "one"), won, lost, c.entry("w", 4, "four")}
	for _, e := range entries {
		c.must(c.send(first, e).answers()[0].Err)
	}
	answers := c.send(second, entries...).answers()
	for i, want := range []ledger.Position{0, 1, 1, 2} {
		c.must(answers[i].Err)
		if receipt, refusal := answers[i].Outcome(entries[i]); entries[i] == lost {
			if c.must(c.leader.Lineage.CheckRefusal(refusal)); refusal.Detail != uint64(want) {
				t.Errorf("the winner is said to be at %d", refusal.Detail)
			}
		} else if c.must(c.leader.Lineage.CheckReceipt(receipt)); receipt.Position != want {
			t.Errorf("entry %d is said to be at %d", i, receipt.Position)
		}
	}
	c.send(second, c.entry("w", 1, "not one")).wantError(packer.ErrConflict)
	c.send(second, c.entry("w", 3, "not heparin")).wantError(packer.ErrConflict)
}

// A deadline is a context whose time runs out when the test cancels it.
type deadline struct{ context.Context }

func (d deadline) Err() error {
	if d.Context.Err() != nil {
		return context.DeadlineExceeded
	}
	return nil
}

func TestACallThatEndsDuringADuplicateLookupSaysSo(t *testing.T) {
	c := newCluster(t, 1)
	m, e := c.newPacker(), c.entry("w", 1, "5 mg")
	c.send(m, e).wantPositions(0)
	ctx, expire := context.WithCancel(t.Context())
	defer expire()
	c.do(func() {
		c.homes[0].onTrace = func(response *api.TraceResponse) {
			response.Reset()
			expire()
		}
	})
	answers, err := m.Append(deadline{ctx}, "pharmacy", [][]byte{ledger.Marshal(e)}, nil)
	c.must(err)
	if err := answers[0].Err; err == nil || !strings.Contains(err.Error(), "the search for the entry") {
		t.Errorf("the caller is told: %v", err)
	}
}

func TestAResendIsNotLookedUpFirstAtANodeThatIsCutOff(t *testing.T) {
	c := newCluster(t, 4)
	m, e := c.newPacker(), c.entry("w", 1, "5 mg")
	c.send(m, e).wantPositions(0)
	asked := 0
	c.do(func() {
		c.homes[0].cutOff = true
		c.homes[0].onTrace = func(*api.TraceResponse) { asked++ }
	})
	c.send(m, e).wantPositions(0)
	c.do(func() {
		if asked > 0 {
			t.Error("the packer asked a node that the log has gone on without")
		}
	})
}

// A hospital that restores its database from a backup gives old sequence numbers to new orders.
func TestANewOrderUnderAnOldNumberIsNeverSaidToBeInTheLog(t *testing.T) {
	c := newCluster(t, 2)
	m := c.newPacker()
	old := c.orders("w", 1, 20_000, 8)
	c.send(m, old...).positions()
	c.send(m, c.entry("w", 101, "a new order")).wantError(packer.ErrConflict)
	c.send(m, old[100]).wantPositions(100)

	c.leader.Lock()
	c.leader.Discarded = c.leader.Head().Height
	c.leader.Unlock()
	c.send(m, c.entry("w", 101, "a new order")).wantError(packer.ErrUntraceable)
	c.send(m, old[100]).wantError(packer.ErrUntraceable)
}

func TestAFalseDuplicateLookupIsNotBelieved(t *testing.T) {
	type response = api.TraceResponse
	for name, lie := range map[string]func(*cluster, *response){
		"hides the conflict": func(_ *cluster, r *response) { r.Others = nil },
		"makes up a conflict": func(c *cluster, r *response) {
			r.Others[0] = ledger.Marshal(c.entry("w", 1, "made up"))
		},
		"shows the entry as its own rival": func(c *cluster, r *response) { r.Others[0] = ledger.Marshal(c.entry("w", 1, "one")) },
		"shows another entry": func(c *cluster, r *response) {
			slices.Reverse(r.Acknowledgements[0].Indexes)
			r.Others = map[uint64][]byte{0: ledger.Marshal(c.entry("w", 2, "two")), 1: ledger.Marshal(c.entry("w", 1, "one"))}
		},
		"gives up":      func(_ *cluster, r *response) { *r = response{Untraceable: []uint64{0, 1}} },
		"finds nothing": func(_ *cluster, r *response) { *r = response{} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 2)
			m, lied := c.newPacker(), false
			c.send(m, c.entry("w", 1, "one"), c.entry("w", 2, "two")).wantPositions(0, 1)
			c.do(func() {
				c.homes[0].onTrace = func(r *response) { lie(c, r); lied = true }
			})
			answers := c.send(m, c.entry("w", 1, "one"), c.entry("w", 2, "not two")).answers()
			c.do(func() {
				if answers[0].Err != nil || answers[0].PackIndex != 0 || !errors.Is(answers[1].Err, packer.ErrConflict) || !lied {
					t.Errorf("the answers are %v and %v", answers[0].Err, answers[1].Err)
				}
			})
		})
	}
}

// Both proofs are true ones, of something else.
func TestOnlyTheListingThatUsedTheNumberIsAnAnswer(t *testing.T) {
	c := newCluster(t, 2)
	first, second, liar := c.newPacker(), c.newPacker(), c.homes[0]
	var last *api.Listed
	c.do(func() {
		liar.onResponse = func(r *api.PackStreamResponse) error {
			for _, l := range r.GetListed() {
				r.Listed, last = append([]*api.Listed{cmp.Or(last, l)}, r.Listed...), l // the earlier one has the same number
			}
			return nil
		}
	})
	c.send(first, c.entry("w", 1, "one")).wantPositions(0)
	c.send(second, c.entry("w", 2, "two")).wantPositions(1)

	c.do(func() {
		liar.onTrace = func(r *api.TraceResponse) { // it shows the block that skipped the entry
			r.Others, r.Acknowledgements = nil, []*api.Acknowledgement{{
				Commit: last.Commit, Placement: last.Placements[0], Indexes: []uint64{0}, PackIndexes: []uint64{0}, Paths: [][]byte{nil},
			}}
		}
	})
	c.send(second, c.entry("w", 1, "not one")).wantError(packer.ErrConflict)
}

func TestGaps(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.send(m, c.entry("w", 2, "two"), c.entry("w", 1, "one"), c.entry("w", 1, "one")).wantPositions(1, 0, 0)

	answers := c.send(m, c.entry("w", 3, "three"), c.entry("w", 5, "five"), c.entry("w", 6, "six")).answers()
	c.must(answers[0].Err)
	for _, a := range answers[1:] {
		if gap, _ := errors.AsType[*packer.GapError](a.Err); gap == nil || gap.Next != 4 {
			t.Errorf("an entry behind the gap got %v", a.Err)
		}
	}
	c.send(m, c.entry("w", 4, "four"), c.entry("w", 5, "five")).wantPositions(3, 4) // a gap is never final
}

func TestExpiredWriter(t *testing.T) {
	c := newCluster(t, 1)
	m, h := c.newPacker(), c.homes[0]
	c.do(func() { h.onResponse = func(r *api.PackStreamResponse) error { r.Listed = nil; return nil } })
	unanswered := c.send(m, c.entry("old@0", 1, "x"))
	c.waitFor("the entry", func() bool { return c.end() == 1 })
	var others []ledger.Entry
	for i := range state.MaxSessions {
		others = append(others, *c.entry(fmt.Sprint(i, "@1"), 1, "x"))
	}
	c.do(func() {
		c.leader.Lock()
		defer c.leader.Unlock()
		c.leader.Add(state.Controls{}, others...)
		h.onResponse = func(r *api.PackStreamResponse) error {
			if r.Expired = append(r.Expired, 1); len(c.signed) == 1 {
				r.Listed = nil
			}
			return nil
		}
	})
	unanswered.wantError(packer.ErrUntraceable) // it is in the log, so it must not be refused
	c.send(m, c.entry("old@0", 2, "x")).wantError(packer.ErrExpired)
}

func TestAPackerKeepsToItsOwnNodeUntilThatLeaves(t *testing.T) {
	c := newCluster(t, 3)
	m, next := c.newPacker(), uint64(1)
	sendSome := func() (bytes [3]int) {
		c.do(func() { c.homes[0].bytes, c.homes[1].bytes, c.homes[2].bytes = 0, 0, 0 })
		c.send(m, c.orders("w", next, 200, 10<<10)...).positions()
		next += 200
		c.do(func() { bytes = [3]int{c.homes[0].bytes, c.homes[1].bytes, c.homes[2].bytes} })
		return bytes
	}
	// On a busy machine the log may rightly be taken for stalled.
	until := func(what string, done func([3]int) bool) {
		for began := time.Now(); !done(sendSome()); {
			if time.Since(began) > time.Minute {
				t.Fatalf("the packer never %s", what)
			}
		}
	}
	until("kept to its own node", func(b [3]int) bool { return b[1]+b[2] == 0 })
	for _, leaver := range c.homes[:2] {
		leaver.follower.SetStanding(route.Standing{Group: 1, Leaving: true})
	}
	until("went from the leavers to the one that stays", func(b [3]int) bool { return b[0]+b[1] == 0 })
}

func TestANewcomerThatWasDialledTooSoonIsUsedAtOnce(t *testing.T) {
	c := newCluster(t, 2)
	m, newcomer := c.newPacker(), c.homes[0]
	c.do(func() {
		newcomer.unready, newcomer.connected = true, false
		newcomer.onResponse = func(*api.PackStreamResponse) error { return errors.New("restarting") }
	})
	c.waitFor("some dials", func() bool { return newcomer.dials > 5 })
	c.do(func() { newcomer.unready, newcomer.connected, newcomer.onResponse = false, false, nil })
	c.waitFor("the newcomer", func() bool { return newcomer.connected })
	c.send(m, c.entry("w", 1, "one")).positions()
	c.do(func() {
		if newcomer.packs == 0 {
			t.Error("the newcomer is sent no pack")
		}
	})
}

func TestAFloodLeavesRoomForOtherSystemsAndGivesItsOwnBack(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.do(func() { c.stalled = true })
	const fits = packer.MaxHeldBytes/2/(ledger.MaxPayloadBytes/2) - 1
	flood := c.send(m, c.orders("flood", 1, fits, ledger.MaxPayloadBytes/2)...)
	more := ledger.Marshal(c.orders("more", 1, 1, ledger.MaxPayloadBytes)[0])
	if _, err := m.Append(t.Context(), "pharmacy", [][]byte{more}, nil); !errors.Is(err, packer.ErrFull) {
		t.Fatalf("one more got %v", err)
	}
	other := c.entry("w", 1, "x")
	other.System = "ward"
	c.must(m.Open("ward").Send(t.Context(), [][]byte{ledger.Marshal(other)}, nil))
	flood.stream.Close()
	c.must(m.Open("pharmacy").Send(t.Context(), [][]byte{more}, nil))
}

func TestTheMeterShowsWhatWaitsInAStall(t *testing.T) {
	c := newCluster(t, 1)
	m := c.newPacker()
	c.do(func() { c.stalled = true })
	const fits = packer.MaxHeldBytes/2/(ledger.MaxPayloadBytes/2) - 1
	flood := c.send(m, c.orders("flood", 1, fits, ledger.MaxPayloadBytes/2)...)
	if w := m.Waits(); w.HeldBytes < fits*ledger.MaxPayloadBytes/2 || w.HeldBytes > packer.MaxHeldBytes/2 {
		t.Errorf("%d bytes wait, with %d large entries unanswered", w.HeldBytes, fits)
	}
	c.do(func() { c.stalled = false })
	flood.positions()
	if w := m.Waits(); w.HeldBytes != 0 {
		t.Errorf("%d bytes wait after the last answer", w.HeldBytes)
	}
}

func TestEveryEntryOnceAndInOrderUnderFaults(t *testing.T) {
	const writers, rounds, each = 8, 60, 5
	c := newCluster(t, 3)
	random := rand.New(rand.NewPCG(1, 2)) // used under the lock
	packers := []*packer.Packer{c.newPacker(), c.newPacker()}
	c.do(func() {
		c.holdBack = func() bool { return random.IntN(10) > 0 } // so that packs overtake each other
		for _, h := range c.homes {
			h.onResponse = func(r *api.PackStreamResponse) error {
				if random.IntN(10) == 0 {
					r.Expired = append(r.Expired, random.Uint64N(2*rounds))
				}
				if random.IntN(20) == 0 {
					return errors.New("lost")
				}
				return nil
			}
		}
	})
	batches := []*batch{c.send(packers[0]), c.send(packers[1])}
	for round := range uint64(rounds) {
		c.do(func() { c.homes[random.IntN(3)].cutOff = random.IntN(3) == 0 })
		for w := range writers {
			for _, b := range batches { // both send every entry, as after a client's move
				b.add(c.orders(fmt.Sprint("w", w), 1+round*each, each, 20)...)
			}
		}
		time.Sleep(packer.PackInterval)
	}
	c.do(func() { c.homes[0].cutOff, c.homes[1].cutOff, c.homes[2].cutOff = false, false, false })
	positions, last := batches[0].positions(), map[string]ledger.Position{}
	batches[1].wantPositions(positions...)
	for i, e := range batches[0].entries {
		if e.Sequence > 1 && positions[i] <= last[e.Writer] {
			t.Fatalf("entry %d of %s is out of order", e.Sequence, e.Writer)
		}
		last[e.Writer] = positions[i]
	}
	if c.end() != writers*rounds*each {
		t.Errorf("the log has %d entries", c.end())
	}
}
