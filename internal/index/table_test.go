package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/kestrel/internal/pack"
	"example.com/kestrel/ledger"
)

// The keys share two buckets, and the runs have every size, so each key is in both layouts and in the buffer.
// The table grows at both ends, over the end of a stretch, and loses power now and then.
func TestATableAgreesWithAPlainList(t *testing.T) {
	for seed := range uint64(4) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		anyKey := func() pack.KeyHash { return pack.KeyHash{1: byte(random.IntN(2)), 15: byte(random.IntN(3))} }
		const half = 30_000
		first := startOf(1) - half + 1000*ledger.Position(seed) - 1500
		all := make([]row, 2*half)
		for i := range all {
			all[i] = row{anyKey(), Hit{first + ledger.Position(i), ledger.Height(1e6 + i/7)}}
		}
		between := func(from, end ledger.Position) []row { return all[from-first : end-first] }
		table := open(t, fs)
		c := coverage{From: first + half, End: first + half}
		check(t, table.write(nil, c, c))
		durable := c
		flush(t, table)
		for range 100 {
			old, n := c, ledger.Position(1+random.IntN(2<<random.IntN(10)))
			switch random.IntN(8) {
			case 0:
				flush(t, table)
				durable = c
			case 1:
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
				table.close()
				table = open(t, fs)
				c = table.coverage
				if c.From > durable.From || c.End < durable.End {
					t.Fatalf("seed %d: it covers %+v, after a flush of %+v", seed, c, durable)
				}
			case 2, 3:
				c.From -= n
				check(t, table.write(between(c.From, old.From), old, c))
			default:
				c.End += n
				check(t, table.write(between(old.End, c.End), old, c))
			}
			for range 20 {
				key, limit := anyKey(), 1<<random.IntN(14)
				from := c.From + ledger.Position(random.IntN(int(c.End-c.From)+1))
				until := min(c.End, from+ledger.Position(random.IntN(2*int(c.End-from)+1)))
				var want []Hit
				for _, r := range between(from, until) {
					if r.key == key && len(want) < limit {
						want = append(want, r.Hit)
					}
				}
				got, covered, err := table.find(key, from, until, limit)
				if err != nil || covered != c || !slices.Equal(got, want) {
					t.Fatalf("seed %d: from %d to %d it found %d hits (%v), which are not the true %d", seed, from, until, len(got), err, len(want))
				}
			}
		}
		table.close()
	}
}

func TestABusyKeyDoesNotStayInTheBuffer(t *testing.T) {
	table := open(t, vfs.NewMem())
	defer table.close()
	rows := make([]row, chainRows)
	for i := range rows {
		rows[i].Position = ledger.Position(i)
	}
	check(t, table.write(rows, coverage{}, coverage{End: chainRows}))
	if n := len(table.buffer.rows); n > 0 {
		t.Errorf("every lookup in its bucket would walk %d rows", n)
	}
}

func TestALongerRetentionAddsNoRowTwice(t *testing.T) {
	l, fs := newLog(1).grow(1), vfs.NewMem()
	x := start(t, l, Config{fs: fs, Retain: 10, Forgets: always})
	x.knows("a", 0)
	l.grow(9)
	x.knows("a", 30)
	x.stop()
	start(t, l, Config{fs: fs}).knows("a", 0)
}

func open(t *testing.T, fs vfs.FS) *table {
	t.Helper()
	table, err := openTable(fs, "index")
	check(t, err)
	return table
}

func flush(t *testing.T, table *table) {
	t.Helper()
	flushed, err := table.flush()
	check(t, err)
	<-flushed
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
