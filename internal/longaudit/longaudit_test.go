package longaudit

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/ranges"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

const (
	pieceBlocks = 16
	partAt      = 1300
	logBlocks   = 2600
)

func grow(l *ledgertest.Log, to ledger.Height) *ledgertest.Log {
	for l.Head().Height < to {
		l.Append()
	}
	return l
}

// branches returns two that part inside the first round. On the kept one, the members then change twice.
var branches = sync.OnceValues(func() (kept, lost *ledgertest.Log) {
	kept = grow(ledgertest.New(1, 3, 6), partAt-1)
	lost = kept.Fork()
	kept.Append("kept")
	lost.Append("lost")
	grow(kept, logBlocks-200)
	for _, group := range []ledger.Group{kept.Group(3, 4, 5), kept.Group(6, 7, 8)} {
		kept.Open(kept.ByStops(group[0], group, group))
		grow(kept, kept.Head().Height+99)
	}
	return kept, grow(lost, logBlocks-500)
})

// A copied is one branch's evidence, in pieces that each end in a certificate.
type copied struct {
	Store
	pieces []*ledger.Commit
	reads  int // of pieces
}

func copyOf(l *ledgertest.Log, held ...ranges.Range) *copied {
	c := new(copied)
	for _, rest := range held {
		for rest.High = min(rest.High, l.Head().Height); rest.Len() > 0; rest.Low += pieceBlocks {
			c.pieces = append(c.pieces, l.Commit(rest.Low, rest.Bottom(pieceBlocks).High))
		}
	}
	c.Read = func(part *blockstore.Selection, each func(audit.Record) error) (err error) {
		for _, charter := range l.Charters {
			if part == nil || part.Head {
				err = errors.Join(err, each(audit.Record{Charter: charter}))
			}
		}
		for i, piece := range c.pieces {
			heights := ranges.Range{Low: piece.Proposals[0].Height, High: piece.Proposals[len(piece.Proposals)-1].Height}
			if err == nil && (part == nil || part.Heights.Overlaps(heights) || part.Head && i == len(c.pieces)-1) {
				c.reads++
				err = each(audit.Record{Commit: piece})
			}
		}
		return err
	}
	return c
}

func receiptOf(l *ledgertest.Log) *ledger.Receipt {
	r := l.Receipt(0)
	r.Commit, r.Lineage = *l.Commit(partAt, partAt), l.Charters[:1]
	return r
}

var all = blockstore.EveryHeight

// auditOf holds few blocks, and takes any but the shortest log for a long one.
func auditOf(l *ledgertest.Log, receipt *ledger.Receipt, copies ...*copied) *Audit {
	a := &Audit{Auditor: audit.New(ledger.NewLineage(l.Genesis)), Heights: all, BeforeWhole: func(*audit.Report) {}, hold: 40, short: 1}
	if receipt != nil {
		a.Auditor.AddReceipt(receipt)
	}
	for _, c := range copies {
		a.Stores = append(a.Stores, &c.Store)
	}
	return a
}

