package archive_test

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/consensus/chain"
	"example.com/kestrel/internal/consensus/state"
	"example.com/kestrel/internal/holder"
	"example.com/kestrel/internal/index"
	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/pack"
	"example.com/kestrel/internal/packer"
	"example.com/kestrel/internal/stretch"
	"example.com/kestrel/ledger"
)

// resendFirst has a writer send one entry in every so many segments, of a store that takes 80 ms a request. It then looks up
// the first entry as a packer does, which gives one acceptor every other call. It fails if there is no answer in 45 s.
func resendFirst(t *testing.T, entries, everySegments int, segmentBlocks ledger.Height, indexed bool) (broken error) {
	dir, log := t.TempDir(), ledgertest.New(1, 3, 0)
	var last ledger.Height
	for range entries {
		last = log.Append("an order").Height
		for range everySegments*int(segmentBlocks) - 1 {
			log.Add(state.Controls{})
		}
	}
	first := ledgertest.Entry(1, "an order")
	leaf := ledger.LeafHash(ledger.Marshal(&first))
	asked := []*api.Resent{{System: first.System, Writer: first.Writer, Sequence: 1, Leaf: leaf[:], Height: uint64(last)}}
	var milestone packer.Milestone
	if indexed {
		milestone = firstMilestone(t, log)
	}
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * archive.ReadTimeout)
		g := holder.New(holder.Config{Lineage: log.Lineage, Log: archive.RemoteReader(t, dir, log, segmentBlocks, 80*time.Millisecond), Milestone: milestone})
		g.Commit(chain.Commit{Blocks: []*state.Block{log.Block(last)}, Certificate: log.Certificate(last)}, nil)
		for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(api.DuplicateLookupFor) {
			response, err := g.Trace(t.Context(), first.Origin, first.Origin, asked)
			if err != nil || len(response.GetUntraceable())+len(response.GetOthers()) > 0 {
				t.Fatalf("the answer is %v, %v", response, err)
			}
			if len(response.GetAcknowledgements()) > 0 {
				t.Logf("answered after %v", time.Since(began))
				return
			}
		}
		broken = fmt.Errorf("a resend from %d entries back has no answer in 45 s", entries)
	})
	return broken
}

func TestAResendFromAThousandSegmentsBackIsAnsweredInTime(t *testing.T) {
	for _, c := range []struct{ entries, everySegments, segmentBlocks int }{{150, 1, 4}, {1000, 1, 1}, {200, 5, 1}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			if err := resendFirst(t, c.entries, c.everySegments, ledger.Height(c.segmentBlocks), false); err != nil {
				t.Error(err)
			}
		})
	}
}

// The writer's runs are too far apart for the segments between them to be fetched ahead.
func TestAResendFromFarBackDoesNotWaitForEachOfItsWritersRuns(t *testing.T) {
	if err := resendFirst(t, 120, 17, 1, true); err != nil {
		t.Error(err)
	}
}

func TestKnownBugAResendThatNoIndexCoversWaitsForARemoteArchive(t *testing.T) {
	knownbug.Expect(t, resendFirst(t, 120, 17, 1, false), "no answer in 45 s")
}

// A followedLog is a log as an index read it, before it was archived.
type followedLog struct {
	index.Log
	log *ledgertest.Log
}

func (l followedLog) Outlines(_ context.Context, from ledger.Height, _ int) (*ledger.Span, error) {
	return l.log.Span(from, l.log.Head().Height), nil
}
func (followedLog) Locate(context.Context, ledger.Position) (ledger.Height, error) { return 1, nil }
func (followedLog) Holds(ledger.Height, ledger.Hash) bool                          { return true }

// firstMilestone asks a real index about the writer's first entry. It does so beforehand, to keep Pebble off the virtual clock.
func firstMilestone(t *testing.T, log *ledgertest.Log) packer.Milestone {
	head := log.Head()
	x := index.New(index.Config{
		Dir: filepath.Join(t.TempDir(), index.Folder), Log: followedLog{log: log}, Logger: slog.New(slog.DiscardHandler),
		Head: func() (*ledger.Header, <-chan struct{}) { return &head.Header, nil }, Wanted: func() bool { return true },
		Commitment: func() *stretch.Commitment { return new(stretch.Commitment) },
		Sources:    func() []index.Source { return nil },
	})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { x.Run(ctx) })
	defer running.Wait()
	defer stop()
	if _, _, err := x.Find(ctx, pack.KeyHash{}, 0, ledger.Mark{Position: head.End()}, 1); err != nil {
		t.Fatal(err)
	}
	height := x.Milestone(ledgertest.Writer, 1, head.Height)
	return func(state.Writer, uint64, ledger.Height) ledger.Height { return height }
}

// Each search leaves segments that it has fetched and not used.
func TestSearchesThatHaveEndedLeaveRoomForTheNext(t *testing.T) {
	const entries = 700
	log := ledgertest.New(1, 3, 0)
	var last ledger.Height
	for range entries {
		last = log.Append("an order").Height
	}
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * archive.ReadTimeout)
		g := holder.New(holder.Config{Lineage: log.Lineage, Log: archive.RemoteReader(t, dir, log, 1, 80*time.Millisecond)})
		g.Commit(chain.Commit{Blocks: []*state.Block{log.Block(last)}, Certificate: log.Certificate(last)}, nil)
		for i, back := range []uint64{320, 260, 200, 150} {
			first := ledgertest.Entry(entries-back, "an order")
			leaf := ledger.LeafHash(ledger.Marshal(&first))
			asked := []*api.Resent{{System: first.System, Writer: first.Writer, Sequence: first.Sequence, Leaf: leaf[:], Height: uint64(last)}}
			for began := time.Now(); ; time.Sleep(api.DuplicateLookupFor) {
				r, err := g.Trace(t.Context(), string(rune('a'+i)), first.Origin, asked)
				if took := time.Since(began); err != nil || took > 45*time.Second {
					t.Fatalf("from %d entries back, after %v: %v", back, took, err)
				} else if len(r.GetAcknowledgements()) > 0 {
					break
				}
			}
		}
	})
}
