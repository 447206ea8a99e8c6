package server

import (
	"context"
	"testing"

	"example.com/kestrel/internal/api"
	"example.com/kestrel/internal/forkdetector"
	"example.com/kestrel/internal/kept"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/ledger"
)

type noAlarm struct{ ForkDetector }

func (noAlarm) Alarm() *forkdetector.Alarm { return new(forkdetector.Alarm) }

// A restored node has no old header on its disk. It gets them from its history, as from the archive.
type restored struct {
	api.LogClient
	Log
	log *ledgertest.Log
}

func (r restored) Header(_ context.Context, height ledger.Height) (*ledger.Header, error) {
	return &r.log.Block(height).Header, nil
}

func (r restored) Head(ctx context.Context, req *api.HeadRequest) (*api.HeadResponse, error) {
	top := r.log.Head().Height
	head := r.log.Commit(top, top)
	res := &api.HeadResponse{Commit: ledger.Marshal(head)}
	seen, err := decodeSeen(req.GetSeen())
	(&server{lineage: r.log.Lineage, blocks: r}).addOldDescent(ctx, res, head, seen)
	return res, err
}

func TestANodePassesOnNoBlockOfTheBranchThatARecoveryAbandoned(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(true)
	s := &server{lineage: l.Lineage, gatewayOnly: true, kept: kept.New(), forkDetector: noAlarm{}}
	s.keptFolder = kept.Open(s.kept, "", s.lineage.ID())
	from := restored{log: l}
	if s.keepFrom(t.Context(), from, abandoned.Commit(3, 3)) == nil {
		t.Fatal("it passes on the abandoned block")
	}
	for height := ledger.Height(1); height <= l.Head().Height; height++ {
		if err := s.keepFrom(t.Context(), from, l.Commit(height, height)); err != nil {
			t.Errorf("block %d of the log: %v", height, err)
		}
	}
}
