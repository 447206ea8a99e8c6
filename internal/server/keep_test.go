package server

import (
	"context"
	"errors"
	"os"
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
	(&headServer{host: &host{lineage: r.log.Lineage, blocks: r}}).addOldDescent(ctx, res, head, seen)
	return res, err
}

func TestANodePassesOnNoBlockOfTheBranchThatARecoveryAbandoned(t *testing.T) {
	l, abandoned := ledgertest.RecoveredFork(true)
	s := &commitKeeper{host: &host{lineage: l.Lineage, gatewayOnly: true, forkDetector: noAlarm{}}, kept: kept.New()}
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

// The folder's own loop does not run, as if the node were killed before its next turn.
func TestAKillLosesNoCommitThatANodeHasPassedOn(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	l.Append("order")
	dir, last := t.TempDir(), l.Head().Height
	s := &commitKeeper{host: &host{lineage: l.Lineage, gatewayOnly: true, forkDetector: noAlarm{}}, kept: kept.New()}
	s.keptFolder = kept.Open(s.kept, dir, l.ID)
	defer s.keptFolder.Close()
	if err := s.keep(t.Context(), l.Commit(last, last)); err != nil {
		t.Fatal(err)
	}
	found := kept.New()
	kept.Open(found, dir, l.ID)
	for _, r := range found.All() {
		if r.Commit != nil && r.Commit.Certificate.Tip.Height == last {
			return
		}
	}
	t.Error("a commit may be passed on before it is in the node's folder")
}

func TestANodePassesOnNoCommitThatIsNeitherSavedNorConfirmed(t *testing.T) {
	t.Parallel()
	l, dir := ledgertest.New(1, 3, 0), t.TempDir()
	s := &commitKeeper{host: &host{lineage: l.Lineage, gatewayOnly: true, forkDetector: noAlarm{}}, kept: kept.New()}
	s.keptFolder = kept.Open(s.kept, dir, l.ID)
	defer s.keptFolder.Close()
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	height := l.Append("order").Height
	if err := s.keep(t.Context(), l.Commit(height, height)); !errors.Is(err, kept.ErrUnsaved) {
		t.Errorf("keeping the commit ended in %v", err)
	}
}

func TestTheCommitsOfOneResponseShareOneSync(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	s := &commitKeeper{host: &host{lineage: l.Lineage, gatewayOnly: true, forkDetector: noAlarm{}}, kept: kept.New()}
	s.keptFolder = kept.Open(s.kept, "", l.ID)
	res := new(api.LookupResponse)
	for range 5 {
		height := l.Append("order").Height
		res.Selections = append(res.Selections, &api.Selection{Commit: ledger.Marshal(l.Commit(height, height))})
	}
	if err := s.keepAll(t.Context(), nil, res); err != nil || len(s.kept.Waiting()) != 5 || s.keptFolder.Appends() != 1 {
		t.Errorf("it keeps %d commits, after %d waits for the disk: %v", len(s.kept.Waiting()), s.keptFolder.Appends(), err)
	}
}

// The packer checks an acceptor's commits in turn. With a sync for each, a slow disk would fall ever further behind the log.
func TestThePackerDoesNotWaitForTheDiskAtEachCommit(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	s := &commitKeeper{host: &host{lineage: l.Lineage, gatewayOnly: true, forkDetector: noAlarm{}}, kept: kept.New()}
	s.keptFolder = kept.Open(s.kept, "", l.ID)
	height := l.Append("order").Height
	if err := (remoteAcceptor{server: s}).Check(t.Context(), l.Commit(height, height)); err != nil || len(s.kept.Waiting()) != 1 || s.keptFolder.Appends() != 0 {
		t.Errorf("it keeps %d commits, after %d waits for the disk: %v", len(s.kept.Waiting()), s.keptFolder.Appends(), err)
	}
}
