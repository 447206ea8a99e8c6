package ledger_test

import (
	"slices"
	"sync"
	"testing"

	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// newEra returns the sample log after a recovery that names a new root key, and the old key.
func newEra() (*ledgertest.Log, []byte) {
	l := sampleLog()
	old := l.Root
	l.ChangeRoot()
	l.Open(byRecovery(l))
	return l, old
}

// anchoredCase has a lineage of one anchored charter, and one more after it unless next is nil.
func anchoredCase(name, fault string, l *ledgertest.Log, anchored, next *ledger.Charter) receiptCase {
	c := receiptCase{name, fault, l.Genesis, receiptUnder(l, anchored)}
	if c.receipt.Lineage = []*ledger.Charter{anchored}; next != nil {
		c.receipt = receiptUnder(l, next)
		c.receipt.Lineage = []*ledger.Charter{anchored, next}
	}
	return c
}

func anchorCases() []receiptCase {
	l := longLog()
	anchor := func(key []byte, alter func(*ledger.Charter)) *ledger.Charter {
		c := *l.Charter()
		alter(&c)
		return l.Lineage.SignAnchor(c, key)
	}
	same := func(*ledger.Charter) {}
	good, moved := anchor(l.Root, same), anchor(l.Root, same)
	moved.Acceptors = l.Group(0, 1)
	repeated := anchoredCase("anchor-forged-on-known-charter", "bad signature", l, good, nil)
	repeated.receipt.Lineage = append(slices.Clone(l.Charters), anchor(l.Operator.Private, same))
	bare := anchoredCase("anchor-then-same-charter-bare", "", l, good, nil)
	bare.receipt.Lineage = append(bare.receipt.Lineage, l.Charter())
	unsettled := byPromises(l)
	unsettled.Promises = nil
	return []receiptCase{
		anchoredCase("anchor", "", l, good, nil),
		anchoredCase("anchor-then-charter", "", l, good, byStops(l)),
		anchoredCase("anchor-then-bad-charter", "not settled", l, good, unsettled),
		anchoredCase("anchor-missing", "unknown charter", l, l.Charter(), nil),
		anchoredCase("anchor-by-operator", "bad signature", l, anchor(l.Operator.Private, same), nil),
		anchoredCase("anchor-by-recovery-key", "bad signature", l, anchor(l.RecoveryKey, same), nil),
		anchoredCase("anchor-of-other-charter", "bad signature", l, moved, nil),
		anchoredCase("anchor-answers-for-settling", "", l, anchor(l.Root, func(c *ledger.Charter) { c.Yields = nil }), nil),
		anchoredCase("anchor-base-of-same-round", "earlier round", l, anchor(l.Root, func(c *ledger.Charter) { c.Base.Round = c.Round }), nil),
		anchoredCase("anchor-acceptors-below-policy", "want 2 to", l, anchor(l.Root, func(c *ledger.Charter) { c.Acceptors = l.Group(1) }), nil),
		anchoredCase("anchor-matchmakers-below-policy", "want 2 to", l, anchor(l.Root, func(c *ledger.Charter) { c.Matches.Of = l.Group(1) }), nil),
		repeated, bare,
	}
}

func eraCases() []receiptCase {
	l, oldRoot := newEra()
	recovery := l.Charter().Recovery
	next := func() *ledger.Charter { return l.ByYield(l.Charter().Acceptors[1], l.Charter().Acceptors) }
	under := func(name, fault string, c *ledger.Charter) receiptCase {
		return receiptCase{name, fault, l.Genesis, receiptUnder(l, c)}
	}
	resigned := func(key []byte, alter func(*ledger.Recovery)) *ledger.Recovery {
		r := *recovery
		alter(&r)
		return r.Sign(l.ID, key)
	}
	anchor := func(key []byte, r *ledger.Recovery) *ledger.Charter {
		c := l.Lineage.SignAnchor(*l.Charter(), key)
		c.Anchor.Recovery = r
		return c
	}
	stale, vouched := next(), next()
	stale.Enrolments[0] = stale.Enrolments[0].Sign(oldRoot)
	vouched.Vouches = []ledger.Vouch{l.Vouch(l.Seat(0), vouched.Round)}
	vouched.Vouches[0].Operator = vouched.Vouches[0].Operator.Sign(oldRoot)
	twoRoots := under("era-with-two-roots", "two root keys", next())
	twoRoots.receipt.Lineage = append(twoRoots.receipt.Lineage,
		anchor(oldRoot, resigned(l.RecoveryKey, func(r *ledger.Recovery) { r.Root = l.Genesis.Root })))
	first := l.Lineage.SignAnchor(*l.Charters[0], l.Root)
	first.Anchor.Recovery = recovery
	return []receiptCase{
		under("era-under-new-root", "", next()),
		under("era-enrolment-under-old-root", "bad signature", stale),
		under("era-vouch-under-old-root", "bad signature", vouched),
		twoRoots,
		anchoredCase("era-anchor", "", l, anchor(l.Root, recovery), next()),
		anchoredCase("era-anchor-by-old-root", "bad signature", l, anchor(oldRoot, recovery), nil),
		anchoredCase("era-anchor-without-recovery", "lacks the recovery", l, anchor(oldRoot, nil), nil),
		anchoredCase("era-anchor-with-forged-recovery", "bad signature", l, anchor(l.Root, resigned(l.Root, func(*ledger.Recovery) {})), nil),
		anchoredCase("era-anchor-with-later-recovery", "lacks the recovery", l,
			anchor(l.Root, resigned(l.RecoveryKey, func(r *ledger.Recovery) { r.Generation *= 2 })), nil),
		anchoredCase("era-anchor-of-earlier-era", "lacks the recovery", l, first, nil),
	}
}

func eraProofCases() []proofCase {
	l, _ := newEra()
	with := func(p *ledger.Proof, r *ledger.Recovery) *ledger.Proof {
		p.Recovery = r
		return p
	}
	recovery := l.Charter().Recovery
	return []proofCase{
		{"era-under-new-root", "", with(doubleVote(l), recovery)},
		{"era-without-recovery", "bad signature", doubleVote(l)},
		{"era-with-forged-recovery", "bad signature", with(doubleVote(l), recovery.Sign(l.ID, l.Root))},
		{"era-under-old-root", "bad signature", with(doubleVote(sampleLog()), recovery)},
	}
}

func TestEachRuleOfAnchorsAndErasIsEnforced(t *testing.T) {
	checkCases(t, append(anchorCases(), eraCases()...))
	for _, c := range eraProofCases() {
		wantFault(t, c.name, ledger.NewLineage(sampleLog().Genesis).CheckProof(c.proof), c.fault)
	}
}

func TestARecoveryOverridesWhatLiesBeyondItsBase(t *testing.T) {
	old := sampleLog()
	kept, rival := old.Fork(), old.Fork()
	kept.Append("kept")
	rival.Append("rival")
	lost := kept.Fork()
	lost.Append("lost")
	kept.Open(byRecovery(kept))
	r := kept.Charter().Recovery
	for name, c := range map[string]struct {
		block ledger.Tip
		want  bool
	}{
		"below the base": {kept.Block(2).Tip(), false}, "the base": {r.Base, false}, "of the new era": {kept.Block(4).Tip(), false},
		"the base's rival": {rival.Block(3).Tip(), true}, "above the base": {lost.Block(4).Tip(), true},
	} {
		if r.Overrides(c.block) != c.want {
			t.Errorf("%s: overridden is %v", name, !c.want)
		}
	}
}

// aged returns a log of many charters, with an anchor on the one at the given index.
func aged(charters, anchorAt int) *ledgertest.Log {
	l := ledgertest.NewAt(ledger.FirstProtocol, 1, 1, 0)
	for i := range charters - 1 {
		if i == anchorAt {
			l.Anchor()
		}
		l.Open(l.ByYield(l.Seat(0), l.Group(0)))
	}
	return l
}

func TestPagesSkipToAnAnchorOnlyFromAfar(t *testing.T) {
	l := aged(160, 150)
	head := l.Head().Charter
	for _, c := range []struct {
		has, first int // indices of charters
		whole      bool
	}{{-1, 150, false}, {-1, 0, true}, {10, 150, false}, {10, 11, true}, {100, 101, false}, {155, 156, false}} {
		var after ledger.Round
		if c.has >= 0 {
			after = l.Charters[c.has].Round
		}
		var got []*ledger.Charter
		for more := true; more; after = got[len(got)-1].Round {
			var page []*ledger.Charter
			page, more = l.Lineage.Page(head, after, 4<<10, c.whole)
			got = append(got, page...)
		}
		if !slices.EqualFunc(got, l.Charters[c.first:], func(a, b *ledger.Charter) bool { return a.Hash() == b.Hash() }) {
			t.Errorf("%+v: got %d charters, from round %v", c, len(got), got[0].Round)
		}
	}
	short := ledger.NewLineage(l.Genesis)
	wantFault(t, "from the anchor", short.Add(l.Lineage.Anchored(head)...), "")
	if missing, gap := short.Gap(head, ledger.Round{}); !gap || missing != l.Charters[149].Hash() {
		t.Error("the gap is not just below the anchor")
	}
	if _, gap := l.Lineage.Gap(head, ledger.Round{}); gap || short.Diverge(&l.Block(3).Header, &l.Block(160).Header) {
		t.Error("a whole lineage has a gap, or a gap is taken for a fork")
	}
}

// A mapStore counts its loads.
type mapStore struct {
	sync.Mutex
	charters map[ledger.Hash]*ledger.Charter
	loads    int
}

func (s *mapStore) Has(link ledger.Link) bool { return s.charters[link.Hash] != nil }

func (s *mapStore) Load(hash ledger.Hash) *ledger.Charter {
	s.Lock()
	defer s.Unlock()
	s.loads++
	return s.charters[hash]
}

func TestALineageReadsFromItsCharterStoreOnlyWhatIsUsed(t *testing.T) {
	l := aged(50, -1)
	store, lineage := &mapStore{charters: map[ledger.Hash]*ledger.Charter{}}, ledger.NewLineage(l.Genesis)
	for _, c := range l.Charters {
		store.charters[c.Hash()] = c
		lineage.Recall(store, c.Link())
	}
	wantFault(t, "a commit", lineage.CheckCommit(l.Commit(50, 50)), "")
	if lineage.Diverge(&l.Block(3).Header, &l.Block(50).Header); store.loads != 2 {
		t.Errorf("it read %d charters, for a commit and a comparison", store.loads)
	}
	lost := l.Charters[20]
	delete(store.charters, lost.Hash())
	if lineage.Charter(lost.Hash()) != nil {
		t.Error("it has a charter that the store has lost")
	}
	if missing, _ := lineage.Gap(l.Head().Charter, ledger.Round{}); missing != lost.Hash() {
		t.Error("the lost charter is not wanted again")
	}
}

// A newcomer to an old log reads every charter once, as it checks the evidence.
func TestOldChartersDoNotPushTheLatestOutOfMemory(t *testing.T) {
	l := aged(1100, -1)
	store, lineage := &mapStore{charters: map[ledger.Hash]*ledger.Charter{}}, ledger.NewLineage(l.Genesis)
	for _, c := range l.Charters {
		store.charters[c.Hash()] = c
		lineage.Recall(store, c.Link())
	}
	for _, c := range slices.Backward(l.Charters) {
		lineage.Charter(c.Hash())
	}
	if lineage.Charter(l.Head().Charter); store.loads != len(l.Charters) {
		t.Errorf("it read %d charters of %d", store.loads, len(l.Charters))
	}
}
