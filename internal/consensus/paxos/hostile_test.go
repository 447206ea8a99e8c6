package paxos

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/mempool"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// A victim is an honest core, n2, to which a test says what it likes. The log's leader is n1.
type victim struct {
	*Core
	t      *testing.T
	log    *ledgertest.Log
	writes []chain.Write
	said   []ledger.Statement
	proofs ledger.Verdict
}

// newVictim returns one that sits in its founding seat, and has committed the log so far.
func newVictim(t *testing.T, l *ledgertest.Log) *victim {
	v := &victim{t: t, log: l}
	v.start(l.Seat(1).Incarnation)
	v.mustHear(committed(l, 1))
	return v
}

// start begins an incarnation from every write so far, of which a disk keeps no block at a decided height.
func (v *victim) start(incarnation ledger.Incarnation) {
	disk, top := &chain.Disk{}, ledger.Height(0)
	for _, w := range v.writes {
		switch {
		case w.HardState != nil:
			disk.HardState = w.HardState
		case w.Charter != nil:
			disk.Charters = append(disk.Charters, w.Charter)
		case w.Block != nil:
			disk.Pending = append(disk.Pending, w.Block)
		case w.Commit != nil:
			disk.Committed, top = append(disk.Committed, *w.Commit), w.Commit.Certificate.Tip.Height
		}
	}
	disk.Pending = slices.DeleteFunc(disk.Pending, func(b *ledger.Block) bool { return b.Height <= top })
	self := v.log.Nodes[1]
	config := Config{Lineage: ledger.NewLineage(v.log.Genesis), Key: self.Private, NodeInfo: state.NodeInfo{Enrolment: self.Enrolment}, Incarnation: incarnation}
	v.Core = New(config, disk, time.UnixMilli(ledgertest.StartTime))
}

// hear gives the victim a message from n1, and keeps what it writes and signs.
func (v *victim) hear(m Message) error {
	m, err := Decode(Encode(m))
	if err != nil {
		v.t.Fatal(err)
	}
	err = v.Step(v.log.Seat(0).Node, m)
	effects := v.Effects()
	v.writes, v.proofs = append(v.writes, effects.Write...), append(v.proofs, effects.Proofs...)
	for _, e := range effects.AfterSync {
		switch m := e.Sign().Message.(type) {
		case *Answer:
			v.said = append(v.said, m.Statement)
		case *Vote:
			v.said = append(v.said, ledger.Statement{Kind: ledger.KindVote, By: m.Vote.By, Tip: m.Tip, Signature: m.Vote.Signature})
		}
	}
	return err
}

func (v *victim) mustHear(m Message) {
	v.t.Helper()
	if err := v.hear(m); err != nil {
		v.t.Fatal(err)
	}
}

func (v *victim) mustRefuse(m Message, why string) {
	v.t.Helper()
	if err := v.hear(m); err == nil || !strings.Contains(err.Error(), why) {
		v.t.Errorf("got %v, want a refusal that says %q", err, why)
	}
}

// wantConsistent requires that the victim has signed the given kinds, and nothing that contradicts.
func (v *victim) wantConsistent(kinds ...ledger.Kind) {
	v.t.Helper()
	for _, kind := range kinds {
		if !slices.ContainsFunc(v.said, func(s ledger.Statement) bool { return s.Kind == kind }) {
			v.t.Errorf("it signed no %v", kind)
		}
	}
	for _, a := range v.said {
		for _, b := range v.said {
			if offence := ledger.Contradiction(&a, &b); offence != "" {
				v.t.Fatalf("an honest node signed a %s (recalled: %v)", offence, a.Recalled || b.Recalled)
			}
		}
	}
}

// committed and pending return the log from a height up, with and without a certificate.
func committed(l *ledgertest.Log, from ledger.Height) *Blocks {
	return &Blocks{Charters: l.Charters, Committed: l.Blocks[from-1:], Certificate: l.Certificate(l.Head().Height)}
}

func pending(l *ledgertest.Log, from ledger.Height) *Blocks {
	return &Blocks{Charters: l.Charters, Pending: l.Blocks[from-1:]}
}

func changing(change state.Change) state.Controls {
	return state.Controls{Changes: []state.Change{change}}
}

// replacing gives n3's roles to another node.
func replacing(l *ledgertest.Log, heir int) state.Controls {
	return changing(l.Request(l.Operator, ledger.Replacing(l.Nodes[2].Enrolment.Name+"="+l.Nodes[heir].Enrolment.Name)))
}

