package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/peer"
	"example.com/kestrel/internal/tools/dev"
)

// Eleven years of a few new writers a day in each hospital make a state that is larger than any frame.
// A spare and a replica start with nothing, so one gets it by fetches and the other by the relay.
func TestNodesJoinALogWhoseStateIsLargerThanAFrame(t *testing.T) {
	slowtest.Mark(t)
	old := func(c *dev.Cluster) error { return age.Cluster(c, age.Options{Charters: 2, Writers: 3_300_000}) }
	s := beginWith(t, dev.Options{Acceptors: 3, Spares: 1, Replicas: 1, Created: old}, 100)
	replica := s.replicas()[0]
	s.erase(replica)
	s.start(replica)
	s.replace(swaps(s.acceptors()[1:], "n4"))
	s.wantFollowing()

	s.kill("n4")
	chunks, err := os.ReadDir(filepath.Join(s.dataDir("n4"), "chunks"))
	s.must(err)
	var bytes int64
	for _, chunk := range chunks {
		info, err := chunk.Info()
		s.must(err)
		bytes += info.Size()
	}
	if bytes <= int64(peer.Fetched.MaxFrameBytes()) {
		t.Errorf("the state has only %d bytes, which one frame could carry", bytes)
	}
	s.start("n4")
	s.wantHealthy()
	s.end("n4")
}
