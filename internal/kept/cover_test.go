package kept_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

// signer returns a node that signs for the head of a log, and counts its calls. Node 0 leads.
func signer(l *ledgertest.Log, node int, calls *atomic.Int32) kept.CoverSource {
	m := l.Nodes[node]
	return kept.CoverSource{Key: m.Enrolment.Key, Head: func(context.Context, *api.HeadRequest) (*api.HeadResponse, error) {
		calls.Add(1)
		time.Sleep(time.Millisecond)
		res := &api.HeadResponse{Heads: [][]byte{ledger.Marshal(ledger.Head{Node: m.Enrolment, Tip: l.Blocks[len(l.Blocks)-1].Tip()}.Sign(l.ID, m.Private))}}
		for _, b := range l.Blocks[max(0, len(l.Blocks)-3):] { // it has dropped the headers before those
			res.Descent = append(res.Descent, ledger.Marshal(&b.Header))
		}
		return res, nil
	}}
}

// coverAt returns the cover of node 1.
func coverAt(t *testing.T, l *ledgertest.Log, sources ...kept.CoverSource) *kept.Cover {
	return kept.NewCover(kept.CoverConfig{
		Life: t.Context(), Lineage: l.Lineage, Hospital: l.Nodes[1].Enrolment.Hospital, Charter: l.Charter,
		Barred: func(key ledger.Key) bool { return key == l.Nodes[3].Enrolment.Key }, Sources: func() []kept.CoverSource { return sources },
	})
}

func TestOnlyAnotherHospitalsHeadOnTheSameBranchCoversABlock(t *testing.T) {
	for name, c := range map[string]struct {
		acceptors, signer int
		otherBranch       bool
		forged            bool
		covers            bool
	}{
		"a third hospital":                      {acceptors: 5, signer: 2, covers: true},
		"the holder's own":                      {acceptors: 5, signer: 1},
		"the leader, which could drop it":       {acceptors: 5, signer: 0},
		"the leader, if the two are a majority": {acceptors: 3, signer: 0, covers: true},
		"a barred node":                         {acceptors: 5, signer: 3},
		"a node on another branch":              {acceptors: 5, signer: 2, otherBranch: true},
		"a node that lacks the key":             {acceptors: 5, signer: 2, forged: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := ledgertest.New(1, c.acceptors, 2)
				theirs := l
				if c.otherBranch {
					theirs = l.Fork()
				}
				block := l.Append("5 mg").Header
				theirs.Append("50 mg")
				if c.forged {
					l.Nodes[c.signer].Private = l.Nodes[0].Private
				}
				err := coverAt(t, l, signer(theirs, c.signer, new(atomic.Int32))).Begin(&block)(t.Context())
				if c.covers && err != nil || !c.covers && !errors.Is(err, kept.ErrUncovered) {
					t.Errorf("the wait ended with %v", err)
				}
			})
		})
	}
}

func TestCallersShareOneCallAndLeaveASilentSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgertest.New(1, 5, 0)
		var unanswered, calls atomic.Int32
		silent := kept.CoverSource{Key: l.Nodes[4].Enrolment.Key, Head: func(ctx context.Context, _ *api.HeadRequest) (*api.HeadResponse, error) {
			unanswered.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		cover := coverAt(t, l, silent, signer(l, 2, &calls))
		const blocks = 3
		for range blocks {
			block := l.Append("order").Header
			first, second := cover.Begin(&block), cover.Begin(&block)
			if err := errors.Join(first(t.Context()), second(t.Context()), cover.Begin(&block)(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
		if unanswered.Load() != 1 || calls.Load() != blocks {
			t.Errorf("%d blocks took %d calls, and %d to the silent source", blocks, calls.Load(), unanswered.Load())
		}
	})
}

func TestAnOldBlockNeedsNoHeadersFromTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgertest.New(1, 5, 0)
		old := l.Append("old").Header
		for range 10 {
			l.Append("later")
		}
		for _, c := range []struct {
			age    time.Duration
			covers bool
		}{{time.Second, false}, {time.Minute, true}} {
			l.Blocks[len(l.Blocks)-1].Time = old.Time + uint64(c.age.Milliseconds())
			if err := coverAt(t, l, signer(l, 2, new(atomic.Int32))).Begin(&old)(t.Context()); (err == nil) != c.covers {
				t.Errorf("with no descent to a block that is %v older, the wait ended with %v", c.age, err)
			}
		}
	})
}

func TestTheLeadersHeadCoversABlockOnlyWhileTheThirdHospitalIsAway(t *testing.T) {
	for name, away := range map[string]struct {
		fail  func(context.Context) error
		costs time.Duration
	}{
		"down":   {func(context.Context) error { return connect.NewError(connect.CodeUnavailable, errors.New("refused")) }, 0},
		"silent": {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := ledgertest.New(1, 3, 1)
				var isAway atomic.Bool
				var signed atomic.Int32
				third := signer(l, 2, &signed)
				slowThird := kept.CoverSource{Key: third.Key, Head: func(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
					if isAway.Load() {
						return nil, away.fail(ctx)
					}
					time.Sleep(700 * time.Millisecond) // the leader starves it
					return third.Head(ctx, req)
				}}
				cover := coverAt(t, l, signer(l, 0, new(atomic.Int32)), slowThird)
				order := func(byThird bool, within time.Duration) {
					t.Helper()
					synctest.Wait() // for calls that still read the log
					block, before, began := l.Append("order").Header, signed.Load(), time.Now()
					err := cover.Begin(&block)(t.Context())
					if got := signed.Load() > before; err != nil || got != byThird || time.Since(began) > within+10*time.Millisecond {
						t.Errorf("the wait ended with %v after %v, and the third had signed: %v", err, time.Since(began), got)
					}
				}
				order(true, time.Second)
				isAway.Store(true)
				order(false, away.costs)
				order(false, 0)
				time.Sleep(time.Minute)
				order(false, 0)
				isAway.Store(false)
				time.Sleep(5 * time.Second)
				order(true, time.Second)
			})
		})
	}
}

func TestADroppedBlockIsNotCoveredHoweverLongItIsHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledgertest.New(1, 5, 0)
		sound := l.Append("5 mg").Header
		dropped := l.Fork().Append("50 mg").Header
		l.Open(l.ByYield(l.Seat(0), l.Charter().Acceptors))
		for range 10 {
			l.Append("later")
		}
		latest := &l.Blocks[len(l.Blocks)-1].Header
		latest.Time = dropped.Time + uint64(time.Minute.Milliseconds())
		cover := coverAt(t, l, signer(l, 2, new(atomic.Int32)))
		if err := cover.Begin(latest)(t.Context()); err != nil || len(cover.Lacking(&sound)) > 0 {
			t.Errorf("a block of the log is not covered: %v", err)
		}
		if err := cover.Begin(&dropped)(t.Context()); !errors.Is(err, kept.ErrUncovered) {
			t.Errorf("the wait for the dropped block ended with %v", err)
		}
	})
}
