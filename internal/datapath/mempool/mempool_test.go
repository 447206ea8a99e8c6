package mempool

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A rig is seven acceptors' mempools on a network that takes a millisecond, and disks that take none.
// The first acceptor leads, and its blocks commit at once.
type rig struct {
	*testing.T
	log   *ledgertest.Log
	seats ledger.Group
	pools []*Mempool
	now   time.Duration

	queued  [][]delivery // for each receiver
	frozen  map[int]bool // these take nothing, and their messages wait
	stuck   map[int]bool // these sync nothing
	copies  []int        // received by each
	listed  []*ledger.Pack
	void    []ledger.Hash
	written uint64
}

type delivery struct {
	from    int
	message ledger.Coder
}

const leader, origin = 0, 3

func newRig(t *testing.T) *rig {
	r := &rig{T: t, log: ledgertest.New(1, 7, 2), frozen: map[int]bool{}, queued: make([][]delivery, 7), copies: make([]int, 7)}
	r.seats = r.log.Charter().Acceptors
	for _, seat := range r.seats {
		m := New(seat, r.log.Lineage, 0)
		m.Commit(r.log.State, r.log.Head().Height, nil)
		r.pools = append(r.pools, m)
	}
	r.run(10 * time.Millisecond)
	return r
}

// pack returns the next pack of one writer.
func (r *rig) pack(bytes int) *ledger.Pack {
	r.written++
	e := ledgertest.Entry(r.written, "")
	e.Payload = make([]byte, bytes)
	rand.Read(e.Payload)
	h := ledger.PackHeader{Signer: r.log.Nodes[0].Enrolment, Number: r.written, Last: r.log.Head().Height + ledger.PackWindow}
	p, _, err := pack.Make(r.log.ID, r.log.Nodes[0].Private, h, [][]byte{ledger.Marshal(&e)}, nil)
	if err != nil {
		r.Fatal(err)
	}
	return p
}

const large = 2 * maxInlineBytes

