package gather

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/storage/packstore"
	"example.com/kestrel/ledger"
)

// fromIdle bounds the wait for a body when the log jumps from idle to the peak, and the gauges have yet to find the links.
const fromIdle = 400 * time.Millisecond

var eight = setting{replicas: 8, archived: true}

// wantThrift requires that the acceptors sent replicas the log at most so many times, and that no replica took it in much more than once.
func (w *world) wantThrift(byAcceptors float64) {
	w.Helper()
	sent, _, _ := w.times(w.acceptors)
	w.locked(func() {
		for _, m := range w.acceptors {
			sent -= m.received / w.logBytes
		}
	})
	if _, _, received := w.times(w.replicas); sent > byAcceptors || received > 1.05 {
		w.Error("that is too many bytes")
	}
}

func TestEachNodeCarriesTheLogAboutOnce(t *testing.T) {
	for _, replicas := range []int{1, 3, 8, 27} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			play(t, setting{replicas: replicas, archived: true}, func(w *world) {
				w.passArchived(time.Second)
				w.wantAll(w.replicas, fromIdle)
				all, byAcceptor, received := w.times(w.acceptors)
				_, byReplica, _ := w.times(w.replicas)
				if w.wantThrift(1.001); all < 0.999 || byAcceptor > 0.25 || received > 0 || byReplica > 1.2 {
					t.Error("the load is not spread as planned")
				}
			})
		})
	}
}

func TestAReplicaNeverFetchesItsOwnPacks(t *testing.T) {
	play(t, eight, func(w *world) {
		w.makes = w.replicas
		w.passArchived(2 * time.Second)
		w.wantAll(w.replicas, fromIdle)
		if _, _, received := w.times(w.replicas); received > 0.876 {
			t.Error("it should receive seven eighths")
		}
	})
}

func TestAReplicaThatServesAWholeReaderIsExcused(t *testing.T) {
	for _, busy := range []int{1, 8} {
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			play(t, eight, func(w *world) {
				for i := range 5 * time.Second / commitEvery {
					if i == 2*time.Second/commitEvery {
						w.reset()
					}
					for _, m := range w.replicas[:busy] {
						m.Served(int(peak * commitEvery.Seconds()))
					}
					w.passArchived(commitEvery)
				}
				w.wantAll(w.replicas, 200*time.Millisecond)
				w.wantThrift(1.1)
				excused := min(busy, 2)
				if sent, _, _ := w.times(w.replicas[:excused]); sent > 0 {
					t.Error("the busy still carry")
				}
				if _, most, _ := w.times(w.replicas[excused:]); most > 1.2*7/float64(8-excused) {
					t.Error("the rest do not share the work")
				}
			})
		})
	}
}

func TestAFailedCarrierCostsUnderASecond(t *testing.T) {
	each := func(edit func(*answer)) func(*member) {
		return func(m *member) {
			m.twist = func(r *reply) {
				for i := range r.Answers {
					edit(&r.Answers[i])
				}
			}
		}
	}
	failures := map[string]func(*member){
		"dies":          func(m *member) { m.dead = true },
		"sends slowly":  func(m *member) { m.out.bytesPerSecond /= 4 },
		"hears slowly":  func(m *member) { m.in.bytesPerSecond /= 20 },
		"lacks all":     each(func(a *answer) { a.Body, a.Later = nil, false }),
		"says later":    each(func(a *answer) { a.Body, a.Later = nil, true }),
		"alters a dose": each(func(a *answer) { a.Body = append(a.Body, 0) }),
		"only pings":    func(m *member) { m.twist = func(r *reply) { r.Answers = nil } },
	}
	for name, fail := range failures {
		for _, victim := range []int{3, 7} { // an acceptor, and a replica
			t.Run(fmt.Sprint(name, "/", victim), func(t *testing.T) {
				replicas := 8
				if name == "dies" {
					replicas = 16 // the cell below must find another carrier too
				}
				play(t, setting{replicas: replicas, archived: true}, func(w *world) {
					w.passArchived(500 * time.Millisecond)
					w.locked(func() { fail(w.nodes[victim]) })
					w.passArchived(2 * time.Second)
					w.replicas = slices.DeleteFunc(slices.Clone(w.replicas), func(m *member) bool { return m == w.nodes[victim] })
					w.wantAll(w.replicas, time.Second)
					w.wantThrift(1.3)
				})
			})
		}
	}
}

func TestThePeakHoldsWithThreeAcceptorsDead(t *testing.T) {
	play(t, eight, func(w *world) {
		w.locked(func() { w.acceptors[1].dead, w.acceptors[3].dead, w.acceptors[5].dead = true, true, true })
		w.passArchived(2 * time.Second)
		w.reset()
		w.passArchived(3 * time.Second)
		w.wantAll(w.replicas, 150*time.Millisecond)
		w.wantThrift(1.05)
	})
}

