package recovery

import (
	"errors"
	"fmt"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
)

// Block 10 was acknowledged, and the only survivor crashed before it had the certificate.
func TestKnownBugARecoveryGivesUpAPendingBlockWithNoCertificate(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	plan := planFrom(t, l, withPending(t, l, survivor{top: 9}.write(t, l, snapshot), l.Block(10).Block))
	var broken error
	if base := plan.Base().Height; base != 10 {
		broken = fmt.Errorf("the log goes on after block %d", base)
	}
	knownbug.Expect(t, broken, "after block 9")
}

// A liar had block 11 acknowledged, and then another committed in its place.
func TestKnownBugAForkMakesANodeForgetAPendingBlock(t *testing.T) {
	useFaultyDisks(t)
	l, snapshot := sample()
	other := l.Fork()
	other.Append("in its place")
	l.Append("acknowledged")
	dir := withPending(t, l, survivor{top: 10}.write(t, l, snapshot), l.Block(11).Block)
	f, err := openFolder(dir, l.ID)
	check(t, err)
	check(t, f.save(other.Lineage, other.Span(11, 11)))
	check(t, f.Close())
	o := orphansAfter(t, other, planFrom(t, other, dir))
	o.kept[other.Block(11).Hash()] = true
	check(t, o.AddFolder(dir))
	var broken error
	if len(o.found) == 0 {
		broken = errors.New("its entry is not listed")
	}
	knownbug.Expect(t, broken, "not listed")
}
