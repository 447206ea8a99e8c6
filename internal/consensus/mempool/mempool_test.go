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
	"example.com/kestrel/internal/packer/route"
	"example.com/kestrel/ledger"
)

// A rig is seven acceptors' mempools on a network that takes a millisecond, and disks that take none.
// The first acceptor leads, and its blocks commit at once. One packer sends them packs, by the real router.
type rig struct {
	*testing.T
	log   *ledgertest.Log
	seats ledger.Group
	pools []*Mempool
	now   time.Duration

	router *route.Router
	links  []*route.Link // nil where the packer does not reach
	made   map[ledger.Hash]*ledger.Pack
	leaves map[int]bool

	queued  [][]delivery // for each receiver
	frozen  map[int]bool // these take nothing, and their messages wait
	stuck   map[int]bool // these sync nothing
	copies  []int        // received by each
	listed  []*ledger.Pack
	expired []ledger.Hash
	written uint64
}

type delivery struct {
	from    int
	message any
}

const leader, origin = 0, 3

// preferred is the packer's order of the acceptors. It would begin with the leader, if that were not spared.
var preferred = []int{leader, origin, 4, 5, 6, 1, 2}

func newRig(t *testing.T) *rig { return newRigOf(t, false, preferred...) }

func newRigOf(t *testing.T, oneCopy bool, reached ...int) *rig {
	r := &rig{
		T: t, log: ledgertest.New(1, 7, 2), frozen: map[int]bool{}, queued: make([][]delivery, 7), copies: make([]int, 7),
		router: route.New(route.Uplink{OneCopy: oneCopy}), links: make([]*route.Link, 7), made: map[ledger.Hash]*ledger.Pack{},
	}
	r.seats = r.log.Charter().Acceptors
	for _, seat := range r.seats {
		m := New(seat, r.log.Lineage, 0)
		m.Commit(r.log.State, r.log.Head().Height, nil)
		r.pools = append(r.pools, m)
	}
	for rank, i := range reached {
		r.links[i] = r.router.Connect(r.standing(i), uint64(rank), func() {})
	}
	r.run(10 * time.Millisecond)
	return r
}

// eachWay runs a story with five copies from the packer, and with one.
func eachWay(t *testing.T, story func(*rig)) {
	t.Run("five copies", func(t *testing.T) { story(newRigOf(t, false, preferred...)) })
	t.Run("one copy", func(t *testing.T) { story(newRigOf(t, true, preferred...)) })
}

func (r *rig) standing(i int) route.Standing {
	return route.Standing{Key: r.seats[i].Node, Group: len(r.seats), Leads: i == leader, Leaving: r.leaves[i], Quiet: r.pools[i].Quiet()}
}

func (r *rig) send(p *ledger.Pack) {
	r.made[p.ID()] = p
	r.router.Add(p)
}

// pump puts the packer's requests on the network.
func (r *rig) pump() {
	r.router.SetTime(r.now + 1)
	r.router.Tick()
	for i, l := range r.links {
		for l != nil {
			request, ok := l.Next()
			if !ok {
				break
			}
			r.queued[i] = append(r.queued[i], delivery{i, request})
		}
	}
}

// take is an acceptor's gateway. A probe passes if the leader and a majority are not frozen.
func (r *rig) take(to int, request route.Request) {
	if request.Pack == nil {
		awake := slices.DeleteFunc(slices.Clone(preferred), func(i int) bool { return r.frozen[i] })
		if len(awake) >= r.seats.Majority() && !r.frozen[leader] {
			r.router.Hear(r.links[to], r.standing(to), request.Probe)
		} else {
			r.queued[to] = append(r.queued[to], delivery{to, request})
		}
		return
	}
	p := *request.Pack
	if request.Body {
		r.copies[to]++
	} else {
		p.Body = nil
	}
	r.pools[to].Submit(&p, Task{Offer: request.Offer, Forward: request.Forward, Except: request.Except})
}

