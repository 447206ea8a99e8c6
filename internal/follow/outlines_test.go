package follow

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

const smallPayload, largePayload = 10, 50 << 10

func TestAParentThatFailsIsLeftWithinTwoSeconds(t *testing.T) {
	lie := func(edit func(*spanReply)) func(*relayMember) {
		return func(m *relayMember) { m.twist = func(p *spanReply) []byte { edit(p); return p.frame() } }
	}
	eachBlock := func(edit func(*state.Block)) func(*relayMember) {
		return lie(func(p *spanReply) {
			for _, b := range p.Blocks {
				edit(b)
			}
		})
	}
	failures := map[string]func(*relayMember){
		"dies":          func(m *relayMember) { m.twist = func(*spanReply) []byte { return nil } },
		"babbles":       func(m *relayMember) { m.twist = func(*spanReply) []byte { return []byte("nonsense") } },
		"stalls":        func(m *relayMember) { m.frozen = true },
		"refuses":       lie(func(p *spanReply) { *p = spanReply{ID: p.ID, Refused: true} }),
		"holds back":    lie(func(p *spanReply) { p.Blocks = nil }),
		"only headers":  eachBlock(func(b *state.Block) { b.Packs = nil }),
		"boasts":        lie(func(p *spanReply) { p.Committed, p.Blocks = 1<<40, nil }),
		"alters a dose": eachBlock(func(b *state.Block) { b.Packs[0].Body[len(b.Packs[0].Body)-5] ^= 1 }),
		"forges blocks": eachBlock(func(b *state.Block) { b.Time++ }),
		"forges votes":  lie(func(p *spanReply) { p.Certificate.Votes = nil }),
	}
	for name, fail := range failures {
		for _, bytes := range []int{smallPayload, largePayload} {
			t.Run(fmt.Sprint(name, "/", bytes), func(t *testing.T) {
				t.Parallel()
				playRelays(t, 12, bytes, func(w *relayWorld) {
					// The first replica is the primary parent of some others.
					w.locked(func() { fail(w.nodes[worldAcceptors]) })
					w.pass(4 * time.Second)
					w.wantAll(2 * time.Second)
				})
			})
		}
	}
}

func TestNoNodeSendsMoreThanThePlanSays(t *testing.T) {
	playRelays(t, 21, largePayload, func(w *relayWorld) {
		w.locked(func() { clear(w.sent) })
		w.pass(10 * time.Second)
		w.wantAll(spanEvery)
		whole, sent, all := int(10*time.Second/spanEvery)*worldBlocks*largePayload, map[*relayMember]int{}, 0
		w.locked(func() {
			for link, bytes := range w.sent {
				sent[link[0]] += bytes
				all += bytes
			}
		})
		for m, bytes := range sent {
			// Hedges are asked now and then, and the acceptors are the hedges of the first replicas.
			if times := float64(bytes) / float64(whole); times > fanOut+1 || !m.nodeInfo.Replica && times > 1.5 {
				t.Errorf("%s sent the log %.1f times", m.nodeInfo.Enrolment.Name, times)
			}
		}
		if times := float64(all) / float64(whole) / 21; times > 1.25 {
			t.Errorf("each replica was sent the log %.2f times", times)
		}
	})
}

// Each link carries twice the log's rate. Slow answers once passed for
// failures, and the replicas went from parent to parent for good.
func TestReplicasCatchUpOverThinLinks(t *testing.T) {
	playRelays(t, 6, largePayload, func(w *relayWorld) {
		w.locked(func() { w.bytesPerSecond = 3 << 20 })
		for _, frozen := range []bool{true, false} {
			w.locked(func() {
				for _, m := range w.nodes[:worldAcceptors] {
					m.frozen = frozen
				}
			})
			w.pass(8 * time.Second)
		}
		w.pass(15 * time.Second)
		w.locked(func() {
			for _, m := range w.nodes {
				m.worstLag = 0
			}
		})
		w.pass(2 * time.Second)
		w.wantAll(time.Second)
	})
}

