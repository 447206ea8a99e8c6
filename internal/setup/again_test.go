package setup

import (
	"os"
	"testing"

	"example.com/kestrel/internal/enrol"
	"example.com/kestrel/ledger"
)

func TestANodesSetupThatWasCutShortBeforeItsKeyCanBeRunAgain(t *testing.T) {
	w := newWorld(t)
	inTheWay := w.path("n1", enrol.P256KeyFile)
	w.must(os.MkdirAll(inTheWay, 0o700))
	if InitNode(w.path("n1"), "n1", settings("n1")) == nil {
		t.Fatal("it was not cut short")
	}
	w.must(os.Remove(inTheWay))
	w.must(os.Remove(w.path("n1", keyFile)))

	other := settings("n2")
	other.DataDir = w.path("n1", "data")
	wantRefusal(t, InitNode(w.path("n2"), "n2", other), "already holds a node's data")
	w.must(InitNode(w.path("n1"), "n1", settings("n1")))
}

func TestAnEraThatNeverBeganPassesOnItsFork(t *testing.T) {
	kept, _, abandoned := forkedLog()
	for _, carried := range [][]byte{ledger.Marshal(lieOf(kept, abandoned)), []byte("fork")} {
		w := newWorld(t)
		first := w.recovered(kept, 1)
		first.Signed.Proof = carried
		first.Signed = *first.Signed.Sign(kept.ID, kept.RecoveryKey)
		w.must(w.recordEra(first))
		restored, err := w.dryRun(kept)
		if w.must(err); !restored.Forked {
			t.Error("era 2 knows of no fork")
		}
	}
}
