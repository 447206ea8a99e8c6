package audit_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func auditor(l *ledgertest.Log, receipts ...*ledger.Receipt) *audit.Auditor {
	a := audit.New(ledger.NewLineage(l.Genesis))
	for _, r := range receipts {
		a.AddReceipt(r)
	}
	return a
}

// culprits returns whom the report names, once its proof file has been checked with genesis alone.
func culprits(t *testing.T, l *ledgertest.Log, r *audit.Report) (named []string) {
	t.Helper()
	if len(r.Verdict) == 0 {
		return nil
	}
	file, err := json.Marshal(r.Verdict)
	var verdict ledger.Verdict
	if err == nil {
		err = json.Unmarshal(file, &verdict)
	}
	if err == nil {
		err = ledger.NewLineage(l.Genesis).CheckVerdict(verdict)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range audit.Findings(verdict) {
		named = append(named, fmt.Sprintf("%s: %s", f.Node, f.Offence))
	}
	return named
}

func wantFork(t *testing.T, attack ledgertest.Attack, r *audit.Report) {
	t.Helper()
	if want := (audit.Fork{Height: 3, Position: 1}); r.Fork == nil || *r.Fork != want {
		t.Errorf("%s: the fork is %+v, want %+v", attack.Name, r.Fork, want)
	}
	if named := culprits(t, attack.Left, r); !slices.Equal(named, attack.Culprits) {
		t.Errorf("%s: named %q, want %q", attack.Name, named, attack.Culprits)
	}
}

func wantNothing(t *testing.T, l *ledgertest.Log, r *audit.Report) {
	t.Helper()
	if named := culprits(t, l, r); r.Fork != nil || named != nil {
		t.Errorf("found the fork %+v and named %q, want neither", r.Fork, named)
	}
}

func attack(name string) ledgertest.Attack {
	attacks := ledgertest.Attacks(1)
	return attacks[slices.IndexFunc(attacks, func(a ledgertest.Attack) bool { return a.Name == name })]
}

func TestTwoReceiptsNameTheCulprit(t *testing.T) {
	for seed := range uint64(5) {
		for _, attack := range ledgertest.Attacks(seed) {
			a := auditor(attack.Left, attack.Receipts[seed%2])
			wantNothing(t, attack.Left, a.Report())
			a.AddReceipt(attack.Receipts[1-seed%2])
			wantFork(t, attack, a.Report())
		}
	}
}

func TestFindingsSayWhoAndWhat(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		for _, f := range audit.Findings(auditor(attack.Left, attack.Receipts[:]...).Report().Verdict) {
			e := attack.Left.Member(f.Key).Enrolment
			if f.Node != e.Name || f.Hospital != e.Hospital || f.Role != e.Role || !strings.HasPrefix(f.Sentence, e.Name+" of "+e.Hospital) {
				t.Errorf("%s: %+v does not describe %+v", attack.Name, f, e)
			}
		}
	}
}

func TestForkIsSeenFromFarApartHeights(t *testing.T) {
	for _, name := range []string{"hidden-vote", "broken-yield", "hidden-round", "double-succession"} {
		attack := attack(name)
		l := attack.Right
		for range 3 {
			l.Append("x", "y")
			l.Open(l.ByYield(l.Seat(4), l.Group(4)))
		}
		l.Append("z")
		wantFork(t, attack, auditor(l, attack.Receipts[0], l.Receipt(l.Head().First)).Report())
	}
}

func TestNeighbouringEmptyBlocksOfDifferentChainsAreAFork(t *testing.T) {
	left := ledgertest.New(1, 3, 0)
	right := left.Fork()
	left.Append()
	right.Checkpoint()
	right.Append()
	a := audit.New(left.Lineage) // which supplies the charter
	a.AddCommit(left.Commit(2, 2))
	a.AddCommit(right.Commit(3, 3))
	r := a.Report()
	if named := culprits(t, left, r); r.Fork == nil || r.Fork.Height != 2 || !slices.Equal(named, []string{"n1: double proposal"}) {
		t.Errorf("found the fork %+v and named %q", r.Fork, named)
	}
}

func TestSupersededTailIsNoFork(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	tail := l.Fork()
	lost := tail.Append("never certified")
	c := l.ByPromises(l.Seat(1), l.Group(0, 1, 2))
	l.Answer(&c.Promises[0], 0, l.Seat(1), l.Seat(2))
	l.Open(c)
	l.Append("certified")

	a := auditor(l, l.Receipt(0))
	a.AddCommit(&ledger.Commit{Proposals: []ledger.Proposal{lost.Proposal}, Certificate: l.Certify(lost.Tip(), l.Seat(0))})
	r := a.Report()
	if wantNothing(t, l, r); r.Committed != 2 || r.Unproven != 1 || r.Head != l.Head().Header {
		t.Errorf("the report counts %d committed and %d unproven blocks up to height %d", r.Committed, r.Unproven, r.Head.Height)
	}
}

func TestLieThatCausedNoForkIsStillProved(t *testing.T) {
	attack := attack("double-proposal")
	a := auditor(attack.Left, attack.Receipts[0])
	a.AddProposal(&attack.Receipts[1].Commit.Proposals[0])
	if r := a.Report(); r.Fork != nil || !slices.Equal(culprits(t, attack.Left, r), attack.Culprits) {
		t.Errorf("found the fork %+v and named %q", r.Fork, culprits(t, attack.Left, r))
	}
}

