package replicate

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
					c.start(i, historyConfig{}).follow(99, 100)
				}
				c.nodes[0].tamperWith(func(frame []byte) []byte {
					var e envelope
					c.must(ledger.Unmarshal(frame[:envelopeBytes], &e))
					if e.Kind != found && e.Kind != notFound {
						return frame
					}
					return ledger.Append(ledger.Marshal(&envelope{found, e.ID}), &blockstore.Range{Low: story.hint, High: story.hint})
				})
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

// The only peer that answers has the ghost too.
func TestAnArchivedGhostMovesNoPosition(t *testing.T) {
	haunted(t, func(c *historyCluster, ghost *ledgertest.Log) {
		config := c.archived("file://"+c.TempDir(), 100)
		_, err := config.Archive.Put(c.Context(), ledger.Hash{1}, c.log.Lineage, archive.Spans{*ghost.Span(ghostAt, ghostAt)})
		c.must(err)
		c.keepFrom.Store(90)
		c.start(0, historyConfig{}).commitAll(ghost)
		reader := c.start(3, config).follow(99, 100)
		reader.archiveWon.Store(true)
		reader.wantLog(ghostAt-2, ghostAt+3)
		reader.wantNoGhost()
	})
}
