package packer_test

import (
	"context"
	"testing"

	"example.com/kestrel/ledger"
)

// A slowJudge finds every mark beaten by position 0, but a link's. It says so of the key "w1" only once it is closed.
type slowJudge chan struct{}

func (slowJudge) IsOld(ledger.Mark) bool { return true }

func (j slowJudge) Advance(_ context.Context, _, key string, since ledger.Mark) (ledger.Position, bool) {
	if key == "w1" {
		<-j
	}
	if since.Flags().OfLink() {
		return since.Position, false
	}
	return 0, true
}

func TestOnlyItsOwnWriterWaitsForTheVerdictOnAnOldMark(t *testing.T) {
	c, judge := newCluster(t, 1), make(slowJudge)
	c.judge = judge
	m := c.newPacker()
	old, pair := c.entry("old", 1, "5 mg"), c.pair("w", 10)
	old.Key, old.Condition = "w1", new(ledger.Mark)
	waiting, linking := c.send(m, old, c.entry("old", 2, "behind it")), c.send(m, pair...)
	c.send(m, c.entry("other", 1, "10 mg")).wantPositions(0)
	close(judge)
	answers := waiting.answers()
	if _, refusal := answers[0].Outcome(old); refusal == nil || refusal.Reason != ledger.Conflict {
		t.Errorf("the verdict was not used: %+v", refusal)
	} else if position, skip := answers[1].Position(); position != 1 || skip != nil {
		t.Errorf("the entry behind it is at %d: %v", position, skip)
	}
	for i, a := range linking.answers() { // the log says that only of a whole pair
		if _, refusal := a.Outcome(pair[i]); refusal == nil || ledger.MarkFault(refusal.Detail) != ledger.NoLinker {
			t.Errorf("half %d of a link was not judged with the other: %+v", i, refusal)
		}
	}
}