func TestOrphansFindParentsAndLaterReturn(t *testing.T) {
	playRelays(t, 90, smallPayload, func(w *relayWorld) {
		first := w.nodes[worldAcceptors:][:9] // the acceptors' children and grandchildren
		w.locked(func() {
			for _, m := range first {
				m.twist = func(*spanReply) []byte { return nil }
			}
		})
		w.pass(8 * time.Second)
		w.wantAll(6 * time.Second)
		for _, m := range w.nodes {
			if n := len(m.Children()); n > MaxChildren {
				t.Errorf("%s has %d children", m.nodeInfo.Enrolment.Name, n)
			}
		}
		w.locked(func() {
			for _, m := range first {
				m.twist = nil
			}
		})
		w.pass(backoffFor + wordLife + 4*time.Second)
		for _, m := range w.nodes[:worldAcceptors] {
			if n := len(m.Children()); n != 1 {
				t.Errorf("%s has %d children, long after the plan's parents came back", m.nodeInfo.Enrolment.Name, n)
			}
		}
		w.wantHeard()
	})
}

func TestAGreedyReplicaDisplacesNoEarlierOne(t *testing.T) {
	playRelays(t, 13, largePayload, func(w *relayWorld) {
		greedy := w.nodes[len(w.nodes)-1] // it is a leaf, so no one needs it
		w.locked(func() { greedy.dead = true })
		for range 30 {
			for _, m := range w.nodes[:worldAcceptors] {
				_ = m.Receive(greedy.self, (&spanAsk{ID: 1, From: 1}).frame())
				children := slices.DeleteFunc(m.Children(), func(child ledger.Key) bool { return child == greedy.self })
				if len(children) < 1 {
					t.Fatalf("%s has only %d other children", m.nodeInfo.Enrolment.Name, len(children))
				}
			}
			w.pass(spanEvery)
		}
		w.wantAll(spanEvery)
	})
}

// Those that are cut off try one candidate after another, and all come back at once.
func TestAnOutageDoesNotEndInACrowdAtTheAcceptors(t *testing.T) {
	const replicas, share = 200, 2
	playRelays(t, replicas, smallPayload, func(w *relayWorld) {
		cut := func(off bool) {
			w.locked(func() {
				for i, m := range w.nodes[worldAcceptors:] {
					m.dead = off && i/fanOut%share == 1
				}
			})
		}
		cut(true)
		w.pass(5 * time.Second)
		w.locked(func() { clear(w.sent) })
		cut(false)
		for range 20 {
			w.pass(spanEvery)
			for _, m := range w.nodes[:worldAcceptors] {
				if n := len(m.Children()); n > maxAcceptorChildren {
					t.Fatalf("%s has %d children", m.nodeInfo.Enrolment.Name, n)
				}
			}
		}
		w.wantAll(7 * time.Second)
		asked := 0
		w.locked(func() {
			for link := range w.sent {
				if link[0].nodeInfo.Replica && !link[1].nodeInfo.Replica {
					asked++
				}
			}
		})
		t.Logf("%d links to acceptors", asked)
		if asked > replicas/share {
			t.Errorf("that is more than one for each replica that was cut off")
		}
	})
}

func TestLosingAllThreeParentsCostsUnderTwoSeconds(t *testing.T) {
	for _, bytes := range []int{smallPayload, largePayload} {
		for _, orphan := range []int{3, 20} {
			playRelays(t, 24, bytes, func(w *relayWorld) {
				w.locked(func() {
					for _, key := range w.nodes[worldAcceptors+orphan].Parents() {
						w.member(key).dead = true
					}
				})
				w.pass(4 * time.Second)
				w.wantAll(2 * time.Second)
				w.pass(3 * wordLife)
				w.wantHeard()
			})
		}
	}
}

// The first replica stays 0.8 s behind, but sends all that it has.
func TestALaggingParentHoldsNoOneBack(t *testing.T) {
	playRelays(t, 12, largePayload, func(w *relayWorld) {
		lagging := w.nodes[worldAcceptors]
		w.locked(func() { lagging.lag = 800 * time.Millisecond })
		w.pass(3 * time.Second)
		w.locked(func() {
			for _, m := range w.nodes {
				m.worstLag = 0
			}
		})
		w.pass(20 * time.Second)
		w.wantAll(500 * time.Millisecond)
	})
}

