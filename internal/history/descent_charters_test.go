package history

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// loseSegment removes from an archive's folder the segment that ends at a height of three digits.
func (c *historyCluster) loseSegment(dir, high string) {
	lost, err := filepath.Glob(dir + "/*/*/*/*/*/" + high + "-*")
	if err != nil || len(lost) < 2 {
		c.Fatalf("the segment's objects are %q: %v", lost, err)
	}
	for _, name := range lost {
		c.must(os.Remove(name))
	}
}

// Every way down by headers leads through block 31. The charter of block 15 names block 14.
func TestALostSegmentHidesNoEarlierRound(t *testing.T) {
	simulate(t, 63, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.archived("file://"+dir, 50)
		c.loseSegment(dir, "040")
		c.keepFrom.Store(51)
		c.start(0, config).follow(51, 63).wantLog(1, 10)
	})
}

func TestANodeThatSkippedOverWrittenOffHeadersSaysThatItServesNoOne(t *testing.T) {
	simulate(t, 63, func(c *historyCluster) {
		dir := c.TempDir()
		config := c.archived("file://"+dir+"?lost=31-40", 50)
		c.loseSegment(dir, "040")
		c.keepFrom.Store(51)
		n := c.start(0, config).follow(1, 20).follow(51, 63)
		c.await("it says so", func() bool {
			return slices.ContainsFunc(n.Problems(), func(problem string) bool { return strings.Contains(problem, "serves no clients") })
		})
	})
}
