package pack

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/ledger"
)

// A sharedLog is blocks of packs of 64 entries, of which one in eight is owed to some hospitals besides its origin.
type sharedLog struct {
	blocks []*ledger.Block
	shared [][]ledger.Position   // by block
	owed   [][][]ledger.Position // by hospital, and then block
	opened atomic.Int64          // packs
	lost   ledger.Position       // if not 0, a position whose pack cannot be read
}

var errLost = errors.New("lost")

func newSharedLog(tb testing.TB, blocks, packs, hospitals int) *sharedLog {
	random := rand.New(rand.NewPCG(1, 2))
	l := &sharedLog{shared: make([][]ledger.Position, blocks), owed: make([][][]ledger.Position, hospitals)}
	for h := range l.owed {
		l.owed[h] = make([][]ledger.Position, blocks)
	}
	var next ledger.Position
	for n := range blocks {
		b := new(ledger.Block)
		b.Height, b.First = ledger.Height(n), next
		for i := range packs {
			b.Packs = append(b.Packs, ledger.Listing{Pack: *peakPack(tb, n*packs+i)})
			b.Count += b.Packs[i].Count
		}
		for ; next < b.End(); next++ {
			if random.IntN(8) > 0 {
				continue
			}
			l.shared[n] = append(l.shared[n], next)
			for h := range l.owed {
				if random.IntN(20) == 0 {
					l.owed[h][n] = append(l.owed[h][n], next)
				}
			}
		}
		l.blocks = append(l.blocks, b)
	}
	return l
}

func (l *sharedLog) excerpts() *Excerpts {
	return &Excerpts{Shared: func(h ledger.Height) []ledger.Position { return l.shared[h] }}
}

// reader opens packs with a function, and stops at the block with the lost one.
func (l *sharedLog) reader(open func(*ledger.Pack) ([][]byte, ledger.Tree, error)) Reader {
	return func(_ context.Context, blocks []*ledger.Block, positions []ledger.Position) (proved []Proved, _ error) {
		for _, b := range blocks {
			wanted := positions[len(proved):countBelow(positions, b.End())]
			for _, p := range wanted {
				if l.lost > 0 && p/64 == l.lost/64 {
					return proved, errLost
				}
			}
			more, err := prove(b, wanted, func(p *ledger.Pack) ([][]byte, ledger.Tree, error) {
				l.opened.Add(1)
				return open(p)
			})
			if err != nil {
				return proved, err
			}
			proved = append(proved, more...)
		}
		return proved, nil
	}
}

// check requires that the excerpts give what a plain read does, as far as the blocks that it reaches.
func (l *sharedLog) check(t *testing.T, x *Excerpts, positions []ledger.Position) {
	t.Helper()
	want, wantErr := (&sharedLog{lost: l.lost}).reader(Open)(t.Context(), l.blocks, positions)
	got, err := x.Read(t.Context(), l.blocks, positions, l.reader(Open))
	if !errors.Is(err, wantErr) || (len(got) < len(positions)) != (err != nil) || len(got) < len(want) {
		t.Errorf("%d of %d entries and %v, in place of %d and %v", len(got), len(positions), err, len(want), wantErr)
		return
	}
	all, _ := new(sharedLog).reader(Open)(t.Context(), l.blocks, positions)
	for i := range got {
		if !reflect.DeepEqual(got[i], all[i]) {
			t.Errorf("entry %d is position %d, or is not that of %d", i, got[i].Position, positions[i])
		}
	}
}

func TestExcerptsGiveEachStreamItsOwnEntriesAndOpenAPackOnce(t *testing.T) {
	l := newSharedLog(t, 4, 4, 12)
	synctest.Test(t, func(t *testing.T) {
		x := l.excerpts()
		var streams sync.WaitGroup
		for _, owed := range l.owed {
			streams.Go(func() { l.check(t, x, append(append(owed[0], owed[1]...), owed[3]...)) })
		}
		if streams.Wait(); l.opened.Load() != 12 {
			t.Errorf("12 packs were opened %d times", l.opened.Load())
		}
		time.Sleep(excerptsLast)
		if l.check(t, x, l.shared[0][:1]); l.opened.Load() != 13 || len(x.blocks) != 1 {
			t.Errorf("%d old blocks are kept, or one was served", len(x.blocks)-1)
		}
	})
}