// load submits a large pack each millisecond.
func (r *rig) load(d time.Duration) {
	for range d / time.Millisecond {
		r.pools[origin].Submit(r.pack(large))
		r.run(time.Millisecond)
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += time.Millisecond {
		arrived := slices.Clone(r.queued)
		for i := range r.pools {
			if !r.frozen[i] {
				r.queued[i] = r.queued[i][len(arrived[i]):]
				r.turn(i, arrived[i])
			}
		}
	}
}

func (r *rig) turn(i int, arrived []delivery) {
	m := r.pools[i]
	m.Tick(r.now)
	others := slices.Delete(r.seats.Nodes(), i, i+1)
	m.Observe(View{Round: ledger.Round{Leader: r.seats[leader]}, Acceptors: r.seats, Listeners: others, Leaders: r.seats.Nodes()[:1]})
	for _, d := range arrived {
		if err := r.deliver(i, d); err != nil {
			r.Fatal(err)
		}
	}
	if m.Flush(); i == leader && m.Waiting(r.log.State) {
		r.commit()
	}
	effects := m.Effects()
	r.void = append(r.void, effects.Void...)
	for _, p := range effects.Store {
		if !r.stuck[i] {
			m.Synced(&p.PackHeader)
		}
	}
	for _, e := range effects.Send {
		for _, to := range e.To {
			j := slices.Index(r.seats.Nodes(), to)
			r.queued[j] = append(r.queued[j], delivery{i, e.Message})
		}
	}
}

func (r *rig) deliver(to int, d delivery) error {
	m, from := r.pools[to], r.seats[d.from].Node
	switch message := d.message.(type) {
	case *Copy:
		r.copies[to]++
		return m.OnCopy(&Copy{Pack: message.Pack, checked: true})
	case *Held:
		m.OnHeld(from, message)
	case *Offer:
		offer := new(Offer)
		if err := ledger.Unmarshal(ledger.Marshal(message), offer); err != nil {
			return err
		}
		return m.OnOffer(from, offer)
	}
	return nil
}

func (r *rig) commit() {
	draft := &state.Block{Block: new(ledger.Block)}
	draft.Height, draft.First = r.log.Head().Height+1, new(r.log.Head()).End()
	r.pools[leader].Fill(r.log.State.Clone(), draft)
	var packs []*ledger.Pack
	for i := range draft.Packs {
		p := &draft.Packs[i].Pack
		holders := slices.DeleteFunc(slices.Clone(r.pools), func(m *Mempool) bool { return !m.holds(m.seat, p.ID()) })
		if packs = append(packs, p); p.Body == nil && len(holders) < 4 {
			r.Fatalf("pack %d is listed with %d holders", p.Number, len(holders))
		}
	}
	b := r.log.List(state.Controls{}, packs...)
	for _, m := range r.pools {
		m.Commit(r.log.State, b.Height, []*state.Block{b})
	}
	r.listed = append(r.listed, packs...)
}

// settle requires that every pack is soon listed, in order, and that they took at most the given number of copies each.
func (r *rig) settle(within time.Duration, copiesEach float64) {
	r.Helper()
	r.run(within)
	if end := new(r.log.Head()).End(); uint64(end) != r.written {
		r.Fatalf("%d of %d entries are in the log", end, r.written)
	}
	copies := 0
	for i, n := range r.copies {
		for _, d := range r.queued[i] {
			if _, ok := d.message.(*Copy); ok {
				n++
			}
		}
		copies += n
	}
	if got := float64(copies) / float64(r.written); got > copiesEach {
		r.Errorf("each pack took %.2f copies: %v", got, r.copies)
	}
}

func TestAPackIsCopiedToThreeAndNotToTheLeader(t *testing.T) {
	r := newRig(t)
	r.load(200 * time.Millisecond)
	if r.settle(10*time.Millisecond, 3); !slices.Equal(r.copies, []int{0, 0, 0, 0, 200, 200, 200}) {
		t.Errorf("the copies went to %v", r.copies)
	}
	r.run(3 * forgetAfter)
	for i, m := range r.pools {
		if left := len(m.held) + len(m.inOrder) + len(m.unlisted) + len(m.outgoing) + m.bytes + len(m.offered) + len(m.queues) + m.listed.len(); left > 0 {
			t.Errorf("acceptor %d still remembers %d things", i, left)
		}
	}
}

func TestASmallPackOnAQuietLogRidesInItsBlock(t *testing.T) {
	r := newRig(t)
	r.pools[origin].Submit(r.pack(100))
	if r.settle(3*time.Millisecond, 0); r.listed[0].Body == nil {
		t.Error("the block has no body")
	}
}

func TestThreeDeadHoldersCostFewCopies(t *testing.T) {
	r := newRig(t)
	r.load(100 * time.Millisecond)
	r.frozen[4], r.frozen[5], r.frozen[6] = true, true, true
	r.load(overdueAfter + 15*time.Millisecond)
	if len(r.listed) < 110 {
		t.Errorf("only %d packs are listed", len(r.listed))
	}
	r.load(3 * time.Second)
	r.settle(10*time.Millisecond, 3.05)
}

func TestAStalledMajorityIsSentNothingTwice(t *testing.T) {
	r := newRig(t)
	r.load(time.Second)
	r.frozen = map[int]bool{1: true, 2: true, 4: true, 5: true}
	r.load(500 * time.Millisecond)
	clear(r.frozen)
	r.load(500 * time.Millisecond)
	r.settle(10*time.Millisecond, 3.1)
}

// Machines that are short of processor time answer late and in no order.
func TestAGeneralSlowdownCostsFewCopies(t *testing.T) {
	r, random := newRig(t), mathrand.New(mathrand.NewPCG(1, 2))
	for range 150 {
		for i := 1; i < len(r.pools); i++ {
			r.frozen[i] = i != origin && random.IntN(3) > 0
		}
		r.load(20 * time.Millisecond)
	}
	clear(r.frozen)
	r.settle(10*time.Millisecond, 3.4)
}

func TestLostCopiesAndOffersAreSentAgain(t *testing.T) {
	r := newRig(t)
	r.frozen = map[int]bool{0: true, 1: true, 2: true, 4: true, 5: true, 6: true}
	r.load(5 * time.Millisecond)
	r.run(3 * lostAfter)
	clear(r.frozen)
	clear(r.queued)
	r.settle(3*lostAfter, 6)
}

func TestLeaversAreHoldersUntilTheNextMatchmakersAreCommitted(t *testing.T) {
	r := newRig(t)
	membership := *r.log.State.Membership
	membership.Members = slices.Clone(membership.Members)
	for _, i := range []int{origin, 4} {
		membership.Member(r.seats[i].Node).Acceptor = false
	}
	r.log.State.Membership = &membership
	for _, want := range [][]int{{0, 0, 0, 0, 50, 50, 50}, {0, 50, 50, 0, 0, 50, 50}} {
		clear(r.copies)
		r.run(sweepEvery)
		r.load(50 * time.Millisecond)
		if r.settle(10*time.Millisecond, 4); !slices.Equal(r.copies, want) {
			t.Errorf("in generation %d the copies went to %v", membership.Generation, r.copies)
		}
		membership.Generation++
	}
}

func TestTheLeaderWaitsForAnOvertakenPackButNotForEver(t *testing.T) {
	r := newRig(t)
	r.load(10 * time.Millisecond)
	first, second := r.pack(large), r.pack(large)
	r.pools[1].Submit(second)
	r.run(overtakeFor / 2)
	r.pools[2].Submit(first)
	r.settle(10*time.Millisecond, 3)

	lost, next := r.pack(large), r.pack(large)
	r.pools[1].Submit(next)
	r.run(overtakeFor + 10*time.Millisecond)
	r.pools[2].Submit(lost)
	if r.run(time.Millisecond); r.listed[len(r.listed)-1].ID() != next.ID() || !slices.Equal(r.void, []ledger.Hash{lost.ID()}) {
		t.Errorf("%d packs are listed, and %d void", len(r.listed), len(r.void))
	}
}

func TestAFalseOfferDoesNotStandInTheTrueOnesWay(t *testing.T) {
	r := newRig(t)
	r.load(10 * time.Millisecond)
	p := r.pack(large)
	forged := *p
	forged.Body, forged.Root[0] = nil, ^p.Root[0]
	r.queued[leader] = append(r.queued[leader], delivery{1, &Offer{Packs: []ledger.Pack{forged}}})
	r.pools[origin].Submit(p)
	r.settle(10*time.Millisecond, 3)
}

// A corrupt maker can race its own packs, so that holders refuse what their home took.
func TestARefusedCopyDoesNotMakeItsHolderSeemLate(t *testing.T) {
	r := newRig(t)
	doomed := r.pack(large)
	r.pools[origin].Submit(doomed)
	r.turn(origin, nil)
	r.log.List(state.Controls{}, r.pack(100))
	r.run(5 * time.Millisecond)
	for _, p := range r.pools[origin].holders {
		if len(p.copies) > 0 {
			t.Fatal("a copy is unanswered")
		}
	}
}

func TestAHolderBoundsWhatOneKeyLeavesUnlisted(t *testing.T) {
	r := newRig(t)
	m, p := r.pools[1], r.pack(1)
	for p.Number = range uint64(2 * maxUnlistedBytes / leastPackBytes) {
		_ = m.OnCopy(&Copy{Pack: *p, checked: true})
	}
	if stored := len(m.Effects().Store); stored > maxUnlistedBytes/leastPackBytes {
		t.Errorf("it stores %d packs", stored)
	}
	if m.OnCopy(&Copy{Pack: *p}) == nil {
		t.Error("it takes a copy that nobody has checked")
	}
}

func TestAHomeDoesWithoutItsOwnSlowDisk(t *testing.T) {
	r := newRig(t)
	r.stuck = map[int]bool{origin: true}
	r.load(3 * slowSync)
	r.run(3 * slowSync)
	if len(r.listed) != int(r.written) {
		t.Errorf("%d of %d packs are listed", len(r.listed), r.written)
	}
}

// offerAvailable gives the leader a pack of its own maker's run, as if a majority held it.
func (r *rig) offerAvailable(hospital string, run uint64, writers, bytesEach int) {
	entries := make([]ledger.Entry, writers)
	for i := range entries {
		entries[i] = ledger.Entry{Origin: hospital, System: "s", Writer: fmt.Sprint(run, ".", i), Sequence: 1, Payload: make([]byte, bytesEach)}
	}
	p := r.log.Pack(entries...)
	p.Run, p.Number = run, 1
	summary, err := pack.ParseSummary(p)
	if err != nil {
		r.Fatal(err)
	}
	r.pools[leader].enqueue(&offer{Pack: p, id: p.ID(), summary: summary, home: new(intake), available: true})
}

// fill returns how many packs of each hospital the leader puts in a block.
func (r *rig) fill(height ledger.Height) map[string]int {
	draft, packs := &state.Block{Block: new(ledger.Block)}, map[string]int{}
	draft.Height = height
	r.pools[leader].Fill(r.log.State.Clone(), draft)
	for i := range draft.Packs {
		packs[draft.Packs[i].Signer.Hospital]++
	}
	return packs
}

func TestManyMakersOfOneKeyDoNotKeepAnotherHospitalOutOfABlock(t *testing.T) {
	r := newRig(t)
	for run := range uint64(20) {
		r.offerAvailable("flood", run, 1, 1<<20)
	}
	r.offerAvailable("quiet", 0, 1, 1000)
	if packs := r.fill(r.log.Head().Height + 1); packs["quiet"] != 1 || packs["flood"] == 0 {
		t.Errorf("the block has %v", packs)
	}
}

func TestAHospitalWithManyRunsPendingWaitsForACommit(t *testing.T) {
	r := newRig(t)
	for run := range uint64(4) {
		r.offerAvailable("flood", run, maxPendingRuns/2, 1)
	}
	next := r.log.Head().Height + 1
	first := r.fill(next)
	r.offerAvailable("quiet", 0, 1, 1000)
	second := r.fill(next + 1)
	r.pools[leader].Commit(r.log.State, next, nil)
	if third := r.fill(next + 2); first["flood"] != 2 || second["flood"] != 0 || second["quiet"] != 1 || third["flood"] != 2 {
		t.Errorf("the blocks have %v, %v, and after a commit %v", first, second, third)
	}
}
