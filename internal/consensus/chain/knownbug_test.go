package chain

import (
	"errors"
	"testing"

	"example.com/kestrel/internal/lab/knownbug"
	"example.com/kestrel/internal/lab/ledgertest"
)

// A liar has had two branches of one round certified. Their charters are the same, so only a descent could tell them apart.
func TestKnownBugASnapshotMovesANodeToAnotherBranchOfItsRound(t *testing.T) {
	l := ledgertest.New(1, 3, 0)
	other := l.Fork()
	l.Append("take 5 mg")
	other.Append("take 50 mg")
	other.Append("later")
	n, snapshot := newNode(t, l), other.Checkpoint()
	var broken error
	if n.take(snapshot, other, snapshot.Height) == nil && n.Hash() == new(other.Head()).Hash() {
		broken = errors.New("the node is on the other branch")
	}
	knownbug.Expect(t, broken, "on the other branch")
}
