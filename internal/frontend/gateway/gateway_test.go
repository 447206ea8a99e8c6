package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/frontend/gateway"
	"example.com/kestrel/ledger"
)

func TestIdleGatewaySendsAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.send(entries("a", 1, 2)...)
		c.want(nil, nil)
		w.leader.Order(w.Batches()...) // no time has passed
		w.Hear()
		c.want(0, 1)
	})
}

func TestBatchesGrowUnderLoad(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.send()
		for sequence := range uint64(2000) {
			c.more(entries("a", sequence+1, sequence+1)...)
			wait(50 * time.Microsecond)
		}
		batches := w.sent()
		if len(batches) > 220 {
			t.Errorf("%d batches in 100 ms", len(batches))
		}
		w.leader.Order(batches...)
		w.Hear()
		c.wantAllAcknowledged()
	})
}

func TestBadEntriesAreRefusedAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		largest := strings.Repeat("x", ledger.MaxPayloadBytes)
		c := w.send([]byte("junk"), entry("south", "a", 1, "forged"), entry(hospital, "a", 0, "zero"), entry(hospital, "a", 1, ""),
			entry(hospital, "a", 1, largest+"x"), entry(hospital, "a", 1, largest), entry(hospital, "a", 2, "x"))
		w.commit()
		c.want(ledger.ErrEntry, ledger.ErrEntry, ledger.ErrEntry, ledger.ErrEntry, ledger.ErrEntry, 0, 1)
	})
}

func TestLostBatchIsSentAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.send(entries("a", 1, 2)...)
		w.sent()
		c.more(entries("a", 3, 3)...)
		w.commit()
		c.want(nil, nil, nil)
		w.run(400 * time.Millisecond)
		c.want(0, 1, 2)
	})
}

func TestLostBatchIsSentAgainWhileOthersProgress(t *testing.T) {
	inWorld(t, func(w *world) {
		unlucky, busy := w.send(entries("a", 1, 1)...), w.send()
		w.sent()
		for sequence := range uint64(20) {
			busy.more(entries("b", sequence+1, sequence+1)...)
			w.commit()
		}
		unlucky.wantAllAcknowledged()
	})
}

func TestLongQueueAtTheLeaderIsNotTakenForLoss(t *testing.T) {
	inWorld(t, func(w *world) {
		var queue []*state.Batch
		for i := range 10 {
			w.send(entries(fmt.Sprint(i), 1, 1)...)
			queue = append(queue, w.sent()...)
		}
		for _, batch := range queue {
			w.leader.Order(batch)
			w.Hear()
			wait(200 * time.Millisecond)
		}
		if n := count(w.sent()); n > 0 {
			t.Errorf("%d entries were sent again", n)
		}
	})
}

func TestNewLeaderGetsEverythingAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.send(entries("a", 1, 3)...)
		w.sent()
		w.Resend()
		w.commit()
		c.want(0, 1, 2)
	})
}

func TestResendGetsItsFirstPosition(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.send()
		for _, step := range [][][]byte{entries("a", 1, 2), entries("b", 1, 1), entries("a", 3, 3)} {
			first.more(step...)
			wait(time.Millisecond)
		}
		w.commit() // two runs of a in one block
		first.more(entries("a", 4, 4)...)
		w.commit()
		first.want(0, 1, 2, 3, 4)

		elsewhere := w.other()
		elsewhere.Hear()
		again := elsewhere.send(append(entries("a", 1, 5), entry(hospital, "a", 2, "other bytes"))...)
		elsewhere.commit()
		again.want(0, 1, 3, 4, 5, gateway.ErrConflict)
	})
}

func TestCopiesWaitingTogetherShareOnePosition(t *testing.T) {
	inWorld(t, func(w *world) {
		one, two := w.send(entries("a", 1, 1)...), w.send(entries("a", 1, 1)[0], entry(hospital, "a", 1, "other bytes"))
		w.commit()
		one.want(0)
		two.want(0, gateway.ErrConflict)
	})
}

func TestAnotherGatewaysVersionWins(t *testing.T) {
	inWorld(t, func(w *world) {
		loser, elsewhere := w.send(entries("a", 1, 1)...), w.other()
		winner := elsewhere.send(entry(hospital, "a", 1, "other bytes"))
		elsewhere.commit()
		w.commit()
		winner.want(0)
		loser.want(gateway.ErrConflict)
	})
}

func TestEntriesCommittedInSkippedBlocksAreFound(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.send(entries("a", 1, 2)...)
		w.leader.Order(w.sent()...)
		c.more(entries("a", 3, 3)...)
		w.sent()
		w.InstallSnapshot()
		w.commit()
		c.want(0, 1, 2)
	})
}