func run(t *testing.T, a *Audit, extent Extent) (*audit.Report, bool) {
	t.Helper()
	r, whole, err := a.Run(extent)
	for _, s := range a.Stores {
		err = errors.Join(err, s.Err)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r, whole
}

func proved(r *audit.Report) bool { return r.Fork != nil && len(r.Verdict) > 0 }

func findings(r *audit.Report) string {
	text := fmt.Sprintf("decided %v, fork %+v,", r.Decided(), r.Fork)
	if r.Fork == nil {
		text += fmt.Sprintf(" %d blocks,", r.Committed)
	}
	for _, f := range audit.Findings(r.Verdict) {
		text += fmt.Sprintf(" %s: %s;", f.Node, f.Offence)
	}
	return text
}

func TestOneReceiptNamesTheLiarFromAFewPieces(t *testing.T) {
	kept, lost := branches()
	archive := copyOf(kept, all)
	r, whole := run(t, auditOf(kept, receiptOf(lost), archive), UntilProved)
	if !proved(r) || r.Fork.Height != partAt || whole || archive.reads > blockstore.CertifiedWithin/pieceBlocks+4 {
		t.Errorf("after %d reads, whole is %v, with %s", archive.reads, whole, findings(r))
	}
}

func TestAQuickAuditClearsAReceiptByADescent(t *testing.T) {
	kept, _ := branches()
	archive := copyOf(kept, all)
	r, whole := run(t, auditOf(kept, receiptOf(kept), archive), Quick)
	if r.Fork != nil || !r.Decided() || r.Head.Height != logBlocks || r.Unproven > 0 || whole || archive.reads > 20 {
		t.Errorf("after %d reads, whole is %v, with %s", archive.reads, whole, findings(r))
	}
}

func TestWithTheHeaderMissingNoExtentIsClean(t *testing.T) {
	kept, lost := branches()
	before, after := ranges.Range{Low: 1, High: partAt - 2}, ranges.Range{Low: partAt + 2, High: logBlocks}
	for _, held := range [][]ranges.Range{{before, after}, {before}, {after}} {
		archive := copyOf(kept, held...)
		for _, extent := range []Extent{UntilProved, Quick, Whole} {
			if r, _ := run(t, auditOf(kept, receiptOf(lost), archive), extent); r.Decided() {
				t.Errorf("with %v and extent %d: %s", held, extent, findings(r))
			}
		}
	}
}

// The auditor that forgets nothing is the reference.
func TestForgettingBlocksChangesNoFinding(t *testing.T) {
	kept, lost := branches()
	uncertified := copyOf(lost, ranges.Range{Low: partAt - 40, High: partAt + 2})
	uncertified.pieces[len(uncertified.pieces)-1].Certificate = ledger.Certificate{}
	twoInOne := copyOf(kept, all)
	twoInOne.pieces = slices.Concat(twoInOne.pieces, copyOf(lost, ranges.Range{Low: partAt + 300, High: partAt + 310}).pieces)
	whole := copyOf(kept, all)
	for name, c := range map[string]struct {
		copies []*copied
		lie    bool
	}{
		"one log":               {copies: []*copied{copyOf(kept, ranges.Range{Low: 900, High: 2500}), whole, copyOf(kept, ranges.Range{Low: 7, High: 1111})}},
		"a hole":                {copies: []*copied{copyOf(kept, ranges.Range{Low: 1, High: 700}, ranges.Range{Low: 720, High: logBlocks})}},
		"two nodes":             {[]*copied{whole, copyOf(lost, all)}, true},
		"the lost branch first": {[]*copied{copyOf(lost, all), whole}, true},
		"inside one archive":    {[]*copied{twoInOne}, true},
		"a lie and no fork":     {[]*copied{whole, uncertified}, true},
	} {
		reference := auditOf(kept, nil, c.copies...)
		reference.hold = heldBlocks
		want, _ := run(t, reference, Whole)
		a := auditOf(kept, nil, c.copies...)
		got, _ := run(t, a, Whole)
		if findings(got) != findings(want) || c.lie != (len(got.Verdict) > 0) {
			t.Errorf("%s:\n got %s\nwant %s", name, findings(got), findings(want))
		}
		if !c.lie && a.Auditor.Held() > 150 {
			t.Errorf("%s: it holds %d blocks", name, a.Auditor.Held())
		}
	}
}

func TestEveryOffenceIsProvedFromLongBranches(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		copies := []*copied{copyOf(grow(attack.Left, 130), all), copyOf(grow(attack.Right, 150), all)}
		reference := auditOf(attack.Left, nil, copies...)
		reference.hold = heldBlocks
		want, _ := run(t, reference, Whole)
		if got, _ := run(t, auditOf(attack.Left, nil, copies...), Whole); findings(got) != findings(want) || !proved(got) {
			t.Errorf("%s:\n got %s\nwant %s", attack.Name, findings(got), findings(want))
		}
		if got, _ := run(t, auditOf(attack.Left, attack.Receipts[0], copies[1]), Quick); !proved(got) {
			t.Errorf("%s, from one receipt: %s", attack.Name, findings(got))
		}
	}
}