// succession names the next matchmakers, of whom the given seats are ready.
func succession(l *ledgertest.Log, next ledger.Group, ready ...ledger.Seat) state.Controls {
	return changing(l.Succession(next, ready...))
}

func TestASnapshotOfAnotherBranchBringsNoSecondStop(t *testing.T) {
	one := ledgertest.New(1, 3, 2)
	other, stop := one.Fork(), &Stop{Round: ledger.Round{Generation: 1}}
	one.Add(replacing(one, 3))
	other.Add(replacing(other, 4))
	one.Add(succession(one, one.Group(0, 1, 3), one.Group(0, 1, 3)...))
	other.Add(succession(other, other.Group(0, 1, 4), other.Group(0, 1, 4)...))
	other.Append("a")
	snapshot := other.Checkpoint()

	v := newVictim(t, one)
	v.mustHear(stop)
	skip := committed(other, snapshot.Height)
	skip.Snapshot = snapshot
	_ = v.hear(skip)
	_ = v.hear(stop)
	v.wantConsistent(ledger.KindStop)
}

func TestAVoteIsRememberedWhenAnEarlierRoundTakesItsHeight(t *testing.T) {
	for name, commit := range map[string]func(*victim, *ledgertest.Log){
		"fetched": func(v *victim, l *ledgertest.Log) { _ = v.hear(committed(l, 2)) },
		"announced": func(v *victim, l *ledgertest.Log) {
			_ = v.hear(pending(l, 2))
			_ = v.hear(&Certify{l.Certificate(2)})
		},
	} {
		t.Run(name, func(t *testing.T) {
			earlier := ledgertest.New(1, 3, 0)
			v, later, group := newVictim(t, earlier), earlier.Fork(), earlier.Group(0, 1, 2)
			later.Open(later.ByYield(later.Seat(0), group))
			v.mustHear(pending(later, 2))
			earlier.Append("after the yield")
			commit(v, earlier)

			v.start(2)
			next := later.ByYield(later.Seat(0), group)
			v.mustHear(&Prepare{Booking: next.Booking(), Matches: next.Matches, Promise: group})
			v.wantConsistent(ledger.KindVote, ledger.KindPromise)
		})
	}
}

func TestMatchmakersThatAreNotReadyGetNoVote(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	ghosts := l.Group(0, 1, 2)
	for i := range ghosts {
		ghosts[i].Incarnation = 99 // no disk knows these seats, so no round could ever be booked again
	}
	own, _ := ghosts.SeatOf(l.Seat(0).Node)
	forged, stale := succession(l, ghosts, ghosts...), succession(l, l.Group(0, 1, 2))
	forged.Changes[0].Ready[1].Signature[0]++
	for _, seat := range l.Group(0, 1, 2) {
		stale.Changes[0].Ready = append(stale.Changes[0].Ready, l.Sign(seat, ledger.Statement{Kind: ledger.KindReady}))
	}
	for why, controls := range map[string]state.Controls{"not ready": succession(l, ghosts, own), "bad signature": forged, "stray": stale} {
		v, branch := newVictim(t, l), l.Fork()
		branch.AddUnchecked(controls)
		v.mustRefuse(pending(branch, 2), why)
	}
}

func TestATrimOfBlocksToComeGetsNoVote(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	l.AddUnchecked(changing(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: math.MaxUint64})))
	v.mustRefuse(pending(l, 2), "trims")
}

// No one lies here. A node can be two checkpoints behind before it is given a snapshot.
func TestALongSpanOfSmallBlocksIsTaken(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	for range chain.MaxPendingBlocks + 1 {
		l.Append("a")
	}
	v.mustHear(committed(l, 2))
}

// Nor here. Each campaign that fails leaves a booking in every later list, and a list must fit in a message.
func TestAWeekWithoutAQuorumLeavesFewBookings(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v, round := newVictim(t, l), l.Head().Round
	for ; v.now < 7*24*time.Hour; v.now = v.view.backoffUntil {
		round.Number++
		v.view.hearCandidate(round)
	}
	if round.Number > 200 {
		t.Errorf("it made way for %d candidates", round.Number)
	}
}

// Anyone can make a valid charter from another, and a node keeps each that it learns for ever.
func TestOnlyChartersThatTheirLeadersNamedAreKept(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	v := newVictim(t, l)
	opening := l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	variant := *l.Charter()
	variant.Yields = slices.Repeat(variant.Yields, 2)
	forged, blocks := &state.Block{Block: opening.Outline()}, pending(l, 2)
	forged.Charter, blocks.Charters = variant.Hash(), []*ledger.Charter{&variant, l.Charter()}
	for i, m := range []Message{&Propose{Block: opening, Charter: &variant}, &Propose{Block: forged, Charter: &variant}, blocks} {
		if _ = v.hear(m); v.Lineage.Charter(variant.Hash()) != nil {
			t.Fatalf("message %d put a variant in the lineage", i)
		}
	}
	v.wantConsistent(ledger.KindVote)
}

