package state_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// A table is a state under a log of one run to a block.
type table struct {
	*state.State
	next ledger.Header
}

func newTable() *table {
	return &table{state.New(ledger.NewLineage(ledgertest.NewConsortium(1, 1, 0).Genesis)), ledger.Header{Height: 1}}
}

func (t *table) Lookup(w state.Writer) (state.Session, error) { return t.Sessions.Lookup(w) }

// list lists a pack of one run, which has the given keys or none, and returns its skips.
func (t *table) list(w state.Writer, first, count uint64, keys ...pack.Key) ledger.Skips {
	b := &state.Block{Block: &ledger.Block{Proposal: ledger.Proposal{Header: t.next}}}
	h := ledger.PackHeader{Signer: ledger.Enrolment{Hospital: w.Origin}, Last: t.next.Height, Count: count}
	h.Number = t.Packers.Listed(&h) + 1
	summary := &pack.Summary{Systems: []string{w.System}, Runs: []pack.Run{{Writer: w.ID, First: first, Count: count}}, Keys: keys}
	if keys == nil {
		summary.Keys = make([]pack.Key, count)
	}
	if err := t.List(b, &ledger.Pack{PackHeader: h}, summary); err != nil {
		panic(err)
	}
	t.next.Height, t.next.First = t.next.Height+1, b.End()
	return b.Packs[0].Skips
}

// write lists the writer's next entries.
func (t *table) write(w state.Writer, count uint64) error {
	session, err := t.Lookup(w)
	if skips := t.list(w, max(session.Next, 1), count); (skips != nil) != (err != nil) {
		return fmt.Errorf("skipped %v", skips)
	}
	return err
}

func writer(origin, id string) state.Writer {
	return state.WriterOf(&ledger.Entry{Origin: origin, System: "ward", Writer: id})
}

func (t *table) dated() state.Writer { return writer("north", fmt.Sprintf("w@%d", t.next.First)) }

