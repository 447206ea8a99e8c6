package setup

import (
	"bytes"
	"os"
	"testing"

	"example.com/kestrel/internal/enrol"
)

func TestAJoinThatWasKilledBeforeItsRequestCanBeRepeated(t *testing.T) {
	for _, unwritten := range [][]string{{RequestFile}, {RequestFile, ConfigFile, enrol.P256KeyFile}} {
		w := newWorld(t)
		w.must(InitNode(w.path("n1"), "n1", settings("n1")))
		w.must(InitClient(w.path("ward"), "ward"))
		before := map[string]*enrol.Request{"n1": w.request("n1"), "ward": w.request("ward")}
		for name := range before {
			for _, file := range unwritten {
				w.must(os.RemoveAll(w.path(name, file)))
			}
		}
		w.joinAll(w.describe(twoAcceptors))
		for name, old := range before {
			now := w.request(name)
			if now.Key != old.Key || len(unwritten) == 1 && !bytes.Equal(now.P256Key, old.P256Key) {
				t.Errorf("a key of %s was overwritten", name)
			}
		}
		if w.request("n1").Node.Incarnation != before["n1"].Node.Incarnation {
			t.Error("the request names another incarnation than the disk has")
		}

		// A member that has been enrolled may have voted since, so its request is not made again.
		w.must(os.Remove(w.path("n1", RequestFile)))
		w.serve(w.describe(twoAcceptors), "n1")
		w.refuses(w.join("n1", w.invitation("n1")), "never overwritten")
	}
}