// answer tells the packer what an acceptor has learnt.
func (r *rig) answer(i int, effects Effects) {
	if r.links[i] == nil {
		return
	}
	r.router.Hear(r.links[i], r.standing(i), 0)
	for _, id := range effects.Late {
		if p := r.made[id]; p != nil {
			r.router.Late(p.Number, effects.Heard[id])
		}
	}
	for id, heard := range effects.Heard {
		if !slices.Contains(effects.Late, id) {
			r.router.Listed(r.made[id], heard)
		}
	}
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
		r.send(r.pack(large))
		r.run(time.Millisecond)
	}
}

func (r *rig) run(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += time.Millisecond {
		r.pump()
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
	r.answer(i, effects)
	r.expired = append(r.expired, effects.Expired...)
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
	case route.Request:
		r.take(to, message)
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

// settle requires that every pack is soon listed, in order, and that they took at most the given number of copies each, the packer's among them.
func (r *rig) settle(within time.Duration, copiesEach float64) {
	r.Helper()
	r.run(within)
	if end := new(r.log.Head()).End(); uint64(end) != r.written {
		r.Fatalf("%d of %d entries are in the log", end, r.written)
	}
	copies := 0
	for i, n := range r.copies {
		for _, d := range r.queued[i] {
			request, _ := d.message.(route.Request)
			if _, forwarded := d.message.(*Copy); forwarded || request.Body {
				n++
			}
		}
		copies += n
	}
	if got := float64(copies) / float64(r.written); got > copiesEach {
		r.Errorf("each pack took %.2f copies: %v", got, r.copies)
	}
}

func TestAPackIsCopiedToFiveAndNotToTheLeader(t *testing.T) {
	eachWay(t, func(r *rig) {
		r.load(200 * time.Millisecond)
		if r.settle(10*time.Millisecond, 5); !slices.Equal(r.copies, []int{0, 200, 0, 200, 200, 200, 200}) {
			r.Errorf("the copies went to %v", r.copies)
		}
		r.run(3 * forgetAfter)
		for i, m := range r.pools {
			left := len(m.held) + len(m.inOrder) + len(m.unlisted) + len(m.sponsored) + len(m.byID) + len(m.offered) + len(m.queues) + m.listed.len()
			if left += len(m.peers) + len(m.waiting) + len(m.activeAt); left > 0 {
				r.Errorf("acceptor %d still remembers %d things", i, left)
			}
		}
	})
}

func TestASmallPackOnAQuietLogRidesInItsBlock(t *testing.T) {
	r := newRig(t)
	r.send(r.pack(100))
	if r.settle(3*time.Millisecond, 1); r.listed[0].Body == nil {
		t.Error("the block has no body")
	}
}

func TestOneDeadHolderCostsNothing(t *testing.T) {
	r := newRig(t)
	r.load(100 * time.Millisecond)
	r.frozen[4] = true
	for range 3000 {
		r.load(time.Millisecond)
		if waiting := int(r.written) - len(r.listed); waiting > 5 {
			t.Fatalf("%d packs wait", waiting)
		}
	}
	r.settle(10*time.Millisecond, 5)
}

func TestThreeDeadHoldersCostFewCopies(t *testing.T) {
	r := newRig(t)
	r.load(100 * time.Millisecond)
	r.frozen[4], r.frozen[5], r.frozen[6] = true, true, true
	r.load(40 * time.Millisecond)
	if len(r.listed) < 110 {
		t.Errorf("only %d packs are listed", len(r.listed))
	}
	r.load(3 * time.Second)
	r.settle(10*time.Millisecond, 5.05)
}

func TestADeadForwarderIsPassedBy(t *testing.T) {
	r := newRigOf(t, true, preferred...)
	r.load(100 * time.Millisecond)
	r.frozen[4] = true
	r.load(5 * time.Millisecond)
	r.settle(2*route.StallAfter+20*time.Millisecond, 5.2)
}

func TestAStalledMajorityIsSentNothingTwice(t *testing.T) {
	r := newRig(t)
	r.load(time.Second)
	r.frozen = map[int]bool{1: true, 2: true, 4: true, 5: true}
	r.load(500 * time.Millisecond)
	clear(r.frozen)
	r.load(500 * time.Millisecond)
	r.settle(10*time.Millisecond, 5.1)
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
	r.settle(10*time.Millisecond, 5.4)
}

// loseCopies loses all that a packer's only acceptor has forwarded and offered.
func loseCopies(t *testing.T) *rig {
	r := newRigOf(t, false, origin)
	r.frozen = map[int]bool{0: true, 1: true, 2: true, 4: true, 5: true, 6: true}
	r.load(5 * time.Millisecond)
	r.run(3 * time.Second)
	clear(r.frozen)
	for i := range r.queued {
		if i != origin { // the packer's own stream is whole
			r.queued[i] = nil
		}
	}
	return r
}

func TestLostCopiesAndOffersAreSentAgain(t *testing.T) {
	r := loseCopies(t)
	clear(r.copies)
	r.settle(3*time.Second, 7) // six are forwarded, after one from the packer
}

func TestAPackOnItsWayAtTheSwitchIsOnTheFiveThatStay(t *testing.T) {
	eachWay(t, func(r *rig) {
		r.leaves = map[int]bool{origin: true, 4: true}
		r.run(time.Millisecond)
		r.load(50 * time.Millisecond)
		if r.settle(10*time.Millisecond, 5); !slices.Equal(r.copies, []int{50, 50, 50, 0, 0, 50, 50}) {
			r.Errorf("the copies went to %v", r.copies)
		}
	})
}

func TestTheLeaderWaitsForAnOvertakenPackButNotForEver(t *testing.T) {
	r := newRig(t)
	r.load(10 * time.Millisecond)
	first, second := r.pack(large), r.pack(large)
	r.send(second)
	r.run(overtakeFor / 2)
	r.pools[2].Submit(first, Task{Offer: true, Forward: true, Except: []ledger.Key{r.seats[leader].Node, r.seats[1].Node}})
	r.copies[2]++
	r.settle(10*time.Millisecond, 5)

	lost, next := r.pack(large), r.pack(large)
	r.pools[1].Submit(next, Everything)
	r.run(overtakeFor + 10*time.Millisecond)
	r.pools[2].Submit(lost, Everything)
	if r.run(time.Millisecond); r.listed[len(r.listed)-1].ID() != next.ID() || !slices.Equal(r.expired, []ledger.Hash{lost.ID()}) {
		t.Errorf("%d packs are listed, and %d expired", len(r.listed), len(r.expired))
	}
}

func TestAFalseOfferDoesNotStandInTheTrueOnesWay(t *testing.T) {
	r := newRig(t)
	r.load(10 * time.Millisecond)
	p := r.pack(large)
	forged := *p
	forged.Body, forged.Root[0] = nil, ^p.Root[0]
	r.queued[leader] = append(r.queued[leader], delivery{1, &Offer{Packs: []ledger.Pack{forged}}})
	r.send(p)
	r.settle(10*time.Millisecond, 5)
}

// A corrupt packer can race its own packs, so that holders refuse what one acceptor took. Others' packs must not avoid those holders.
func TestARefusedCopyDoesNotMakeItsHolderSeemLate(t *testing.T) {
	r := newRig(t)
	r.pools[origin].Submit(r.pack(large), Everything)
	r.turn(origin, nil)
	r.log.List(state.Controls{}, r.pack(100))
	r.run(5 * time.Millisecond)
	if len(r.listed) > 0 || r.copies[4] != 1 || len(r.pools[4].held) > 0 {
		t.Fatalf("no copy was refused: %d packs are listed, and the copies went to %v", len(r.listed), r.copies)
	}
	clear(r.copies)
	r.load(200 * time.Millisecond)
	r.run(10 * time.Millisecond)
	if len(r.listed) != 200 || !slices.Equal(r.copies, []int{0, 200, 0, 200, 200, 200, 200}) {
		t.Errorf("%d packs are listed, and the copies went to %v", len(r.listed), r.copies)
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

func TestAHolderWithASlowDiskIsDoneWithout(t *testing.T) {
	eachWay(t, func(r *rig) {
		r.stuck = map[int]bool{origin: true}
		r.load(150 * time.Millisecond)
		r.settle(10*time.Millisecond, 5)
	})
}

// offerAvailable gives the leader a pack of its own packer's run, as if a majority held it.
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
	r.pools[leader].enqueue(&offer{Pack: p, id: p.ID(), summary: summary})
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

func TestManyPackersOfOneKeyDoNotKeepAnotherHospitalOutOfABlock(t *testing.T) {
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
