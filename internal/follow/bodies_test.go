package follow

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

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

func TestEachNodeMovesTheLogAboutOnce(t *testing.T) {
	for replicas, roots := range map[int]float64{1: 1, 3: 1, 8: 1, 24: 1, 35: 2} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			playEachWay(t, setting{replicas: replicas, archived: true}, func(w *world) {
				w.passArchived(2 * time.Second)
				w.wantAll(w.replicas, 200*time.Millisecond)
				all, byAcceptor, received := w.times(w.acceptors)
				_, byReplica, _ := w.times(w.replicas)
				w.wantThrift(1.001 * roots)
				if all < 0.999*roots || byAcceptor > 0.25*roots || received > 0 || byReplica > 1.2 {
					t.Error("the load is not spread as planned")
				}
			})
		})
	}
}

func TestAReplicaNeverFetchesItsOwnPacks(t *testing.T) {
	playEachWay(t, eight, func(w *world) {
		w.makes = w.replicas
		w.passArchived(2 * time.Second)
		w.wantAll(w.replicas, 150*time.Millisecond)
		if _, _, received := w.times(w.replicas); received > 0.876 {
			t.Error("it should receive seven eighths")
		}
	})
}

func TestAReplicaThatWritesMuchDoesNotCarry(t *testing.T) {
	for busy, excused := range map[int]int{1: 1, 2: 2, 8: 0} { // when all are busy, all carry
		t.Run(fmt.Sprint(busy), func(t *testing.T) {
			playEachWay(t, eight, func(w *world) {
				w.speak(ledger.FirstProtocol) // none sheds, so the rota alone must do it
				w.makes = slices.Repeat(w.replicas[:busy], packers)
				w.passArchived(3 * time.Second)
				w.reset()
				w.passArchived(time.Second)
				w.wantAll(w.replicas, 200*time.Millisecond)
				w.wantThrift(1.1)
				for i := range excused {
					if sent, _, _ := w.times(w.replicas[i : i+1]); sent > 0 {
						t.Error("the busy still carry")
					}
				}
				if _, most, _ := w.times(w.replicas[excused:]); most > 1.1*7/float64(8-excused) {
					t.Error("the rest do not share the work")
				}
			})
		})
	}
}

func TestAReplicaThatIsSetToForwardNoneDoesNot(t *testing.T) {
	for asking, excused := range map[int]int{1: 1, 2: 2, 5: 0} { // three could not carry for eight
		t.Run(fmt.Sprint(asking), func(t *testing.T) {
			play(t, eight, func(w *world) {
				w.see(func(v *FetchView) {
					membership := *v.Membership
					membership.Members = slices.Clone(membership.Members)
					for _, m := range w.replicas[:asking] {
						membership.Member(m.key).ForwardsNone = true
					}
					v.Membership = &membership
				})
				w.passArchived(3 * time.Second)
				w.wantAll(w.replicas, 200*time.Millisecond)
				w.wantThrift(1.1)
				for i := range asking {
					if sent, _, _ := w.times(w.replicas[i : i+1]); (sent == 0) != (i < excused) {
						t.Errorf("replica %d sent %.2f times the log", i, sent)
					}
				}
			})
		})
	}
}