func TestALongLineageComesInPages(t *testing.T) {
	l := ledgertest.New(1, 1, 1)
	v := newVictim(t, l)
	for range 3 * CharterBytes / ledger.Size(l.Charter()) {
		l.Open(l.ByYield(l.Seat(0), l.Group(0)))
	}
	pages, span := 0, l.Span(2, l.Head().Height)
	rest := NewBlocks(l.Lineage, l.Charters[0].Round, nil, span)
	for ; len(rest.Committed) == 0; rest = NewBlocks(l.Lineage, v.follower.known, nil, span) {
		if v.mustHear(rest); ledger.Size(rest) > 2*CharterBytes || pages > 10 {
			t.Fatalf("page %d has %d bytes", pages, ledger.Size(rest))
		}
		pages++
	}
	if rest.Committed = committed(l, 2).Committed; pages < 2 {
		t.Errorf("the lineage took %d pages", pages)
	}
	if v.mustHear(rest); *v.chain.Committed() != l.Head() {
		t.Errorf("it stopped at block %d", v.chain.Height())
	}
}

// Package state tests each rule. This shows that the core applies them, to a request and to a block.
func TestNoChangeIsMadeOnTheLeadersWord(t *testing.T) {
	l := ledgertest.New(1, 3, 3)
	l.Add(replacing(l, 3))
	forged := l.Request(&ledgertest.Member{Enrolment: l.Enrol(ledger.OperatorUntil(math.MaxUint64), "dated").Enrolment, Private: l.Nodes[0].Private}, ledger.Cancelling("n3"))
	newVictim(t, l).mustRefuse(&Request{*forged.AdminRequest}, "bad signature")
	last := l.Head().Height + state.DeedBlocks
	for why, change := range map[string]state.Change{
		"bad signature":    forged,
		"no operator":      {Kind: state.Revoke, Node: ledger.Key{1}},
		"0 witnesses":      {Kind: state.Trim, KeepFrom: 2, Last: last},
		"needs 2":          {Kind: state.Heal, Node: l.Seat(1).Node, Spare: l.Seat(4).Node, Last: last},
		"still has a seat": l.Witnessed(state.Deed{Kind: state.Release, Node: l.Seat(2).Node}),
	} {
		v, branch := newVictim(t, l), l.Fork()
		branch.AddUnchecked(changing(change))
		v.mustRefuse(pending(branch, 3), why)
	}
}

// witnesses reports whether the victim signs for a deed when its leader asks.
func (v *victim) witnesses(deed state.Deed) bool {
	deed.Last = v.chain.Height() + state.DeedBlocks
	round := v.chain.Committed().Round
	if err := v.Step(round.Leader.Node, &Petition{Round: round, Deed: deed}); err != nil {
		v.t.Fatal(err)
	}
	return slices.ContainsFunc(v.Effects().Send, func(e Envelope) bool { _, is := e.Message.(*Witnessed); return is })
}

