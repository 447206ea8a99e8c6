package whole

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/store/disk"
	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	private  promise = "privacy"      // no entry that a scoped hospital is not owed reaches its reader, or its node's disk
	complete promise = "completeness" // its reader gets every entry that it is owed, in order
)

func init() {
	maps.Copy(bugs, map[string]bug{
		"bodies-ride-to-scoped-nodes": {
			change: change{"follow/outlines_feed.go", "r.config.Scoped != nil &&", "!PLANTED && r.config.Scoped != nil &&"},
			story:  "discarded", breaks: private,
		},
		"a-scope-reaches-back": {
			change: change{"scope/scope.go", "v.first < position &&", "(PLANTED || v.first < position) &&"},
			story:  "discarded", breaks: private,
		},
		"a-set-with-a-hole-passes-for-whole": {
			change: change{"scope/patients.go", "j.doubt = h.explain()", "if !PLANTED { j.doubt = h.explain() }"},
			story:  "discarded", breaks: complete,
		},
		"sets-are-not-copied": {
			change: change{"scope/patients_copy.go", "if height > v.high ||", "if PLANTED { return &api.CopyPatientsResponse{Lacks: true}, nil } else if height > v.high ||"},
			story:  "discarded", breaks: complete,
		},
	})
}

func TestScopedHospitals(t *testing.T) {
	t.Run("archived", func(t *testing.T) {
		slowtest.MarkUnless(t, *long)
		playScoped(t, layout{}, func(w *wards) {
			w.upset()
			w.endLoad()
			erased := w.hospitals[0]
			w.judge(erased, w.readAll(erased))
		})
	})
	t.Run("discarded", func(t *testing.T) {
		playScoped(t, layout{noArchive: true}, (*wards).upset)
	})
}

// upset begins once no disk has the first entries, by which the hospitals gained their oldest patients.
func (w *wards) upset() {
	w.gap.Store(int64(steadyGap))
	for slices.ContainsFunc(w.seats[:acceptors], (*member).hasFirstSegment) {
		if w.now() > 3*awaitTimeout { // they must first be filled, archived and read back, which takes some ten seconds
			w.t.Fatal("the acceptors never dropped the first entries")
		}
		time.Sleep(pollEvery)
	}
	w.gap.Store(int64(quietGap))
	w.t.Logf("the first entries were dropped after %v", w.now())
	replaceTwo(w.cluster)
	w.gap.Store(int64(busyGap)) // until a checkpoint, so that a new disk gets those quiet blocks as history
	time.Sleep(700 * time.Millisecond)
	w.gap.Store(int64(quietGap))

	for _, h := range w.hospitals {
		h.stop()
	}
	erased := w.hospitals[0] // it begins alone, so only acceptors can give it the past
	erased.files = vfs.NewMem()
	w.run(erased.member)
	time.Sleep(3 * time.Second)
	for _, h := range w.hospitals[1:] {
		w.run(h.member)
	}
	time.Sleep(2 * time.Second)
	silence(w.hospitals[1].member, time.Second)
	time.Sleep(2 * time.Second)
}

func (m *member) hasFirstSegment() bool {
	sizes, _ := m.files.List(dataDir + "/segments") // it never fails
	for name := range sizes {
		if id, ok := disk.ParseSegmentName(name); ok && id.Journal == disk.LiveJournal && id.Number <= 1 {
			return true
		}
	}
	return false
}

const (
	// Between one hospital's entries. Unless the log is busy, bodies ride in their blocks, and so fill every acceptor's disk alike.
	quietGap  = 50 * time.Millisecond
	steadyGap = 16 * time.Millisecond
	busyGap   = 4 * time.Millisecond

	// orderMark begins each payload, and the order's number follows. The rest cannot be compressed, so neither is hidden on a disk.
	orderMark = "an order:"
)

// wards is scoped hospitals that share some of their patients.
type wards struct {
	*cluster
	gap     atomic.Int64
	sent    atomic.Uint64
	endLoad func()

	mu     sync.Mutex
	log    map[ledger.Position]order
	read   map[*hospital][]ledger.Position
	onDisk map[*hospital]map[uint64]bool // orders' numbers
}

type order struct {
	number uint64
	origin *hospital
	key    string
}

func playScoped(t *testing.T, l layout, trouble func(*wards)) {
	defer takeTurn(t)()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		w := &wards{log: map[ledger.Position]order{}, read: map[*hospital][]ledger.Position{}, onDisk: map[*hospital]map[uint64]bool{}}
		l.shares, l.link, l.scoped, l.adjust = fourHospitals, 4*linkRate, true, w.adjust
		w.cluster = &cluster{story: story{layout: l}, t: t, ctx: ctx, rng: rand.New(rand.NewPCG(*seed, 0))}
		defer time.Sleep(idleConnectionsEnd)
		defer w.tasks.Wait()
		defer stop()
		w.start()
		w.startOrders()
		time.Sleep(warmFor)
		trouble(w)
		w.endLoad()
		for _, h := range w.hospitals {
			w.judge(h, w.awaitRead(h))
		}
	})
}

func (w *wards) adjust(c *cluster) {
	for _, m := range c.members() {
		m.Forgetful = true
		m.config.RetainBytes, m.config.Discard = 4*mb, c.noArchive
		for _, seat := range c.seats {
			m.config.Seeds = append(m.config.Seeds, seat.config.PeerAdvertise)
		}
	}
	for _, h := range c.hospitals {
		w.onDisk[h] = map[uint64]bool{}
		h.OnWrite = func(data []byte) {
			w.mu.Lock()
			defer w.mu.Unlock()
			for _, after := range bytes.Split(data, []byte(orderMark))[1:] {
				if len(after) >= 8 {
					w.onDisk[h][binary.BigEndian.Uint64(after)] = true
				}
			}
		}
	}
}

