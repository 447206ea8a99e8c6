package history

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/kestrel/internal/archive"
	"example.com/kestrel/internal/lab/ledgertest"
	"example.com/kestrel/internal/store/blockstore"
	"example.com/kestrel/ledger"
)

// hint has the node say that every position is in one block.
func (n *historyNode) hint(height ledger.Height) {
	n.tamperWith(func(frame []byte) []byte {
		var e envelope
		n.cluster.must(ledger.Unmarshal(frame[:envelopeBytes], &e))
		if e.Kind != found && e.Kind != notFound {
			return frame
		}
		return ledger.Append(ledger.Marshal(&envelope{found, e.ID}), &blockstore.Range{Low: height, High: height})
	})
}

// That a block cannot be read says nothing of a position, unless the block has it.
func TestAPeersFalseHintDoesNotHideAPosition(t *testing.T) {
	for name, story := range map[string]struct {
		hint ledger.Height
		lost []string
	}{
		"no block":            {0, nil},
		"not committed":       {1000, nil},
		"written off":         {25, []string{"bodies", "outlines"}},
		"not even its header": {25, []string{"bodies", "outlines", "evidence"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 100, func(c *historyCluster) {
				dir := c.TempDir()
				config := c.archived("file://"+dir+"?lost=21-30", 100)
				for _, kind := range story.lost {
					objects, err := filepath.Glob(dir + "/*/" + kind + "/*/*/*/030-*")
					c.must(errors.Join(err, os.Remove(objects[0])))
				}
				c.keepFrom.Store(99)
				for _, i := range []int{0, 1, 2, 4} {
					c.start(i, Config{}).follow(99, 100)
				}
				c.nodes[0].hint(story.hint)
				reader := c.start(3, config).follow(99, 100)
				height, err := reader.Locate(c.Context(), c.log.Block(5).First)
				// Without the lost headers, nothing links block 5 to the reader's chain. It may be refused, but it is not gone.
				refused := slices.Contains(story.lost, "evidence") && errors.Is(err, errUnlinked)
				if !refused && (height != 5 || err != nil) {
					c.Errorf("a position of block 5 is located in block %d: %v", height, err)
				}
			})
		})
	}
}

// No one can locate the position, and the liar names a written-off block whose header is lost too.
func TestAHintThatCannotBeCheckedDiscardsNothing(t *testing.T) {
	simulate(t, 100, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.archived("file://"+dir+"?lost=21-30", 100)
		objects, err := filepath.Glob(dir + "/*/*/*/*/*/0[123]0-*") // blocks 1 to 20 may yet be mended
		c.must(err)
		for _, object := range objects {
			c.must(os.Remove(object))
		}
		c.keepFrom.Store(99)
		for _, i := range []int{0, 1, 2, 4} {
			c.start(i, Config{}).follow(99, 100)
		}
		c.nodes[0].hint(25)
		_, err = c.start(3, config).follow(99, 100).Locate(c.Context(), c.log.Block(5).First)
		if _, gone := errors.AsType[*GoneError](err); gone {
			c.Errorf("block 5 is not written off, and a read of it is told that %v", err)
		}
	})
}

// The only peer that answers has the ghost too.
func TestAnArchivedGhostMovesNoPosition(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		config := c.archived("file://"+c.TempDir(), 100)
		_, err := config.Archive.Store("main").Put(c.Context(), ledger.Hash{1}, c.log.Lineage, archive.Spans{*ghost.Span(ghostAt, ghostAt)})
		c.must(err)
		c.keepFrom.Store(90)
		c.start(0, Config{}).commitAll(ghost)
		reader := c.start(3, config).follow(99, 100)
		reader.archiveWon.Store(true)
		reader.wantLog(ghostAt-2, ghostAt+3)
		reader.wantNoGhost()
	})
}
