package follow

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/peer/budget"
	"example.com/kestrel/internal/store/packstore"
	"example.com/kestrel/ledger"
)

const excerptHop = 5 * time.Millisecond

// An excerptRig is seven acceptors and a replica. Of one block's packs each is on five of the acceptors, and no body is ever sent.
type excerptRig struct {
	*testing.T
	view   FetchView
	nodes  []*excerptNode // the replica is the last
	whole  *ledger.Block
	frames atomic.Int64 // of asks
}

type excerptNode struct {
	packStore
	fetcher *BodyFetcher
	key     ledger.Key
	bodies  sync.Map
	twist   func(*excerptReply) *excerptReply // nil from it is silence
}

func (n *excerptNode) Holds(k packstore.Key) bool {
	return must(n.Read([]packstore.Key{k}, 0))[0] != nil
}

func (n *excerptNode) Read(keys []packstore.Key, _ int) ([][]byte, error) {
	if body, held := n.bodies.Load(keys[0].ID); held {
		return [][]byte{body.([]byte)}, nil
	}
	return [][]byte{nil}, nil
}

func playExcerpts(t *testing.T, story func(*excerptRig)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // for the frames on their way
		log := ledgertest.New(1, 7, 0)
		membership := withReplicas(log, 1, func(int) string { return "" })
		r := &excerptRig{T: t, view: FetchView{Membership: membership, Charter: log.Charter(), Leader: membership.Members[0].Key()}, whole: new(ledger.Block)}
		for i := range membership.Members {
			n := &excerptNode{key: membership.Members[i].Key()}
			n.fetcher = NewBodyFetcher(FetchConfig{
				Self: n.key, Packs: n, Link: new(budget.Link), Logger: slog.New(slog.DiscardHandler), View: func() FetchView { return r.view },
				Send: func(to ledger.Key, _ peer.Topic, frame ...[]byte) { r.send(n, to, frame[0]) },
			})
			r.nodes = append(r.nodes, n)
		}
		var controls state.Controls
		for number := range 28 {
			entries, body := make([][]byte, 10), []byte{0}
			for i := range entries {
				entries[i] = fmt.Appendf(nil, "entry %d of pack %d", i, number)
				body = append(append(body, 0, 0, 0, byte(len(entries[i]))), entries[i]...)
			}
			h := ledger.PackHeader{Count: 10, Bytes: uint64(len(body) - 1), Root: ledger.NewTree(ledger.LeafHashes(entries)).Root(), BodyHash: sha256.Sum256(body)}
			var holders state.Holders
			for i := range 5 {
				n := r.nodes[(number+i)%7]
				n.bodies.Store(h.ID(), body)
				holders |= 1 << slices.Index(log.Charter().Acceptors.Nodes(), n.key)
			}
			r.whole.Packs, controls.Holders = append(r.whole.Packs, ledger.Listing{Pack: ledger.Pack{PackHeader: h, Body: body}}), append(controls.Holders, holders)
		}
		r.whole.Count, r.whole.Round, r.whole.Records = 280, log.Charter().Round, ledger.Marshal(&controls)
		story(r)
	})
}

func (r *excerptRig) send(from *excerptNode, to ledger.Key, frame []byte) {
	if reply, isReply := must(decodeFrameOf(frame, new(excerptReply), new(excerptAsk))).(*excerptReply); !isReply {
		r.frames.Add(1)
	} else if from.twist != nil {
		if reply = from.twist(reply); reply == nil {
			return
		}
		frame = encodeBodyFrame(reply)
	}
	n := r.nodes[slices.IndexFunc(r.nodes, func(n *excerptNode) bool { return n.key == to })]
	time.AfterFunc(excerptHop, func() {
		if err := n.fetcher.ReceiveExcerpts(from.key, frame); err != nil {
			r.Error(err)
		}
	})
}

// read has the replica get every fourth entry from one on. It requires that each is true or is missing, and says how many are missing.
func (r *excerptRig) read(first ledger.Position) (missing int, took time.Duration) {
	var positions []ledger.Position
	for p := first; p < r.whole.End(); p += 4 {
		positions = append(positions, p)
	}
	began := time.Now()
	got := must(r.nodes[7].fetcher.Excerpts(r.Context(), []*ledger.Block{r.whole.Outline()}, positions, func(_ int, work func()) error { work(); return nil }))
	for i, want := range must(pack.Prove(r.whole, positions)) {
		if reflect.DeepEqual(got[i], pack.Proved{Position: want.Position}) {
			missing++
		} else if !reflect.DeepEqual(got[i], want) {
			r.Errorf("position %d is given as %q", want.Position, got[i].Entry)
		}
	}
	return missing, time.Since(began)
}

