package barrier_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/paxos"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/server/barrier"
	"example.com/kestrel/ledger"
)

// A world is one queue and its log, on a fake clock.
type world struct {
	*testing.T
	*barrier.Queue
	log    *ledgertest.Log
	nonces uint16
	passed atomic.Int64

	mu   sync.Mutex
	sent []state.Barrier
}

func inWorld(t *testing.T, story func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, log: ledgertest.New(1, 3, 0)}
		w.Queue = barrier.New(w.log.Seat(0), func(b *paxos.Barrier) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.sent = append(w.sent, b.Barrier)
		})
		go w.Queue.Run(t.Context())
		story(w)
	})
}

// read starts some fresh reads, each of which checks its proof, and returns what the queue sends.
func (w *world) read(n int) []state.Barrier {
	for range n {
		w.nonces++
		nonce := ledger.Nonce{byte(w.nonces), byte(w.nonces >> 8)}
		go func() {
			if p, err := w.Pass(w.Context(), nonce); err == nil {
				if w.log.Lineage.CheckCommit(&p.Commit) != nil || !p.Commit.Proposals[0].Follows(nonce, p.Path) {
					w.Errorf("the proof of nonce %x does not hold", nonce[:2])
				}
				w.passed.Add(1)
			}
		}()
	}
	return w.after(3 * time.Millisecond)
}

func (w *world) after(d time.Duration) (sent []state.Barrier) {
	time.Sleep(d)
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	sent, w.sent = w.sent, nil
	return sent
}

// commit commits the last of the barriers, between two of other nodes, and one more block.
func (w *world) commit(barriers []state.Barrier, wantPassed int64) {
	w.Helper()
	other := state.Barrier{Gateway: w.log.Seat(1), Root: ledger.Hash{1}}
	blocks := []*state.Block{w.log.Add(state.Controls{Barriers: []state.Barrier{other, barriers[len(barriers)-1], other}}), w.log.Append("later")}
	w.Commit(&chain.Commit{Blocks: blocks, Certificate: w.log.Certificate(w.log.Head().Height)})
	if synctest.Wait(); w.passed.Load() != wantPassed {
		w.Fatalf("%d reads have passed, want %d", w.passed.Load(), wantPassed)
	}
}

func TestABarrierServesEarlierReadsAndNoLaterOnes(t *testing.T) {
	inWorld(t, func(w *world) {
		first, _, third, fourth := w.read(1), w.read(5), w.read(3), w.read(2)
		w.commit([]state.Barrier{{Gateway: w.log.Seat(0)}}, 0)
		w.commit(first, 1)
		w.commit(first, 1)
		w.commit(third, 9)
		w.commit(fourth, 11)
	})
}

func TestALostBarrierIsSentAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.read(1)
		w.Resend()
		if len(w.after(3*time.Millisecond)) == 0 {
			t.Fatal("a new leader was not sent the barrier")
		}
		w.commit(w.after(time.Second), 1)
		if sent := w.after(time.Second); len(sent) > 0 {
			t.Errorf("%d barriers were sent for no reader", len(sent))
		}
	})
}

func TestWaitingReadsShareBarriers(t *testing.T) {
	inWorld(t, func(w *world) {
		roots := map[ledger.Hash]bool{}
		for range 1000 {
			for _, b := range w.read(1) {
				roots[b.Root] = true
			}
		}
		if len(roots) != 64 {
			t.Fatalf("%d barriers are on their way", len(roots))
		}
		w.commit(w.after(time.Second), 64)
		w.commit(w.after(3*time.Millisecond), 1000)
	})
}