func TestAnAcceptorWitnessesOnlyWhatItsOwnDiskBearsOut(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	l.Add(replacing(l, 3))
	l.Reconcile()
	l.Append("a")
	base, release := l.Charter().Base.Height, state.Deed{Kind: state.Release, Node: l.Seat(2).Node}
	clearance, whole := state.Deed{Kind: state.Release, Node: release.Node, Clearance: true}, Holding{From: 1, Through: base + 1, Evidence: true}
	want := func(signs bool, deed state.Deed, holding Holding) {
		t.Helper()
		v := newVictim(t, l)
		if v.Observe(holding, 0); v.witnesses(deed) != signs {
			t.Errorf("with %+v on its disk, it witnesses %+v: %v", holding, deed, !signs)
		}
	}
	want(false, state.Deed{Kind: state.Trim, KeepFrom: 2}, whole)
	want(false, state.Deed{Kind: state.Trim, KeepFrom: 3}, Holding{Dispensable: 2})
	want(true, state.Deed{Kind: state.Trim, KeepFrom: 2}, Holding{Dispensable: 2})
	marker, another := ledger.Hash{1}, ledger.Hash{2}
	want(true, state.Deed{Kind: state.Trim, KeepFrom: 2, Archive: marker}, Holding{Dispensable: 2, Archive: marker})
	want(false, state.Deed{Kind: state.Trim, KeepFrom: 2, Archive: another}, Holding{Dispensable: 2, Archive: marker})
	want(false, state.Deed{Kind: state.Trim, KeepFrom: 2}, Holding{Dispensable: 2, Archive: marker})
	want(false, state.Deed{Kind: state.Trim, KeepFrom: 2, Archive: marker}, Holding{Dispensable: 2})
	want(true, release, whole)
	want(false, release, Holding{From: 2, Through: base + 1, Evidence: true})
	want(false, release, Holding{From: 1, Through: base, Evidence: true})
	want(false, release, Holding{From: 1, Through: base + 1})
	want(true, clearance, Holding{Through: base + 1})
	want(false, clearance, Holding{Through: base}) // after a crash it would book the old group
	want(false, state.Deed{Kind: state.Heal, Node: l.Seat(0).Node}, whole)

	l.Change(l.Witnessed(state.Deed{Kind: state.Trim, KeepFrom: base + 1, Archive: marker}))
	want(true, release, Holding{From: base + 3, Through: base + 3, Evidence: true})
	want(true, state.Deed{Kind: state.Trim, KeepFrom: base + 2}, Holding{Dispensable: base + 2, Archive: marker})
	want(false, state.Deed{Kind: state.Trim, KeepFrom: base + 2}, Holding{Dispensable: base + 2, Archive: another})
}

func TestAMatchmakerClearsOnlyALeaverThatItHasNotBookedAndWillNot(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	l.Add(replacing(l, 3))
	v := newVictim(t, l)
	book := func(number uint64) bool {
		m := &Book{Round: ledger.Round{Number: number, Leader: l.Seat(0)}, Acceptors: l.Group(0, 1, 3)}
		for _, seat := range m.Acceptors {
			m.Ready = append(m.Ready, l.Sign(seat, ledger.Statement{Kind: ledger.KindReady, Round: m.Round}))
		}
		v.mustHear(m)
		return v.matchmaker.signer.LastBooking().Round == m.Round
	}
	clears := func() bool {
		v.mustHear(committed(l, v.chain.Height()+1))
		v.Observe(Holding{Through: l.Head().Height}, 0)
		return v.witnesses(state.Deed{Kind: state.Release, Node: l.Seat(3).Node, Clearance: true})
	}
	if !book(2) {
		t.Fatal("it does not book the wanted group")
	}
	if l.Command(ledger.Cancelling("n3")); clears() {
		t.Error("it clears a leaver that it has booked")
	}
	l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	if l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2))); !clears() || book(4) {
		t.Error("above that booking it does not clear the leaver, or books it again")
	}
}

func TestAReleasedKeyThatClaimsToLeadIsOfferedNoPacks(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	thief := l.Seat(2)
	l.Add(replacing(l, 3))
	l.Release(thief.Node)
	v := newVictim(t, l)
	round := ledger.Round{Number: l.Head().Round.Number + 1, Leader: thief}
	heartbeat := &Heartbeat{NodeInfo: state.NodeInfo{Enrolment: l.Nodes[2].Enrolment}, Incarnation: thief.Incarnation, Leading: &Leading{Tip: ledger.Tip{Round: round}}}
	if err := v.Step(thief.Node, heartbeat); err != nil || v.currentOutlook().opened.Leader == thief {
		t.Errorf("it is offered every pack: %v", err)
	}
}

func TestALeaderCannotPickItsOwnGroups(t *testing.T) {
	l := ledgertest.New(1, 3, 2)
	v, own := newVictim(t, l), l.Group(0, 3, 4)
	book := func(number uint64, group ledger.Group) {
		m := &Book{Round: ledger.Round{Number: number, Leader: l.Seat(0)}, Acceptors: group}
		for _, seat := range group {
			m.Ready = append(m.Ready, l.Sign(seat, ledger.Statement{Kind: ledger.KindReady, Round: m.Round}))
		}
		v.mustHear(m)
	}
	if book(8, own); len(v.matchmaker.signer.Bookings()) > 0 {
		t.Error("spares were booked as acceptors")
	}
	book(9, l.Group(0, 1, 2))
	v.wantConsistent(ledger.KindMatch)
	l.AddUnchecked(succession(l, own, own...))
	v.mustRefuse(pending(l, 2), "not the membership's")
}