func TestExcerptsTakeOneRoundTripAndOneFrameToEachHolder(t *testing.T) {
	playExcerpts(t, func(r *excerptRig) {
		var feeds sync.WaitGroup
		for first := range ledger.Position(4) {
			feeds.Go(func() {
				if missing, took := r.read(first); missing > 0 || took != askLinger+2*excerptHop {
					r.Errorf("%d entries are missing after %v", missing, took)
				}
			})
		}
		if feeds.Wait(); r.frames.Load() > 6 {
			r.Errorf("it took %d frames, though the leader need not be asked", r.frames.Load())
		}
	})
}

func TestThreeBadHoldersOnlyDelayExcerpts(t *testing.T) {
	each := func(change func(*excerptAnswer)) func(*excerptReply) *excerptReply {
		return func(m *excerptReply) *excerptReply {
			for i := range m.Answers {
				if len(m.Answers[i].Entries) > 0 {
					change(&m.Answers[i])
				}
			}
			return m
		}
	}
	for name, twist := range map[string]func(*excerptReply) *excerptReply{
		"lacking":  each(func(a *excerptAnswer) { a.Entries = nil }),
		"short":    each(func(a *excerptAnswer) { a.Entries = a.Entries[1:] }),
		"reversed": each(func(a *excerptAnswer) { slices.Reverse(a.Entries) }),
		"forged":   each(func(a *excerptAnswer) { a.Entries[1].Entry = []byte("no order") }),
	} {
		t.Run(name, func(t *testing.T) {
			playExcerpts(t, func(r *excerptRig) {
				r.nodes[1].twist, r.nodes[2].twist, r.nodes[3].twist = twist, twist, func(*excerptReply) *excerptReply { return nil }
				if missing, took := r.read(0); missing > 0 || took > 4*leastExcerptHedge {
					r.Errorf("%d entries are missing after %v", missing, took)
				}
			})
		})
	}
}

func TestASilentHolderDelaysOnlyTheFirstExcerpts(t *testing.T) {
	playExcerpts(t, func(r *excerptRig) {
		r.nodes[3].twist = func(*excerptReply) *excerptReply { return nil }
		for _, want := range []time.Duration{leastExcerptHedge, 0} {
			if missing, took := r.read(0); missing > 0 || took != want+askLinger+2*excerptHop {
				r.Errorf("%d entries are missing after %v", missing, took)
			}
		}
	})
}

func TestExcerptsAreGivenOnlyToANodeThatMayHaveBodies(t *testing.T) {
	for name, change := range map[string]func(*FetchView){
		"the asker is scoped":      func(v *FetchView) { v.Membership.Members[7].Scoped = true },
		"it is gateway-only":       func(v *FetchView) { v.Membership.Members[7].GatewayOnly = true },
		"it is released":           func(v *FetchView) { v.Membership.Members[7].Standing = state.Released },
		"it is no member":          func(v *FetchView) { v.Membership.Members = v.Membership.Members[:7] },
		"the holders are released": func(v *FetchView) { v.Released = true },
	} {
		t.Run(name, func(t *testing.T) {
			playExcerpts(t, func(r *excerptRig) {
				change(&r.view)
				came := &r.whole.Packs[0]
				time.AfterFunc(excerptHop, func() { r.nodes[7].bodies.Store(came.ID(), came.Body) })
				if missing, _ := r.read(0); missing != 70-3 || len(r.nodes[7].fetcher.excerptAsker.open) > 0 {
					r.Errorf("%d entries are missing, and only three are of a body that came, or asks are left open", missing)
				}
			})
		})
	}
}

func TestAnAskForAnEntryBeyondItsPackIsRefused(t *testing.T) {
	playExcerpts(t, func(r *excerptRig) {
		for _, last := range []byte{2, 3, 10} {
			frame := encodeBodyFrame(&excerptAsk{[]excerptRef{{Count: 10, Indexes: []uint64{3, 9}}}})
			if frame[len(frame)-1] = last; r.nodes[1].fetcher.ReceiveExcerpts(r.nodes[7].key, frame) == nil {
				r.Errorf("the indexes 3 and %d were taken", last)
			}
		}
		l := &r.whole.Packs[0]
		if entries, _ := r.nodes[1].fetcher.excerptServer.lookUp(&excerptRef{0, packstore.KeyOf(&l.PackHeader), l.Root, 11, l.Bytes, []uint64{10}}); entries != nil {
			r.Error("a false count was taken")
		}
	})
}