func TestAFailedForwarderCostsUnderASecond(t *testing.T) {
	each := func(edit func(*bodyAnswer)) func(*member) {
		return func(m *member) {
			m.twist = func(r *bodyReply) {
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
		"lacks all":     each(func(a *bodyAnswer) { a.Body, a.Later = nil, false }),
		"says later":    each(func(a *bodyAnswer) { a.Body, a.Later = nil, true }),
		"alters a dose": each(func(a *bodyAnswer) { a.Body = append(a.Body, 0) }),
		"only pings":    func(m *member) { m.twist = func(r *bodyReply) { r.Answers = nil } },
	}
	for name, fail := range failures {
		for _, victim := range []int{3, 7, 15} { // an acceptor, and a replica of each group
			t.Run(fmt.Sprint(name, "/", victim), func(t *testing.T) {
				slowtest.MarkUnless(t, victim == 7)
				playIt := play
				if victim == 3 { // names steer only the choice among acceptors
					playIt = playEachWay
				}
				playIt(t, setting{replicas: 16, archived: true}, func(w *world) {
					w.passArchived(500 * time.Millisecond)
					w.locked(func() { fail(w.nodes[victim]) })
					w.passArchived(backoffFor)
					w.replicas = slices.DeleteFunc(slices.Clone(w.replicas), func(m *member) bool { return m == w.nodes[victim] })
					w.wantThrift(1.3) // a longer run would dilute what the failure cost
					w.passArchived(backoffFor)
					w.wantAll(w.replicas, time.Second)
					w.wantThrift(1.3)
				})
			})
		}
	}
}

func TestThePeakHoldsWithThreeAcceptorsDead(t *testing.T) {
	playEachWay(t, eight, func(w *world) {
		w.locked(func() { w.acceptors[1].dead, w.acceptors[3].dead, w.acceptors[5].dead = true, true, true })
		w.passArchived(2 * time.Second)
		w.reset()
		w.passArchived(3 * time.Second)
		w.wantAll(w.replicas, 150*time.Millisecond)
		w.wantThrift(1.05)
	})
}

func TestAnAcceptorWhoseLinkIsBusyIsSpared(t *testing.T) {
	playEachWay(t, eight, func(w *world) {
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
	playEachWay(t, eight, func(w *world) {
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

// The group passes by the forwarder of a pack that no acceptor sends. It used to pass by each stand-in too.
func TestOneStuckPackCostsTheGroupOneForwarder(t *testing.T) {
	play(t, eight, func(w *world) {
		w.passArchived(time.Second)
		w.commit()
		until := time.Now().Add(time.Second)
		w.locked(func() {
			stuck := w.blocks[len(w.blocks)-1].Packs[0].ID()
			for _, m := range w.acceptors {
				m.twist = func(r *bodyReply) {
					for i, a := range r.Answers {
						if a.ID == stuck && time.Now().Before(until) {
							r.Answers[i] = bodyAnswer{ID: stuck, Later: true}
						}
					}
				}
			}
		})
		w.passArchived(3 * time.Second)
		w.wantThrift(1.1)
		w.wantAll(w.replicas, 2*time.Second)
	})
}

// For some seconds the links cannot carry the log. Everyone is late, and no one should turn to another source for that.
func TestLatenessMakesNoMoreBytes(t *testing.T) {
	squeezes := map[string]func(*world, float64){
		"acceptors' sending": func(w *world, part float64) {
			for _, m := range w.acceptors {
				m.out.bytesPerSecond = part * worldLink / 6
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
		for _, part := range []float64{0.02, 0.5} {
			t.Run(fmt.Sprint(name, "/", part), func(t *testing.T) {
				slowtest.MarkUnless(t, part == 0.02)
				playEachWay(t, eight, func(w *world) {
					w.passArchived(500 * time.Millisecond)
					w.locked(func() { squeeze(w, part) })
					w.passArchived(2 * time.Second)
					w.locked(func() { squeeze(w, 1) })
					w.passArchived(8 * time.Second)
					w.wantThrift(1.15)
					w.reset()
					w.passArchived(time.Second)
					w.wantAll(w.replicas, 200*time.Millisecond)
				})
			})
		}
	}
}

// Names count only within their round, so a change of round leaves a backlog without them.
func TestLatenessClearsAcrossRounds(t *testing.T) {
	play(t, eight, func(w *world) {
		squeeze := func(part float64) {
			for _, m := range w.acceptors {
				m.out.bytesPerSecond = part * worldLink / 6
			}
		}
		w.passArchived(500 * time.Millisecond)
		w.locked(func() { squeeze(0.02) })
		w.passArchived(2 * time.Second)
		w.locked(func() { squeeze(1) })
		for range 4 {
			w.changeRound()
			w.passArchived(2 * time.Second)
		}
		w.wantThrift(1.15)
		w.reset()
		w.passArchived(time.Second)
		w.wantAll(w.replicas, 200*time.Millisecond)
	})
}

func TestWithNoArchiveEveryAcceptorFetchesAll(t *testing.T) {
	playEachWay(t, setting{}, func(w *world) {
		w.pass(2 * time.Second)
		w.wantAll(w.acceptors, 150*time.Millisecond)
		if sent, _, _ := w.times(w.acceptors); sent > 3.001 {
			t.Error("three acceptors lack each pack")
		}
	})
}

func TestAcceptorsFetchWhatTheArchiveDoesNotTake(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		w.rate /= 10
		w.pass(archive.MaxLag - time.Second)
		if sent, _, _ := w.times(w.acceptors); sent > 0 {
			t.Error("they did not give the archive its time")
		}
		w.wantAll(w.acceptors, archive.MaxLag+time.Second)
	})
}

func TestAcceptorsFetchWhatALostHolderHeld(t *testing.T) {
	losses := map[string]func(*world){
		"falls silent": func(w *world) { w.locked(func() { w.acceptors[2].dead = true }) },
		"loses its seat": func(w *world) {
			w.see(func(v *FetchView) { v.Charter = new(*v.Charter); v.Charter.Base.Height = v.Committed })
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
					if from, through := m.BodyFetcher.Whole(); from != 1 || through < exposed || through > exposed+150 || m.Progress().Due != through {
						t.Errorf("%s has blocks %d to %d, and block %d was the last on the lost holder", m.name, from, through, exposed)
					}
				}
			})
		})
	}
}

func TestAnAcceptorSaysWhenItIsSecondsBehind(t *testing.T) {
	playEachWay(t, setting{}, func(w *world) {
		slow := w.acceptors[0]
		w.locked(func() { slow.in.bytesPerSecond /= 20 })
		w.pass(2 * time.Second)
		early := slow.Progress().Behind
		w.pass(3 * time.Second)
		late, other := slow.Progress().Behind, w.acceptors[1].Progress().Behind
		w.locked(func() { slow.in.bytesPerSecond *= 20 })
		if time.Sleep(2 * time.Second); early || !late || other || slow.Progress().Behind {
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
				if from, _ := newcomer.BodyFetcher.Whole(); from == 1 {
					t.Error("it was much quicker than it said")
				}
				w.pass(left / 2)
				w.wantAll(w.acceptors[:1], time.Minute)
			})
		})
	}
}

func TestHistoryYieldsToOtherTraffic(t *testing.T) {
	t.Run("short queues", func(t *testing.T) { historyYields(t, 0, 0, 30*time.Millisecond) })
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
				if second > settledAfter && (newcomer.in.worstQueue > limit || newcomer.received < budget.LeastBackground) {
					t.Error("appends wait too long, or history has stopped")
				}
			})
		}
	})
}

