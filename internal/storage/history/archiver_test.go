package history

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/storage/archive"
	"example.com/kestrel/internal/storage/store"
	"example.com/kestrel/ledger"
)

func (c *cluster) awaitArchived(through ledger.Height, nodes ...*node) {
	c.Helper()
	for _, n := range nodes {
		c.await("the node has verified the archive", func() bool { return n.Holding().Dispensable == through+1 })
	}
}

func (c *cluster) objects(dir, kind string) []string {
	names, err := filepath.Glob(filepath.Join(dir, "*", kind, "*/*/*/*"))
	c.must(err)
	return names
}

func (c *cluster) spoil(object string, in []byte) {
	c.Helper()
	data, err := os.ReadFile(object)
	c.must(err)
	data[bytes.Index(data, in)] ^= 1
	c.must(os.WriteFile(object, data, 0o600))
}

func TestOneAcceptorUploadsAndAnotherStepsIn(t *testing.T) {
	simulate(t, 40, func(c *cluster) {
		dir := c.TempDir()
		byTurn := make([]*node, 3)
		for i := range 3 {
			n := c.start(i, Config{Archive: "file://" + dir})
			byTurn[(&archiver{History: n.History}).turn()] = n
		}
		// Were another to upload, its archive object would end on another block.
		for i, n := range byTurn {
			n.follow(1, 20+ledger.Height(i))
		}
		c.awaitArchived(20, byTurn...)
		if got := c.objects(dir, "entries"); len(got) != 1 {
			c.Fatalf("the archive has %v", got)
		}
		byTurn[0].stop()
		byTurn[1].follow(22, 39)
		byTurn[2].follow(23, 40)
		c.awaitArchived(39, byTurn[1:]...)
		if got := c.objects(dir, "entries"); len(got) != 2 {
			c.Fatalf("the archive has %v", got)
		}
	})
}

func TestNewcomerLivesOffTheArchive(t *testing.T) {
	simulate(t, 60, func(c *cluster) {
		config := Config{Archive: "file://" + c.TempDir()}
		old := c.start(0, config)
		for h := ledger.Height(10); h <= 50; h += 10 {
			c.awaitArchived(h, old.follow(h-9, h))
		}
		old.stop()
		c.keepFrom.Store(45)

		spare := c.start(3, config).follow(51, 60)
		spare.wantLog(1, 60)
		newcomer := c.start(1, config).follow(51, 60)
		newcomer.awaitCovers(60)
		c.await("it has all the evidence", func() bool { return len(newcomer.store.Inventory().Proven.Holes(store.Range{Low: 1, High: 60})) == 0 })

		auditor, proposals := ledger.NewLineage(c.log.Genesis), 0
		c.must(archive.ReadEvidence(c.Context(), config.Archive, c.log.ID, func(e *store.Evidence) error {
			proposals += len(e.Proposals)
			last := e.Certificates[len(e.Certificates)-1]
			return errors.Join(auditor.Add(e.Charters...), auditor.CheckCommit(&ledger.Commit{Proposals: e.Proposals, Certificate: last}))
		}))
		if proposals < 50 {
			c.Errorf("an auditor finds %d proposals", proposals)
		}
	})
}

func TestDamagedArchiveObjectIsNeitherCountedNorServed(t *testing.T) {
	for _, kind := range []string{"entries", "evidence"} {
		simulate(t, 22, func(c *cluster) {
			dir := c.TempDir()
			config := Config{Archive: "file://" + dir}
			first := c.start(0, config).follow(1, 20)
			c.awaitArchived(20, first)
			first.stop()
			if kind == "entries" {
				c.spoil(c.objects(dir, kind)[0], []byte(mark(5)))
				_, err := c.start(3, config).follow(21, 22).Read(c.Context(), 5, 1)
				if _, gone := errors.AsType[*GoneError](err); err == nil || gone {
					c.Fatalf("reading a damaged archive object: %v", err)
				}
			} else {
				c.spoil(c.objects(dir, kind)[0], c.log.Block(5).Signature[:])
			}

			second := c.start(1, config).follow(1, 20)
			c.await("it reports the damage", func() bool { return second.hasProblem("its copy of blocks 1 to 20") })
			if second.Holding().Dispensable > 1 {
				c.Fatalf("it counts on damaged %s", kind)
			}
			c.awaitArchived(20, second)
			second.stop()
			c.start(4, config).follow(21, 22).wantLog(1, 20)
		})
	}
}

func TestDeadArchiveIsReportedAndNothingIsDropped(t *testing.T) {
	simulate(t, 60, func(c *cluster) {
		path := filepath.Join(c.TempDir(), "archive")
		c.must(os.WriteFile(path, nil, 0o600)) // where a folder should be
		n := c.start(0, Config{Archive: "file://" + path, RetainBytes: 1}).follow(1, 60)
		c.await("it is reported", func() bool { return n.hasProblem("the archive is failing") && n.hasProblem("behind the log") })
		if holding := n.Holding(); holding.Dispensable > 1 || holding.From != 1 {
			c.Fatalf("it says %+v", holding)
		}
		c.must(os.Remove(path))
		c.awaitArchived(60, n)
		c.await("the problems are closed", func() bool { return len(n.Problems()) == 0 })
	})
}

func TestAnotherArchiveDoesNotStandInForEvidence(t *testing.T) {
	simulate(t, 30, func(c *cluster) {
		c.keepFrom.Store(21)
		n := c.start(0, Config{Archive: "file://" + c.TempDir()}).follow(21, 30)
		c.await("it is reported", func() bool { return n.hasProblem("block 1 was left to the archive") })
		if n.covers(30) {
			c.Fatalf("it says %+v", n.Holding())
		}
	})
}
