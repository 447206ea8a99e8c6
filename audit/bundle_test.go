package audit_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/iotest"

	"example.com/kestrel/audit"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

func sampleRecords() []audit.Record {
	l := honestLog()
	gappy := l.Commit(1, 7)
	gappy.Proposals = slices.Delete(gappy.Proposals, 1, 3)
	return []audit.Record{{Charter: l.Charters[0]}, {Commit: l.Commit(1, 7)}, {Statement: &l.Charters[1].Yields[0]}, {Commit: gappy}}
}

func bundleOf(records ...audit.Record) (bundle []byte) {
	for _, r := range records {
		bundle = audit.AppendRecord(bundle, r)
	}
	return bundle
}

func read(t testing.TB, r io.Reader) (records []audit.Record, skipped int64) {
	t.Helper()
	skipped, err := audit.ReadBundle(r, func(r audit.Record) { records = append(records, r) })
	if err != nil {
		t.Fatal(err)
	}
	return records, skipped
}

func TestBundleReadsBackInAnySizeOfPiece(t *testing.T) {
	want := sampleRecords()
	for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		if got, skipped := read(t, wrap(bytes.NewReader(bundleOf(want...)))); !reflect.DeepEqual(got, want) || skipped != 0 {
			t.Errorf("read %d records and skipped %d bytes, want the %d written", len(got), skipped, len(want))
		}
	}
}

func TestBundleSurvivesATornTailAndAppendsAfterIt(t *testing.T) {
	records := sampleRecords()
	first, torn, later := bundleOf(records[0]), bundleOf(records[1]), bundleOf(records[2])
	for cut := range len(torn) {
		got, skipped := read(t, bytes.NewReader(slices.Concat(first, torn[:cut], later, torn[:cut])))
		if !reflect.DeepEqual(got, []audit.Record{records[0], records[2]}) || skipped != int64(2*cut) {
			t.Fatalf("cut at %d: read %d records and skipped %d bytes", cut, len(got), skipped)
		}
	}
}

func TestRotCostsOneRecord(t *testing.T) {
	records := sampleRecords()
	rotten, rest := bundleOf(records[2]), bundleOf(records[0])
	for bit := range 8 * len(rotten) {
		bundle := slices.Concat(rotten, rest)
		bundle[bit/8] ^= 1 << (bit % 8)
		if got, skipped := read(t, bytes.NewReader(bundle)); !reflect.DeepEqual(got, records[:1]) || skipped != int64(len(rotten)) {
			t.Fatalf("bit %d: read %d records and skipped %d bytes", bit, len(got), skipped)
		}
	}
}

func TestBundleReportsAFailedRead(t *testing.T) {
	if _, err := audit.ReadBundle(iotest.ErrReader(io.ErrClosedPipe), func(audit.Record) {}); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("got %v", err)
	}
}

// longBundle holds a chain in which only the last certificate is really signed, since
// signing all would take far longer than the audit. The rest carry signatures
// that the auditor has no cause to check.
func longBundle(l *ledgertest.Log, blocks, perRecord int) []byte {
	bundle, head := bundleOf(audit.Record{Charter: l.Charters[0]}), l.Head()
	bundle = slices.Grow(bundle, 145*blocks+1200*blocks/perRecord)
	commit := l.Commit(1, 1)
	for range blocks - 1 {
		if len(commit.Proposals) == perRecord {
			commit.Certificate.Tip = head.Tip()
			bundle, commit.Proposals = audit.AppendRecord(bundle, audit.Record{Commit: commit}), commit.Proposals[:0]
		}
		head.Height, head.Parent, head.First, head.Count = head.Height+1, head.Hash(), head.End(), 240
		commit.Proposals = append(commit.Proposals, head)
	}
	commit.Certificate = l.Certify(head.Tip(), l.Charter().Acceptors...)
	return audit.AppendRecord(bundle, audit.Record{Commit: commit})
}

func auditBundle(t testing.TB, l *ledgertest.Log, bundle []byte) *audit.Report {
	a := auditor(l)
	if _, err := audit.ReadBundle(bytes.NewReader(bundle), a.AddRecord); err != nil {
		t.Fatal(err)
	}
	return a.Report()
}

func TestLongCommitIsSplitAndStaysSmall(t *testing.T) {
	const blocks = 10_000
	l := ledgertest.New(1, 3, 0)
	bundle := longBundle(l, blocks, blocks)
	if records, _ := read(t, bytes.NewReader(bundle)); len(records) != 4 || len(bundle) > 210*blocks {
		t.Errorf("%d records of %d bytes in all", len(records), len(bundle))
	}
	if r := auditBundle(t, l, bundle); r.Committed != blocks {
		t.Errorf("%d blocks are committed", r.Committed)
	}
}

func BenchmarkMillionBlocks(b *testing.B) {
	for name, perRecord := range map[string]int{"certificate-each-block": 1, "certificate-each-1000": 1000} {
		b.Run(name, func(b *testing.B) {
			l := ledgertest.New(1, 7, 0)
			bundle := longBundle(l, 1_000_000, perRecord)
			for b.Loop() {
				if r := auditBundle(b, l, bundle); r.Committed != 1_000_000 || r.Fork != nil {
					b.Fatalf("%+v", r)
				}
			}
		})
	}
}