func TestAFloodOfAsksHurtsNoOneElse(t *testing.T) {
	slowtest.Mark(t)
	t.Run("short queues", func(t *testing.T) { floodOfAsks(t, 0, 30*time.Millisecond) })
	t.Run("deep queues", func(t *testing.T) { floodOfAsks(t, 200*time.Millisecond, 60*time.Millisecond) })
}

func floodOfAsks(t *testing.T, bloat, limit time.Duration) {
	for c := range classes {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			play(t, setting{replicas: 8, archived: true, bloat: bloat}, func(w *world) {
				w.passArchived(time.Second)
				greedy, victim := w.replicas[0], w.acceptors[1]
				flood := &bodyAsk{Class: c}
				for _, b := range w.blocks {
					flood.Refs = append(flood.Refs, ref{Key: packstore.KeyOf(&b.Packs[0].PackHeader), Height: b.Height})
				}
				w.locked(func() { greedy.in.bytesPerSecond *= 100 })
				for i := range 2000 {
					if i == 1000 {
						w.reset()
					}
					// The victim's own appends need two thirds of its link.
					greedy.send(victim.key, peer.Asks, encodeBodyFrame(flood))
					w.locked(func() { victim.out.carry(worldLink * 2 / 3 / 500) })
					if time.Sleep(time.Second / 500); i%10 == 0 {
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
		w.acceptors[1].send(leader.key, peer.Bodies, encodeBodyFrame(&bodyReply{live, []bodyAnswer{{ID: id, Body: w.bodies[id]}}}))
		if time.Sleep(time.Second); leader.Holds(packstore.Key{ID: id}) {
			t.Error("it kept the body")
		}
	})
}

func TestFillBringsBodiesOrSaysThatNoOneHasThem(t *testing.T) {
	play(t, setting{archived: true}, func(w *world) {
		w.pass(2 * commitEvery)
		reader := w.acceptors[3]
		whole, err := reader.Fill(w.ctx, w.blocks[:1], archive.EveryPack)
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
		if _, err := reader.Fill(w.ctx, w.blocks[1:], archive.EveryPack); !errors.Is(err, ErrMissing) {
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

func TestGroupsAreBoundedShallowAndLocal(t *testing.T) {
	for _, sites := range []int{1, 4, 60, 1000} {
		membership := withReplicas(ledgertest.New(1, 7, 2), 1000, func(i int) string { return fmt.Sprint("site-", i%sites) })
		groups, parents := formGroups(membership)
		children, deepest, foreign := map[int]int{}, 0, 0
		for i, c := range groups {
			depth := 1
			for above := parents[i]; above >= 0; above = parents[above] {
				depth++
			}
			if children[parents[i]]++; len(c) < groupSize || len(c) >= 2*groupSize || parents[i] >= 0 && children[parents[i]] > childGroups || children[-1] > 3 {
				t.Fatalf("%d sites: group %d has %d replicas, and is child %d", sites, i, len(c), children[parents[i]])
			}
			if deepest = max(deepest, depth); parents[i] >= 0 && membership.Member(c[0]).Site != membership.Member(groups[parents[i]][0]).Site {
				foreign++
			}
		}
		t.Logf("%d sites: %d groups deep, %d links between sites", sites, deepest, foreign)
		if len(slices.Concat(groups...)) != 1000 || deepest > 10 || foreign > 2*sites {
			t.Errorf("%d sites: replicas are missing, or that is too many", sites)
		}
	}
}

func FuzzDecodeBodyFrame(f *testing.F) {
	f.Add(encodeBodyFrame(&bodyAsk{live, []ref{{Height: 3, Hold: true}}}))
	f.Add(encodeBodyFrame(&bodyReply{history, []bodyAnswer{{Body: []byte("5 mg")}, {Later: true}}}))
	f.Add(encodeBodyFrame(&ping{true, 7}))
	f.Add(encodeBodyFrame(&loadReport{900, 7, true}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := decodeBodyFrame(frame); err == nil && !ledgertest.SameMessage(encodeBodyFrame(m), frame) {
			t.Error("a frame has two encodings")
		}
	})
}