func TestOldDiskWithinTheMarginIsNotNamed(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	old := l.Head()
	l.Append("a")
	c := l.ByPromises(l.Seat(2), l.Group(0, 1, 2))
	l.Answer(&c.Promises[0], 3, l.Seat(0), l.Seat(1), l.Seat(2))
	c.Promises[0].Statements[0] = l.Sign(l.Seat(0), ledger.Statement{Kind: ledger.KindPromise, Recalled: true, Round: c.Round, Tip: old.Tip()})
	voted := l.Certify(c.Base.Tip(), l.Seat(0), l.Seat(1))
	l.Open(c)

	a := auditor(l, l.Receipt(0))
	a.AddCertificate(&voted)
	wantNothing(t, l, a.Report())
}

func TestOldDisksAreNotNamedUntilTheLogForks(t *testing.T) {
	attack := attack("lost-votes")
	a := auditor(attack.Left, attack.Receipts[0])
	a.AddCharter(attack.Right.Charter())
	wantNothing(t, attack.Left, a.Report())
}

// Node n1 was restored from a backup, and n2 only pretended to be. The evidence is the same, byte for byte, if they swap parts.
func TestLimitAForkNamesARestoredNodeBesideTheLiar(t *testing.T) {
	attack := attack("lost-votes")
	var broken error
	if named := culprits(t, attack.Left, auditor(attack.Left, attack.Receipts[:]...).Report()); slices.Contains(named, "n1: lost state") {
		broken = fmt.Errorf("the restored node is named: %q", named)
	}
	knownbug.ExpectLimit(t, broken, "the restored node is named")
}

func TestVouchedDiskIsPutOnItsNodeAndTheOperator(t *testing.T) {
	attack := attack("lost-votes")
	l, c := attack.Right, *attack.Right.Charter()
	c.Vouches = []ledger.Vouch{l.Vouch(l.Seat(0), c.Round)}
	a := auditor(l, attack.Receipts[0])
	a.AddCharter(&c)
	wantNothing(t, l, a.Report()) // until that round commits, the log has not forked

	first := l.Propose(ledger.Header{Round: c.Round, Charter: c.Hash(), Height: c.Base.Height + 1, Parent: c.Base.Hash(), First: c.Base.End()})
	a.AddCommit(&ledger.Commit{Proposals: []ledger.Proposal{first}, Certificate: l.Certify(first.Tip(), c.Acceptors...)})
	if named := culprits(t, l, a.Report()); !slices.Equal(named, []string{"n1: wrong vouch", "operator: wrong vouch"}) {
		t.Errorf("named %q", named)
	}
}

func TestCertificateCommitsNoParentThatAReaderWouldRefuse(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	parent, child := l.Append("a").Proposal, l.Append("b").Header
	child.First++
	a := audit.New(l.Lineage)
	a.AddCommit(&ledger.Commit{Proposals: []ledger.Proposal{parent, l.Propose(child)}, Certificate: l.Certify(child.Tip(), l.Seat(0), l.Seat(1))})
	if r := a.Report(); r.Committed != 1 {
		t.Errorf("%d blocks are committed, want only the certified one", r.Committed)
	}
}

// recovered goes on from l's last block, with new seats.
func recovered(l *ledgertest.Log, proof *ledger.Proof) *ledgertest.Log {
	l = l.Fork()
	seat := ledger.Seat{Node: l.Seat(2).Node, Incarnation: 2}
	l.Open(l.ByRecovery(proof, seat, ledger.Group{seat}, ledger.Group{seat}))
	l.Append("after")
	return l
}

func TestRecoveryExplainsAFork(t *testing.T) {
	for _, attack := range ledgertest.Attacks(1) {
		proof := auditor(attack.Left, attack.Receipts[:]...).Report().Verdict[0]
		for i, kept := range []*ledgertest.Log{attack.Left, attack.Right} {
			l := recovered(kept, proof)
			a := auditor(l, l.Receipt(1))
			if wantNothing(t, l, a.Report()); len(a.Report().Recoveries) != 1 {
				t.Errorf("%s: the recovery is not reported", attack.Name)
			}
			a.AddReceipt(attack.Receipts[1-i])
			r := a.Report()
			named := culprits(t, l, r)
			innocent := func(n string) bool { return !slices.Contains(attack.Culprits, n) }
			if r.Fork == nil || !r.Fork.Recovered || len(named) == 0 || slices.ContainsFunc(named, innocent) {
				t.Errorf("%s: found the fork %+v and named %q", attack.Name, r.Fork, named)
			}
		}
	}
}

func TestRecoveryExplainsNoLaterFork(t *testing.T) {
	attack := attack("hidden-vote")
	proof := auditor(attack.Left, attack.Receipts[:]...).Report().Verdict[0]
	first := recovered(attack.Left, proof)

	// The same recovery again, with a matchmaker that hides its first use.
	second := attack.Left.Fork()
	c := *first.Charter()
	c.Round.Number++
	c.Matches = second.Quorum(c.Matches.Of, ledger.Statement{Kind: ledger.KindMatch, Round: c.Round, Group: c.Acceptors.Hash()})
	second.Open(&c)
	second.Append("instead")

	r := auditor(first, attack.Receipts[1], first.Receipt(2), second.Receipt(2)).Report()
	if named := culprits(t, first, r); r.Fork == nil || r.Fork.Recovered || r.Fork.Position != 2 || !slices.Contains(named, "n3: hidden round") {
		t.Errorf("found the fork %+v and named %q", r.Fork, named)
	}
}