// Its tip would be the base, and the campaign would wait for blocks that do not exist.
func TestAnAnswerThatWasNotAskedForIsNoBase(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	v, spare := newVictim(t, l), l.Seat(3)
	v.candidate.startCampaign(l.Group(0, 1, 2).Nodes(), ledger.Seat{})
	answer := &Answer{Round: v.candidate.campaign.round, Tip: l.Head()}
	answer.Tip.Height = math.MaxUint32
	answer.Statement = l.Sign(spare, ledger.Statement{Kind: ledger.KindPromise, Round: answer.Round, Tip: answer.Tip.Tip()})
	if err := v.Step(spare.Node, answer); err != nil {
		t.Fatal(err)
	}
	if _, holder := v.candidate.bestTip(); holder == spare.Node {
		t.Error("the campaign builds on a spare's word")
	}
}

// The one that it believes may have been released since.
func TestANodeThatIsBehindFetchesFromARivalLeader(t *testing.T) {
	l := ledgertest.New(1, 3, 1)
	v, head := newVictim(t, l), l.Head()
	leading := func(i int, committed ledger.Height) *Heartbeat {
		tip := head.Tip()
		tip.Round.Leader = l.Seat(i)
		return &Heartbeat{NodeInfo: state.NodeInfo{Enrolment: l.Nodes[i].Enrolment}, Incarnation: l.Seat(i).Incarnation, Committed: committed, Leading: &Leading{Tip: tip}, Reply: true}
	}
	v.mustHear(leading(0, head.Height))
	fetches := 0
	for range 2 {
		if err := v.Step(l.Seat(3).Node, leading(3, head.Height+9)); err != nil {
			t.Fatal(err)
		}
		for _, e := range v.Effects().Send {
			if _, ok := e.Message.(*Fetch); ok && e.To[0] == l.Seat(3).Node {
				fetches++
			}
		}
	}
	if fetches != 1 || v.Leader() != l.Seat(0) {
		t.Errorf("it asked %d times, and takes %v for the leader", fetches, v.Leader())
	}
}

// Its leader never speaks to it, so it would believe this at any time, and send all its clients away.
func TestAReplicaTakesNoUnseatedWordThatItIsReleased(t *testing.T) {
	l := ledgertest.New(1, 3, 2)
	self, thief := l.Nodes[3], l.Seat(4)
	c := New(Config{Lineage: ledger.NewLineage(l.Genesis), Key: self.Private, NodeInfo: state.NodeInfo{Enrolment: self.Enrolment, Replica: true}}, &chain.Disk{}, time.Unix(0, 0))
	leading := &Leading{Tip: ledger.Tip{Round: ledger.Round{Leader: thief}}}
	err := c.Step(thief.Node, &Heartbeat{NodeInfo: state.NodeInfo{Enrolment: l.Nodes[4].Enrolment}, Incarnation: thief.Incarnation, Leading: leading, Dismissed: true})
	if err != nil || c.Status().Released() {
		t.Errorf("it believes a spare: %v", err)
	}
}

// The core would keep them, and walk through the empty parts while all else waited.
func TestAnOfferOrAHeartbeatCannotBePaddedWithEmptyParts(t *testing.T) {
	for _, m := range []Message{
		&mempool.Offer{Packs: make([]ledger.Pack, 2)},
		&Heartbeat{Leading: &Leading{Problems: make([]string, maxProblems+1)}},
	} {
		if _, err := Decode(Encode(m)); err == nil {
			t.Errorf("a padded %T was taken", m)
		}
	}
}

func TestALieThatANodeIsShownIsReported(t *testing.T) {
	for offence, lie := range map[ledger.Offence]func(*ledgertest.Log){
		ledger.DoubleProposal: func(l *ledgertest.Log) { l.Append("10 mg") },
		ledger.BrokenYield:    func(l *ledgertest.Log) { l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2))) },
	} {
		ghost := ledgertest.New(1, 3, 0)
		v, before, other := newVictim(t, ghost), ghost.Fork(), ghost.Fork()
		ghost.Append("100 mg")
		lie(other)
		for _, l := range []*ledgertest.Log{ghost, other, other} {
			_ = v.hear(&Propose{Block: l.Blocks[1], Charter: l.Charter()})
		}
		reversed := newVictim(t, before)
		for _, l := range []*ledgertest.Log{other, ghost} {
			_ = reversed.hear(pending(l, 2))
		}
		if len(reversed.proofs) != 1 {
			t.Errorf("shown the two the other way round, it reports %v", reversed.proofs)
		}
		if len(v.proofs) != 1 || v.proofs[0].Offence != offence || v.Lineage.CheckVerdict(v.proofs) != nil {
			t.Errorf("it reports %v, want one proof of a %s", v.proofs, offence)
		}
	}
}
