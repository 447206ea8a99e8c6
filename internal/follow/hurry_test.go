package follow

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/kestrel/ledger"
)

// silenceForwarders has every replica tell its mates "later".
func (w *world) silenceForwarders() {
	w.locked(func() {
		for _, m := range w.replicas {
			m.twist = func(r *bodyReply) {
				for i, a := range r.Answers {
					r.Answers[i] = bodyAnswer{ID: a.ID, Later: true}
				}
			}
		}
	})
}

// readPack returns how long it takes to read one pack of the last block.
func (m *member) readPack(ctx context.Context, index int) time.Duration {
	b := must(m.w.outline(m.w.view.Load().Committed))
	began := time.Now()
	_, err := m.Fill(ctx, []*ledger.Block{b}, func(l *ledger.Listing, _ ledger.Position) bool { return l.Run == b.Packs[index].Run })
	if err != nil {
		m.w.Error(err)
	}
	return time.Since(began)
}

func TestAHurriedReadWaitsForNoForwarder(t *testing.T) {
	for name, dead := range map[string]bool{"all holders live": false, "one is dead": true} {
		t.Run(name, func(t *testing.T) {
			play(t, eight, func(w *world) {
				w.rate /= 10
				w.silenceForwarders()
				w.commit()
				w.locked(func() { w.acceptors[1].dead = dead })
				var reads sync.WaitGroup
				for i := range packers {
					reads.Go(func() {
						if took := w.replicas[5].readPack(Hurried(w.ctx), i); took > 2*tickEvery || !dead && took > 5*linkDelay {
							w.Errorf("pack %d took %v", i, took)
						}
					})
				}
				reads.Wait()
			})
		})
	}
}

func TestHurriedReadsCostTheAcceptorsLittle(t *testing.T) {
	play(t, eight, func(w *world) {
		const lasts = 3 * time.Second
		var reads sync.WaitGroup
		for range lasts / commitEvery {
			w.commit()
			for i := range packers {
				reads.Go(func() { w.replicas[0].readPack(Hurried(w.ctx), i) })
			}
			time.Sleep(commitEvery)
		}
		reads.Wait()
		w.wantAll(w.replicas, 200*time.Millisecond)
		w.wantThrift(1.02)
	})
}

func TestAReplicaHurriesFromTheAcceptorThatAnswersSoonest(t *testing.T) {
	play(t, eight, func(w *world) {
		reader, near, next := w.replicas[0], w.acceptors[4], w.acceptors[6]
		survey := func() ledger.Key {
			w.locked(func() {
				for _, m := range w.acceptors {
					m.frozenTil = time.Now().Add(30 * time.Millisecond)
				}
				near.frozenTil, next.frozenTil = time.Now(), time.Now().Add(10*time.Millisecond)
			})
			reader.Nearest()
			time.Sleep(50 * time.Millisecond)
			return reader.Nearest()[0]
		}
		if survey() != near.key {
			t.Error("it prefers a further one")
		}
		w.locked(func() { near.dead = true })
		if time.Sleep(surveyEvery); survey() != next.key {
			t.Error("it has not turned to the next nearest")
		}
	})
}

func TestAHurriedReplicaWaitsForNoParent(t *testing.T) {
	playRelays(t, 12, smallPayload, func(w *relayWorld) {
		leaf := w.nodes[len(w.nodes)-1]
		var head ledger.Header
		w.locked(func() {
			for _, m := range w.nodes[worldAcceptors : len(w.nodes)-1] {
				m.frozen = true
			}
		})
		w.pass(spanEvery)
		w.locked(func() { head = w.status(w.nodes[0]).Committed })
		leaf.Hurry(0, head.End(), []ledger.Key{w.nodes[1].self})
		time.Sleep(3 * relayDelay)
		w.locked(func() {
			if leaf.height != head.Height {
				t.Errorf("it has %d blocks of %d", leaf.height, head.Height)
			}
		})
	})
}

func TestHurryingForAPositionThatNeverComesCostsLittle(t *testing.T) {
	playRelays(t, 12, 4*largePayload, func(w *relayWorld) {
		const lasts = 3 * time.Second
		leaf, acceptor := w.nodes[len(w.nodes)-1], w.nodes[1]
		w.locked(func() { clear(w.sent) })
		for range lasts / spanEvery {
			leaf.Hurry(0, 1<<60, []ledger.Key{acceptor.self})
			w.pass(spanEvery)
		}
		w.locked(func() {
			allowed := hurryBytesPerSecond*(lasts+hurryBurst).Seconds() + maxHurriedSpanBytes
			if sent := w.sent[[2]*relayMember{acceptor, leaf}]; sent == 0 || float64(sent) > allowed {
				t.Errorf("the acceptor sent it %d bytes", sent)
			}
		})
	})
}
