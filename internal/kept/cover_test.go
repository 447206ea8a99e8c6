package kept_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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
func coverAt(l *ledgertest.Log, sources ...kept.CoverSource) *kept.Cover {
	return kept.NewCover(kept.CoverConfig{
		Life: context.Background(), Lineage: l.Lineage, Hospital: l.Nodes[1].Enrolment.Hospital, Charter: l.Charter,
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
				err := coverAt(l, signer(theirs, c.signer, new(atomic.Int32))).Begin(&block)(t.Context())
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
		cover := coverAt(l, silent, signer(l, 2, &calls))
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
			if err := coverAt(l, signer(l, 2, new(atomic.Int32))).Begin(&old)(t.Context()); (err == nil) != c.covers {
				t.Errorf("with no descent to a block that is %v older, the wait ended with %v", c.age, err)
			}
		}
	})
}