func FuzzBundle(f *testing.F) {
	f.Add(bundleOf(sampleRecords()...))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		if _, skipped := read(t, bytes.NewReader(bundle)); skipped > int64(len(bundle)) {
			t.Errorf("skipped %d of %d bytes", skipped, len(bundle))
		}
	})
}

// FuzzRecord passes the checksum by, and shows that no record frames anyone in an honest log.
func FuzzRecord(f *testing.F) {
	l := honestLog()
	receipt := l.Receipt(0)
	for _, r := range pieces(receipt) {
		f.Add(ledger.Marshal(&r))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var r audit.Record
		if ledger.Unmarshal(body, &r) != nil {
			return
		}
		a := auditor(l)
		a.AddRecord(r)
		a.AddReceipt(receipt)
		wantNothing(t, l, a.Report())
	})
}

// A leader could pad its charter beyond what a bundle holds, and so keep the proof against it out of every reader's evidence.
func TestEveryValidCharterFitsInABundle(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	padded := l.ByYield(l.Seat(0), l.Group(0, 1, 2))
	padded.Yields = slices.Repeat(padded.Yields, 16<<20/ledger.Size(&padded.Yields[0]))
	if l.Lineage.Add(padded) != nil {
		return
	}
	if skipped, err := audit.ReadBundle(bytes.NewReader(audit.AppendRecord(nil, audit.Record{Charter: padded})), func(audit.Record) {}); err != nil || skipped > 0 {
		t.Errorf("a valid charter was left out of the evidence: %d bytes skipped, %v", skipped, err)
	}
}

// Any client may show a node an exhibit, and anyone can make a valid charter from another.
func TestAnExhibitAddsOnlyTheChartersOfItsCommits(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	variant := *l.Charter()
	variant.Yields = slices.Repeat(variant.Yields, 2)
	exhibit := audit.AppendRecord(audit.Exhibit(l.Lineage, l.Commit(2, 2)), audit.Record{Charter: &variant})
	lineage := ledger.NewLineage(l.Genesis)
	if commits, err := audit.ReadExhibit(lineage, exhibit); err != nil || len(commits) != 1 {
		t.Fatalf("%d commits, %v", len(commits), err)
	}
	if lineage.Charter(variant.Hash()) != nil {
		t.Error("the variant was kept")
	}
}

// Each eight bytes of junk claim a record of 8 MiB, so to try them all would be to checksum 8 TB.
func TestJunkIsGivenUpOn(t *testing.T) {
	junk := bytes.Repeat([]byte(audit.BundleMarker+"\x00\x80\x00\x00"), 2<<20)
	if _, err := audit.ReadBundle(bytes.NewReader(junk), func(audit.Record) {}); err == nil {
		t.Error("it was read as a bundle")
	}
	l := ledgertest.New(1, 3, 0)
	if _, err := audit.ReadExhibit(l.Lineage, append([]byte{0}, audit.Exhibit(l.Lineage, l.Commit(1, 1))...)); err == nil {
		t.Error("an exhibit with a stray byte was taken")
	}
}

// Whoever once led can sign endless variants of its charter, and a header that names each.
func TestAnExhibitLeavesNoCharterThatNoCertifiedBlockRestsOn(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("5 mg")
	variant := *l.Charter()
	variant.Matches = l.Quorum(variant.Matches.Of, variant.Matches.Statements[0], l.Seat(0), l.Seat(1), l.Seat(2))
	header := l.Head().Header
	header.Charter = variant.Hash()
	uncertified := &ledger.Commit{Proposals: []ledger.Proposal{l.Propose(header)}}
	exhibit := audit.AppendRecord(audit.AppendRecord(nil, audit.Record{Charter: &variant}), audit.Record{Commit: uncertified})
	if err := ledger.NewLineage(l.Genesis).Add(&variant); err != nil || variant.Hash() == l.Charter().Hash() {
		t.Fatalf("it is no valid variant: %v", err)
	}
	if _, err := audit.ReadExhibit(l.Lineage, exhibit); err == nil || l.Lineage.Charter(variant.Hash()) != nil {
		t.Errorf("the variant is kept, or the exhibit taken: %v", err)
	}

	// Here only another charter names the variant, and the exhibit is sound.
	child := l.ByYield(l.Seat(0), l.Group(0, 1, 2))
	child.Base = uncertified.Proposals[0]
	l.Open(l.ByYield(l.Seat(0), l.Group(0, 1, 2)))
	exhibit = audit.AppendRecord(audit.AppendRecord(nil, audit.Record{Charter: &variant}), audit.Record{Charter: child})
	if _, err := audit.ReadExhibit(l.Lineage, exhibit); err != nil || l.Lineage.Charter(variant.Hash()) != nil {
		t.Errorf("the variant is kept, or the exhibit refused: %v", err)
	}
}