func TestAnAcceptorWhoseLinkIsBusyIsSpared(t *testing.T) {
	play(t, eight, func(w *world) {
		busy := w.acceptors[2]
		for i := range 1000 {
			if i == 500 {
				w.reset()
			}
			w.locked(func() { busy.out.carry(worldLink * 0.95 / 250) }) // its appends leave less than half of its even share
			if time.Sleep(time.Second / 250); i%5 == 0 {
				w.commit()
			}
		}
		w.locked(func() {
			if t.Logf("its appends queued for at most %v", busy.out.worstQueue); busy.out.worstQueue > 50*time.Millisecond {
				t.Error("that is too long")
			}
		})
		w.wantAll(w.replicas, 200*time.Millisecond)
	})
}

func TestAStallClearsWithoutMoreBytes(t *testing.T) {
	play(t, eight, func(w *world) {
		w.passArchived(time.Second)
		w.locked(func() {
			for _, m := range w.acceptors[1:5] {
				m.frozenTil = time.Now().Add(500 * time.Millisecond)
			}
		})
		time.Sleep(500 * time.Millisecond)
		for range 500 * time.Millisecond / commitEvery { // what the writers saved up
			w.commit()
		}
		w.passArchived(3 * time.Second)
		w.wantThrift(1.1)
		w.reset()
		w.passArchived(time.Second)
		w.wantAll(w.replicas, 150*time.Millisecond)
	})
}

// For some seconds the links cannot carry the log. Everyone is late, and no one should turn to another source for that.
func TestLatenessMakesNoMoreBytes(t *testing.T) {
	squeezes := map[string]func(*world, float64){
		"acceptors' sending": func(w *world, part float64) {
			for _, m := range w.acceptors {
				m.out.bytesPerSecond = min(part, 0.2) * worldLink
			}
		},
		"replicas' sending": func(w *world, part float64) {
			for _, m := range w.replicas {
				m.out.bytesPerSecond = part * worldLink
			}
		},
		"replicas' receiving": func(w *world, part float64) {
			for _, m := range w.replicas {
				m.in.bytesPerSecond = part * worldLink
			}
		},
	}
	for name, squeeze := range squeezes {
		t.Run(name, func(t *testing.T) {
			play(t, eight, func(w *world) {
				w.passArchived(500 * time.Millisecond)
				w.locked(func() { squeeze(w, 0.02) })
				w.passArchived(1500 * time.Millisecond)
				w.locked(func() { squeeze(w, 1) })
				w.passArchived(10 * time.Second) // the links have 50 MB/s to spare
				w.wantThrift(1.15)
				w.reset()
				w.passArchived(500 * time.Millisecond)
				w.wantAll(w.replicas, 200*time.Millisecond)
			})
		})
	}
}

func TestWithNoArchiveEveryAcceptorGathersAll(t *testing.T) {
	play(t, setting{}, func(w *world) {
		w.pass(2 * time.Second)
		w.wantAll(w.acceptors, fromIdle)
		if sent, _, _ := w.times(w.acceptors); sent > 3.001 {
			t.Error("three acceptors lack each pack")
		}
	})
}

func TestAcceptorsGatherWhatTheArchiveDoesNotTake(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		w.rate /= 10
		w.pass(custodyLag - time.Second)
		if sent, _, _ := w.times(w.acceptors); sent > 0 {
			t.Error("they did not give the archive its time")
		}
		w.wantAll(w.acceptors, custodyLag+time.Second)
	})
}

func TestAcceptorsGatherWhatALostHolderHeld(t *testing.T) {
	losses := map[string]func(*world){
		"falls silent": func(w *world) { w.locked(func() { w.acceptors[2].dead = true }) },
		"loses its seat": func(w *world) {
			w.see(func(v *View) { v.Charter = new(*v.Charter); v.Charter.Base.Height = v.Committed })
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			play(t, setting{archived: true}, func(w *world) {
				w.rate /= 10
				w.pass(2 * time.Second)
				exposed := w.view.Load().Committed
				lose(w)
				w.pass(5 * time.Second)
				for _, m := range slices.Delete(slices.Clone(w.acceptors), 2, 3) {
					if from, through := m.Gatherer.Whole(); from != 1 || through < exposed || through > exposed+150 || m.Progress().Due != through {
						t.Errorf("%s has blocks %d to %d, and block %d was the last on the lost holder", m.name, from, through, exposed)
					}
				}
			})
		})
	}
}

