package e2e

import "testing"

// This is how a new release is rolled out. Appends must go on while each node is down.
func TestARollingRestartLosesNothing(t *testing.T) {
	s := begin(t, 0)
	for _, node := range s.acceptors() {
		s.must(s.cluster.Stop(node))
		s.wantAppends()
		s.start(node)
		s.wantHealthy()
	}
	s.end("")
}