func (w *wards) startOrders() {
	ctx, cancel := context.WithCancel(w.ctx)
	var writers sync.WaitGroup
	w.gap.Store(int64(quietGap))
	for i, h := range w.hospitals {
		source := rand.NewChaCha8([32]byte{byte(i), byte(w.rng.Uint32())})
		writers.Go(func() { w.writeOrders(ctx, i, source) })
		w.tasks.Go(func() { w.followOrders(h) })
	}
	w.endLoad = func() {
		cancel()
		writers.Wait()
		w.await(progress, "every order to be committed", func() bool {
			w.mu.Lock()
			defer w.mu.Unlock()
			return uint64(len(w.log)) == w.sent.Load()
		})
	}
}

// keyOf returns the patient of a hospital's nth order. It never writes again on its first patients, and the next hospital often does.
func keyOf(hospital, n int, rng *rand.Rand) string {
	const firstPatients = 5
	switch kind := rng.IntN(8); {
	case n < firstPatients:
		return fmt.Sprint("first-", hospital, "-", n)
	case kind < 2:
		return fmt.Sprint("first-", (hospital+len(fourHospitals)-1)%len(fourHospitals), "-", rng.IntN(firstPatients))
	case kind < 4:
		return fmt.Sprint("anyone's-", rng.IntN(500))
	case kind == 4:
		return ""
	default:
		return fmt.Sprint("own-", hospital, "-", rng.IntN(50))
	}
}

func (w *wards) writeOrders(ctx context.Context, i int, source *rand.ChaCha8) {
	h, rng := w.hospitals[i], rand.New(source)
	writer, err := h.client.NewWriter(w.ctx)
	for n := 0; err == nil && ctx.Err() == nil; n++ {
		o := order{w.sent.Add(1), h, keyOf(i, n, rng)}
		payload := make([]byte, entryBytes)
		_, _ = source.Read(payload) // it never fails
		copy(payload, binary.BigEndian.AppendUint64([]byte(orderMark), o.number))
		err = writer.Send(w.ctx, o.key, payload, func(r *ledger.Receipt, err error) {
			if err == nil { // endLoad finds any that failed
				w.mu.Lock()
				defer w.mu.Unlock()
				w.log[r.Position] = o
			}
		})
		time.Sleep(time.Duration(rng.ExpFloat64() * float64(w.gap.Load())))
	}
	if err != nil && w.ctx.Err() == nil {
		w.t.Errorf("%s%s: %s cannot write: %v", broken, progress, h.Name, err)
	}
}

func (w *wards) followOrders(h *hospital) {
	for e, err := range h.client.Read(w.ctx, client.Query{Follow: true}) {
		if err != nil && w.ctx.Err() == nil {
			w.t.Errorf("%s%s: the read at %s ended: %v", broken, complete, h.Name, err)
		} else if err == nil {
			w.mu.Lock()
			w.read[h] = append(w.read[h], e.Position)
			w.mu.Unlock()
		}
	}
}

func (w *wards) readAll(h *hospital) (read []ledger.Position) {
	ctx, cancel := context.WithTimeout(w.ctx, 3*awaitTimeout)
	defer cancel()
	began := time.Now()
	for e, err := range h.client.Read(ctx, client.Query{Fresh: true}) {
		if err != nil {
			w.t.Fatalf("%s%s: the read of the whole log at %s: %v", broken, complete, h.Name, err)
		}
		read = append(read, e.Position)
	}
	w.t.Logf("%s read %d entries from the start in %v", h.Name, len(read), time.Since(began))
	return read
}

func (w *wards) awaitRead(h *hospital) (read []ledger.Position) {
	last := slices.Max(w.owed(h))
	w.await(complete, h.Name+" to get its last entry", func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		read = w.read[h]
		return len(read) > 0 && read[len(read)-1] >= last
	})
	return read
}

// owed applies the rule to the receipts. No scope ends in so short a run.
func (w *wards) owed(h *hospital) (owed []ledger.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	patients := map[string]bool{}
	for _, position := range slices.Sorted(maps.Keys(w.log)) {
		if o := w.log[position]; o.origin == h || patients[o.key] {
			owed = append(owed, position)
			patients[o.key] = o.key != ""
		}
	}
	return owed
}

func (w *wards) judge(h *hospital, read []ledger.Position) {
	owed := w.owed(h)
	w.mu.Lock()
	defer w.mu.Unlock()
	var missing, given, stored, othersStored float64
	for position, o := range w.log {
		_, isOwed := slices.BinarySearch(owed, position)
		switch _, isRead := slices.BinarySearch(read, position); {
		case isOwed && !isRead:
			missing++
		case !isOwed && isRead:
			given++
		case !isOwed && w.onDisk[h][o.number]:
			stored++
		case o.origin != h && w.onDisk[h][o.number]:
			othersStored++
		}
	}
	w.atMost(complete, "the owed entries that "+h.Name+" did not read", missing, 0)
	w.atMost(private, "the other entries that "+h.Name+" read", given, 0)
	w.atMost(private, "the other entries on the disk of "+h.Name, stored, 0)
	if missing+given == 0 && !slices.Equal(read, owed) {
		w.t.Errorf("%s%s: %s read some entries twice, or out of order", broken, complete, h.Name)
	}
	if othersStored == 0 {
		w.t.Errorf("no owed entry of another hospital was seen on the disk of %s, so the search proves nothing", h.Name)
	}
}