func TestAnAcceptorSaysWhenItIsSecondsBehind(t *testing.T) {
	play(t, setting{}, func(w *world) {
		slow := w.acceptors[0]
		w.locked(func() { slow.in.bytesPerSecond /= 20 })
		w.pass(2 * time.Second)
		early := slow.Progress().Behind
		w.pass(3 * time.Second)
		late, other := slow.Progress().Behind, w.acceptors[1].Progress().Behind
		w.locked(func() { slow.in.bytesPerSecond *= 20 })
		if time.Sleep(4 * time.Second); early || !late || other || slow.Progress().Behind {
			t.Errorf("behind after 2 s: %v; after 5 s: %v; another: %v", early, late, other)
		}
	})
}

// wipe makes the whole log so far history that the node lacks.
func (w *world) wipe(m *member) {
	w.locked(func() { m.bodies, m.whole = map[ledger.Hash][]byte{}, nil })
}

func TestHistoryTakesWhatTheLinkLeaves(t *testing.T) {
	for _, live := range []float64{0.01, 1} {
		t.Run(fmt.Sprint(live), func(t *testing.T) {
			play(t, setting{bloat: 200 * time.Millisecond}, func(w *world) {
				w.pass(10 * time.Second)
				newcomer := w.acceptors[0]
				w.rate *= live
				w.wipe(newcomer)
				w.pass(2 * time.Second)
				w.reset()
				w.pass(3 * time.Second)
				left := newcomer.Progress().Left
				w.locked(func() {
					spare, copied := worldLink-w.rate, (newcomer.received-w.logBytes)/3
					t.Logf("it copies %.0f of %.0f MB/s, with a queue of at most %v, and will take %v", copied/1e6, spare/1e6, newcomer.in.worstQueue, left)
					if copied < 0.75*spare {
						t.Error("that is too slow")
					}
				})
				w.pass(left * 3 / 4)
				if from, _ := newcomer.Gatherer.Whole(); from == 1 {
					t.Error("it was much quicker than it said")
				}
				w.pass(left / 2)
				w.wantAll(w.acceptors[:1], time.Minute)
			})
		})
	}
}

func TestHistoryYieldsToOtherTraffic(t *testing.T) {
	t.Run("short queues", func(t *testing.T) { historyYields(t, 0, 0, 40*time.Millisecond) })
	t.Run("deep queues", func(t *testing.T) { historyYields(t, 200*time.Millisecond, 1, 80*time.Millisecond) })
}

func historyYields(t *testing.T, bloat time.Duration, settledAfter int, limit time.Duration) {
	play(t, setting{bloat: bloat}, func(w *world) {
		w.pass(10 * time.Second)
		newcomer := w.acceptors[0]
		w.wipe(newcomer)
		time.Sleep(2 * time.Second)
		// Appends that need four fifths of the link come at once, without regard to any queue. The first queue takes over a second to drain.
		for second := range 4 {
			w.reset()
			for range 500 {
				w.locked(func() { newcomer.in.carry(worldLink * 0.8 / 500) })
				time.Sleep(time.Second / 500)
			}
			w.locked(func() {
				t.Logf("it copies %.0f MB/s, with a queue of at most %v", newcomer.received/1e6, newcomer.in.worstQueue)
				if second > settledAfter && (newcomer.in.worstQueue > limit || newcomer.received < leastSpare) {
					t.Error("appends wait too long, or history has stopped")
				}
			})
		}
	})
}

func TestAFloodOfAsksHurtsNoOneElse(t *testing.T) {
	t.Run("short queues", func(t *testing.T) { floodOfAsks(t, 0, 30*time.Millisecond) })
	t.Run("deep queues", func(t *testing.T) { floodOfAsks(t, 200*time.Millisecond, 60*time.Millisecond) })
}

func floodOfAsks(t *testing.T, bloat, limit time.Duration) {
	for c := range classes {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			play(t, setting{replicas: 8, archived: true, bloat: bloat}, func(w *world) {
				w.passArchived(time.Second)
				greedy, victim := w.replicas[0], w.acceptors[1]
				flood := &ask{Class: c}
				for _, b := range w.blocks {
					flood.Refs = append(flood.Refs, ref{Key: packstore.KeyOf(&b.Packs[0].PackHeader), Height: b.Height})
				}
				w.locked(func() { greedy.in.bytesPerSecond *= 100 })
				for i := range 2000 {
					if i == 1000 {
						w.reset()
					}
					// The victim's own appends need two thirds of its link.
					w.locked(func() { victim.out.carry(worldLink * 2 / 3 / 500) })
					if time.Sleep(time.Second / 500); i%10 == 0 {
						greedy.send(victim.key, AskLane, encode(flood)) // for 16 MB
						w.commit()
					}
				}
				w.locked(func() {
					if t.Logf("its appends queued for at most %v", victim.out.worstQueue); victim.out.worstQueue > limit {
						t.Error("that is too long")
					}
				})
				w.wantAll(w.replicas[1:], 750*time.Millisecond)
			})
		})
	}
}