func throughSnapshot(t *testing.T, s *state.State) *state.State {
	var sent state.Snapshot
	check(t, ledger.Unmarshal(ledger.Marshal(s.Snapshot(0)), &sent))
	restored, err := sent.Restore(&state.Block{Block: new(ledger.Block), Controls: state.Controls{Checkpoint: new(s.Snapshot(0).Hash())}}, nil)
	check(t, err)
	return restored
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyTheNextSequenceNumbersAreTaken(t *testing.T) {
	table, w := newTable(), writer("north", "a")
	check(t, table.write(w, 3))
	before, kiosk := ledger.Marshal(table.Sessions), w
	kiosk.System = "kiosk"
	for name, c := range map[string]struct {
		writer state.Writer
		first  uint64
		want   ledger.Skip
	}{
		"resend":              {w, 2, ledger.Skip{Count: 2, Reason: ledger.Resent, Detail: 1}},
		"gap":                 {w, 5, ledger.Skip{Count: 2, Reason: ledger.OutOfTurn, Detail: 4}},
		"another hospital":    {writer("south", "a"), 4, ledger.Skip{Count: 2, Reason: ledger.OutOfTurn, Detail: 1}},
		"another system":      {kiosk, 4, ledger.Skip{Count: 2, Reason: ledger.OutOfTurn, Detail: 1}},
		"dated in the future": {writer("south", "a@4"), 1, ledger.Skip{Count: 2, Reason: ledger.Postdated}},
	} {
		if got := table.list(c.writer, c.first, 2); !slices.Equal(got, ledger.Skips{c.want}) || !bytes.Equal(before, ledger.Marshal(table.Sessions)) {
			t.Errorf("%s: skipped %v, or the table changed", name, got)
		}
	}
	skips := table.list(w, 3, 3)
	want := ledger.Skips{{Count: 1, Reason: ledger.Resent, Detail: 1}, {Index: 1, Count: 2, Reason: ledger.OutOfTurn, Detail: 4}}
	if !slices.Equal(skips, want) || !bytes.Equal(before, ledger.Marshal(table.Sessions)) {
		t.Errorf("a run that begins with a used number: skipped %v, or the table changed", skips)
	}
	skips = table.list(w, 4, 2)
	if got, _ := table.Lookup(w); got != (state.Session{Next: 6, Last: 8}) || len(skips) != 0 {
		t.Errorf("the session is %+v after skipping %v", got, skips)
	}
}

func TestExpiredWriterIsNeverTakenForANewOne(t *testing.T) {
	slowtest.Mark(t)
	table, rng := newTable(), rand.New(rand.NewPCG(1, 1))
	busy := table.dated()
	writers, next := []state.Writer{busy}, map[state.Writer]uint64{busy: 1}
	write := func(w state.Writer) error {
		err := table.write(w, 2)
		if err == nil {
			next[w] = max(next[w], 1) + 2
		}
		return err
	}
	for i := range 3 * state.MaxSessions {
		if i%100 == 0 {
			check(t, write(busy))
		}
		w := table.dated()
		writers = append(writers, w)
		check(t, write(w)) // a writer dated now is never refused
		if err := write(writers[rng.IntN(len(writers))]); !errors.Is(err, state.ErrExpired) {
			check(t, err)
		}
	}
	kept := 0
	for _, w := range writers {
		if session, err := table.Lookup(w); err == nil && session.Next == next[w] {
			kept++
		} else if !errors.Is(err, state.ErrExpired) {
			t.Fatalf("%v is at %d, and the table says %+v, %v", w, next[w], session, err)
		}
	}
	if kept > state.MaxSessions || kept < state.MaxSessions*7/8 {
		t.Errorf("the table keeps %d writers", kept)
	}
}

func TestExpiryStaysWithinOneOriginAndKindOfID(t *testing.T) {
	table := newTable()
	undated := func(origin string, i int) state.Writer { return writer(origin, fmt.Sprint(i)) }
	dated, neighbour := table.dated(), undated("south", 0)
	check(t, errors.Join(table.write(dated, 1), table.write(neighbour, 1)))
	for i := range state.MaxSessions { // with the dated one, that is one too many
		check(t, table.write(undated("north", i), 1))
	}
	// With no date, a new writer cannot be told from a forgotten one.
	for _, w := range []state.Writer{undated("north", 0), undated("north", -1)} {
		if _, err := table.Lookup(w); !errors.Is(err, state.ErrExpired) {
			t.Errorf("%v: got %v", w, err)
		}
	}
	for _, w := range []state.Writer{dated, neighbour, undated("south", 1), undated("north", state.MaxSessions-1), table.dated()} {
		check(t, table.write(w, 1))
	}
}

// A node that starts from a snapshot must expire the same writers as one that replayed the log.
func TestCopiesOfTheTableStayEqualThroughExpiry(t *testing.T) {
	original := newTable()
	fill := func(table *table, n int) {
		for range n {
			check(t, table.write(table.dated(), 1))
			table.next.Height -= ledger.Height(min(table.next.First%7, 1)) // several to a block, so that ages tie
		}
	}
	fill(original, state.MaxSessions+10)
	encoded := ledger.Marshal(original.Sessions)
	cloned, restored := &table{original.Clone(), original.next}, &table{throughSnapshot(t, original.State), original.next}
	fill(cloned, state.MaxSessions/4)
	if !bytes.Equal(ledger.Marshal(original.Sessions), encoded) {
		t.Fatal("changing the clone changed the original")
	}
	for _, other := range []*table{original, restored} {
		if fill(other, state.MaxSessions/4); !bytes.Equal(ledger.Marshal(other.Sessions), ledger.Marshal(cloned.Sessions)) {
			t.Error("the tables differ")
		}
	}
}

// A corrupt node can sign for any number of systems of its own hospital.
func TestOneHospitalsShareOfTheTableIsBounded(t *testing.T) {
	slowtest.Mark(t)
	table, neighbour := newTable(), writer("south", "a")
	check(t, table.write(neighbour, 1))
	for i := range 5 * state.MaxSessions {
		w := table.dated()
		w.System = fmt.Sprint(i % 2000)
		check(t, table.write(w, 1))
		if session, err := table.Lookup(w); err != nil || session.Next != 2 {
			t.Fatalf("writer %d: %+v, %v", i, session, err)
		}
	}
	if size := ledger.Size(table.Snapshot(0)); size > 16<<20 {
		t.Errorf("the snapshot has %d bytes", size)
	}
	check(t, table.write(neighbour, 1))
}

// The idle writers are of a smaller cohort, which an equal share alone would spare.
func TestAHospitalsLatestWritersNeverExpire(t *testing.T) {
	table := newTable()
	for range state.MaxSessions / 2 {
		idle := table.dated()
		idle.System = "retired"
		check(t, table.write(idle, 1))
	}
	var busy []state.Writer
	for range state.SureSessions {
		busy = append(busy, table.dated())
		check(t, table.write(busy[len(busy)-1], 1))
	}
	for i, w := range busy {
		if session, err := table.Lookup(w); err != nil || session.Next != 2 {
			t.Fatalf("writer %d: %+v, %v", i, session, err)
		}
	}
}

func TestAFloodLeavesTheHospitalsOtherSystemsAShare(t *testing.T) {
	table := newTable()
	var idle []state.Writer
	for range state.MaxSessions*7/8 - state.SureSessions {
		w := table.dated()
		w.System = "pharmacy"
		idle = append(idle, w)
		check(t, table.write(w, 1))
	}
	for range state.MaxSessions {
		check(t, table.write(table.dated(), 1))
	}
	for i, w := range idle {
		if session, err := table.Lookup(w); err != nil || session.Next != 2 {
			t.Fatalf("writer %d: %+v, %v", i, session, err)
		}
	}
}

// One hospital does its worst, with the longest names and with rows in every level. Then the parts are added up.
func TestTheStateKeepsWithinItsBound(t *testing.T) {
	table := newTable()
	var writers []state.Writer
	mostChunks, mostHeadBytes := 0, 0
	for i := range state.MaxSessions + state.MaxSessions/4 {
		if i < state.MaxSessions {
			writers = append(writers, table.dated())
			writers[i].System = fmt.Sprintf("%0255d", i%2000)
		}
		check(t, table.write(writers[i%state.MaxSessions], 1))
		if i >= state.MaxSessions && i%100 == 0 {
			snapshot := table.Snapshot(0)
			mostChunks = max(mostChunks, len(snapshot.Chunks)-int(snapshot.Head))
			mostHeadBytes = max(mostHeadBytes, ledger.Size(table.Sessions))
		}
	}
	mostChunks++                          // a crowded table gives a hospital one more level
	mostHeadBytes += state.MaxRecentBytes // with one run to a block, few rows were recent
	// The rest is 37 pages of keys, the links, the index's sums and 100 years of its roots, and what only the root can add to. It has room for 20,000 members
	// that sign packs, each with the longest names and every run, and for ten million that have retired.
	const rest = 37 + state.MaxLinkPages + 70 + 20_000*(8<<10)/state.ChunkBytes + 10_000_000*16/state.ChunkBytes
	if all := state.MaxHospitals*mostChunks + state.MaxHospitals*mostHeadBytes/state.ChunkBytes + rest; all > state.MaxChunks {
		t.Errorf("the state can have %d chunks, with %d and %d bytes of the head for each hospital", all, mostChunks, mostHeadBytes)
	}
}

func TestOnlySoManyHospitalsCanWrite(t *testing.T) {
	for protocol, most := range map[ledger.Protocol]int{ledger.FirstProtocol: 256, ledger.Protocol7: 1024, ledger.Protocol8: 1024, ledger.Protocol9: 4096} {
		table := newTable()
		table.Membership = table.Membership.BeginningAt(protocol)
		for i := range most {
			check(t, table.write(writer(fmt.Sprint(i), "a"), 1))
		}
		check(t, table.write(writer("0", "b"), 1))
		h := ledger.PackHeader{Signer: ledger.Enrolment{Hospital: "another", Key: ledger.Key{1}}, Number: 1, Last: table.next.Height}
		if err := table.CanList(&h, table.next.Height); !errors.Is(err, state.ErrPackExpired) {
			t.Errorf("one more hospital gets %v", err)
		}
	}
}

// Each hospital has too few writers for a level of its own.
func TestTheIdleWritersOfManySmallHospitalsLeaveTheHead(t *testing.T) {
	const writers = 100
	for protocol, hospitals := range map[ledger.Protocol]int{ledger.Protocol8: 1000, ledger.Protocol9: 1500} {
		table := newTable()
		table.Membership = table.Membership.BeginningAt(protocol)
		for i := range hospitals * writers {
			table.list(writer(fmt.Sprint(i%hospitals), fmt.Sprint(i)), 1, 1)
		}
		for range 1024 {
			check(t, table.write(writer("0", "0"), 1))
		}
		head, settled := ledger.Size(table.Sessions), len(table.Snapshot(0).Chunks) > hospitals/2
		if t.Logf("version %d: %d bytes", protocol, head); settled != (protocol == ledger.Protocol9) || settled && head > 1500*64*50/2 {
			t.Errorf("at version %d the head has %d bytes, and that most hospitals have settled rows is %v", protocol, head, settled)
		}
		restored := throughSnapshot(t, table.State)
		for i := 1; i < hospitals*writers; i += 7 {
			if session, err := restored.Sessions.Lookup(writer(fmt.Sprint(i%hospitals), fmt.Sprint(i))); err != nil || session.Next != 2 {
				t.Fatalf("writer %d has %v, %v", i, session, err)
			}
		}
	}
}

func TestSystemsThatShareACohortKeepTheirOwnSessions(t *testing.T) {
	table, w := newTable(), writer("north", "a")
	for i := range 3000 {
		w.System = fmt.Sprint(i)
		if skips := table.list(w, 1, 1); skips != nil {
			t.Fatalf("system %d: %v", i, skips)
		}
	}
}

// aged has a million writers in sixty hospitals, and a full window of keys.
func aged() *table {
	table := newTable()
	for i := range 1_000_000 {
		table.list(writer(fmt.Sprint(i%60), fmt.Sprint(i, "@0")), 1, 1, keyed("p"))
	}
	return table
}

func TestACheckpointOfAMillionWritersEncodesFewOfThem(t *testing.T) {
	if head := ledger.Size(aged().State); head > 5<<20 {
		t.Errorf("it encodes and hashes %d bytes", head)
	}
}

func BenchmarkAgedState(b *testing.B) {
	table := aged()
	b.Run("checkpoint", func(b *testing.B) {
		for b.Loop() {
			table.Snapshot(0).Hash()
		}
	})
	b.Run("clone", func(b *testing.B) {
		for b.Loop() {
			table.Clone()
		}
	})
}

func TestACheckpointEncodesFewRowsHoweverManyHospitalsHaveJustBeenBusy(t *testing.T) {
	const hospitals, writersEach = 60, 4096
	table := newTable()
	for hospital := range hospitals {
		summary := &pack.Summary{Systems: []string{"ward"}, Keys: make([]pack.Key, writersEach)}
		for i := range writersEach {
			summary.Runs = append(summary.Runs, pack.Run{Writer: pack.HashWriter(fmt.Sprint(i, "@0")), First: 1, Count: 1})
		}
		b := &state.Block{Block: &ledger.Block{Proposal: ledger.Proposal{Header: table.next}}}
		h := ledger.PackHeader{Signer: ledger.Enrolment{Hospital: fmt.Sprint(hospital)}, Number: uint64(hospital + 1), Last: b.Height, Count: writersEach}
		check(t, table.List(b, &ledger.Pack{PackHeader: h}, summary))
		table.next.Height++
		table.next.First = b.End()
	}
	if head := ledger.Size(table.State); head > 2<<20 {
		t.Errorf("it encodes and hashes %d bytes", head)
	}
	for hospital := range hospitals {
		session, err := table.Lookup(writer(fmt.Sprint(hospital), "7@0"))
		if err != nil || session.Next != 2 {
			t.Errorf("a writer of hospital %d has the session %+v: %v", hospital, session, err)
		}
	}
}
