package audit_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// pieces cuts receipts into the smallest records.
func pieces(receipts ...*ledger.Receipt) (records []audit.Record) {
	for _, r := range receipts {
		for _, c := range r.Lineage {
			records = append(records, audit.Record{Charter: c})
			for _, q := range c.Quorums() {
				for i := range q.Statements {
					records = append(records, audit.Record{Statement: &q.Statements[i]})
				}
			}
		}
		for _, p := range r.Commit.Proposals {
			records = append(records, audit.Record{Commit: &ledger.Commit{Proposals: []ledger.Proposal{p}}})
		}
		records = append(records, audit.Record{Commit: &ledger.Commit{Certificate: r.Commit.Certificate}})
	}
	return records
}

// forgeries returns copies of the records with a bit flipped, or with a stretch
// of another record spliced in.
func forgeries(rng *rand.Rand, records []audit.Record, n int) (forged []audit.Record) {
	for len(forged) < n {
		data := ledger.Marshal(&records[rng.IntN(len(records))])
		at := rng.IntN(len(data))
		if other := ledger.Marshal(&records[rng.IntN(len(records))]); rng.IntN(2) == 0 && at < len(other) {
			copy(data[at:], other[at:at+rng.IntN(len(other)-at)])
		} else {
			data[at] ^= 1 << rng.IntN(8)
		}
		var r audit.Record
		if ledger.Unmarshal(data, &r) == nil {
			forged = append(forged, r)
		}
	}
	return forged
}

func shuffled(rng *rand.Rand, l *ledgertest.Log, records []audit.Record) *audit.Report {
	rng.Shuffle(len(records), func(i, j int) { records[i], records[j] = records[j], records[i] })
	a := auditor(l)
	for i, r := range records {
		if a.AddRecord(r); i == len(records)/2 {
			a.Report() // which must leave nothing behind that spoils the last
		}
	}
	return a.Report()
}

func TestForgeriesNeitherHideAForkNorAddCulprits(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, attack := range ledgertest.Attacks(1) {
		for range 3 {
			records := pieces(attack.Receipts[:]...)
			wantFork(t, attack, shuffled(rng, attack.Left, append(records, forgeries(rng, records, 150)...)))
		}
	}
}

func honestLog() *ledgertest.Log {
	// The fuzzer's cache outlives a version, whose blocks would be rivals if the same keys had signed them.
	l := ledgertest.New(uint64(ledger.LatestProtocol), 3, 2)
	l.Append("a", "b")
	l.Open(l.ByYield(l.Seat(1), l.Group(1, 2, 3)))
	l.Append("c")
	l.Open(l.ByPromises(l.Seat(2), l.Group(2, 3, 4)))
	l.Open(l.ByStops(l.Seat(2), l.Group(2, 3, 4), l.Group(0, 1, 4)))
	l.Append("d")
	return l
}

func TestForgeriesAndOmissionsInventNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	l := honestLog()
	all := pieces(l.Receipt(0))
	for height := range l.Head().Height {
		all = append(all, audit.Record{Commit: l.Commit(height+1, height+1)})
	}
	for range 10 {
		kept := slices.DeleteFunc(slices.Clone(all), func(audit.Record) bool { return rng.IntN(8) == 0 })
		wantNothing(t, l, shuffled(rng, l, append(kept, forgeries(rng, all, 200)...)))
	}
}

func TestAnotherLogOfTheSameNodesConvictsNoOne(t *testing.T) {
	l, other := honestLog(), ledgertest.New(uint64(ledger.LatestProtocol), 3, 1)
	other.Append("x")
	if l.Seat(0) != other.Seat(0) || l.ID == other.ID {
		t.Fatal("the logs should share their nodes and nothing else")
	}
	r := auditor(l, l.Receipt(0), other.Receipt(0)).Report()
	if wantNothing(t, l, r); r.Rejected == 0 {
		t.Error("the foreign evidence is not counted")
	}
}

func TestUnsignedFieldsConvictNoOne(t *testing.T) {
	l := honestLog()
	a := auditor(l, l.Receipt(0))
	stop := l.Charter().Stops[0].Statements[0]
	stop.Round.Number, stop.Tip = 99, l.Block(1).Tip()
	promise := l.Charter().Promises[0].Statements[0]
	promise.Group, promise.Listed = ledger.Hash{1}, []ledger.Booking{{}}
	stolen := l.Block(2).Statement()
	stolen.By = l.Seat(1)
	for _, s := range []ledger.Statement{stop, promise, stolen, {Kind: ledger.KindProposal}, {Kind: 99}} {
		a.AddStatement(&s)
	}
	wantNothing(t, l, a.Report())
}

func TestSwappedNameIsIgnored(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	liar := l.Enrol(ledger.RoleNode, "newcomer")
	swapped := liar.Enrolment
	swapped.Name = "n1"
	a := auditor(l)
	a.AddEnrolment(swapped)
	for i := range byte(2) {
		vote := l.Sign(liar.Seat, ledger.Statement{Kind: ledger.KindVote, Tip: ledger.Tip{Hash: ledger.Hash{i}}})
		a.AddStatement(&vote)
	}
	wantNothing(t, l, a.Report())
	a.AddEnrolment(liar.Enrolment)
	if named := culprits(t, l, a.Report()); !slices.Equal(named, []string{"newcomer: double vote"}) {
		t.Errorf("named %q", named)
	}
}

// Forged headers whose positions wrap around could make two that overlap look like parts of one chain.
func TestForgedBridgeHidesNoDoubleProposal(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	low := l.Append("a", "b").Proposal
	up := ledger.Proposal{Header: low.Header}
	up.Height, up.First, up.Count = 4, 2, math.MaxUint64-1
	down := up
	down.Height, down.Parent, down.First, down.Count = 5, up.Hash(), up.End(), 0
	high := low.Header
	high.Height, high.First = 7, 1

	a := auditor(l)
	a.AddCommit(&ledger.Commit{Proposals: []ledger.Proposal{low, up, down, l.Propose(high)}})
	if named := culprits(t, l, a.Report()); !slices.Equal(named, []string{"n1: double proposal"}) {
		t.Errorf("named %q", named)
	}
}