func TestResendBeyondReach(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(entries("a", 1, gateway.ResendDepth+1)...)
		w.run(time.Second)
		w.send(entries("a", 1, 2)...).want(gateway.ErrAlreadyApplied, 1)

		w.leader.ReadError = errors.New("no peer answers")
		w.send(entries("a", 2, 2)...).want(w.leader.ReadError)
		w.leader.ReadError, w.leader.Discarded = nil, w.leader.Head().Height
		w.send(entries("a", 2, 2)...).want(gateway.ErrAlreadyApplied)
	})
}

// Chaos seed 68 found this: behind a thin link, second copies of all that waited left no room for the first.
func TestAStalledLogIsSentLittleAndAQuickOneMuch(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.send(entries("a", 1, 30_000)...)
		wait(5 * time.Second)
		w.sent()
		wait(4 * time.Second)
		again := 0
		for _, batch := range w.sent() {
			again += len(batch.Appends[0].Entries)
		}
		if again == 0 || again > 2000 {
			t.Errorf("%d of 30,000 entries were sent again in 4 s of stall", again)
		}
		w.run(3 * time.Second)
		c.wantAllAcknowledged()
	})
}

func TestManyResendsShareTheirReads(t *testing.T) {
	inWorld(t, func(w *world) {
		const writers, blocks = 2000, 5
		var all [][]byte
		for sequence := range uint64(blocks) {
			for i := range writers {
				all = append(all, entries(fmt.Sprint(i), sequence+1, sequence+1)...)
			}
			w.send(all[len(all)-writers:]...)
			w.commit()
		}
		w.send(all...).wantAllAcknowledged()
		if w.leader.Reads > len(all)/100 {
			t.Errorf("%d reads of %d blocks", w.leader.Reads, blocks)
		}
	})
}

func TestEntriesOutOfOrderWaitForEachOther(t *testing.T) {
	inWorld(t, func(w *world) {
		late := w.send(entries("a", 2, 3)...)
		w.run(100 * time.Millisecond)
		early := w.send(entries("a", 1, 1)...)
		w.commit()
		early.want(0)
		late.want(1, 2)
	})
}

func TestGapIsReportedOnlyOnceABarrierShowsIt(t *testing.T) {
	inWorld(t, func(w *world) {
		elsewhere := w.other()
		elsewhere.send(entries("a", 1, 1)...)
		elsewhere.commit()

		behind, gap := w.send(entries("a", 2, 2)...), w.send(entries("b", 1, 1)[0], entries("b", 3, 3)[0])
		wait(5 * time.Second)
		behind.want(nil)
		gap.want(nil, nil)
		w.run(100 * time.Millisecond)
		behind.want(2)
		gap.want(1, gateway.GapError{Next: 2})
	})
}

func TestBarrierDoesNotJudgeEntriesThatCameAfterIt(t *testing.T) {
	inWorld(t, func(w *world) {
		gap := w.send(entries("b", 2, 2)...)
		wait(300 * time.Millisecond)
		w.leader.Order(w.sent()...)
		elsewhere := w.other()
		late := w.send(entries("a", 2, 2)...)
		w.sent()
		w.Hear() // of the barrier, but not of what follows
		elsewhere.send(entries("a", 1, 1)...)
		elsewhere.commit()
		gap.want(gateway.GapError{Next: 1})
		w.run(100 * time.Millisecond)
		late.want(1)
	})
}

func TestWriterDatedBeyondTheLog(t *testing.T) {
	inWorld(t, func(w *world) {
		elsewhere := w.other()
		elsewhere.send(entries("a", 1, 2)...)
		elsewhere.commit()

		c := w.send(entries("b@2", 1, 1)[0], entries("c@9", 1, 1)[0])
		if n := count(w.sent()); n > 0 {
			t.Error("an entry was sent that may yet be refused")
		}
		w.run(500 * time.Millisecond)
		c.want(2, ledger.ErrEntry)
	})
}

func TestExpiredWriter(t *testing.T) {
	inWorld(t, func(w *world) {
		w.send(entries("old@0", 1, 1)...)
		w.commit()
		waiting := w.send(entries("old@0", 2, 2)...)
		w.sent()
		var crowd [][]byte
		for i := range state.MaxSessions {
			crowd = append(crowd, entries(fmt.Sprint(i, "@1"), 1, 1)...)
		}
		w.send(crowd...)
		w.run(500 * time.Millisecond)
		waiting.want(state.ErrExpired)
		w.send(entries("old@0", 1, 1)...).want(state.ErrExpired)
	})
}

// flood sends large entries until the test ends, and never takes an answer.
func (w *world) flood(origin, writer string) {
	stream, payload := w.Open(origin), strings.Repeat("x", 200<<10)
	go func() {
		for sequence := uint64(1); stream.Send(w.Context(), [][]byte{entry(origin, writer, sequence, payload)}) == nil; {
			sequence++
		}
	}()
}