// The first replica's core takes a minute over each span.
func TestACloggedParentHoldsNoOneBack(t *testing.T) {
	playRelays(t, 12, largePayload, func(w *relayWorld) {
		w.locked(func() { w.nodes[worldAcceptors].lag = time.Minute })
		w.pass(10 * time.Second)
		w.wantAll(500 * time.Millisecond)
	})
}

// The first replica can send half, or a sixth, of what the plan asks of it.
func TestASlowParentIsGivenLess(t *testing.T) {
	for _, slowness := range []int{130, 400} {
		t.Run(fmt.Sprint(slowness), func(t *testing.T) {
			playRelays(t, 12, largePayload, func(w *relayWorld) {
				w.locked(func() { w.nodes[worldAcceptors].slowness = slowness })
				w.pass(10 * time.Second)
				w.wantAll(time.Second)
			})
		})
	}
}

func TestAFloodOfAsksIsHeldToOneKeysBudget(t *testing.T) {
	playRelays(t, 4, largePayload, func(w *relayWorld) {
		w.pass(3 * time.Second)
		greedy, victim := w.nodes[len(w.nodes)-1], w.nodes[0]
		w.locked(func() { greedy.dead = true; clear(w.sent) })
		for range 20 {
			for range 100 {
				_ = victim.Receive(greedy.self, (&spanAsk{ID: 1, From: 1, MaxBytes: 1 << 40, Hedge: true}).frame())
			}
			w.pass(spanEvery)
		}
		w.locked(func() {
			if sent := w.sent[[2]*relayMember{victim, greedy}]; sent == 0 || sent > 3*askerBytesPerSecond {
				t.Errorf("it was sent %d bytes in two seconds", sent)
			}
		})
		w.wantAll(spanEvery)
	})
}

func TestPlanIsBoundedShallowAndLocal(t *testing.T) {
	for _, sites := range []int{1, 4, 60, 1000} {
		site := func(i int) string { return fmt.Sprint("site-", i%sites) }
		membership := withReplicas(ledgertest.New(1, 7, 2), 1000, site)
		plan := newTree(membership)
		children, deepest, foreign := map[ledger.Key]int{}, 0, 0
		if len(plan.parents) != 1000 {
			t.Fatalf("%d replicas have parents", len(plan.parents))
		}
		for replica, p := range plan.parents {
			m := membership.Member(p)
			if children[p]++; children[p] > fanOut {
				t.Fatalf("%s is child %d of %s", membership.NameOf(replica), children[p], m.Name())
			}
			if m.Site != membership.Member(replica).Site {
				foreign++
			}
			depth := 1
			for ; membership.Member(p).Replica; p = plan.parents[p] {
				if depth++; depth > len(plan.parents) {
					t.Fatalf("the parents of %s go round in a circle", membership.NameOf(replica))
				}
			}
			deepest = max(deepest, depth)
		}
		t.Logf("%d sites: %d hops at most, %d links between sites", sites, deepest, foreign)
		if deepest > 14 || foreign > 2*sites { // the outlines enter a site about once, however large it is
			t.Errorf("%d sites: that is too many", sites)
		}
	}
}

func FuzzDecodeSpanFrame(f *testing.F) {
	log := ledgertest.New(1, 3, 0)
	b := log.Append("5 mg")
	f.Add((&spanAsk{ID: 1, From: 2, NodeInfo: &state.NodeInfo{}, Heard: bitmap{7}}).frame())
	f.Add((&spanReply{Charters: log.Charters, Certificate: log.Certificate(2), Blocks: []*state.Block{b}, Acceptors: Contacts(log.State.Membership)}).frame())
	f.Fuzz(func(t *testing.T, frame []byte) {
		if m, err := decodeSpanFrame(frame); err == nil && !ledgertest.SameMessage(m.(interface{ frame() []byte }).frame(), frame) {
			t.Error("a frame has two encodings")
		}
	})
}