func TestExcerptsMatchAPlainReadWhateverIsSharedOrLost(t *testing.T) {
	l := newSharedLog(t, 3, 3, 0)
	random := rand.New(rand.NewPCG(3, 4))
	for range 40 {
		x := l.excerpts()
		for _, l.lost = range []ledger.Position{ledger.Position(1 + random.IntN(9*64-1)), 0} { // the pack comes back
			var positions []ledger.Position
			for p := range l.blocks[2].End() {
				if shared := includes(l.shared[p/(3*64)], []ledger.Position{p}); shared && random.IntN(4) == 0 || random.IntN(200) == 0 {
					positions = append(positions, p)
				}
			}
			l.check(t, x, positions)
		}
	}
}

func TestAStreamThatIsHeldUpHoldsUpNoOtherForLong(t *testing.T) {
	l := newSharedLog(t, 1, 2, 0)
	synctest.Test(t, func(t *testing.T) {
		x := l.excerpts()
		go x.Read(t.Context(), l.blocks, l.shared[0], func(ctx context.Context, _ []*ledger.Block, _ []ledger.Position) ([]Proved, error) { //nolint:errcheck // it ends with the test
			<-ctx.Done()
			return nil, ctx.Err()
		})
		synctest.Wait()
		began := time.Now()
		if l.check(t, x, l.shared[0]); time.Since(began) != claimsLast {
			t.Errorf("it waited %v", time.Since(began))
		}
	})
}

func TestExcerptsOfAnotherBranchAreNotGiven(t *testing.T) {
	l, restored := newSharedLog(t, 1, 1, 0), newSharedLog(t, 1, 1, 0)
	restored.blocks[0].Time++
	x := l.excerpts()
	l.check(t, x, l.shared[0])
	restored.check(t, x, l.shared[0])
}

func TestExcerptsDropTheirEarliestMadeBlocksForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := new(Excerpts)
		for _, height := range []ledger.Height{5, 6, 7, 1} {
			b := new(ledger.Block)
			b.Height, b.Count = height, maxExcerptBytes*2/5
			x.Tree(b)
		}
		if len(x.blocks) != 2 || x.blocks[7] == nil || x.blocks[1] == nil || x.bytes > maxExcerptBytes {
			t.Errorf("it keeps %d blocks from %d, in %d bytes", len(x.blocks), x.queue[0].header.Height, x.bytes)
		}
	})
}

// BenchmarkTwelveFeeds reads two seconds of the peak for twelve hospitals, in step or each some blocks behind the last.
func BenchmarkTwelveFeeds(b *testing.B) {
	const blocks, hospitals = 200, 12
	l := newSharedLog(b, blocks, 19, hospitals)
	for _, apart := range []int{0, 10, 30} {
		for _, way := range []string{"prover", "excerpts"} {
			b.Run(fmt.Sprintf("%dms-apart/%s", 10*apart, way), func(b *testing.B) {
				began := processorTime(b)
				for b.Loop() {
					x, prover := l.excerpts(), l.reader(new(Prover).Open)
					read := prover
					if way == "excerpts" {
						read = func(ctx context.Context, blocks []*ledger.Block, positions []ledger.Position) ([]Proved, error) {
							return x.Read(ctx, blocks, positions, prover)
						}
					}
					for step := range blocks + hospitals*apart {
						for h, owed := range l.owed {
							if n := step - h*apart; n >= 0 && n < blocks {
								if _, err := read(b.Context(), l.blocks[n:n+1], owed[n]); err != nil {
									b.Fatal(err)
								}
							}
						}
					}
				}
				b.ReportMetric((processorTime(b)-began).Seconds()/float64(b.N)/2, "cores")
			})
		}
	}
}