func TestFloodIsBoundedAndLeavesRoomForOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		size := func(batches []*state.Batch) (total int) {
			for _, b := range batches {
				if total += ledger.Size(b); ledger.Size(b) > 2<<20 {
					t.Errorf("a batch of %d bytes", ledger.Size(b))
				}
			}
			return total
		}
		for i := range 10 {
			w.flood("south", fmt.Sprint(i))
		}
		held := size(w.sent())
		other, large := w.Open(hospital), entry(hospital, "a", 1, strings.Repeat("x", ledger.MaxPayloadBytes))
		ctx, cancel := context.WithTimeout(w.Context(), time.Second)
		defer cancel()
		if err := other.Send(ctx, [][]byte{large}); err != nil {
			t.Errorf("one hospital's flood keeps another out: %v", err)
		}

		w.flood("east", "a")
		w.flood("west", "a")
		if held += size(w.sent()); held > 24<<20 {
			t.Errorf("%d bytes on their way", held)
		}
	})
}

func TestAnAppendThatFindsNoRoomIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.flood("south", "flood")
		w.sent()
		_, err := w.Append(w.Context(), &ledger.Entry{Origin: "south", Writer: "a", Sequence: 1, Payload: []byte("x")})
		if !errors.Is(err, gateway.ErrFull) {
			t.Errorf("got %v, want %v", err, gateway.ErrFull)
		}
	})
}

func TestClosedStreamGivesUpItsRoom(t *testing.T) {
	inWorld(t, func(w *world) {
		large := strings.Repeat("x", ledger.MaxPayloadBytes)
		for range 5 { // together far more than a hospital's share, and none committed
			c := w.send()
			for sequence := range uint64(10) {
				c.more(entry(hospital, "a", sequence+1, large))
			}
			c.stream.Close()
		}
		w.sent()
		wait(5 * time.Second)
		if n := count(w.sent()); n > 0 {
			t.Errorf("%d abandoned entries were sent again", n)
		}
	})
}

func TestClientThatTakesNoAnswersHoldsUpOnlyItself(t *testing.T) {
	inWorld(t, func(w *world) {
		hung, done := w.Open(hospital), false
		go func() { done = hung.Send(w.Context(), entries("a", 1, 70_000)) == nil }()
		w.run(100 * time.Millisecond)
		c := w.send(entries("b", 1, 1)...)
		w.commit()
		if c.wantAllAcknowledged(); done {
			t.Error("answers pile up without bound")
		}
	})
}

// Writers move between two gateways and resend freely, while batches are lost,
// repeated and reordered, and the gateways lag and install snapshots.
func TestEveryEntryOnceAndInOrderUnderFaults(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) { randomStory(w, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func randomStory(w *world, r *rand.Rand) {
	const writers = 4
	var (
		gateways = []*world{w, w.other()}
		clients  []*client
		network  []*state.Batch
		written  [writers]uint64
	)
	for range 200 {
		g, writer := gateways[r.IntN(2)], r.IntN(writers)
		switch action := r.IntN(12); {
		case action < 4:
			written[writer] += r.Uint64N(4)
			clients = append(clients, g.send(entries(fmt.Sprint(writer), 1+r.Uint64N(written[writer]+1), written[writer])...))
		case action < 7 && len(network) > 0:
			w.leader.Order(network[r.IntN(len(network))], network[len(network)-1])
			network = network[r.IntN(len(network)):]
		case action < 9:
			g.Hear()
		case action == 9:
			g.InstallSnapshot()
		case action == 10:
			g.Resend()
		case len(clients) > 0:
			clients[0].stream.Close()
			clients = clients[1:]
		}
		wait(time.Duration(r.IntN(60)) * time.Millisecond)
		network = append(network, g.Batches()...)
	}

	final, total := w.send(), uint64(0)
	for writer, last := range written {
		final.more(entries(fmt.Sprint(writer), 1, last)...)
		total += last
	}
	for range 8 {
		wait(250 * time.Millisecond)
		gateways[0].commit()
		gateways[1].commit()
	}
	if final.wantAllAcknowledged(); uint64(w.leader.End()) != total {
		w.Errorf("the log has %d entries, want %d", w.leader.End(), total)
	}
	for _, c := range clients {
		if c.collect(); len(c.answers) != len(c.entries) {
			w.Errorf("%d of %d entries were answered", len(c.answers), len(c.entries))
		}
		for _, a := range c.answers {
			if _, gap := errors.AsType[*gateway.GapError](a.Err); a.Err != nil && !gap {
				w.Error(a.Err)
			}
		}
	}
}