func TestARevokedAcceptorIsNoContact(t *testing.T) {
	log := ledgertest.New(1, 3, 0)
	log.Revoke(log.Seat(1).Node)
	if contacts := Contacts(log.State.Membership); len(contacts) != 2 {
		t.Errorf("the contacts are %v", contacts)
	}
}

// A replica that has committed a ghost finds that every honest parent's blocks do not follow its own.
// The fork detector compares heads with the parents, so those must stay listed.
func TestAParentWhoseBlocksDoNotFollowIsStillCompared(t *testing.T) {
	playRelays(t, 1, smallPayload, func(w *relayWorld) {
		replica := w.nodes[worldAcceptors]
		w.locked(func() {
			replica.frozen = true
			w.nodes[0].twist = func(p *spanReply) []byte { p.Blocks = nil; return p.frame() }
		})
		w.pass(2 * time.Second)
		for range 50 {
			w.pass(spanEvery)
			if parents := replica.Parents(); len(parents) != worldAcceptors {
				w.Fatalf("it lists %d of its %d parents", len(parents), worldAcceptors)
			}
		}
	})
}

// The replica was off while the only acceptor that it knows of gave the roles back to those that it saw released.
func TestAReplicaFindsReleasedMembersThatHaveRolesAgain(t *testing.T) {
	playRelays(t, 1, smallPayload, func(w *relayWorld) {
		replica := w.nodes[worldAcceptors]
		stale := *w.membership
		stale.Members = slices.Clone(stale.Members)
		for i := 1; i < worldAcceptors; i++ {
			stale.Members[i] = state.Member{NodeInfo: stale.Members[i].NodeInfo, Standing: state.Released}
		}
		w.locked(func() {
			w.nodes[0].dead = true
			replica.membership = &stale
		})
		w.pass(20 * time.Second)
		w.locked(func() {
			if head := w.log.Head().Height; replica.height+4*worldBlocks < head {
				w.Errorf("the replica is at block %d of %d", replica.height, head)
			}
		})
	})
}

// Every acceptor is being replaced, and the newcomers say nothing. Until a round opens, only the leavers have the log.
func TestAReplicaFollowsLeaversThatAreStillSeated(t *testing.T) {
	playRelays(t, 1+worldAcceptors, smallPayload, func(w *relayWorld) {
		replica := w.nodes[worldAcceptors]
		changed := *w.membership
		changed.Members = slices.Clone(changed.Members)
		w.locked(func() {
			for i := range worldAcceptors {
				leaver, newcomer := &changed.Members[i], &changed.Members[worldAcceptors+1+i]
				*newcomer = state.Member{NodeInfo: newcomer.NodeInfo, Acceptor: true, Rank: leaver.Rank}
				*leaver = state.Member{NodeInfo: leaver.NodeInfo, Standing: state.Leaving, Successor: newcomer.Key()}
				w.nodes[worldAcceptors+1+i].dead = true
			}
			replica.membership = &changed
			replica.worstLag = 0
		})
		w.pass(20 * time.Second)
		w.locked(func() {
			if head := w.log.Head().Height; replica.height+4*worldBlocks < head || replica.worstLag > 2*time.Second {
				w.Errorf("the replica is at block %d of %d, and has been %v behind", replica.height, head, replica.worstLag)
			}
		})
	})
}

// A node that is in touch greets none of its seeds.
func TestAReleasedMembersRefusalsDoNotKeepAReplicaInTouch(t *testing.T) {
	playRelays(t, 1, smallPayload, func(w *relayWorld) {
		replica := w.nodes[worldAcceptors]
		changed := *w.membership
		changed.Members = slices.Clone(changed.Members)
		changed.Members[0] = state.Member{NodeInfo: changed.Members[0].NodeInfo, Standing: state.Released}
		w.locked(func() {
			w.nodes[0].membership = &changed
			w.nodes[1].dead = true
			w.nodes[2].dead = true
			replica.membership = &changed
		})
		w.pass(wordLife + 20*time.Second)
		if replica.News().InTouch {
			w.Error("it is in touch")
		}
	})
}