func TestNothingUnaskedIsKept(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		w.pass(commitEvery)
		leader, id := w.acceptors[0], w.blocks[0].Packs[0].ID()
		w.acceptors[1].send(leader.key, LiveLane, encode(&reply{live, []answer{{ID: id, Body: w.bodies[id]}}}))
		if time.Sleep(time.Second); leader.Holds(packstore.Key{ID: id}) {
			t.Error("it kept the body")
		}
	})
}

func TestFillBringsBodiesOrSaysThatNoOneHasThem(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		w.pass(2 * commitEvery)
		reader := w.acceptors[3]
		whole, err := reader.Fill(w.ctx, w.blocks[:1])
		if err != nil || w.blocks[0].Whole() {
			t.Fatalf("it failed, or changed the outline: %v", err)
		}
		for _, p := range whole[0].Packs {
			if !bytes.Equal(p.Body, w.bodies[p.ID()]) {
				t.Errorf("pack %d is wrong", p.Run)
			}
		}
		w.locked(func() {
			for _, m := range w.nodes {
				delete(m.bodies, w.blocks[1].Packs[2].ID())
			}
		})
		if _, err := reader.Fill(w.ctx, w.blocks[1:]); !errors.Is(err, ErrMissing) {
			t.Errorf("it returned %v", err)
		}
	})
}

func TestAHoleThatNoOneCanFillIsReportedAndPassed(t *testing.T) {
	play(t, setting{}, func(w *world) {
		w.rate /= 100
		w.pass(time.Second)
		time.Sleep(time.Second)
		id := w.blocks[9].Packs[0].ID()
		w.locked(func() {
			for _, m := range w.nodes {
				delete(m.bodies, id)
			}
		})
		m := w.acceptors[0]
		w.wipe(m)
		if w.pass(10 * time.Second); !errors.Is(m.Progress().Stuck, ErrMissing) || len(m.Whole()) != 2 {
			t.Errorf("it has %v, and says %v", m.Whole(), m.Progress().Stuck)
		}
		w.locked(func() { w.acceptors[4].bodies[id] = w.bodies[id] })
		if w.wantAll(w.acceptors[:1], time.Minute); m.Progress().Stuck != nil {
			t.Error("it is still stuck")
		}
	})
}

func TestWantSyncsOnlyAPackThatPassesItsChecks(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		voter, dead, holder := w.acceptors[1], w.acceptors[2], w.acceptors[3]
		for _, sound := range []bool{true, false} {
			p := w.log.Pack(ledgertest.Entry(1, "5 mg"))
			if !sound {
				p.Root[0]++
			}
			w.locked(func() { dead.dead, holder.bodies[p.ID()] = true, p.Body })
			done := make(chan struct{}, 1)
			voter.Want(&ledger.Pack{PackHeader: p.PackHeader, Summary: p.Summary}, []ledger.Key{dead.key, w.acceptors[4].key, holder.key}, func() { done <- struct{}{} })
			if time.Sleep(500 * time.Millisecond); len(done) > 0 != sound || voter.Holds(packstore.KeyOf(&p.PackHeader)) != sound {
				t.Errorf("for a pack whose soundness is %v, it called done %d times", sound, len(done))
			}
		}
	})
}

func TestCellsAreBoundedShallowAndLocal(t *testing.T) {
	for _, sites := range []int{1, 4, 60, 1000} {
		membership := withReplicas(ledgertest.New(1, 7, 2), 1000, func(i int) string { return fmt.Sprint("site-", i%sites) })
		cells, parents := formCells(membership)
		children, deepest, foreign := map[int]int{}, 0, 0
		for i, c := range cells {
			depth := 1
			for above := parents[i]; above >= 0; above = parents[above] {
				depth++
			}
			if children[parents[i]]++; len(c) < cellSize || len(c) >= 2*cellSize || children[parents[i]] > childCells || children[-1] > 1 {
				t.Fatalf("%d sites: cell %d has %d replicas, and is child %d", sites, i, len(c), children[parents[i]])
			}
			if deepest = max(deepest, depth); i > 0 && membership.Member(c[0]).Site != membership.Member(cells[parents[i]][0]).Site {
				foreign++
			}
		}
		t.Logf("%d sites: %d cells deep, %d links between sites", sites, deepest, foreign)
		if len(slices.Concat(cells...)) != 1000 || deepest > 10 || foreign > 2*sites {
			t.Errorf("%d sites: replicas are missing, or that is too many", sites)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(&ask{live, []ref{{Height: 3, Hold: true}}}))
	f.Add(encode(&reply{history, []answer{{Body: []byte("5 mg")}, {Later: true}}}))
	f.Add(encode(&ping{true, 7, true}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := decode(frame); err == nil && !bytes.Equal(encode(m), frame) {
			t.Error("a frame has two encodings")
		}
	})
}
