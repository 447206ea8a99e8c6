package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/kestrel/internal/dev"
	"example.com/kestrel/internal/lab/age"
	"example.com/kestrel/internal/lab/slowtest"
	"example.com/kestrel/internal/peer"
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

	wrote := func() error {
		chunks, err := os.ReadDir(filepath.Join(s.dataDir("n4"), "chunks"))
		var bytes int64
		for _, chunk := range chunks {
			info, err := chunk.Info()
			if err != nil {
				return err
			}
			bytes += info.Size()
		}
		if err == nil && bytes <= int64(peer.Fetched.MaxFrameBytes()) {
			err = fmt.Errorf("the state has only %d bytes, which one frame could carry", bytes)
		}
		return err
	}
	s.await(wrote) // a release needs only a majority, so n4 may still be writing
	s.kill("n4")
	s.must(wrote())
	s.start("n4")
	s.wantHealthy()
	s.end("n4")
}