func TestAnHonestReceiptHidesNoForkAmongTheStores(t *testing.T) {
	kept, lost := branches()
	archive := copyOf(kept, all)
	archive.pieces = slices.Concat(copyOf(lost, ranges.Range{Low: partAt + 300, High: partAt + 302}).pieces, archive.pieces)
	if r, whole := run(t, auditOf(kept, receiptOf(kept), archive), UntilProved); !proved(r) || !whole {
		t.Errorf("whole is %v, with %s", whole, findings(r))
	}
}

func TestANodeThatGivesOnlyEverythingIsReadWhole(t *testing.T) {
	kept, lost := branches()
	old := copyOf(kept, all)
	read := old.Read
	old.Live = true
	old.Read = func(part *blockstore.Selection, each func(audit.Record) error) error {
		if part != nil {
			return errors.ErrUnsupported
		}
		return read(nil, each)
	}
	if r, whole := run(t, auditOf(kept, receiptOf(lost), old), UntilProved); !proved(r) || !whole {
		t.Errorf("whole is %v, with %s", whole, findings(r))
	}
	if _, _, err := auditOf(kept, receiptOf(lost), old).Run(Quick); err != nil || old.Err == nil {
		t.Errorf("a quick audit passed over the node: %v", err)
	}
}

// The few certificates that a receipt needs may show only lost state, where the rest show a lie.
func TestOnlyALieEndsAnAuditEarly(t *testing.T) {
	ended := map[bool]int{}
	for _, attack := range ledgertest.Attacks(1) {
		r, whole := run(t, auditOf(attack.Left, attack.Receipts[0], copyOf(grow(attack.Right, 20), all)), UntilProved)
		if !whole && !slices.ContainsFunc(r.Verdict, func(p *ledger.Proof) bool { return p.Offence.Lie() }) {
			t.Errorf("%s: it ended early with %s", attack.Name, findings(r))
		}
		ended[whole]++
	}
	if len(ended) != 2 {
		t.Errorf("want audits that read everything and audits that did not, and got %v", ended)
	}
}

func TestABlockAboveEveryHeightIsNotPassedOver(t *testing.T) {
	l := grow(ledgertest.New(1, 3, 0), 20)
	header := l.Head().Header
	header.Height = all.High + 1
	far := &ledger.Commit{Proposals: []ledger.Proposal{l.Propose(header)}, Certificate: l.Certify(header.Tip(), l.Charter().Acceptors...)}
	for _, extent := range []Extent{UntilProved, Quick, Whole} {
		a := auditOf(l, nil, copyOf(l, all))
		a.Auditor.AddCommit(far)
		if r, _ := run(t, a, extent); r.Decided() {
			t.Errorf("with extent %d: %s", extent, findings(r))
		}
	}
}

func TestARangeThatTheStoresHaveDroppedIsNotClean(t *testing.T) {
	kept, lost := branches()
	folder := copyOf(kept, ranges.Range{Low: partAt + 200, High: logBlocks})
	for _, extent := range []Extent{UntilProved, Whole} {
		a := auditOf(kept, receiptOf(lost), folder)
		a.Heights.High = partAt + 100
		if r, _, err := a.Run(extent); !errors.Is(err, errDropped) {
			t.Errorf("with extent %d: %v, %s", extent, err, findings(r))
		}
	}
	a := auditOf(kept, receiptOf(kept), folder, copyOf(kept, all))
	a.Heights.High = partAt + 100
	if r, _ := run(t, a, Whole); r.Fork != nil || !r.Decided() {
		t.Errorf("with the archive too: %s", findings(r))
	}
}
